package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.Records;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.routing.PairSubscription;
import io.beacon.routing.PartitionLinks;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A connection that a gateway has replaced can still deliver frames. A late copy of a login would supersede the session's
 * next login, so the owner accepts commands only on a gateway's newest subscription.
 */
class StaleSubscriptionTest {
    private static final int GATEWAY_ID = 7_654_321;
    private static final int STALE_SESSION_ID = 901;
    private static final int CURRENT_SESSION_ID = 902;

    private final ScriptedRun run = new ScriptedRun(1);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldIgnoreCommandsOfAReplacedConnection(boolean staleSubscribesFirst) {
        GatewayConnection stale = new GatewayConnection("stale", 0);
        GatewayConnection current = new GatewayConnection("current", 50);
        for (GatewayConnection connection : staleSubscribesFirst ? List.of(stale, current) : List.of(current, stale)) {
            connection.subscribe();
            run.world.runFor(20 * MILLISECOND);
        }

        stale.sendCancel(STALE_SESSION_ID);
        current.sendCancel(CURRENT_SESSION_ID);
        run.world.runFor(50 * MILLISECOND);

        assertThat(current.answeredSessionIds).containsExactly(CURRENT_SESSION_ID);
    }

    private final class GatewayConnection implements PairSubscription.Listener {
        private final List<Integer> answeredSessionIds = new ArrayList<>();
        private final SimulatedProcess process;
        private @Nullable PartitionLinks links;
        private @Nullable PairSubscription subscription;

        /** Uses up skippedIdCount subscription identifiers on another pair. */
        GatewayConnection(String hostName, int skippedIdCount) {
            process = run.world.startProcess(
                    hostName, environment -> links = new PartitionLinks(environment, run.cluster.catalog, GATEWAY_ID));
            run.world.runFor(50 * MILLISECOND);
            for (int count = 0; count < skippedIdCount; count++) {
                process.execute(() -> subscription = links.subscribe(Records.SESSION_REGISTRY_PAIR_ID, 0, this));
                run.world.runFor(5 * MILLISECOND);
                process.execute(() -> subscription.close());
            }
        }

        void subscribe() {
            process.execute(() -> subscription = links.subscribe(ScriptedRun.PAIR_ID, 0, this));
        }

        void sendCancel(int sessionId) {
            UnsafeBuffer entry = new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]);
            new EntryEncoder()
                    .wrap(entry, 0)
                    .entryType(EntryType.CANCEL)
                    .gatewayId(GATEWAY_ID)
                    .sessionId(sessionId)
                    .accountId(sessionId)
                    .requestSequence(RequestSequences.createRequestSequence(1, 1))
                    .clientOrderId(1);
            process.execute(() -> {
                if (subscription.canSendCommands()) {
                    subscription.sendCommands(entry, 1, 1, 0, 1);
                }
            });
        }

        @Override
        public void onOutcomes(int partitionId, long epoch, DirectBuffer buffer, int offset, int outcomeCount) {
            for (int index = 0; index < outcomeCount; index++) {
                answeredSessionIds.add(new OutcomeDecoder()
                        .wrap(buffer, offset + index * Records.OUTCOME_LENGTH)
                        .sessionId());
            }
        }

        @Override
        public void onCursorNotRetained(long firstRetainedSequence) {
            process.execute(() -> subscription.advanceCursor(firstRetainedSequence));
        }
    }
}
