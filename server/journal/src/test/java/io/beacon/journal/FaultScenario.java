package io.beacon.journal;

import static io.beacon.journal.SimulatedGroup.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.journal.SimulatedClient.Handoff;
import io.beacon.journal.SimulatedClient.Reader;
import io.beacon.journal.SimulatedClient.Writer;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.simulatedruntime.SimulatedDisk;
import io.beacon.simulatedruntime.SimulatedNetwork;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * One seeded run: competing writers and readers under random faults, with at most one disk that has lost data at a
 * time. When the faults stop, every pair must commit again and any one replica must serve every committed entry.
 */
final class FaultScenario {
    private static final int PAIR_COUNT = 2;
    private static final int CLIENT_COUNT = 3;
    private static final int STEP_COUNT = 600;
    private static final int NO_REPLICA = -1;

    final SimulatedGroup group;
    private final SimulatedWorld world;
    private final SimulatedNetwork network;
    private final RandomGenerator random;
    private final List<SimulatedClient> clients = new ArrayList<>();
    private final List<Writer> writers = new ArrayList<>();
    private final List<Reader> readers = new ArrayList<>();
    private final List<Runnable> faults = new ArrayList<>();
    private final SimulatedDisk.Image[] oldImages = new SimulatedDisk.Image[3];
    private final SimulatedGroup.MachineImage[] machineImages = new SimulatedGroup.MachineImage[3];
    private final SimulatedClient readerClient;
    /** The replica that has lost data and has not recovered since. */
    private int badReplica = NO_REPLICA;
    /** A flipped bit may stay undetected after recovery. */
    private boolean badReplicaIsPermanent;

    private boolean faultsStopped;
    private boolean periodicRestartsSuspended;
    private int faultPercent;
    private int takeoverPercent;

    /** withMarks adds restart marks, long outages of one replica, and restored memory images whose replica is then restarted. */
    FaultScenario(long seed, boolean withMarks, int groupIndex) {
        group = new SimulatedGroup(seed, JournalSettings.createSmall(), withMarks, groupIndex);
        world = group.world;
        network = world.getNetwork();
        random = world.getRandom();
        world.expectFailures(failure -> failure.cause().getCause() instanceof JournalFiles.SyncException);
        network.setLatencyNanos(20_000, random.nextBoolean() ? 200_000 : 3 * MILLISECOND);
        network.setLatencySpikes(random.nextBoolean() ? 0 : 0.02, 60 * MILLISECOND);
        network.setSocketBufferBytes(random.nextBoolean() ? 4 << 10 : 256 << 10);
        for (int index = 0; index < CLIENT_COUNT; index++) {
            clients.add(new SimulatedClient(group, index));
        }
        readerClient = new SimulatedClient(group, CLIENT_COUNT);
        // Each run uses a random subset, so that some runs repeat a few kinds of fault often.
        List<Runnable> allFaults = List.of(
                () -> stopReplica(pickReplica()),
                () -> stopReplica(pickReplica()),
                this::stopGroup,
                this::stopDuringDiskOperation,
                this::pauseReplica,
                this::loseDiskContent,
                this::loseDiskContent,
                this::flipBit,
                () -> group.getDisk(pickReplica()).failNextSync(),
                this::fillDisk,
                this::slowDisk,
                this::hangDisk,
                this::cutNetwork,
                this::cutNetwork,
                () -> network.resetRandomConnection(100 * MILLISECOND),
                this::disturbClient);
        allFaults.stream().filter(fault -> random.nextBoolean()).forEach(faults::add);
        if (withMarks) {
            faults.addAll(List.of(this::restartDuringOutage, this::restartDuringOutage, this::restartDuringOutage));
        }
    }

    CommitOracle runScenario() {
        startWorkload();
        for (int step = 0; step < STEP_COUNT; step++) {
            world.runFor(startStep());
        }
        stopFaults();
        verifyLiveness();
        return group.oracle;
    }

    void startWorkload() {
        for (int pairId = 0; pairId < PAIR_COUNT; pairId++) {
            readers.add(readerClient.startReader(pairId, 1));
        }
        faultPercent = random.nextInt(1, 8);
        takeoverPercent = random.nextInt(1, 8);
    }

