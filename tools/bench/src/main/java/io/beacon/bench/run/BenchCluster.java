package io.beacon.bench.run;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.beacon.bench.fault.FaultControlFile;
import io.beacon.bench.load.LoadTarget;
import io.beacon.bench.scenario.Fault;
import io.beacon.bench.scenario.Scenario;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.ConfigurationException;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.YamlFiles;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminMessages;
import io.beacon.launcher.Installation;
import io.beacon.launcher.LocalCluster;
import io.beacon.runtime.network.FreePorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The cluster of a run: the scenario's own, which it starts and removes, or a running one, which it leaves running. */
final class BenchCluster implements AutoCloseable {
    private static final String FAULT_HOOK_MAIN_CLASS = "io.beacon.cli.FaultHookMain";
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration ATTACH_TIMEOUT = Duration.ofSeconds(60);

    /** All blocks end below 500,000,000, where the identifiers that the coordinator assigns start. */
    private static final int FIRST_SESSION_ID = 100_000_001;

    private static final int SESSION_ID_BLOCK_COUNT = 399;

    private final BenchOptions options;
    private final Consumer<String> progress;
    private final ClusterFile file;
    private final boolean delaysUsed;
    private final Installation installation;
    private final LocalCluster processes;
    private final @Nullable FaultControlFile faultControl;
    private final Thread shutdownHook = new Thread(this::releaseCluster, "bench-shutdown");
    private final List<LocalCluster> addedSpares = new ArrayList<>();
    private @Nullable AdminClient admin;
    private boolean policyEnabledBefore;
    private boolean released;

    /** Reads or creates the cluster file. Starts nothing. */
    BenchCluster(Scenario scenario, BenchOptions options, OutputDirectory output, Consumer<String> progress) {
        this.options = options;
        this.progress = progress;
        Path attachedFile = options.attachedClusterFile();
        file = attachedFile != null
                ? ClusterFile.readFile(attachedFile)
                : ClusterFile.createTemporary(
                        scenario.cluster,
                        options.scenarioName() + ": cluster",
                        output.getClusterDirectory(),
                        scenario.linkRoundTripMillis > 0);
        if (attachedFile == null && Files.exists(file.getDataDirectory())) {
            throw new ConfigurationException(
                    options.scenarioName(),
                    "cluster.data_directory",
                    file.getDataDirectory() + " must not exist before a run");
        }
        boolean hooksRequired = scenario.requiresHooks();
        delaysUsed = scenario.usesDelays();
        if (attachedFile != null
                && (hooksRequired
                        || scenario.faults.stream().anyMatch(fault -> fault.disk != Fault.DiskState.INTACT))) {
            throw new ConfigurationException(
                    options.scenarioName(),
                    "faults",
                    "a phase, a network cut, a delay or a disk is not possible with --attach");
        }
        faultControl = hooksRequired ? FaultControlFile.createFile(file) : null;
        if (faultControl != null) {
            faultControl.setBaseRoundTripMicros((int) Math.ceil(1000 * scenario.linkRoundTripMillis));
        }
        processes = hooksRequired ? new LocalCluster(file, FAULT_HOOK_MAIN_CLASS) : new LocalCluster(file);
        Path launcher = options.launcher();
        installation = launcher == null ? Installation.CURRENT : Installation.inspectLauncher(launcher);
        processes.useInstallation(installation);
        if (attachedFile == null) {
            processes.shareSession();
        }
    }

    ClusterFile getFile() {
        return file;
    }

    Catalog getCatalog() {
        return file.getCatalog();
    }

    LocalCluster getProcesses() {
        return processes;
    }

    /** Returns the role of each member that runs on this machine. */
    Map<Long, String> listRolesByProcessId() {
        Map<Long, String> roles = new HashMap<>();
        getCatalog()
                .members()
                .forEach(member ->
                        roles.put(processes.getProcessId(member), member.role().getLabel()));
        roles.remove(-1L);
        return roles;
    }

    /** Only for a scenario with a fault that requires hooks. */
    FaultControlFile getFaultControl() {
        return Objects.requireNonNull(faultControl);
    }

