package io.beacon.journal;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.journal.recovery.LostReplicaDeclaration;
import io.beacon.journal.storage.JournalChecker;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.Marker;
import io.beacon.runtime.disk.BootRecord;
import io.beacon.simulatedruntime.SimulatedDisk;
import io.beacon.simulatedruntime.SimulatedHost;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Three replicas in a simulated world, and the oracle that checks their clients. */
final class SimulatedGroup {
    static final long MILLISECOND = TimeUnit.MILLISECONDS.toNanos(1);
    static final long SECOND = TimeUnit.SECONDS.toNanos(1);

    private static final int VERIFIER_ID = 99;

    final SimulatedWorld world;
    final Catalog catalog;
    final int groupIndex;
    final CommitOracle oracle = new CommitOracle();
    private final JournalSettings settings;
    private final boolean keepsMarks;
    private final JournalNode[] nodes = new JournalNode[3];
    private final SimulatedProcess[] processes = new SimulatedProcess[3];
    private boolean keepsWitnesses;
    private long entryCount;

    /** A copy of a machine's disk and memory. */
    final class MachineImage {
        private final int replicaIndex;
        private final SimulatedDisk.Image disk;
        private final byte[] mark;

        MachineImage(int replicaIndex) {
            this.replicaIndex = replicaIndex;
            disk = getDisk(replicaIndex).copyImage();
            mark = getHost(replicaIndex).getBootRecord().readContent();
        }

        void restoreAndStart() {
            killReplica(replicaIndex);
            getDisk(replicaIndex).restoreImage(disk);
            getHost(replicaIndex).getBootRecord().writeContent(mark);
            startReplica(replicaIndex);
        }
    }

    /** Each restart loses its mark, and so needs both peers. */
    SimulatedGroup(long seed, JournalSettings settings) {
        this(seed, settings, false);
    }

    SimulatedGroup(long seed, JournalSettings settings, boolean keepsMarks) {
        this(seed, settings, keepsMarks, 0);
    }

    /** The catalog's earlier groups do not run. */
    SimulatedGroup(long seed, JournalSettings settings, boolean keepsMarks, int groupIndex) {
        this.groupIndex = groupIndex;
        this.keepsMarks = keepsMarks;
        this.settings = settings;
        world = new SimulatedWorld(seed);
        List<Member> members = IntStream.range(0, 3 * (groupIndex + 1))
                .mapToObj(index -> new Member(Role.JOURNAL, index, getHostName(index % 3), 7000 + index / 3, false))
                .toList();
        catalog = new Catalog(0, members, List.of(), 1, List.of(), List.of());
        for (int index = 0; index < 3; index++) {
            startReplica(index);
        }
    }

    /** Returns a group whose replicas all vote. */
    static SimulatedGroup startGroup(long seed) {
        SimulatedGroup group = new SimulatedGroup(seed, JournalSettings.createSmall());
        group.waitUntilReady();
        return group;
    }

    /** Returns a group whose replicas all vote, and keep restart marks and witnesses as real ones do. It has no coordinator. */
    static SimulatedGroup startGroupWithWitnesses(long seed) {
        SimulatedGroup group = new SimulatedGroup(seed, JournalSettings.createSmall(), true);
        group.keepsWitnesses = true;
        IntStream.range(0, 3).forEach(group::restartReplica);
        group.waitUntilRedundant();
        return group;
    }

    static String getHostName(int replicaIndex) {
        return "journal-" + replicaIndex;
    }

    long createEntryId() {
        return ++entryCount;
    }

    SimulatedHost getHost(int replicaIndex) {
        return world.getHost(getHostName(replicaIndex));
    }

    SimulatedDisk getDisk(int replicaIndex) {
        return getHost(replicaIndex).getDisk();
    }

    SimulatedDisk getWitnessDisk(int replicaIndex) {
        return world.getHost("witness-" + replicaIndex).getDisk();
    }

    /** Removes both records, as a reboot with an old witness disk does. */
    void removeWitness(int replicaIndex) {
        getWitnessDisk(replicaIndex).wipe();
        getWitnessRecord(replicaIndex).writeContent(new byte[0]);
    }

    private BootRecord getWitnessRecord(int replicaIndex) {
        return world.getHost("witness-" + replicaIndex).getBootRecord();
    }

    SimulatedProcess getProcess(int replicaIndex) {
        return processes[replicaIndex];
    }

    Member getMember(int replicaIndex) {
        return catalog.getJournalGroup(groupIndex).get(replicaIndex);
    }