    /** Returns the nanoseconds until the next step. */
    long startStep() {
        runWorkloadStep();
        if (!faults.isEmpty() && random.nextInt(100) < faultPercent) {
            pickElement(faults).run();
        }
        if (random.nextInt(20) == 0) {
            group.startStoppedReplicas();
        }
        if (random.nextInt(100) == 0) {
            copyDiskImage(pickReplica());
        }
        return random.nextLong(random.nextInt(10) == 0 ? 30 * MILLISECOND : 2 * MILLISECOND);
    }

    /** {@link #loseDiskContent} may return to this image. */
    void copyDiskImage(int replicaIndex) {
        oldImages[replicaIndex] = group.getDisk(replicaIndex).copyImage();
    }

    /** Kills every writer once one has committed an entry, before it can announce that to the replicas. */
    void killClientsAfterCommit() {
        List<Writer> active = writers.stream().filter(Writer::canAppend).toList();
        active.forEach(writer -> writer.appendEntries(1));
        world.runUntil(() -> active.stream().anyMatch(writer -> writer.getUncommittedCount() == 0), 100 * MILLISECOND);
        for (int index = 0; index < CLIENT_COUNT; index++) {
            restartClient(index);
        }
    }

    /** Discards what the clients and the replicas have sent to a host. */
    void resetConnections(String hostName) {
        clients.forEach(client -> network.resetConnections(client.hostName, hostName, 0));
        for (int index = 0; index < 3; index++) {
            network.resetConnections(SimulatedGroup.getHostName(index), hostName, 0);
        }
    }

    void commitEntries() {
        clients.get(0).takeOver(random.nextInt(PAIR_COUNT)).commitEntries(20);
    }

    private void runWorkloadStep() {
        writers.removeIf(writer ->
                writer.fenced || writer.closed || !writer.getClient().process.isAlive());
        for (Writer writer : writers) {
            if (writer.canAppend() && writer.getUncommittedCount() < 200 && random.nextBoolean()) {
                writer.appendEntries(random.nextInt(1, random.nextInt(10) == 0 ? 60 : 5));
            }
        }
        SimulatedClient client = pickElement(clients);
        if (client.isRunning() && writers.size() < 6 && random.nextInt(100) < takeoverPercent) {
            writers.add(client.startTakeover(random.nextInt(PAIR_COUNT)));
        } else if (!writers.isEmpty()) {
            Writer writer = pickElement(writers);
            if (writer.canAppend() && random.nextInt(40) == 0) {
                handOver(writer, client);
            } else if (writer.getClient().isRunning() && random.nextInt(150) == 0) {
                writer.close();
            }
        }
        pickElement(readers).setPaused(random.nextInt(20) == 0);
    }

    private void handOver(Writer source, SimulatedClient target) {
        Handoff handoff = source.sealFor(target);
        world.schedule(random.nextLong(random.nextBoolean() ? MILLISECOND : 100 * MILLISECOND), () -> {
            if (target.isRunning() && !faultsStopped) {
                writers.add(target.continueAfterSeal(handoff));
            }
        });
    }

    private void stopReplica(int replicaIndex) {
        if (random.nextBoolean()) {
            group.killReplica(replicaIndex);
        } else {
            group.getHost(replicaIndex).losePower();
        }
        if (random.nextBoolean()) {
            group.startReplica(replicaIndex);
        }
    }

    private void stopGroup() {
        for (int index = 0; index < 3; index++) {
            stopReplica(index);
        }
    }

    private void stopDuringDiskOperation() {
        int replicaIndex = pickReplica();
        if (random.nextBoolean()) {
            group.restartReplica(replicaIndex);
        }
        if (random.nextBoolean()) {
            group.getHost(replicaIndex).losePowerDuringDiskOperation(random.nextInt(20));
        } else {
            group.getProcess(replicaIndex).killDuringDiskOperation(random.nextInt(20));
        }
    }

    private void pauseReplica() {
        var process = group.getProcess(pickReplica());
        process.pause();
        world.schedule(drawFaultNanos(), process::resume);
    }

