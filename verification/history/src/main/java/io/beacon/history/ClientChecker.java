package io.beacon.history;

import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads one writer's client records in order. It checks everything that a client can observe by itself, and summarizes
 * the clients and their deliveries for the comparison with the streams.
 */
final class ClientChecker {
    final Findings findings = new Findings();
    final List<Client> clients = new ArrayList<>();
    final Int2ObjectHashMap<PairDeliveries> deliveriesByPairId = new Int2ObjectHashMap<>();

    private record LoginCursor(int pairId, long sequence) {}

    private final ViolationLog violations = findings.violations;
    private final List<StoredBlock> blocks;
    private final HistoryRecord record = new HistoryRecord();
    private final Int2ObjectHashMap<Client> activeClients = new Int2ObjectHashMap<>();
    /** The cursors of the LoginAccepted that follows. */
    private final List<LoginCursor> loginCursors = new ArrayList<>();

    private int blockIndex;

    ClientChecker(List<StoredBlock> blocks) {
        this.blocks = blocks;
    }

    ClientChecker checkRecords() {
        try {
            for (; blockIndex < blocks.size(); blockIndex++) {
                record.loadBlock(blocks.get(blockIndex));
                while (record.advanceRecord()) {
                    checkRecord(getOrCreateClient(record.getClientId()));
                }
            }
        } catch (DamagedHistoryException exception) {
            violations.addDamage(exception);
        }
        clients.forEach(client -> retirePendingCommands(client, Counter.UNRESOLVED_COMMANDS));
        return this;
    }

    private Client getOrCreateClient(int clientId) {
        Client client = activeClients.get(clientId);
        if (client == null) {
            client = new Client(blocks.get(0).getWriterName(), blocks, clientId);
            activeClients.put(clientId, client);
            clients.add(client);
        }
        return client;
    }

    private void checkRecord(Client client) {
        switch (record.getType()) {
            case COMMAND -> onCommand(client, Command.decodeRecord(record));
            case REPORT -> onReport(client, record.getPairId(), record.getOutcome());
            case REFUSAL -> onRefusal(client, record.getLong(HistoryRecord.SEQUENCE_OFFSET));
            case LOGIN_CURSOR ->
                loginCursors.add(new LoginCursor(record.getPairId(), record.getLong(HistoryRecord.SEQUENCE_OFFSET)));
            case LOGIN_ACCEPTED -> onLoginAccepted(client);
            case LOGOUT -> endClient(client, Counter.UNRESOLVED_COMMANDS);
            case STATE_LOSS -> endClient(client, Counter.ABANDONED_COMMANDS);
            case PROTOCOL_VIOLATION ->
                violations.addViolation(
                        ViolationKind.INVALID_FRAME, "the client discarded a frame: %s; %s", client, record.getText());
            case JOURNAL_END ->
                getDeliveries(record.getPairId()).lastOwedSequence = record.getLong(HistoryRecord.SEQUENCE_OFFSET);
            case LOGIN, DISCONNECT, STREAM_OUTCOME -> {}
        }
    }

    private void onLoginAccepted(Client client) {
        int sessionId = record.getInt(HistoryRecord.SESSION_ID_OFFSET);
        Login login = new Login(
                client, record.getInt(HistoryRecord.GENERATION_OFFSET), record.getLong(HistoryRecord.SEQUENCE_OFFSET));
        int previousGeneration = client.login == null ? 0 : client.login.generation;
        if (login.generation <= previousGeneration
                || RequestSequences.getGeneration(login.firstRequestSequence) != login.generation
                || (client.login != null && sessionId != client.sessionId)) {
            violations.addViolation(
                    ViolationKind.INVALID_LOGIN,
                    "a login must keep the session and start a higher generation: %s, previousGeneration=%s, actualSessionId=%s, actualGeneration=%s, firstRequestSequence=%s",
                    client,
                    previousGeneration,
                    sessionId,
                    login.generation,
                    Login.formatRequestSequence(login.firstRequestSequence));
        }
        for (Command command : client.pendingCommands) {
            violations.addViolation(
                    ViolationKind.MISSING_RESULT,
                    "a resume completed without the result of a command: pairId=%s, %s, requestSequence=%s",
                    command.pairId(),
                    client,
                    Login.formatRequestSequence(command.requestSequence()));
        }
        retirePendingCommands(client, Counter.UNRESOLVED_COMMANDS);
        client.sessionId = sessionId;
        client.accountId = record.getInt(HistoryRecord.ACCOUNT_ID_OFFSET);
        client.login = login;
        client.loginsByGeneration.putIfAbsent(login.generation, login);
        findings.addCount(Counter.LOGINS, 1);
        loginCursors.forEach(cursor -> applyLoginCursor(login, cursor));
        loginCursors.clear();
    }

