package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The pair's two feeds have different amounts of direct memory. */
class FeedMemoryLimitTest {
    private static final long SMALL_LIMIT_BYTES = 4 << 20;
    private static final int ORDER_COUNT = 30_000;
    private static final long MIN_REFUSAL_COUNT = 5_000;

    private final ScriptedRun run = new ScriptedRun(1, FeedRelayTest.createPlan());
    private final List<Member> feeds = run.cluster.catalog.getFeeds(PAIR_ID);

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void shouldLimitABookToItsSmallerFeedAfterAMigration(int copyIndex) {
        restartFeed(copyIndex, SMALL_LIMIT_BYTES);
        assertThat(run.waitUntilFinished(run.startMigration()).isCompleted()).isTrue();

        assertThat(fillBook()).isGreaterThanOrEqualTo(MIN_REFUSAL_COUNT);
    }

    @Test
    void shouldRaiseTheLimitWhenTheFeedRestartsWithMoreMemory() {
        restartFeed(0, SMALL_LIMIT_BYTES);
        restartFeed(0, 100 * SMALL_LIMIT_BYTES);

        assertThat(fillBook()).isZero();
    }

    @Test
    void shouldKeepAStoppedFeedsLimitAfterATakeover() {
        restartFeed(0, SMALL_LIMIT_BYTES);
        stopFeeds();
        run.injectFault(run.cluster.findOwner(PAIR_ID), NodeFault.KILL, 100 * SECOND);
        run.world.runFor(3 * SECOND);

        assertThat(fillBook()).isGreaterThanOrEqualTo(MIN_REFUSAL_COUNT);
    }

    @Test
    void shouldKeepAStoppedFeedsLimitAfterThePartitionsRestart() {
        checkLimitAfterRestart(false);
    }

    @Test
    @ExpectedToFail(
            value = "only the feed and each partition's disk have the limit",
            withExceptions = BrokenPromiseException.class)
    void shouldKeepAStoppedFeedsLimitOnPartitionsWithEmptyDisks() {
        checkLimitAfterRestart(true);
    }

    private void checkLimitAfterRestart(boolean wipesDisks) {
        restartFeed(0, SMALL_LIMIT_BYTES);
        stopFeeds();
        for (Member partition : run.cluster.catalog.getMembers(Role.PARTITION)) {
            run.injectFault(partition, NodeFault.KILL, SECOND);
            if (wipesDisks) {
                run.cluster.getDisk(partition).wipe();
            }
        }
        run.world.runFor(5 * SECOND);

        long refusalCount = fillBook();

        BrokenPromiseException.checkPromise(refusalCount >= MIN_REFUSAL_COUNT, "refusalCount=" + refusalCount);
    }

    private void restartFeed(int copyIndex, long limitBytes) {
        Member feed = feeds.get(copyIndex);
        run.world.getHost(feed.host()).setDirectMemoryLimitBytes(limitBytes);
        run.injectFault(feed, NodeFault.KILL, MILLISECOND);
        run.world.runFor(3 * SECOND);
        run.simulation.waitUntilReady();
    }

    private void stopFeeds() {
        feeds.forEach(feed -> run.injectFault(feed, NodeFault.KILL, 100 * SECOND));
    }

    /** Returns the number of refused orders. */
    private long fillBook() {
        for (int orderCount = 0; orderCount < ORDER_COUNT; orderCount += 100) {
            run.sendOrders(100);
            run.world.runFor(5 * MILLISECOND);
        }
        run.world.runFor(100 * MILLISECOND);
        assertThat(run.trader.getAcceptedCount()).isGreaterThan(5_000);
        return run.trader.getRefusalCount();
    }
}
