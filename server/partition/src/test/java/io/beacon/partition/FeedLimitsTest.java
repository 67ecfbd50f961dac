package io.beacon.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.partition.memory.FeedLimits;
import io.beacon.partition.memory.FeedMemoryFile;
import io.beacon.runtime.disk.Disk;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class FeedLimitsTest {
    private static final int PAIR_ID = 1;
    private static final long PARTITION_BYTES = 128 << 20;
    private static final long FEED_BYTES = 32 << 20;
    private static final long LIMIT_BYTES = 11 << 20;

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final List<Disk> disks = new ArrayList<>();

    @Test
    void shouldUseTheClusterFilesValueUntilTheFeedConnects() {
        assertThat(runPartition(FEED_BYTES, limits -> {})).isEqualTo(LIMIT_BYTES);
        assertThat(runPartition(FEED_BYTES, limits -> limits.recordFeedMemory(0, 2 * FEED_BYTES)))
                .isEqualTo(2 * LIMIT_BYTES);
    }

    @Test
    void shouldKeepAStoredValueUntilTheFeedReportsAnother() {
        runPartition(0, limits -> limits.recordFeedMemory(0, FEED_BYTES));
        assertThat(runPartition(2 * FEED_BYTES, limits -> {})).isEqualTo(LIMIT_BYTES);

        runPartition(0, limits -> limits.recordFeedMemory(0, PARTITION_BYTES));
        assertThat(runPartition(0, limits -> {})).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void shouldIgnoreADamagedFile() {
        for (String content : List.of("", "null", "{\"format_version\": 1, \"bytes_by", "{\"format_version\": 2}")) {
            runPartition(0, limits -> writeFile(content));
            assertThat(runPartition(FEED_BYTES, limits -> {})).as(content).isEqualTo(LIMIT_BYTES);
        }
    }

    private void writeFile(String content) {
        try {
            disks.get(disks.size() - 1).replaceFile("feed-memory.json", content);
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    /** Returns the pair's limit at the end of the process. */
    private long runPartition(long configuredBytes, Consumer<FeedLimits> action) {
        List<Member> members = new ArrayList<>();
        ScriptedCoordinator.addMembers(members, Role.FEED, 1);
        FeedLimits limits = new FeedLimits();
        limits.applyCatalog(new Catalog(0, members, List.of(), 1, List.of(), List.of()));
        world.getHost("partition").setDirectMemoryLimitBytes(PARTITION_BYTES);
        SimulatedProcess process = world.startProcess("partition", environment -> {
            disks.add(environment.getDisk());
            limits.restoreLimits(new FeedMemoryFile(environment), configuredBytes);
            action.accept(limits);
        });
        world.runFor(TimeUnit.SECONDS.toNanos(1));
        process.kill();
        return limits.getLimitBytes(PAIR_ID);
    }
}