    private void applyLoginCursor(Login login, LoginCursor cursor) {
        Client client = login.client;
        if (!client.lastSegmentsByPairId.containsKey(cursor.pairId())) {
            startSegment(client, cursor.pairId(), cursor.sequence(), login.generation);
        } else if (cursor.sequence() > client.getCursor(cursor.pairId())) {
            violations.addViolation(
                    ViolationKind.INVALID_LOGIN_CURSOR,
                    "a resume skipped outcomes on a pair that the client has a cursor for: pairId=%s, %s, expectedCursor=%s, actualCursor=%s",
                    cursor.pairId(),
                    client,
                    client.getCursor(cursor.pairId()),
                    cursor.sequence());
        }
    }

    private void onCommand(Client client, Command command) {
        findings.addCount(Counter.SENT_COMMANDS, 1);
        Login login = client.login;
        if (login == null || command.requestSequence() != login.nextRequestSequence) {
            violations.addViolation(
                    ViolationKind.INCOMPLETE_HISTORY,
                    "a command does not follow its login or the previous command: %s, expectedRequestSequence=%s, actualRequestSequence=%s",
                    client,
                    login == null ? "none" : Login.formatRequestSequence(login.nextRequestSequence),
                    Login.formatRequestSequence(command.requestSequence()));
            return;
        }
        login.nextRequestSequence++;
        client.pendingCommands.addLast(command);
    }

    private void onRefusal(Client client, long requestSequence) {
        if (resolveCommand(client, requestSequence) != null) {
            findings.addCount(Counter.REFUSED_COMMANDS, 1);
        }
        Login login = client.findLogin(requestSequence);
        if (login != null && login.wasSent(requestSequence)) {
            login.markRefused(requestSequence);
        }
    }

    private void onReport(Client client, int pairId, OutcomeDecoder outcome) {
        findings.addCount(Counter.REPORTS, 1);
        if (client.loginsByGeneration.isEmpty() && client.lastSegmentsByPairId.isEmpty()) {
            client.sessionId = outcome.sessionId();
        }
        if (outcome.sessionId() != client.sessionId || !OutcomeTraits.isInChain(outcome)) {
            violations.addViolation(
                    ViolationKind.BROKEN_CHAIN,
                    "the client received an outcome outside its chain: pairId=%s, sequence=%s, %s, actualSessionId=%s, outcomeType=%s",
                    pairId,
                    outcome.sequence(),
                    client,
                    outcome.sessionId(),
                    outcome.outcomeType());
            return;
        }
        getDeliveries(pairId).emissions.addDelivery(record.getEpoch(), record.getPartitionId(), outcome.sequence());
        ChainSegment segment = extendChain(client, pairId, outcome);
        if (!OutcomeTraits.isAck(outcome)) {
            long causeEntrySequence = outcome.entrySequence() - (OutcomeTraits.canPrecedeHead(outcome) ? 1 : 0);
            segment.highestReportEntrySequence = Math.max(segment.highestReportEntrySequence, causeEntrySequence);
        } else if (client.findLogin(outcome.requestSequence()) != null) {
            // An ack of any other generation answers another client of this session, and is only part of the chain.
            onAck(client, segment, outcome);
        }
    }

