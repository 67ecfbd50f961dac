package io.beacon.simulation;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Faults of journal, checkpoint and feed disks. At most one disk per journal group has lost data at a time. */
final class StorageFaults {
    static final String WAL_PREFIX = "journal/wal";

    private static final String ARCHIVE_PREFIX = "journal/archive";
    private static final String CHECKPOINT_PREFIX = "checkpoints";

    private final SimulatedCluster cluster;
    private final FaultInjector injector;
    private final Choices choices;
    private final Map<Member, SimulatedDisk.Image> oldImages = new HashMap<>();

    /** By journal group: the replica that last lost data. */
    private final Map<Integer, Member> damagedReplicas = new HashMap<>();

    /** A flipped bit may stay undetected after the replica has caught up, so these groups lose no other disk. */
    private final Set<Integer> groupsWithFlippedBit = new HashSet<>();

    StorageFaults(SimulatedCluster cluster, FaultInjector injector, Choices choices) {
        this.cluster = cluster;
        this.injector = injector;
        this.choices = choices;
    }

    void copyImage(Member member) {
        oldImages.put(member, cluster.getDisk(member).copyImage());
    }

    /** Returns a replica of the group whose disk may lose data now. */
    Member pickDamageableReplica(int group) {
        Member member = choices.pickElement(cluster.catalog.getJournalGroup(group));
        return tryReserveReplica(member) ? member : Objects.requireNonNull(damagedReplicas.get(group));
    }

    /** Returns whether the replica's disk may lose data now, which is then expected to happen. */
    boolean tryReserveReplica(Member member) {
        int group = member.index() / Catalog.JOURNAL_GROUP_SIZE;
        Member damaged = damagedReplicas.get(group);
        if (damaged == null || (!groupsWithFlippedBit.contains(group) && cluster.isJournalReady(damaged))) {
            damagedReplicas.put(group, member);
            return true;
        }
        return damaged.equals(member);
    }

    boolean hasFlippedBit(int group) {
        return groupsWithFlippedBit.contains(group);
    }

    void wipeDisk(Member member) {
        stopMember(member).wipe();
    }

    /** Wipes the disk if it has no old image. */
    void restoreOldDisk(Member member) {
        SimulatedDisk.Image image = oldImages.get(member);
        if (image == null) {
            wipeDisk(member);
        } else {
            stopMember(member).restoreImage(image);
        }
    }

    void flipJournalBit(int group) {
        Member member = pickDamageableReplica(group);
        groupsWithFlippedBit.add(group);
        stopMember(member).flipRandomBit(choices.drawPercent(50) ? WAL_PREFIX : ARCHIVE_PREFIX);
    }

    /** Checkpoints are recomputable, so every copy may be damaged. */
    void damageCheckpoints(int group) {
        for (Member member : cluster.catalog.getJournalGroup(group)) {
            flipBits(member, CHECKPOINT_PREFIX);
        }
    }

    /** Restarts most replicas of the group without their checkpoints, as the runbook for a full disk permits. */
    void deleteCheckpoints(int group) {
        for (Member member : cluster.catalog.getJournalGroup(group)) {
            if (choices.drawPercent(75)) {
                deleteCheckpoints(stopMember(member));
            }
        }
    }

    static void deleteCheckpoints(SimulatedDisk disk) {
        try {
            for (String path : disk.listPaths()) {
                if (path.startsWith(CHECKPOINT_PREFIX)) {
                    disk.openDisk().deleteFile(path);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void flipBits(Member member, String pathPrefix) {
        for (int count = choices.drawInt(1, 6); count > 0; count--) {
            cluster.getDisk(member).flipRandomBit(pathPrefix);
        }
    }

    /** A power loss in the middle of a write leaves a torn tail. */
    void stopDuringDiskOperation(Member member) {
        if (choices.drawPercent(30)) {
            cluster.getProcess(member).kill();
            cluster.startMember(member);
        }
        int skippedOperationCount = choices.drawInt(0, 20);
        if (choices.drawPercent(70)) {
            cluster.getProcess(member).getHost().losePowerDuringDiskOperation(skippedOperationCount);
        } else {
            cluster.getProcess(member).killDuringDiskOperation(skippedOperationCount);
        }
    }

    void fillDisk(Member member) {
        SimulatedDisk disk = cluster.getDisk(member);
        disk.setCapacityBytes(disk.getUsedBytes());
        injector.scheduleRepair(injector.drawDurationNanos(), () -> disk.setCapacityBytes(Long.MAX_VALUE));
    }

    void hangDisk(Member member) {
        SimulatedDisk disk = cluster.getDisk(member);
        disk.setHung(true);
        injector.scheduleRepair(injector.drawDurationNanos(), () -> disk.setHung(false));
    }

    void slowDisk(Member member) {
        SimulatedDisk disk = cluster.getDisk(member);
        disk.setSyncLatencyNanos(
                Choices.MILLISECOND, choices.drawNanos(2 * Choices.MILLISECOND, 300 * Choices.MILLISECOND));
        injector.scheduleRepair(
                injector.drawDurationNanos(),
                () -> disk.setSyncLatencyNanos(100 * Choices.MICROSECOND, 600 * Choices.MICROSECOND));
    }

    private SimulatedDisk stopMember(Member member) {
        injector.injectFault(member, NodeFault.KILL, choices.drawNanos(10 * Choices.MICROSECOND, Choices.SECOND));
        return cluster.getDisk(member);
    }
}
