package io.beacon.node.warmup;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.PartitionLinks;
import io.beacon.cluster.Role;
import io.beacon.cluster.link.LinkRelay;
import io.beacon.journal.JournalNode;
import io.beacon.journal.JournalSettings;
import io.beacon.partition.PartitionNode;
import io.beacon.partition.PartitionSettings;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Connector;
import io.beacon.runtime.FileDisk;
import io.beacon.runtime.FreePorts;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.NetworkSecurity;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.commons.io.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads and compiles a partition's code before it joins the cluster, so that an idle spare can take a surge at once. It
 * runs a throwaway cluster inside this process, on the member's own ports and on loopback: two real partitions migrate a
 * pair back and forth under load, over real sockets with the same authentication and TLS, so that the compiler sees the same classes as in production.
 */
public final class PartitionWarmUp {
    /** The log omits events of threads with this prefix. */
    public static final String THREAD_NAME_PREFIX = "warm-up-";

    private static final Logger LOG = LoggerFactory.getLogger(PartitionWarmUp.class);
    private static final int GATEWAY_COUNT = 3;
    private static final long REMOTE_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** While many processes start on one machine, a period is too short to compile the code. A spare then repeats it. */
    private static final int MIN_SPARE_MIGRATION_COUNT = 40;

    private static final int MAX_PERIOD_COUNT = 4;
    /** A smaller machine would only start later. */
    private static final int MIN_EXTENSION_CORE_COUNT = 8;

    private final List<NettyEnvironment> environments = new ArrayList<>();
    private final List<FileDisk> disks = new ArrayList<>();

    private final NetworkSecurity security;

    private final boolean remotePeers;

    private PartitionWarmUp(NetworkSecurity security, boolean remotePeers) {
        this.remotePeers = remotePeers;
        this.security = security;
    }

    /** Blocks for duration, or a multiple. directory is deleted before and after. A failure is logged: it costs only latency. */
    public static void runWarmUp(
            Member member, NetworkSecurity security, Path directory, PartitionSettings settings, Duration duration)
            throws IOException {
        FileUtils.deleteDirectory(directory.toFile());
        // The warm-up runs on loopback, which the certificate need not cover.
        PartitionWarmUp warmUp = new PartitionWarmUp(
                security.withServerName(member.host()), !FreePorts.isLoopback(member.getInternalAddress()));
        try {
            WarmUpCoordinator coordinator = warmUp.startCluster(createCatalog(member), directory, settings);
            boolean extensible =
                    member.spare() && Runtime.getRuntime().availableProcessors() >= MIN_EXTENSION_CORE_COUNT;
            int periodCount = 0;
            long migrationCount;
            do {
                migrationCount = warmUp.runPeriod(coordinator, duration);
                periodCount++;
            } while (extensible && migrationCount < MIN_SPARE_MIGRATION_COUNT && periodCount < MAX_PERIOD_COUNT);
            LOG.info(
                    "warmed up: durationMillis={}, migrationCount={}",
                    periodCount * duration.toMillis(),
                    migrationCount);
        } catch (ExecutionException | TimeoutException e) {
            LOG.warn("warm-up failed, so the first surge will be slower", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            warmUp.environments.forEach(NettyEnvironment::close);
            warmUp.disks.forEach(FileDisk::close);
            FileUtils.deleteDirectory(directory.toFile());
        }
    }

    /** Returns the migrations since the start. */
    private long runPeriod(WarmUpCoordinator coordinator, Duration duration)
            throws InterruptedException, ExecutionException, TimeoutException {
        CompletableFuture.anyOf(environments.stream()
                        .map(NettyEnvironment::getTermination)
                        .toArray(CompletableFuture[]::new))
                .completeOnTimeout("elapsed", duration.toMillis(), TimeUnit.MILLISECONDS)
                .get();
        return environments.get(0).call(coordinator::getMigrationCount).get(1, TimeUnit.MINUTES);
    }

    private static Catalog createCatalog(Member self) throws IOException {
        String host = InetAddress.getByName(self.host()).isLoopbackAddress() ? self.host() : FreePorts.LOOPBACK_HOST;
        // The member's first port stays closed, so that no real node connects to the warm-up. The journals come first,
        // so that their unused checkpoint addresses also lie within the member's ports.
        int port = self.port() + 1;
        List<Member> members = new ArrayList<>();
        for (int index = 0; index < Catalog.JOURNAL_GROUP_SIZE; index++) {
            members.add(new Member(Role.JOURNAL, index, host, port++, false));
        }
        members.add(new Member(Role.PARTITION, 0, host, port++, false));
        members.add(new Member(Role.PARTITION, 1, host, port, false));
        members.add(new Member(Role.COORDINATOR, 0, host, self.port() + Member.PORT_COUNT - 1, false));
        List<PairDefinition> pairs = List.of(
                PairDefinition.createDefault(1, "WARM-UP-1", 0, 0), PairDefinition.createDefault(2, "WARM-UP-2", 0, 1));
        return new Catalog(0, members, pairs, 0, List.of(), List.of());
    }

    private WarmUpCoordinator startCluster(Catalog catalog, Path directory, PartitionSettings settings)
            throws IOException {
        NettyEnvironment driver = NettyEnvironment.start(THREAD_NAME_PREFIX + "driver");
        addEnvironment(driver);
        WarmUpCoordinator coordinator = new WarmUpCoordinator(driver);
        driver.execute(() -> startDriver(driver, catalog, coordinator));
        for (Member journal : catalog.getMembers(Role.JOURNAL)) {
            FileDisk disk = FileDisk.open(directory.resolve(journal.getName()));
            disks.add(disk);
            NettyEnvironment environment =
                    NettyEnvironment.start(THREAD_NAME_PREFIX + journal.getName(), new UnsyncedDisk(disk));
            addEnvironment(environment);
            environment.execute(
                    () -> new JournalNode(environment, catalog, journal, JournalSettings.createDefault()).start());
        }
        for (Member partition : catalog.getMembers(Role.PARTITION)) {
            NettyEnvironment environment = NettyEnvironment.start(THREAD_NAME_PREFIX + partition.getName());
            addEnvironment(environment);
            environment.execute(
                    () -> new PartitionNode(environment, catalog, partition, settings.createWarmUpSettings()).start());
        }
        return coordinator;
    }

    private void addEnvironment(NettyEnvironment environment) {
        environment.setSecurity(security);
        if (remotePeers) {
            environment.treatLoopbackAsRemote(REMOTE_ROUND_TRIP_NANOS);
        }
        environments.add(environment);
    }

    private void startDriver(NettyEnvironment driver, Catalog catalog, WarmUpCoordinator coordinator) {
        driver.listen(
                catalog.getMembers(Role.COORDINATOR).get(0).getInternalAddress(),
                ConnectionKind.INTERNAL,
                () -> coordinator);
        LinkRelay relay = new LinkRelay(driver);
        // gatewayId 0 subscribes as a feed does.
        for (int gatewayId = 0; gatewayId <= GATEWAY_COUNT; gatewayId++) {
            Connector connector =
                    remotePeers && gatewayId > 0 ? relay.createConnector(driver) : Connector.createDirect(driver);
            PartitionLinks links = new PartitionLinks(driver, connector, catalog, gatewayId);
            for (PairDefinition pair : catalog.pairs()) {
                WarmUpTraffic.startTraffic(driver.getRandom(), links, gatewayId, pair.pairId());
            }
        }
    }
}