    boolean isAttached() {
        return options.attachedClusterFile() != null;
    }

    /** Starts the cluster unless it is attached, waits until it is ready, and turns the migration policy off. */
    AdminClient start() {
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        if (!isAttached()) {
            processes.start();
        }
        AdminClient client = new AdminClient(file);
        processes.awaitReady(client::getNotReadyReason, isAttached() ? ATTACH_TIMEOUT : READY_TIMEOUT);
        if (delaysUsed && !getFaultControl().areDelaysSupported()) {
            throw new IllegalStateException("the nodes do not support link_round_trip_millis, slow_link and slow_disk:"
                    + " launcher=" + options.launcher());
        }
        requireSamePairIds(client.getCatalog());
        synchronized (this) {
            policyEnabledBefore = client.getStatus().policyEnabled();
            admin = client;
        }
        client.setPolicyEnabled(false);
        return client;
    }

    /** Follows the operator's procedure: announces a spare, appends it to the cluster file and starts its process. */
    synchronized void addSpare(AdminClient client) {
        if (isAttached() || released) {
            throw new IllegalStateException("a spare can be added only to the running cluster of the scenario");
        }
        int port = FreePorts.findRange(Member.PORT_COUNT);
        Member spare = client.addPartition(new AdminMessages.AddPartitionRequest(FreePorts.LOOPBACK_HOST, port, true));
        ObjectNode content = YamlFiles.readTree(file.getPath());
        content.withArray("spares").add(FreePorts.LOOPBACK_HOST + ":" + port);
        try {
            YamlFiles.writeFile(file.getPath(), content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        LocalCluster process = new LocalCluster(ClusterFile.readFile(file.getPath()));
        process.useInstallation(installation);
        addedSpares.add(process);
        process.restartMember(spare);
    }

    /** On an attached cluster the sessions get a random block of identifiers, so that they have no earlier orders. */
    LoadTarget createLoadTarget() {
        Catalog live = isAttached() ? new AdminClient(file).getCatalog() : getCatalog();
        int block = isAttached() ? ThreadLocalRandom.current().nextInt(1, SESSION_ID_BLOCK_COUNT) : 0;
        return new LoadTarget(
                getCatalog().withFeeds(live.feedCopyCount(), live.feedIndexesByPairId()),
                ApiKeys.createForTool(file.readSecret(), live),
                FIRST_SESSION_ID + block * Scenario.MAX_SESSION_COUNT,
                file.createClientSecurity());
    }

    @Override
    public void close() {
        releaseCluster();
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException shuttingDown) {
            // The hook is running, and finds the cluster released.
        }
    }

    /** The load addresses a pair by its position in the cluster file. */
    private void requireSamePairIds(Catalog live) {
        for (PairDefinition pair : getCatalog().pairs()) {
            PairDefinition livePair = live.findPair(pair.pairId());
            if (livePair == null || !livePair.symbol().equals(pair.symbol())) {
                throw new ConfigurationException(
                        file.getPath().toString(),
                        "pairs",
                        pair.symbol() + " is not pair " + pair.pairId()
                                + " of the running cluster; list the pairs in the order of 'beacon pair list'");
            }
        }
    }

    private void restorePolicy(AdminClient client) {
        try {
            client.setPolicyEnabled(policyEnabledBefore);
        } catch (AdminException e) {
            progress.accept("WARNING: cannot restore the migration policy; run 'beacon policy "
                    + (policyEnabledBefore ? "on" : "off") + "': " + e.getMessage());
        }
    }

    private synchronized void releaseCluster() {
        if (released) {
            return;
        }
        released = true;
        if (isAttached()) {
            processes.detach(); // The members that a fault restarted.
            if (admin != null) {
                restorePolicy(admin);
            }
            return;
        }
        addedSpares.forEach(LocalCluster::close);
        processes.close();
        DiskImages.deleteImages(file);
        if (!options.keepClusterData()) {
            getCatalog().members().forEach(member -> OutputDirectory.deleteRecursively(file.getDataDirectory(member)));
        }
    }
}
