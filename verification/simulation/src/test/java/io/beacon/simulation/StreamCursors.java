package io.beacon.simulation;

import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.ClientContext;
import io.beacon.client.ClientSettings;
import io.beacon.client.OutcomeSubscriber;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Member;
import io.beacon.protocol.Cursors;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The cursors that subscribers of one pair have stored in any history, and the check of their resumes. */
final class StreamCursors {
    private static final ApiKeys.Identity TRADER = new ApiKeys.Identity(996, 996, false);

    /** Exceeds the outcomes between two checks, so that a new history reuses the sequences of a discarded one. */
    private static final int ORDER_COUNT = 60;

    private record Cursor(long sequence, long timestampNanos) {}

    private final HistoryFixture fixture;
    private final ScriptedRun run;
    private final List<Cursor> storedCursors = new ArrayList<>();
    private int subscriberCount;

    StreamCursors(HistoryFixture fixture) {
        this.fixture = fixture;
        run = fixture.run;
    }

    /** Stores the cursor of the pair's last outcome. */
    void storeCursor() {
        List<Cursor> history = readHistory();
        storedCursors.add(history.get(history.size() - 1));
    }

    /**
     * Resumes from each stored cursor. A feed must continue from those of the current history, and refuse the others permanently.
     *
     * @param omitsTimestamps also requires that no discarded cursor is accepted without its timestamp
     */
    void verifyResumes(boolean omitsTimestamps) {
        sendOrders();
        List<Cursor> history = readHistory();
        List<Subscriber> subscribers = new ArrayList<>();
        for (Cursor cursor : storedCursors) {
            subscribers.add(new Subscriber(cursor, cursor.timestampNanos()));
            if (omitsTimestamps && !history.contains(cursor)) {
                subscribers.add(new Subscriber(cursor, Cursors.NO_TIMESTAMP));
            }
        }
        run.world.runFor(3 * SECOND);
        for (Subscriber subscriber : subscribers) {
            subscriber.process.kill();
            boolean current = history.contains(subscriber.start);
            String description = "cursor=" + subscriber.start + ", sentTimestampNanos=" + subscriber.sentTimestampNanos
                    + ", current=" + current + ", lastSequence=" + history.size();
            assertThat(subscriber.received)
                    .as("the outcomes after " + description)
                    .isEqualTo(
                            current ? history.subList((int) subscriber.start.sequence(), history.size()) : List.of());
            assertThat(subscriber.refusal != null)
                    .as("refusal=" + subscriber.refusal + ", " + description)
                    .isEqualTo(!current);
        }
        storedCursors.add(history.get(history.size() - 1));
    }

    private void sendOrders() {
        Trader trader = run.simulation.workload.startReservedTrader(TRADER);
        run.simulation.waitUntil("a login", () -> trader.canSend() ? null : "it is pending");
        LongStream.rangeClosed(1, ORDER_COUNT)
                .mapToObj(ScriptedRun::createRestingOrder)
                .forEach(trader::sendCommand);
        run.simulation.waitUntil(
                "the results",
                () -> trader.getAckCount() + trader.getRefusalCount() == ORDER_COUNT ? null : "some are pending");
        fixture.stopTraders();
        run.world.runFor(SECOND);
    }

    private List<Cursor> readHistory() {
        Subscriber subscriber = new Subscriber(new Cursor(0, Cursors.NO_TIMESTAMP), Cursors.NO_TIMESTAMP);
        run.simulation.waitUntil(
                "the stream's first outcome",
                () -> subscriber.received.isEmpty() ? "refusal=" + subscriber.refusal : null);
        run.world.runFor(SECOND);
        subscriber.process.kill();
        return subscriber.received;
    }

    private final class Subscriber implements OutcomeSubscriber.Listener {
        final Cursor start;
        final long sentTimestampNanos;
        final List<Cursor> received = new ArrayList<>();
        final SimulatedProcess process;

        @Nullable
        String refusal;

        Subscriber(Cursor start, long sentTimestampNanos) {
            this.start = start;
            this.sentTimestampNanos = sentTimestampNanos;
            process = run.world.startProcess("cursor-" + subscriberCount++, environment -> {
                OutcomeSubscriber client = new OutcomeSubscriber(
                        new ClientContext(environment, ClientSettings.createDefault()),
                        run.cluster.catalog.getFeeds(PAIR_ID).stream()
                                .map(Member::getClientAddress)
                                .toList(),
                        run.simulation.workload.createPrivilegedKey(),
                        PAIR_ID,
                        start.sequence() + 1,
                        this);
                client.setPreviousTimestampNanos(sentTimestampNanos);
                client.start();
            });
        }

        @Override
        public void onOutcome(int pairId, int partitionId, long epoch, OutcomeDecoder outcome) {
            received.add(new Cursor(outcome.sequence(), outcome.timestampNanos()));
        }

        @Override
        public void onProtocolViolation(String description) {
            throw new Violation("protocol violation: " + description);
        }

        @Override
        public void onTerminated(DisconnectReason reason, String text) {
            refusal = reason + ": " + text;
        }
    }
}
