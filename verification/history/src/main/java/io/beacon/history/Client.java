package io.beacon.history;

import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.reference.Outcomes;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** One client, from its first record to its logout or state loss. {@link ClientChecker} fills it; then it is only read. */
final class Client {
    final String writerName;
    final List<StoredBlock> writerBlocks;
    final int clientId;
    final TreeMap<Integer, Login> loginsByGeneration = new TreeMap<>();
    /** Commands that await a result, in submission order. */
    final ArrayDeque<Command> pendingCommands = new ArrayDeque<>(4);
    /** Commands that never got a result, by request sequence. */
    final Map<Long, Command> unresolvedCommands = new HashMap<>();

    final Int2ObjectHashMap<ChainSegment> lastSegmentsByPairId = new Int2ObjectHashMap<>();
    /** The newest login. sessionId and accountId are known once it is set. */
    @Nullable
    Login login;

    int sessionId;
    int accountId;
    boolean hasEnded;

    Client(String writerName, List<StoredBlock> writerBlocks, int clientId) {
        this.writerName = writerName;
        this.writerBlocks = writerBlocks;
        this.clientId = clientId;
    }

    @Nullable
    Login findLogin(long requestSequence) {
        int generation = RequestSequences.getGeneration(requestSequence);
        return login != null && login.generation == generation ? login : loginsByGeneration.get(generation);
    }

    /** Returns the sequence of the last outcome that the client received or skipped on the pair, or 0. */
    long getCursor(int pairId) {
        ChainSegment segment = lastSegmentsByPairId.get(pairId);
        return segment == null ? 0 : segment.lastSequence;
    }

    /** Checks that ack, which is from pairId, repeats a command that this client sent. */
    void checkAckContent(Command sentCommand, int pairId, OutcomeDecoder ack, ViolationLog violations) {
        Command sequencedCommand = sentCommand.decodeAck(pairId, ack);
        if (!sentCommand.equals(sequencedCommand) || ack.accountId() != accountId) {
            Map<String, Object> expectedFields = sentCommand.getFields();
            Map<String, Object> actualFields = sequencedCommand.getFields();
            expectedFields.put("accountId", accountId);
            actualFields.put("accountId", ack.accountId());
            violations.addViolation(
                    ViolationKind.ALTERED_COMMAND,
                    "the ack differs from the command that was sent: pairId=%s, sequence=%s, %s, requestSequence=%s; %s",
                    pairId,
                    ack.sequence(),
                    this,
                    Login.formatRequestSequence(ack.requestSequence()),
                    Outcomes.describeDifference(expectedFields, actualFields));
        }
    }

    @Override
    public String toString() {
        return "sessionId=" + sessionId + ", writer=" + writerName + ", clientId=" + clientId;
    }
}
