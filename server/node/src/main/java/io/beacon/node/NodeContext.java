package io.beacon.node;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.ProbeResponder;
import io.beacon.cluster.ProcessSettings;
import io.beacon.cluster.Release;
import io.beacon.cluster.Role;
import io.beacon.coordinator.store.ZooKeeperTls;
import io.beacon.monitoring.MonitoringServer;
import io.beacon.monitoring.NodeMonitor;
import io.beacon.monitoring.ReadAccess;
import io.beacon.partition.MigrationObserver;
import io.beacon.runtime.Address;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.NetworkSecurity;
import io.beacon.runtime.disk.FileDisk;
import io.beacon.runtime.metrics.Metric;
import io.beacon.runtime.metrics.MetricSink;
import io.beacon.runtime.metrics.MetricSource;
import io.beacon.runtime.security.ClusterIdentity;
import io.beacon.runtime.security.ClusterSecrets;
import io.beacon.runtime.security.ServerTls;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node process gives its role: its identity, its locked data directory and supervised threads. */
public final class NodeContext {
    private static final Logger LOG = LoggerFactory.getLogger(NodeContext.class);

    private static final Metric NODE_INFO =
            Metric.createGauge("node_info", "Always 1; the labels identify the node.", "member", "role");
    private static final Metric RELEASE_INFO = Metric.createGauge(
            "release_info",
            "Always 1; the labels identify the build.",
            "version",
            "oldest_feature_level",
            "newest_feature_level");
    private static final Metric DISK_SPACE =
            Metric.createGauge("disk_bytes", "The file system of the node's data directory.", "state");
    private static final Metric CERTIFICATE_EXPIRY = Metric.createGauge(
            "certificate_expiry_timestamp_seconds", "When the certificate chain in use expires; +Inf without TLS.");

    private static final long RESTART_DELAY_MILLIS = 1000;

    private final NodeMonitor monitor = new NodeMonitor();
    private final ClusterFile file;
    private final Member member;
    private final FileDisk disk;
    private final NodeHooks hooks;
    private final double budgetScale;
    private final ClusterSecrets secrets;
    private final ClusterIdentity identity;
    private final NetworkSecurity security;
    private final LiveCatalog liveCatalog;
    private final CompletableFuture<String> failureMessage = new CompletableFuture<>();

    private NodeContext(ClusterFile file, Member member, FileDisk disk, NodeHooks hooks, double budgetScale)
            throws IOException {
        this.budgetScale = budgetScale;
        this.file = file;
        this.member = member;
        this.disk = disk;
        this.hooks = hooks;
        secrets = file.readSecrets();
        identity = new ClusterIdentity(member.getName(), file.getCatalog().clusterId());
        security = file.createNodeSecurity(member, secrets, identity);
        new SecretWatcher(file.getSecretFile(), secrets).start();
        liveCatalog = new LiveCatalog(getDataDirectory(), file.getCatalog(), member, identity, this::checkMembership);
    }

    /** Locks the member's data directory for the life of this process. */
    public static NodeContext open(ClusterFile file, Member member, NodeHooks hooks) throws IOException {
        HeapBudgets budgets = new HeapBudgets(file, member, Machine.detectMachine());
        budgets.requireHeap(Runtime.getRuntime().maxMemory());
        double budgetScale = budgets.computeScale(Runtime.getRuntime().maxMemory());
        Path directory = file.getDataDirectory(member);
        FileDisk disk = FileDisk.open(directory);
        String clusterId;
        try {
            PidFile.writeFile(directory);
            DataLayout.verifyAndRecord(directory, disk, member);
            clusterId = new MachineIdentity(file).openMember(member, disk);
        } catch (IOException e) {
            throw new IOException("cannot use the data directory: directory=" + directory + ", cause=" + e, e);
        }
        LOG.info(
                "starting: member={}, clusterId={}, address={}, pid={}, dataDirectory={}, javaVersion={}",
                member.getName(),
                clusterId,
                member.getInternalAddress(),
                ProcessHandle.current().pid(),
                directory,
                Runtime.version());
        if (budgetScale < 1) {
            LOG.info("heap_mebibytes is below its default, so the default budgets are scaled: percent={}", (int)
                    (100 * budgetScale));
        }
        return new NodeContext(file.withClusterId(clusterId), member, disk, hooks, budgetScale);
    }

    /**
     * Serves health, readiness and metrics. Call it after the role has started, because a partition's warm-up uses the
     * same port. A coordinator serves them beside its admin API instead.
     */
    public void startMonitoring() throws IOException {
        File directory = getDataDirectory().toFile();
        monitor.addProbe(new MetricSource() {
            @Override
            public void collectMetrics(MetricSink sink) {
                sink.addValue(NODE_INFO, 1, member.getName(), member.role().getLabel());
                sink.addValue(
                        RELEASE_INFO,
                        1,
                        Release.CURRENT.version(),
                        Integer.toString(Release.CURRENT.oldestFeatureLevel()),
                        Integer.toString(Release.CURRENT.newestFeatureLevel()));
                sink.addValue(DISK_SPACE, (double) directory.getUsableSpace(), "free");
                sink.addValue(DISK_SPACE, (double) directory.getTotalSpace(), "total");
                ServerTls tls = security.serverTls();
                sink.addValue(
                        CERTIFICATE_EXPIRY,
                        tls == null
                                ? Double.POSITIVE_INFINITY
                                : (double) tls.getExpiry().getEpochSecond());
            }
        });
        if (member.role() != Role.COORDINATOR) {
            Address address = member.getHttpAddress();
            var unused = new MonitoringServer(
                    address,
                    security.serverTls(),
                    monitor,
                    new ReadAccess(address, secrets, file.getCatalog().clusterId()));
        }
    }

