package io.beacon.feed;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A subscriber that sends no timestamp continues from an outcome that was emitted after the last accepted loss. */
class NewCursorAfterLossTest {
    private final FeedFixture fixture = new FeedFixture(1);

    @Test
    @ExpectedToFail(
            value = "sequences are reused, so nothing distinguishes a new cursor from a discarded one",
            withExceptions = BrokenPromiseException.class)
    void shouldAcceptANewCursorWithoutATimestampAfterAnAcceptedLoss() {
        checkPromise(continuesFromNewestOutcome(true), "the subscriber receives no outcome");
    }

    @Test
    void shouldAcceptACursorWithoutATimestampWithoutALoss() {
        assertThat(continuesFromNewestOutcome(false)).isTrue();
    }

    private boolean continuesFromNewestOutcome(boolean acceptsLoss) {
        fixture.stampsEntries = true;
        fixture.startFeed();
        fixture.startLeader();
        fixture.addEntries(100);
        if (acceptsLoss) {
            fixture.partition.recordAcceptedLoss();
        }
        fixture.startEpoch();
        fixture.addEntries(100);
        fixture.assertServesFrom(1);

        List<Emitted> received = fixture.subscribeFrom(fixture.partition.outcomes.size());
        fixture.runMillis(5_000);

        return !received.isEmpty();
    }
}