    private ChainSegment extendChain(Client client, int pairId, OutcomeDecoder outcome) {
        ChainSegment segment = client.lastSegmentsByPairId.get(pairId);
        long cursor = segment == null ? 0 : segment.lastSequence;
        boolean isBroken = outcome.previousSessionSequence() != cursor || outcome.sequence() <= cursor;
        if (isBroken) {
            violations.addViolation(
                    ViolationKind.BROKEN_CHAIN,
                    "an outcome was skipped, repeated or reordered: pairId=%s, sequence=%s, %s, expectedPreviousSessionSequence=%s, actualPreviousSessionSequence=%s",
                    pairId,
                    outcome.sequence(),
                    client,
                    cursor,
                    outcome.previousSessionSequence());
        }
        if (segment == null || isBroken || segment.outcomeCount == ChainSegment.MAX_OUTCOME_COUNT) {
            segment = startSegment(client, pairId, outcome.previousSessionSequence(), 0);
        }
        segment.lastSequence = outcome.sequence();
        segment.lastBlockIndex = blockIndex;
        segment.outcomeCount++;
        segment.digest += OutcomeTraits.computeHash(outcome);
        return segment;
    }

    private void onAck(Client client, ChainSegment segment, OutcomeDecoder ack) {
        Command command = resolveCommand(client, ack.requestSequence());
        if (command == null) {
            return;
        }
        findings.addCount(
                ack.outcomeType() == OutcomeType.ACCEPTED ? Counter.ACCEPTED_COMMANDS : Counter.REJECTED_COMMANDS, 1);
        client.checkAckContent(command, segment.pairId, ack, violations);
        // Every report about an order is caused by the order's own entry or by a later one.
        if (segment.highestReportEntrySequence >= ack.entrySequence()) {
            violations.addViolation(
                    ViolationKind.REPORT_BEFORE_ACK,
                    "an ack arrived after a report of its own or a later entry: pairId=%s, sequence=%s, %s, ackEntrySequence=%s, reportEntrySequence=%s",
                    segment.pairId,
                    ack.sequence(),
                    client,
                    ack.entrySequence(),
                    segment.highestReportEntrySequence);
        }
    }

    /** Removes and returns the pending command that a result answers, or returns null if there is none. */
    private @Nullable Command resolveCommand(Client client, long requestSequence) {
        Command oldestCommand = client.pendingCommands.peekFirst();
        if (oldestCommand != null && oldestCommand.requestSequence() == requestSequence) {
            return client.pendingCommands.removeFirst();
        }
        String expectedText =
                oldestCommand == null ? "none" : Login.formatRequestSequence(oldestCommand.requestSequence());
        String actualText = Login.formatRequestSequence(requestSequence);
        for (Iterator<Command> commands = client.pendingCommands.iterator(); commands.hasNext(); ) {
            Command command = commands.next();
            if (command.requestSequence() == requestSequence) {
                violations.addViolation(
                        ViolationKind.RESULT_OUT_OF_ORDER,
                        "a result arrived before that of an earlier command: pairId=%s, %s, expectedRequestSequence=%s, actualRequestSequence=%s",
                        command.pairId(),
                        client,
                        expectedText,
                        actualText);
                commands.remove();
                return command;
            }
        }
        violations.addViolation(
                ViolationKind.UNEXPECTED_RESULT,
                "a result arrived for a command that was resolved or never sent: %s, expectedRequestSequence=%s, actualRequestSequence=%s",
                client,
                expectedText,
                actualText);
        return null;
    }

    private ChainSegment startSegment(Client client, int pairId, long startCursor, int loginGeneration) {
        ChainSegment segment = new ChainSegment(client, pairId, startCursor, loginGeneration, blockIndex);
        ChainSegment previousSegment = client.lastSegmentsByPairId.put(pairId, segment);
        segment.highestReportEntrySequence = previousSegment == null ? 0 : previousSegment.highestReportEntrySequence;
        getDeliveries(pairId).segments.add(segment);
        return segment;
    }

    private PairDeliveries getDeliveries(int pairId) {
        return deliveriesByPairId.computeIfAbsent(pairId, (int key) -> new PairDeliveries());
    }

    private void endClient(Client client, Counter pendingCounter) {
        retirePendingCommands(client, pendingCounter);
        client.hasEnded = true;
        activeClients.remove(client.clientId);
    }

    private void retirePendingCommands(Client client, Counter counter) {
        findings.addCount(counter, client.pendingCommands.size());
        client.pendingCommands.forEach(command -> client.unresolvedCommands.put(command.requestSequence(), command));
        client.pendingCommands.clear();
    }
}