    void loseDiskContent() {
        int replicaIndex = stopBadReplica();
        if (oldImages[replicaIndex] != null && random.nextInt(3) > 0) {
            group.getDisk(replicaIndex).restoreImage(oldImages[replicaIndex]);
        } else {
            group.getDisk(replicaIndex).wipe();
        }
        group.startReplica(replicaIndex);
    }

    /** The outage lasts until the next one, or for 3 s. */
    private void restartDuringOutage() {
        int absentIndex = pickReplica();
        network.healAll();
        for (int index = 1; index < 3; index++) {
            network.resetConnections(
                    SimulatedGroup.getHostName(absentIndex), SimulatedGroup.getHostName((absentIndex + index) % 3), 0);
        }
        network.isolate(SimulatedGroup.getHostName(absentIndex));
        world.schedule(3000 * MILLISECOND, network::healAll);
        boolean restoresImage = random.nextBoolean();
        world.runFor(restoresImage ? 0 : random.nextLong(800 * MILLISECOND));
        int replicaIndex = restoresImage ? stopBadReplica() : (absentIndex + random.nextInt(1, 3)) % 3;
        if (restoresImage && machineImages[replicaIndex] != null) {
            machineImages[replicaIndex].restoreAndStart();
        } else {
            machineImages[replicaIndex] = group.new MachineImage(replicaIndex);
            if (random.nextBoolean()) {
                group.restartReplica(replicaIndex);
            }
        }
        world.runFor(random.nextLong(400 * MILLISECOND));
    }

    private void flipBit() {
        int replicaIndex = stopBadReplica();
        group.getDisk(replicaIndex).flipRandomBit(random.nextBoolean() ? "journal/wal" : "journal/archive");
        badReplicaIsPermanent = true;
        group.startReplica(replicaIndex);
    }

    private int stopBadReplica() {
        if (badReplica == NO_REPLICA || (!badReplicaIsPermanent && group.isReady(badReplica))) {
            badReplica = pickReplica();
        }
        group.killReplica(badReplica);
        return badReplica;
    }

    private void fillDisk() {
        SimulatedDisk disk = group.getDisk(pickReplica());
        disk.setCapacityBytes(disk.getUsedBytes());
        world.schedule(2 * drawFaultNanos(), () -> disk.setCapacityBytes(Long.MAX_VALUE));
    }

    private void hangDisk() {
        SimulatedDisk disk = group.getDisk(pickReplica());
        disk.setHung(true);
        world.schedule(2 * drawFaultNanos(), () -> disk.setHung(false));
    }

    /** One disk hangs or is full for over 30 s, with idle logs or not. Its peers must commit after each restart of one of them. */
    void verifyRestartsDuringDiskOutage() {
        startWorkload();
        stopFaults();
        group.waitUntilRedundant();
        Writer writer = clients.get(0).takeOver(random.nextInt(PAIR_COUNT));
        writer.commitEntries(random.nextInt(1000));
        int brokenIndex = pickReplica();
        SimulatedDisk disk = group.getDisk(brokenIndex);
        boolean hangs = random.nextBoolean();
        if (hangs) {
            disk.setHung(true);
        } else {
            disk.setCapacityBytes(disk.getUsedBytes());
        }
        writer.commitEntries(random.nextBoolean() ? 0 : random.nextInt(5000));
        world.runFor(1000 * MILLISECOND);
        // A full disk takes writes until its segment ends, so its outage starts with the first failed write.
        BooleanSupplier hasFailed = () -> hangs || !group.isReady(brokenIndex);
        boolean peersSawOutage = false;
        for (int remainingCount = random.nextInt(1, 4); remainingCount > 0; remainingCount--) {
            if (!peersSawOutage && hasFailed.getAsBoolean()) {
                world.runFor(36_000 * MILLISECOND);
                peersSawOutage = true;
            }
            writer.appendEntries(random.nextInt(1, 20));
            world.runFor(random.nextLong(2 * MILLISECOND));
            int restartedIndex = (brokenIndex + random.nextInt(1, 3)) % 3;
            group.killReplica(restartedIndex);
            periodicRestartsSuspended = true;
            world.runFor(random.nextBoolean() ? 0 : random.nextLong(3000 * MILLISECOND));
            periodicRestartsSuspended = false;
            group.startReplica(restartedIndex);
            writer.appendEntries(1);
            // Only a first failed write within 2 ms before the kill, or after it, permits a stall.
            boolean permitsStall = !peersSawOutage;
            group.waitUntil(
                    "the entries commit",
                    () -> writer.getUncommittedCount() == 0 || (permitsStall && hasFailed.getAsBoolean()));
            if (writer.getUncommittedCount() > 0) {
                break;
            }
            world.runFor(1000 * MILLISECOND);
        }
        disk.setHung(false);
        disk.setCapacityBytes(Long.MAX_VALUE);
        verifyLiveness();
    }

