package io.beacon.journal;

import static io.beacon.journal.SimulatedGroup.SECOND;

import io.beacon.simulatedruntime.SimulatedWorld;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * One seeded run of backups between and during the steps of a {@link FaultScenario}. A backup may fail, but each directory must restore
 * what was acknowledged before its last successful one. When the faults stop, a backup must succeed, also without one replica.
 */
final class BackupScenario {
    private static final int ROUND_COUNT = 12;
    private static final long MAX_OPERATOR_CUT_NANOS = 8 * SECOND;

    int successCount;
    int failureCount;

    private final FaultScenario faults;
    private final SimulatedGroup group;
    private final SimulatedWorld world;
    private final RandomGenerator random;
    private SimulatedBackup backup;

    /** The steps that are still to run during the current backup. */
    private int concurrentStepCount;

    private long nextStepNanos;

    /** Group 0 has a check for its catalog and session registry that the others lack. */
    BackupScenario(long seed) {
        faults = new FaultScenario(seed, seed % 2 == 0, (int) (seed / 2 % 2));
        group = faults.group;
        world = group.world;
        random = world.getRandom();
        backup = createBackup();
    }

    void runScenario() throws IOException {
        faults.startWorkload();
        for (int round = 0; round < ROUND_COUNT; round++) {
            runSteps(drawStepCount());
            switch (random.nextInt(6)) {
                case 0, 1 -> runOutage();
                case 2 -> faults.loseDiskContent();
                default -> {}
            }
            if (random.nextBoolean()) {
                world.runFor(random.nextLong(4 * SECOND));
            }
            concurrentStepCount = drawStepCount();
            attemptBackup();
            if (random.nextInt(3) == 0) {
                faults.copyDiskImage(backup.getSourceIndex());
            }
            group.startStoppedReplicas();
        }
        concurrentStepCount = 0;
        faults.stopFaults();
        faults.verifyLiveness();
        world.runFor(MAX_OPERATOR_CUT_NANOS);
        group.waitUntilRedundant();
        backup = createBackup();
        backup.updateBackup();
        world.getNetwork().isolate(SimulatedGroup.getHostName((backup.getSourceIndex() + random.nextInt(1, 3)) % 3));
        faults.commitEntries();
        backup.updateBackup();
        backup.verifyRestore();
    }

    private void attemptBackup() {
        boolean reusable = true;
        try {
            backup.updateBackup();
            successCount++;
        } catch (IOException e) {
            failureCount++;
            reusable = !e.getMessage().contains("use a new directory") || random.nextBoolean();
        }
        if (backup.getLastFileId() > 0) {
            backup.verifyRestore();
        }
        if (!reusable || random.nextInt(8) == 0) {
            backup = createBackup();
        }
    }

    /** One replica misses some steps. When it returns, the writers may be gone, and its peers may be down or have lost a disk. */
    private void runOutage() {
        int replicaIndex = random.nextBoolean() ? backup.getSourceIndex() : random.nextInt(3);
        String hostName = SimulatedGroup.getHostName(replicaIndex);
        world.getNetwork().isolate(hostName);
        runSteps(random.nextInt(100));
        if (random.nextInt(4) > 0) {
            faults.killClientsAfterCommit();
        }
        faults.resetConnections(hostName);
        if (random.nextBoolean()) {
            group.killReplica((replicaIndex + random.nextInt(1, 3)) % 3);
        }
        if (random.nextBoolean()) {
            faults.loseDiskContent();
        }
        world.getNetwork().healAll();
    }

    private SimulatedBackup createBackup() {
        return new SimulatedBackup(group, random.nextInt(3), this::runUntil);
    }

    private int drawStepCount() {
        return random.nextInt(3) == 0 ? 0 : random.nextInt(random.nextBoolean() ? 10 : 150);
    }

    private void runSteps(int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            world.runFor(faults.startStep());
        }
    }

    private void runUntil(BooleanSupplier condition, long timeoutNanos) {
        long deadlineNanos = world.getMonotonicNanos() + timeoutNanos;
        while (concurrentStepCount > 0 && !condition.getAsBoolean() && world.getMonotonicNanos() < deadlineNanos) {
            if (!world.runUntil(condition, Math.max(0, nextStepNanos - world.getMonotonicNanos()))) {
                concurrentStepCount--;
                if (random.nextInt(200) == 0) {
                    cutOperatorLink();
                }
                nextStepNanos = faults.startStep() + world.getMonotonicNanos();
            }
        }
        world.runUntil(condition, Math.max(0, deadlineNanos - world.getMonotonicNanos()));
    }

    private void cutOperatorLink() {
        String hostName = SimulatedGroup.getHostName(random.nextInt(3));
        world.getNetwork().cut(SimulatedBackup.HOST_NAME, hostName);
        world.schedule(random.nextLong(MAX_OPERATOR_CUT_NANOS), () -> world.getNetwork()
                .heal(SimulatedBackup.HOST_NAME, hostName));
    }
}