    void startReplica(int replicaIndex) {
        startReplica(getMember(replicaIndex));
    }

    void startReplica(Member member) {
        startReplica(member, catalog);
    }

    void startReplica(Member member, Catalog replicaCatalog) {
        int replicaIndex = member.index() % 3;
        processes[replicaIndex] = world.startProcess(member.host(), environment -> {
            nodes[replicaIndex] = new JournalNode(environment, replicaCatalog, member, settings);
            BootRecord markRecord = world.getHost(member.host()).getBootRecord();
            if (!keepsMarks) {
                markRecord.writeContent(new byte[0]);
            }
            nodes[replicaIndex].setMarkRecord(markRecord);
            if (keepsWitnesses) {
                nodes[replicaIndex].setWitness(getWitnessDisk(replicaIndex).openDisk(), getWitnessRecord(replicaIndex));
            }
            nodes[replicaIndex].start();
        });
    }

    void startStoppedReplicas() {
        for (int index = 0; index < 3; index++) {
            if (!processes[index].isAlive()) {
                startReplica(index);
            }
        }
    }

    void killReplica(int replicaIndex) {
        processes[replicaIndex].kill();
    }

    void restartReplica(int replicaIndex) {
        killReplica(replicaIndex);
        startReplica(replicaIndex);
    }

    String getNotReadyReason(int replicaIndex) {
        return processes[replicaIndex].isAlive() ? nodes[replicaIndex].getNotReadyReason() : "stopped";
    }

    boolean isReady(int replicaIndex) {
        return getNotReadyReason(replicaIndex) == null;
    }

    String getDegradedReason(int replicaIndex) {
        return nodes[replicaIndex].getDegradedReason();
    }

    void waitUntilRedundant() {
        waitUntil("no replica is degraded", () -> IntStream.range(0, 3)
                .allMatch(index -> isReady(index) && getDegradedReason(index) == null));
    }

    void waitUntilReady() {
        waitUntil("all replicas are ready", () -> isReady(0) && isReady(1) && isReady(2));
    }

    void waitUntil(String description, BooleanSupplier condition) {
        assertThat(world.runUntil(condition, 30 * SECOND))
                .as(() -> description + "; notReadyReasons="
                        + IntStream.range(0, 3)
                                .mapToObj(index -> isReady(index) ? getDegradedReason(index) : getNotReadyReason(index))
                                .toList())
                .isTrue();
    }

    /** Makes {@link #verifyLog} depend on the other replicas. */
    void hideFromVerifier(int replicaIndex) {
        world.getNetwork()
                .cut(
                        getHostName(replicaIndex),
                        world.getHost("partition-" + VERIFIER_ID).getName());
    }

    /** Replaces a replica by one that has no entries, and that only keeps its peers from being isolated for {@link #verifyLog}. */
    void replaceWithHiddenEmptyReplica(int replicaIndex) {
        killReplica(replicaIndex);
        getDisk(replicaIndex).wipe();
        startReplica(replicaIndex);
        hideFromVerifier(replicaIndex);
    }

    /** Reads a pair's log from its start to the oracle's last entry; the oracle compares each entry. */
    void verifyLog(int pairId) {
        SimulatedClient client = new SimulatedClient(this, VERIFIER_ID);
        long lastSequence = oracle.getLastSequence(pairId);
        SimulatedClient.Reader reader = client.startReader(pairId, 1);
        waitUntil("pairId=" + pairId + " is read to " + lastSequence, () -> reader.nextSequence > lastSequence);
        client.process.kill();
    }

    LostReplicaDeclaration.Result declareLost(int lostIndex, int recipientIndex, boolean acceptDataLoss) {
        List<LostReplicaDeclaration.Result> results = new ArrayList<>();
        var declaration = new LostReplicaDeclaration(catalog.members().get(lostIndex), acceptDataLoss);
        world.startProcess(
                "operator",
                environment -> declaration.sendTo(environment, catalog.members().get(recipientIndex), results::add));
        waitUntil("the replica answers", () -> !results.isEmpty());
        return results.get(0);
    }

    void configureOffload(int replicaIndex, int keptFileCount) throws IOException {
        JournalFiles files = new JournalFiles(getDisk(replicaIndex).openDisk(), replicaIndex);
        Marker.KEPT_FILE_COUNT.writeValue(files, keptFileCount);
        files.syncDirectory(JournalFiles.OFFLOAD_DIRECTORY);
    }

    JournalChecker.Report checkFiles(int replicaIndex) {
        try {
            return JournalChecker.checkFiles(getDisk(replicaIndex).openDisk(), replicaIndex);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