    /** Reports the stalls of this process to the coordinators. A partition starts that thread itself, with its incarnation. */
    public void startStallReports() {
        if (member.role() == Role.GATEWAY || member.role() == Role.JOURNAL || member.role() == Role.FEED) {
            startEnvironment(
                    "probe", environment -> new ProbeResponder(environment, member, 0).start(getFileCatalog()));
        }
    }

    /** Blocks until a supervised thread has stopped. The node does not continue without it. */
    public IllegalStateException awaitFailure() {
        return new IllegalStateException(failureMessage.join());
    }

    /** Returns the newest catalog of this process. Any thread may call it. */
    Catalog getCatalog() {
        return liveCatalog.getCatalog();
    }

    /** A restore imports later revocations from the stored copies, so a planned stop lets a write in progress finish. */
    public void prepareForExit() {
        if (!liveCatalog.awaitStoredCopy(TimeUnit.SECONDS.toNanos(2))) {
            LOG.warn(
                    "stopping before the catalog is stored: version={}",
                    getCatalog().version());
        }
    }

    LiveCatalog getLiveCatalog() {
        return liveCatalog;
    }

    Catalog getFileCatalog() {
        return file.getCatalog();
    }

    Catalog getDeclaredCatalog() {
        return file.getDeclaredCatalog();
    }

    ClusterIdentity getIdentity() {
        return identity;
    }

    NetworkSecurity getSecurity() {
        return security;
    }

    @Nullable
    ZooKeeperTls createZooKeeperTls() {
        return ZooKeeperTls.createIfEnabled(file.getTls());
    }

    /** See {@link HeapBudgets#computeScale}. */
    double getBudgetScale() {
        return budgetScale;
    }

    NodeMonitor getMonitor() {
        return monitor;
    }

    Member getMember() {
        return member;
    }

    Path getDataDirectory() {
        return file.getDataDirectory(member);
    }

    ClusterSecrets getSecrets() {
        return secrets;
    }

    MigrationObserver getMigrationObserver() {
        return hooks.migrationObserver();
    }

    ApiKeys createApiKeys() {
        return new ApiKeys(secrets, () -> getCatalog().keys(), file.getCatalog().clusterId());
    }

    /** Starts a supervised event loop on the member's disk, and runs main on it. */
    void startEnvironment(String threadName, Consumer<NettyEnvironment> main) {
        supervise(threadName, launchEnvironment(threadName, main).getTermination());
    }

    /**
     * Starts an event loop whose state is all recomputable, and that the rest of the node does not depend on. After an
     * exception it is replaced, unless main itself has failed.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The action cannot fail.
    void startRestartingEnvironment(String threadName, Consumer<NettyEnvironment> main) {
        AtomicBoolean started = new AtomicBoolean();
        CompletableFuture<Void> termination = launchEnvironment(threadName, main.andThen(unused -> started.set(true)))
                .getTermination();
        termination.whenComplete((ignored, failure) -> {
            if (failure != null && started.get()) {
                LOG.error("restarting a failed thread: thread={}, delayMillis={}", threadName, RESTART_DELAY_MILLIS);
                CompletableFuture.delayedExecutor(RESTART_DELAY_MILLIS, TimeUnit.MILLISECONDS)
                        .execute(() -> startRestartingEnvironment(threadName, main));
            } else {
                supervise(threadName, termination);
            }
        });
    }

    /** Ends the process if catalog has removed its member, or has another name for its address. */
    private void checkMembership(Catalog catalog) {
        if (catalog.memberChanges().findRemovedMember(member) != null) {
            failureMessage.complete(
                    member.getName() + " at " + member.getInternalAddress() + " was removed from the cluster");
        }
        for (Member listed : catalog.members()) {
            if (listed.hasSameRoleAndAddress(member) && listed.index() != member.index()) {
                failureMessage.complete("the member at " + member.getInternalAddress() + " is not " + member.getName()
                        + "; run: beacon node " + listed.getName());
            }
        }
        Member listed = catalog.findMember(member.role(), member.index());
        if (member.role() == Role.JOURNAL && listed != null && !listed.equals(member)) {
            failureMessage.complete("the catalog has " + member.getName() + " at " + listed.getInternalAddress()
                    + ", not at " + member.getInternalAddress()
                    + "; correct the cluster file, or run: beacon member replace");
        }
    }

    private NettyEnvironment launchEnvironment(String threadName, Consumer<NettyEnvironment> main) {
        NettyEnvironment environment =
                NettyEnvironment.start(threadName, hooks.diskWrapper().apply(disk));
        environment.setSecurity(security);
        ProcessSettings settings =
                file.getProcessSettings(member, Runtime.getRuntime().availableProcessors());
        environment.setSpinNanos(TimeUnit.MICROSECONDS.toNanos(settings.spinMicros()));
        environment.setBatchNanos(TimeUnit.MICROSECONDS.toNanos(settings.batchMicros()));

        environment.execute(() -> {
            hooks.environmentInitializer().accept(environment);
            main.accept(environment);
        });
        monitor.addEnvironment(threadName, environment);
        return environment;
    }

    /** Ends the process when termination completes. */
    @SuppressWarnings("FutureReturnValueIgnored") // The action cannot fail.
    void supervise(String threadName, CompletableFuture<?> termination) {
        termination.whenComplete((ignored, failure) -> {
            Throwable cause = failure;
            while (cause != null && cause.getCause() != null) {
                cause = cause.getCause();
            }
            failureMessage.complete(member.getName() + " stopped: thread=" + threadName + ", cause=" + cause);
        });
    }
}
