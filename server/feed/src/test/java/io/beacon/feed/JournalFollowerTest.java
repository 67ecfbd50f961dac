package io.beacon.feed;

import static io.beacon.feed.FeedFixture.PAIR;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.PairDefinition;
import io.beacon.feed.JournalFollower.EntryCompleteness;
import io.beacon.protocol.EntryMark;
import io.beacon.runtime.RunClock;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class JournalFollowerTest {
    @Test
    void shouldCheckAnEntryWhileAnotherPairsCheckIsStalled() {
        FeedFixture fixture = new FeedFixture(1);
        fixture.addEntries(100);
        EntryMark lastEntry = fixture.partition.getState().getLastEntryMark();
        // The journal returns no entry of this pair, so its replay never reaches lastEntry.
        PairDefinition unreadablePair = PairDefinition.createDefault(2, "C-D", 0, 0);
        List<JournalFollower> followers = new ArrayList<>();
        fixture.world.startProcess(FeedFixture.FEED.host(), environment -> {
            RunClock clock = new RunClock(environment, 2 * LiveSource.TICK_NANOS);
            FeedResources resources = new FeedResources(environment, () -> FeedFixture.CATALOG, FeedFixture.FEED);
            StreamServices services =
                    new StreamServices(environment, clock, null, resources, null, null, null, null, null, null, null);
            for (PairDefinition pair : List.of(unreadablePair, PAIR)) {
                followers.add(new JournalFollower(
                        pair, services, lastEntry, EntryCompleteness.UNKNOWN, () -> false, batch -> {}));
            }
        });

        fixture.runMillis(500);
        assertThat(followers.get(1).computeStalenessNanos()).isEqualTo(Long.MAX_VALUE);

        fixture.runMillis(1000);
        assertThat(followers.get(0).computeStalenessNanos()).isEqualTo(Long.MAX_VALUE);
        assertThat(followers.get(1).computeStalenessNanos()).isLessThan(LiveSource.MAX_STALENESS_NANOS);
    }
}
