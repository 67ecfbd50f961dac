package io.beacon.feed;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.LoadCheckpointDecoder;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever happens to the feed's disk, a subscriber gets exactly the owner's outcomes with their emitters. */
class FeedStorageTest {
    private FeedFixture fixture = new FeedFixture(1);

    @Test
    void shouldServeLiveAndStoredOutcomesWithoutJournal() {
        fixture.startFeed();
        List<Emitted> live = fixture.subscribeFrom(1);
        List<Emitted> future = fixture.subscribeFrom(1500);
        addTwoEpochs();
        fixture.journals.forEach(SimulatedProcess::kill);

        fixture.assertReceivesAll(live, 1);
        fixture.assertReceivesAll(future, 1500);
        fixture.assertServesFrom(1);
        fixture.assertServesFrom(777);
    }

    @Test
    void shouldServeFromDiskAfterRestartWithoutReplay() {
        fixture.startFeed();
        addTwoEpochs();
        fixture.runMillis(300);
        fixture.expireOwnerRetention();
        IntSummaryStatistics requestedEntryCounts = fixture.recordJournalReads();

        for (int restart = 0; restart < 2; restart++) {
            fixture.feedProcess.kill();
            fixture.startFeed();
            fixture.assertServesFrom(1);
        }
        assertThat(requestedEntryCounts.getMax()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRegenerateAfterDiskLoss(boolean retentionAdvancing) {
        addTwoEpochs();
        fixture.partition.firstRetainedSequence = 1500;
        fixture.partition.retentionAdvancing = retentionAdvancing;
        fixture.startFeed();

        fixture.assertServesFrom(1200);
        fixture.assertServesFrom(1);
        assertThat(fixture.partition.firstRetainedSequence).isLessThan(1503);
    }

    @Test
    void shouldBackfillFromCheckpointAndStoreResult() {
        fixture.addEntries(500);
        fixture.startEpoch();
        fixture.addEntries(500);
        fixture.storeCheckpoint();
        int checkpointSequence = fixture.partition.outcomes.size();
        fixture.addEntries(500);
        fixture.expireOwnerRetention();
        List<Long> loadedSequences = new ArrayList<>();
        fixture.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == LoadCheckpointDecoder.TEMPLATE_ID) {
                loadedSequences.add(Messages.wrapMessage(new LoadCheckpointDecoder(), buffer, offset)
                        .outcomeSequence());
            }
        });

        fixture.startFeed();
        fixture.runMillis(2000);
        fixture.journals.forEach(SimulatedProcess::kill);

        assertThat(loadedSequences).containsExactly((long) checkpointSequence);
        fixture.assertServesFrom(checkpointSequence + 1);
    }

    @Test
    void shouldServeLiveOutcomesWhileRegenerationWaitsForJournal() {
        fixture.addEntries(500);
        fixture.expireOwnerRetention();
        int firstLiveSequence = fixture.partition.outcomes.size() + 1;
        fixture.journals.forEach(journal -> fixture.world
                .getNetwork()
                .cut(FeedFixture.FEED.host(), journal.getHost().getName()));
        fixture.startFeed();
        List<Emitted> historic = fixture.subscribeFrom(1);

        fixture.addEntries(500);
        fixture.assertServesFrom(firstLiveSequence);
        fixture.runMillis(12_000);
        assertThat(historic).isEmpty();

        fixture.world.getNetwork().healAll();
        fixture.assertReceivesAll(historic, 1);
    }

    @Test
    void shouldBoundDiskUseAndRegenerateExpiredOutcomes() {
        fixture.settings = FeedFixture.createSettings(3);
        fixture.startFeed();
        fixture.addEntries(6000);
        List<List<Emitted>> subscribers = new ArrayList<>();
        for (int i = 0; i < 5; i++) {
            subscribers.add(fixture.subscribeFrom(1 + i * 1000));
        }

        for (int i = 0; i < 5; i++) {
            fixture.assertReceivesAll(subscribers.get(i), 1 + i * 1000);
        }
        fixture.runMillis(500);
        assertThat(fixture.getFeedDisk().listPaths())
                .filteredOn(path -> path.endsWith(".segment"))
                .hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldServeEverythingWithFullOrStalledDisk(boolean stalled) {
        fixture.startFeed();
        if (stalled) {
            fixture.getFeedDisk().setSyncLatencyNanos(SECONDS.toNanos(2), SECONDS.toNanos(2));
        } else {
            fixture.getFeedDisk().setCapacityBytes(10_000);
        }
        List<Emitted> live = fixture.subscribeFrom(1);

        fixture.addEntries(4000);

        fixture.assertReceivesAll(live, 1);
        fixture.assertServesFrom(1);
    }

    static LongStream getSeeds() {
        return LongStream.range(0, Long.getLong("seedCount", 20));
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void shouldServeExactOutcomesThroughDiskFaults(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        fixture = new FeedFixture(seed);
        fixture.settings = FeedFixture.createSettings(random.nextBoolean() ? 4 : 1000);
        fixture.startFeed();
        List<Emitted> continuous = fixture.subscribeFrom(1);
        for (int round = 0; round < 6; round++) {
            fixture.addEntries(random.nextInt(1, 500));
            injectFault(random);
            if (random.nextBoolean()) {
                fixture.storeCheckpoint();
            } else {
                fixture.startEpoch();
            }
            fixture.assertServesFrom(random.nextInt(fixture.partition.outcomes.size()) + 1);
        }
        fixture.assertReceivesAll(continuous, 1);
        fixture.assertServesFrom(1);
    }

    private void injectFault(SplittableRandom random) {
        switch (random.nextInt(5)) {
            case 0 -> fixture.getFeedDisk().failNextSync();
            case 1 -> fixture.feedProcess.getHost().losePower();
            case 2 -> fixture.feedProcess.kill();
            case 3 -> {
                fixture.feedProcess.kill();
                fixture.getFeedDisk().wipe();
            }
            default -> {}
        }
        for (int i = random.nextInt(6); i > 0; i--) {
            fixture.getFeedDisk().flipRandomBit("outcomes");
        }
        if (!fixture.feedProcess.isAlive()) {
            fixture.addEntries(random.nextInt(1, 200));
            if (random.nextBoolean()) {
                fixture.expireOwnerRetention();
            }
            fixture.startFeed();
        }
    }

    private void addTwoEpochs() {
        fixture.addEntries(1000);
        fixture.startEpoch();
        fixture.addEntries(1000);
    }
}
