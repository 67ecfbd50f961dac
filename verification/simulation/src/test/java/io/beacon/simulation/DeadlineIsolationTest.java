package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.Records;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.Side;
import io.beacon.routing.PairSubscription;
import io.beacon.routing.PartitionLinks;
import io.beacon.simulatedruntime.SimulatedProcess;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends the entries of two accounts' logins and commands to a pair, as a gateway does. All clocks are correct. */
class DeadlineIsolationTest implements PairSubscription.Listener {
    private static final int GATEWAY_ID = Integer.MAX_VALUE;
    private static final int MAKER_ID = 900;
    private static final int OTHER_ID = 901;
    private static final int TIMEOUT_MILLIS = 10_000;

    private final ScriptedRun run = new ScriptedRun(1);
    private SimulatedProcess gateway;
    private PairSubscription subscription;
    private int cancellationCount;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldNotExpireADeadlineEarlyAfterAnotherAccountsFailedLogin(boolean migrates) {
        gateway = run.world.startProcess(
                "gateway",
                environment -> subscription = new PartitionLinks(environment, run.cluster.catalog, GATEWAY_ID)
                        .subscribe(PAIR_ID, Records.NEWEST_CURSOR, this));
        run.world.runFor(100 * MILLISECOND);
        sendEntries(createEntry(EntryType.NEW_ORDER, MAKER_ID, 1, 1)
                .side(Side.BUY)
                .orderType(OrderType.GOOD_TILL_CANCELLED)
                .clientOrderId(1)
                .price(1)
                .quantity(1_000_000));

        // The other account's grace period ends just before the maker's timeout.
        sendEntries(
                createEntry(EntryType.SESSION_FENCE, OTHER_ID, 1, 0).relatedId(TIMEOUT_MILLIS),
                createEntry(EntryType.SESSION_END, OTHER_ID, 1, 1),
                createEntry(EntryType.CANCEL_ALL_AFTER, MAKER_ID, 1, 2).quantity(TIMEOUT_MILLIS));
        // A login with a grace period of 1 ms fails after its fence, so the earlier deadline runs again.
        sendEntries(
                createEntry(EntryType.SESSION_FENCE, OTHER_ID, 2, 0).relatedId(1),
                createEntry(EntryType.SESSION_END, OTHER_ID, 2, 1).relatedId(1));
        long startNanos = run.world.getMonotonicNanos();
        if (migrates) {
            assertThat(run.waitUntilFinished(run.startMigration()).isCompleted())
                    .isTrue();
        }

        run.world.runFor(startNanos + 9_900 * MILLISECOND - run.world.getMonotonicNanos());
        assertThat(cancellationCount).isZero();
        run.world.runFor(SECOND / 5);
        assertThat(cancellationCount).isOne();
    }

    @Override
    public void onOutcomes(int partitionId, long epoch, DirectBuffer buffer, int offset, int outcomeCount) {
        for (int index = 0; index < outcomeCount; index++) {
            OutcomeDecoder outcome = new OutcomeDecoder().wrap(buffer, offset + index * Records.OUTCOME_LENGTH);
            if (outcome.sessionId() == MAKER_ID && outcome.reason() == OutcomeReason.CANCEL_ALL_AFTER) {
                cancellationCount++;
            }
        }
    }

    @Override
    public void onCursorNotRetained(long firstRetainedSequence) {
        subscription.advanceCursor(firstRetainedSequence - 1);
    }

    private void sendEntries(EntryEncoder... entries) {
        gateway.execute(() -> {
            for (EntryEncoder entry : entries) {
                subscription.sendCommands(entry.buffer(), 1, 1, 0, 1);
            }
        });
        run.world.runFor(10 * MILLISECOND);
    }

    private static EntryEncoder createEntry(EntryType type, int sessionId, int generation, int counter) {
        return new EntryEncoder()
                .wrap(new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]), 0)
                .entryType(type)
                .cancelOnDisconnect(sessionId == OTHER_ID ? BooleanType.TRUE : BooleanType.FALSE)
                .gatewayId(GATEWAY_ID)
                .sessionId(sessionId)
                .accountId(sessionId)
                .requestSequence(RequestSequences.createRequestSequence(generation, counter));
    }
}
