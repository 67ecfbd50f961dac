package io.beacon.node.warmup;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Feature;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.cluster.YamlFiles;
import io.beacon.journal.JournalNode;
import io.beacon.journal.JournalSettings;
import io.beacon.partition.PartitionNode;
import io.beacon.partition.PartitionSettings;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.NetworkSecurity;
import io.beacon.runtime.disk.FileDisk;
import io.beacon.runtime.network.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.apache.commons.io.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A temporary cluster inside this process, on loopback, in which two real partitions migrate a pair back and forth. It
 * uses real sockets with the same authentication and TLS, so that the compiler sees the same classes as in production.
 */
final class WarmUpCluster {
    /** Starts the nodes and their load, and returns once the process is warm. */
    interface Workload {
        void runWorkload(WarmUpCluster cluster)
                throws IOException, InterruptedException, ExecutionException, TimeoutException;
    }

    private static final Logger LOG = LoggerFactory.getLogger(WarmUpCluster.class);
    private static final long REMOTE_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    final String host;

    /** Whether the member's real peers may be on other machines. */
    final boolean remotePeers;

    private final List<NettyEnvironment> environments = new ArrayList<>();
    private final List<FileDisk> disks = new ArrayList<>();
    private final NetworkSecurity security;
    private final Path directory;
    private final PartitionSettings settings;
    private final NettyEnvironment coordinatorEnvironment;
    private final WarmUpCoordinator coordinator;

    private WarmUpCluster(Member member, NetworkSecurity security, Path directory, PartitionSettings settings)
            throws IOException {
        host = InetAddress.getByName(member.host()).isLoopbackAddress() ? member.host() : FreePorts.LOOPBACK_HOST;
        remotePeers = !FreePorts.isLoopback(member.getInternalAddress());
        // The certificate need not cover loopback.
        this.security = security.withServerName(member.host());
        this.directory = directory;
        this.settings = settings;
        coordinatorEnvironment = NettyEnvironment.start(PartitionWarmUp.THREAD_NAME_PREFIX + "coordinator");
        coordinator = new WarmUpCoordinator(coordinatorEnvironment);
        addEnvironment(coordinatorEnvironment);
    }

    /** Does nothing if settings.warmUpMillis is 0. A failure is logged, because it costs only latency. */
    static void runWarmUp(
            Member member, NetworkSecurity security, Path dataDirectory, PartitionSettings settings, Workload workload)
            throws IOException {
        if (settings.warmUpMillis() > 0) {
            new WarmUpCluster(member, security, dataDirectory.resolve("warm-up"), settings).runAndStop(workload);
            System.gc(); // Frees the warm-up's direct memory now, instead of in a pause under load.
        }
    }

    /** ports has those of the three journal replicas, the two partitions and the coordinator. */
    Catalog startNodes(List<Integer> ports) throws IOException {
        Catalog catalog = createCatalog(ports.iterator());
        coordinatorEnvironment.execute(() -> coordinatorEnvironment.listen(
                catalog.getMembers(Role.COORDINATOR).get(0).getInternalAddress(),
                ConnectionKind.INTERNAL,
                () -> coordinator));
        for (Member journal : catalog.getMembers(Role.JOURNAL)) {
            FileDisk disk = FileDisk.open(directory.resolve(journal.getName()));
            disks.add(disk);
            NettyEnvironment environment = NettyEnvironment.start(
                    PartitionWarmUp.THREAD_NAME_PREFIX + journal.getName(), new UnsyncedDisk(disk));
            addEnvironment(environment);
            environment.execute(
                    () -> new JournalNode(environment, catalog, journal, JournalSettings.createDefault()).start());
        }
        for (Member partition : catalog.getMembers(Role.PARTITION)) {
            startThread(partition.getName(), environment -> new PartitionNode(
                            environment, catalog, partition, createPartitionSettings(partition))
                    .start());
        }
        return catalog;
    }

    NettyEnvironment startThread(String name, Consumer<NettyEnvironment> main) {
        NettyEnvironment environment = NettyEnvironment.start(PartitionWarmUp.THREAD_NAME_PREFIX + name);
        addEnvironment(environment);
        environment.execute(() -> main.accept(environment));
        return environment;
    }

    /** Waits for settings.warmUpMillis, and returns the migrations and takeovers since the start. */
    long runPeriod() throws InterruptedException, ExecutionException, TimeoutException {
        CompletableFuture.anyOf(environments.stream()
                        .map(NettyEnvironment::getTermination)
                        .toArray(CompletableFuture[]::new))
                .completeOnTimeout("elapsed", settings.warmUpMillis(), TimeUnit.MILLISECONDS)
                .get();
        return coordinatorEnvironment.call(coordinator::getMoveCount).get(1, TimeUnit.MINUTES);
    }

    /** Both attempt checkpoints, although no server accepts one. The spare's frames are small enough to start its publisher's thread. */
    private PartitionSettings createPartitionSettings(Member partition) {
        String overrides = "{checkpoint_entry_count: 1000" + (partition.spare() ? ", queue_chunk_shift: 6}" : "}");
        return YamlFiles.applyOverrides(
                settings.createWarmUpSettings(), YamlFiles.parseTree(overrides, "warm-up"), "warm-up", "settings");
    }

    private void runAndStop(Workload workload) {
        try {
            FileUtils.deleteDirectory(directory.toFile());
            workload.runWorkload(this);
        } catch (IOException | ExecutionException | TimeoutException e) {
            LOG.warn("warm-up failed, so the first surge will be slower", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            environments.forEach(NettyEnvironment::close);
            disks.forEach(FileDisk::close);
            FileUtils.deleteQuietly(directory.toFile());
        }
    }

    private Catalog createCatalog(Iterator<Integer> ports) {
        List<Member> members = new ArrayList<>();
        for (int index = 0; index < Catalog.JOURNAL_GROUP_SIZE; index++) {
            members.add(new Member(Role.JOURNAL, index, host, ports.next(), false));
        }
        members.add(new Member(Role.PARTITION, 0, host, ports.next(), false));
        members.add(new Member(Role.PARTITION, 1, host, ports.next(), true));
        members.add(new Member(Role.COORDINATOR, 0, host, ports.next(), false));
        List<PairDefinition> pairs = List.of(
                PairDefinition.createSessionRegistry(0),
                PairDefinition.createDefault(1, "WARM-UP-1", 0, 0),
                PairDefinition.createDefault(2, "WARM-UP-2", 0, 1));
        return new Catalog(0, members, pairs, 0, List.of(), List.of()).withMinFeatureLevel(Feature.NEWEST_LEVEL);
    }

    private void addEnvironment(NettyEnvironment environment) {
        environment.setSecurity(security);
        if (remotePeers) {
            environment.treatLoopbackAsRemote(REMOTE_ROUND_TRIP_NANOS);
        }
        environments.add(environment);
    }
}
