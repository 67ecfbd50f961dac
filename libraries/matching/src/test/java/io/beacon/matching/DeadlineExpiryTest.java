package io.beacon.matching;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each session has the account with its own number. An outcome is described as "outcomeType accountId". */
class DeadlineExpiryTest {
    private static final long MILLISECOND = 1_000_000;

    private PairState state = new PairState(1, new PageAllocator());
    private long commandCount;

    @Test
    void shouldExpireADeadlineBeforeTheFirstCommandAtItsTime() {
        startDeadline(5);

        assertThat(applyEntry(createOrder(2, Side.SELL, 1).timestampNanos(100 * MILLISECOND - 1)))
                .containsExactly("ACCEPTED 2", "FILL 1", "FILL 2");
        assertThat(applyEntry(createOrder(2, Side.SELL, 1).timestampNanos(100 * MILLISECOND)))
                .containsExactly("CANCELLED 1", "ACCEPTED 2");
    }

    @Test
    void shouldKeepTheOrderOfTheEntryThatExpiresItsAccountsDeadline() {
        startDeadline(5);

        assertThat(applyEntry(createOrder(1, Side.BUY, 1).timestampNanos(100 * MILLISECOND)))
                .containsExactly("CANCELLED 1", "ACCEPTED 1");
        assertThat(state.getRestingOrderCount()).isOne();
    }

    @Test
    void shouldYieldNothingForADuplicate() {
        startDeadline(5);

        assertThat(applyEntry(createOrder(1, Side.BUY, 1).requestSequence(1).timestampNanos(100 * MILLISECOND)))
                .isEmpty();
    }

    @Test
    void shouldExpireOnlyWithATimeoutUntilTheRulesChange() {
        startDeadline(4);
        applyEntry(createTimeout(0).quantity(-100 * MILLISECOND));
        assertThat(applyEntry(createOrder(2, Side.SELL, 1).timestampNanos(100 * MILLISECOND)))
                .containsExactly("ACCEPTED 2", "FILL 1", "FILL 2");

        applyEntry(Entries.createUnlimitedConfiguration(5));

        assertThat(applyEntry(createOrder(2, Side.SELL, 1).timestampNanos(100 * MILLISECOND)))
                .containsExactly("CANCELLED 1", "ACCEPTED 2");
    }

    @ParameterizedTest
    @ValueSource(longs = {-60_000 * MILLISECOND, 60_000 * MILLISECOND})
    void shouldShiftADeadlineByAClockStep(long stepNanos) throws SnapshotException {
        startDeadline(5);
        assertThat(applyEntry(createTimeout(stepNanos).quantity(stepNanos))).hasSize(1);
        reloadState();

        assertThat(applyEntry(createTimeout(stepNanos + 100 * MILLISECOND - 1))).hasSize(1);
        assertThat(applyEntry(createTimeout(stepNanos + 100 * MILLISECOND)))
                .containsExactly("CONTROL 0", "CANCELLED 1");
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void shouldExpireRenewedDeadlinesInOrderAfterSnapshots(int rulesVersion) throws SnapshotException {
        applyEntry(Entries.createUnlimitedConfiguration(rulesVersion));
        SplittableRandom random = new SplittableRandom(1);
        int[] timeoutsMillis = new int[AccountScans.MAX_STEPS_PER_ENTRY];
        for (int accountId = 1; accountId < timeoutsMillis.length; accountId++) {
            applyEntry(createOrder(accountId, Side.BUY, 1));
        }
        for (int count = 1; count <= 10_000; count++) {
            int accountId = random.nextInt(1, timeoutsMillis.length);
            timeoutsMillis[accountId] = Math.max(0, random.nextInt(-100, 500));
            applyEntry(createCommand(EntryType.CANCEL_ALL_AFTER, accountId).quantity(timeoutsMillis[accountId]));
            if (count % 3_000 == 0) {
                reloadState();
            }
        }
        List<String> expected = IntStream.range(1, timeoutsMillis.length)
                .filter(accountId -> timeoutsMillis[accountId] > 0)
                .boxed()
                .sorted(Comparator.comparingInt(accountId -> timeoutsMillis[accountId]))
                .map(accountId -> "CANCELLED " + accountId)
                .toList();

        List<String> outcomes = applyEntry(createTimeout(500 * MILLISECOND));

        assertThat(outcomes.subList(1, outcomes.size())).isEqualTo(expected);
    }

    /** Account 1 gets a bid, and a deadline at 100 ms. */
    private void startDeadline(int rulesVersion) {
        applyEntry(Entries.createUnlimitedConfiguration(rulesVersion));
        applyEntry(createOrder(1, Side.BUY, 10));
        applyEntry(createCommand(EntryType.CANCEL_ALL_AFTER, 1).quantity(100));
    }

    /** The loader builds another heap than the entries did, which a snapshot must not show. */
    private void reloadState() throws SnapshotException {
        List<byte[]> chunks = Snapshots.encodeState(state);
        state = Snapshots.loadState(1, new PageAllocator(), chunks);
        assertThat(Snapshots.encodeState(state)).containsExactlyElementsOf(chunks);
    }

    private static EntryEncoder createTimeout(long timestampNanos) {
        return Entries.createEntry(EntryType.SESSION_TIMEOUT)
                .price(timestampNanos)
                .timestampNanos(timestampNanos);
    }

    private EntryEncoder createCommand(EntryType type, int accountId) {
        return Entries.createEntry(type)
                .sessionId(accountId)
                .accountId(accountId)
                .requestSequence(++commandCount);
    }

    private EntryEncoder createOrder(int accountId, Side side, long quantity) {
        return createCommand(EntryType.NEW_ORDER, accountId)
                .clientOrderId(commandCount)
                .side(side)
                .orderType(OrderType.GOOD_TILL_CANCELLED)
                .price(100)
                .quantity(quantity);
    }

    /** Also checks that one unit of work yields at most two outcomes. */
    private List<String> applyEntry(EntryEncoder entry) {
        RecordQueue outcomes = Journals.createOutcomeQueue(state);
        List<String> descriptions = new ArrayList<>();
        for (int completedCount = 0; completedCount == 0; outcomes.reset(outcomes.getNextSequence())) {
            completedCount = state.applyEntries(entry.buffer(), 0, 1, 1, outcomes);
            assertThat(outcomes.getRecordCount()).isLessThanOrEqualTo(2);
            for (long sequence = outcomes.getFirstSequence(); sequence < outcomes.getNextSequence(); sequence++) {
                OutcomeDecoder outcome =
                        new OutcomeDecoder().wrap(outcomes.getBuffer(sequence), outcomes.getOffset(sequence));
                descriptions.add(outcome.outcomeType() + " " + outcome.accountId());
            }
        }
        return descriptions;
    }
}
