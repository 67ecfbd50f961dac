package io.beacon.bench.fault;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.protocol.codec.MigrationPhase;
import io.beacon.runtime.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Memory that the harness shares with the nodes of its temporary cluster: a breakpoint record for each pair, followed
 * by a count of active network cuts for each ordered pair of members. A cut therefore takes effect in all processes at
 * one instant, and survives a node's restart. The delays follow, in microseconds. The nodes may be of the previous
 * release, so a new field goes at the end. Thread safe.
 *
 * <p>A <em>point</em> is the value of the {@link MigrationPhase} that a source enters, or {@link #AFTER_SEAL_POINT}.
 */
public final class FaultControlFile {
    /** A migration whose source waits at a breakpoint. */
    public record Suspension(int pairId, int point, int sourcePartitionId, int targetPartitionId) {}

    public static final int AFTER_SEAL_POINT = 16;

    private static final String FILE_NAME = "fault-control";
    private static final long SUSPENSION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long POLL_INTERVAL_NANOS = 20_000;

    private static final int BREAKPOINT_MASK_OFFSET = 0;
    private static final int LAST_POINT_OFFSET = 4;
    private static final int SUSPENDED_POINT_OFFSET = 8;
    private static final int SOURCE_OFFSET = 12;
    private static final int TARGET_OFFSET = 16;
    private static final int PAIR_RECORD_LENGTH = 20;

    // From delayOffset. A sync delay for each member follows, and then a link delay for each ordered pair of members.
    private static final int DELAY_SUPPORT_OFFSET = 0;
    private static final int BASE_ROUND_TRIP_OFFSET = 4;
    private static final int SYNC_DELAYS_OFFSET = 8;

    private final List<Member> members;
    private final int maxPairId;
    private final int delayOffset;
    private final UnsafeBuffer memory;

    private FaultControlFile(Path path, Catalog catalog) throws IOException {
        members = catalog.members();
        maxPairId = catalog.getTradingPairs().stream()
                .mapToInt(PairDefinition::pairId)
                .max()
                .orElse(0);
        delayOffset = getCutOffset(members.size(), 0);
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            memory = new UnsafeBuffer(
                    channel.map(FileChannel.MapMode.READ_WRITE, 0, getLinkDelayOffset(members.size(), 0)));
        }
    }

    /** Creates the file beside the cluster file, with no breakpoint and no cut. */
    public static FaultControlFile createFile(ClusterFile cluster) {
        try {
            return new FaultControlFile(Files.createFile(getPath(cluster)), cluster.getCatalog());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create the fault control file: cause=" + e, e);
        }
    }

    /** Throws NoSuchFileException unless the harness created the file. */
    public static FaultControlFile openFile(ClusterFile cluster) throws IOException {
        return new FaultControlFile(getPath(cluster), cluster.getCatalog());
    }

    private static Path getPath(ClusterFile cluster) {
        return cluster.getPath().resolveSibling(FILE_NAME);
    }

    /** Adds delta to the number of cuts that stall data from sender to receiver. */
    public void changeCutCount(Member sender, Member receiver, int delta) {
        memory.getAndAddInt(getCutOffset(members.indexOf(sender), members.indexOf(receiver)), delta);
    }

    /** Makes every link between two members act as one between machines. Call it before the nodes start. */
    public void setBaseRoundTripMicros(int micros) {
        memory.putIntVolatile(delayOffset + BASE_ROUND_TRIP_OFFSET, micros);
    }

    /** Adds deltaMicros to the round trip between two members. */
    public void changeLinkDelay(Member first, Member second, int deltaMicros) {
        memory.getAndAddInt(getLinkDelayOffset(members.indexOf(first), members.indexOf(second)), deltaMicros);
        memory.getAndAddInt(getLinkDelayOffset(members.indexOf(second), members.indexOf(first)), deltaMicros);
    }

    /** Adds deltaMicros to the duration of each of the member's syncs. */
    public void changeSyncDelay(Member member, int deltaMicros) {
        memory.getAndAddInt(getSyncDelayOffset(members.indexOf(member)), deltaMicros);
    }

    /** Returns whether a node has started that applies delays. Those of release 0.5.0 ignore them. */
    public boolean areDelaysSupported() {
        return memory.getIntVolatile(delayOffset + DELAY_SUPPORT_OFFSET) != 0;
    }

    /** Bit n of mask suspends the pair's source at point n. */
    public void setBreakpoints(int pairId, int mask) {
        memory.putIntVolatile(pairId * PAIR_RECORD_LENGTH + BREAKPOINT_MASK_OFFSET, mask);
    }

    public int getLastPoint(int pairId) {
        return memory.getIntVolatile(pairId * PAIR_RECORD_LENGTH + LAST_POINT_OFFSET);
    }

    public @Nullable Suspension findSuspension(int pairId) {
        int offset = pairId * PAIR_RECORD_LENGTH;
        int point = memory.getIntVolatile(offset + SUSPENDED_POINT_OFFSET);
        return point == 0
                ? null
                : new Suspension(
                        pairId, point, memory.getInt(offset + SOURCE_OFFSET), memory.getInt(offset + TARGET_OFFSET));
    }

    public void resumeSource(int pairId) {
        memory.putIntVolatile(pairId * PAIR_RECORD_LENGTH + SUSPENDED_POINT_OFFSET, 0);
    }

    /** Called by a migration's source. At a breakpoint it blocks until {@link #resumeSource}. */
    public void reachPoint(int pairId, int point, int sourcePartitionId, int targetPartitionId) {
        if (pairId > maxPairId) {
            return;
        }
        int offset = pairId * PAIR_RECORD_LENGTH;
        memory.putIntVolatile(offset + LAST_POINT_OFFSET, point);
        if ((memory.getIntVolatile(offset + BREAKPOINT_MASK_OFFSET) & (1 << point)) == 0) {
            return;
        }
        memory.putInt(offset + SOURCE_OFFSET, sourcePartitionId);
        memory.putInt(offset + TARGET_OFFSET, targetPartitionId);
        memory.putIntVolatile(offset + SUSPENDED_POINT_OFFSET, point);
        long startNanos = System.nanoTime();
        while (memory.getIntVolatile(offset + SUSPENDED_POINT_OFFSET) == point
                && System.nanoTime() - startNanos < SUSPENSION_TIMEOUT_NANOS) {
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        }
    }

    void confirmDelaySupport() {
        memory.putIntVolatile(delayOffset + DELAY_SUPPORT_OFFSET, 1);
    }

    long getBaseRoundTripNanos() {
        return 1000L * memory.getIntVolatile(delayOffset + BASE_ROUND_TRIP_OFFSET);
    }

    long getLinkDelayNanos(int connectorIndex, int acceptorIndex) {
        return 1000L * memory.getIntVolatile(getLinkDelayOffset(connectorIndex, acceptorIndex));
    }

    long getSyncDelayNanos(int memberIndex) {
        return 1000L * memory.getIntVolatile(getSyncDelayOffset(memberIndex));
    }

    boolean isCut(int senderIndex, int receiverIndex) {
        return memory.getIntVolatile(getCutOffset(senderIndex, receiverIndex)) > 0;
    }

    /** Returns the index of the member that has this address among its ports, or -1. */
    int findMemberIndex(Address address) {
        for (int index = 0; index < members.size(); index++) {
            int portOffset = address.port() - members.get(index).port();
            if (members.get(index).host().equals(address.host()) && portOffset >= 0 && portOffset < Member.PORT_COUNT) {
                return index;
            }
        }
        return -1;
    }

    private int getSyncDelayOffset(int memberIndex) {
        return delayOffset + SYNC_DELAYS_OFFSET + memberIndex * Integer.BYTES;
    }

    private int getLinkDelayOffset(int connectorIndex, int acceptorIndex) {
        return getSyncDelayOffset(members.size()) + (connectorIndex * members.size() + acceptorIndex) * Integer.BYTES;
    }

    private int getCutOffset(int senderIndex, int receiverIndex) {
        return (maxPairId + 1) * PAIR_RECORD_LENGTH + (senderIndex * members.size() + receiverIndex) * Integer.BYTES;
    }
}
