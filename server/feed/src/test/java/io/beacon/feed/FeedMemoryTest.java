package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.codec.FeedLoginEncoder;
import io.beacon.protocol.codec.SubscribeOutcomesEncoder;
import io.beacon.runtime.ConnectionKind;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Offers the feed far more pairs, history and subscriptions than usual. */
class FeedMemoryTest {
    private final SimulatedWorld world = new SimulatedWorld(1);
    private OutcomeStore store;

    @Test
    void shouldBoundBlocksOfManyPairsWhileDiskIsStalled() {
        FeedSettings settings = new FeedSettings(16, 1000, 64, 64, 1 << 20, 64, 0, 1 << 16, 4, 1024, 64);
        int pairCount = 10_000;
        UnsafeBuffer outcome = new UnsafeBuffer(new byte[8 * OUTCOME_LENGTH]);

        openStore(settings).execute(() -> {
            for (int pairId = 0; pairId < pairCount; pairId++) {
                new BlockAppender(store, pairId).appendOutcomes(0, 1, 1, outcome, 0, 8);
                store.trimCache(block -> false);
            }
        });

        assertThat(store.getPeakBlockBytes())
                .isLessThanOrEqualTo(settings.computeBlockBytes(OutcomeStore.MAX_OPEN_BLOCK_COUNT
                        + settings.cacheBlockCount()
                        + settings.maxPendingBlockCount()
                        + 1));
    }

    @Test
    void shouldStoreOneOutcomeOfEveryPairInLittleMemory() {
        int pairCount = 10_000;
        UnsafeBuffer outcome = new UnsafeBuffer(new byte[OUTCOME_LENGTH]);
        SimulatedProcess process = openStore(FeedSettings.createDefault());
        process.execute(() -> {
            process.getEnvironment().scheduleRepeating(1_000_000, store.getLog()::submitBatches);
            for (int pairId = 0; pairId < pairCount; pairId++) {
                new BlockAppender(store, pairId).appendOutcomes(0, 1, 1, outcome, 0, 1);
            }
        });

        world.runFor(SECONDS.toNanos(2));

        assertThat(IntStream.range(0, pairCount)
                        .filter(pairId -> store.getIndex(pairId).findLocation(1) != null)
                        .count())
                .isEqualTo(pairCount);
        assertThat(store.getPeakBlockBytes()).isLessThan(pairCount * 512L);
    }

    @Test
    void shouldDeleteOldestSegmentsWhenIndexIsFull() throws IOException {
        int segmentCount = 16;
        long sequence = 0;
        for (int segmentNumber = 1; segmentNumber <= segmentCount; segmentNumber++) {
            List<BlockLocation> locations = new ArrayList<>();
            while (locations.size() < SegmentFiles.MAX_BLOCK_COUNT) {
                sequence += 2; // A block after a gap takes the most memory.
                locations.add(new BlockLocation(1, sequence, 1, segmentNumber, 0, 100));
            }
            SegmentFiles.writeIndex(world.getHost("feed").getDisk().openDisk(), segmentNumber, locations);
        }

        openStore(FeedSettings.createDefault());

        assertThat(SegmentFiles.listSegments(world.getHost("feed").getDisk().openDisk()))
                .hasSize(8)
                .endsWith(16L);
        assertThat(store.getIndex(1).isMissing(2)).isTrue();
        assertThat(store.getIndex(1).isMissing(sequence)).isFalse();
    }

    @Test
    void shouldRefuseSubscriptionsBeyondTotalLimit() {
        FeedFixture fixture = new FeedFixture(1);
        fixture.settings = FeedSettings.createDefault();
        fixture.startFeed();
        int pairCount = 512;
        int admittedCount = SubscriberServer.MAX_TOTAL_SUBSCRIPTION_COUNT / pairCount;
        List<TestConnection> subscribers = new ArrayList<>();
        while (subscribers.size() < admittedCount + 10) {
            TestConnection subscriber =
                    new TestConnection(fixture, FeedFixture.FEED.getClientAddress(), ConnectionKind.CLIENT);
            subscriber.sendMessage(new FeedLoginEncoder(), login -> login.apiKey(FeedFixture.PRIVILEGED_KEY));
            IntStream.range(0, pairCount)
                    .forEach(pairId -> subscriber.sendMessage(
                            new SubscribeOutcomesEncoder(),
                            request -> request.pairId(pairId).firstSequence(1).previousTimestampNanos(0)));
            subscribers.add(subscriber);
            fixture.runMillis(2);
        }

        assertThat(subscribers).filteredOn(subscriber -> !subscriber.closed).hasSize(admittedCount);
        fixture.runMillis(4000); // The unknown pairs end those connections.
        fixture.assertServesFrom(1);
    }

    private SimulatedProcess openStore(FeedSettings settings) {
        SimulatedProcess process = world.startProcess("feed", environment -> {
            store = new OutcomeStore(environment, settings);
            store.getLog().openSegments("0", () -> {});
        });
        world.runFor(SECONDS.toNanos(1));
        return process;
    }
}