    private void slowDisk() {
        SimulatedDisk disk = group.getDisk(pickReplica());
        disk.setSyncLatencyNanos(MILLISECOND, 80 * MILLISECOND);
        world.schedule(drawFaultNanos(), () -> disk.setSyncLatencyNanos(100_000, 600_000));
    }

    private void cutNetwork() {
        String replicaHost = SimulatedGroup.getHostName(pickReplica());
        String otherHost =
                random.nextBoolean() ? pickElement(clients).hostName : SimulatedGroup.getHostName(pickReplica());
        switch (replicaHost.equals(otherHost) ? -1 : random.nextInt(3)) {
            case 0 -> network.cutOneWay(replicaHost, otherHost);
            case 1 -> network.cutOneWay(otherHost, replicaHost);
            case 2 -> network.cut(replicaHost, otherHost);
            default -> network.isolate(replicaHost);
        }
        world.schedule(
                drawFaultNanos(),
                replicaHost.equals(otherHost) ? network::healAll : () -> network.heal(replicaHost, otherHost));
    }

    private void disturbClient() {
        int index = random.nextInt(CLIENT_COUNT);
        if (random.nextBoolean()) {
            restartClient(index);
        } else {
            clients.get(index).pauseFor(drawFaultNanos());
        }
    }

    private void restartClient(int index) {
        clients.get(index).process.kill();
        clients.set(index, new SimulatedClient(group, index));
    }

    /** A fault that is armed for a later disk operation may still stop a replica, which is then started again. */
    void stopFaults() {
        faultsStopped = true;
        restartPeriodically();
        group.waitUntil("all clients resume", () -> clients.stream().allMatch(SimulatedClient::isRunning));
        readers.forEach(reader -> reader.setPaused(false));
        group.waitUntilReady();
    }

    private void restartPeriodically() {
        if (!periodicRestartsSuspended) {
            group.startStoppedReplicas();
        }
        world.schedule(50 * MILLISECOND, this::restartPeriodically);
    }

    void verifyLiveness() {
        writers.removeIf(writer -> writer.closed || !writer.getClient().process.isAlive());
        group.waitUntil("every writer commits or is fenced", () -> writers.stream()
                .allMatch(writer -> writer.fenced || (writer.started && writer.getUncommittedCount() == 0)));
        for (Reader reader : readers) {
            Writer writer = clients.get(0).takeOver(reader.pairId);
            writer.commitEntries(20);
            group.waitUntil("the reader reaches the end", () -> reader.nextSequence > writer.committedSequence);
        }
        group.waitUntil("old writers are fenced", () -> writers.stream().allMatch(writer -> writer.fenced));
        group.waitUntilRedundant();
        int servingReplica = pickReplica();
        for (int index = 0; index < 3; index++) {
            if (index != servingReplica) {
                group.hideFromVerifier(index);
            }
        }
        for (int pairId = 0; pairId < PAIR_COUNT; pairId++) {
            group.verifyLog(pairId);
            assertThat(group.oracle.getLastSequence(pairId)).isGreaterThan(20);
        }
    }

    private long drawFaultNanos() {
        return random.nextLong(random.nextInt(20) == 0 ? 4000 * MILLISECOND : 300 * MILLISECOND);
    }

    private int pickReplica() {
        return random.nextInt(3);
    }

    private <T> T pickElement(List<T> list) {
        return list.get(random.nextInt(list.size()));
    }
}
