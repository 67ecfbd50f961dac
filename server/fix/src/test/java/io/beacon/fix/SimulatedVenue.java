package io.beacon.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.CoordinatorNode;
import io.beacon.coordinator.CoordinatorSettings;
import io.beacon.coordinator.api.AdminService;
import io.beacon.feed.FeedNode;
import io.beacon.feed.FeedSettings;
import io.beacon.gateway.Gateway;
import io.beacon.gateway.GatewaySettings;
import io.beacon.gateway.GatewayShard;
import io.beacon.journal.JournalNode;
import io.beacon.journal.JournalSettings;
import io.beacon.partition.PartitionNode;
import io.beacon.partition.PartitionSettings;
import io.beacon.runtime.Environment;
import io.beacon.runtime.security.ClusterSecrets;
import io.beacon.simulatedruntime.InMemoryEnsemble;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import io.beacon.snapshot.CheckpointServer;
import io.beacon.snapshot.CheckpointSettings;
import java.lang.reflect.Field;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.slf4j.LoggerFactory;
import quickfix.Session;
import quickfix.SystemTime;
import quickfix.SystemTimeSource;

/** The production nodes of a small cluster in a simulated world, whose clock QuickFIX/J uses until close. */
final class SimulatedVenue implements AutoCloseable {
    private static final byte[] SECRET = "test cluster secret".getBytes(ISO_8859_1);

    final SimulatedWorld world;
    final Catalog catalog;
    final ApiKeys apiKeys = new ApiKeys(SECRET);
    final SimulatedProcess clientProcess;
    final Map<Member, GatewayShard> shards = new HashMap<>();

    /** Whether the gateways authenticate with their catalog's key state. Otherwise only the access lists deny a key. */
    boolean keyStateCurrent;

    /** Added to QuickFIX/J's wall clock. */
    long clockOffsetMillis;

    private final Map<Member, SimulatedProcess> processes = new HashMap<>();
    final InMemoryEnsemble ensemble = new InMemoryEnsemble();
    private final List<FixGateway> fixGateways = new ArrayList<>();
    private final Logger logger = (Logger) LoggerFactory.getLogger(FixGateway.class.getPackageName());
    private final ListAppender<ILoggingEvent> logEvents = new ListAppender<>();
    private final FixSettings settings;
    private CoordinatorNode coordinator;

    SimulatedVenue(long seed, FixSettings settings) {
        this(seed, settings, 1, UnaryOperator.identity());
    }

    /** The trading pairs are on the last journal group. */
    SimulatedVenue(long seed, FixSettings settings, int groupCount, UnaryOperator<Catalog> changeCatalog) {
        this.settings = settings;
        logEvents.start();
        logger.addAppender(logEvents);
        world = new SimulatedWorld(seed);
        List<Member> members = new ArrayList<>();
        for (Role role : List.of(Role.COORDINATOR, Role.JOURNAL, Role.FEED, Role.PARTITION, Role.GATEWAY)) {
            int count =
                    switch (role) {
                        case JOURNAL -> 3 * groupCount;
                        case PARTITION, GATEWAY -> 2;
                        default -> 1;
                    };
            for (int index = 0; index < count; index++) {
                members.add(new Member(role, index, role.getLabel() + "-" + index, 1000, false));
            }
        }
        List<PairDefinition> pairs = List.of(
                PairDefinition.createSessionRegistry(0),
                PairDefinition.createDefault(1, "BTC-USD", groupCount - 1, 0),
                PairDefinition.createDefault(2, "ETH-USD", groupCount - 1, 1));
        catalog = changeCatalog.apply(new Catalog(0, members, pairs, 1, List.of(), List.of()));
        clientProcess = world.startProcess("client", environment -> {});
        long epochOffsetNanos = clientProcess.getEnvironment().getEpochNanos() - world.getMonotonicNanos();
        SystemTime.setTimeSource(new SystemTimeSource() {
            @Override
            public long getTime() {
                return TimeUnit.NANOSECONDS.toMillis(world.getMonotonicNanos() + epochOffsetNanos) + clockOffsetMillis;
            }

            @Override
            public long getTimeFromNanos() {
                return getTime();
            }

            @Override
            public LocalDateTime getNow() {
                return LocalDateTime.ofInstant(Instant.ofEpochMilli(getTime()), ZoneOffset.UTC);
            }
        });
    }

    static SimulatedVenue startCluster(long seed, FixSettings settings) {
        return startCluster(seed, settings, 1);
    }

    static SimulatedVenue startCluster(long seed, FixSettings settings, int groupCount) {
        return startCluster(seed, settings, groupCount, UnaryOperator.identity());
    }

    static SimulatedVenue startCluster(
            long seed, FixSettings settings, int groupCount, UnaryOperator<Catalog> changeCatalog) {
        SimulatedVenue venue = new SimulatedVenue(seed, settings, groupCount, changeCatalog);
        venue.catalog.members().forEach(venue::startMember);
        venue.waitUntil(() -> venue.callAdmin(
                admin -> admin.getLeadership().leader() && admin.getStatus().ready()));
        return venue;
    }

    void startMember(Member member) {
        SimulatedProcess process = world.startProcess(member.host(), environment -> startNode(environment, member));
        processes.put(member, process);
        if (member.role() == Role.JOURNAL) {
            process.startEnvironment(environment ->
                    new CheckpointServer(environment, member, CheckpointSettings.createDefault()).start());
        }
    }

    SimulatedProcess getProcess(Member member) {
        return processes.get(member);
    }

    Member getGateway(int index) {
        return catalog.findMember(Role.GATEWAY, index);
    }

    String createKey(int sessionId, int accountId) {
        return apiKeys.createKey(new ApiKeys.Identity(sessionId, accountId, false));
    }

    <T> T callAdmin(Function<AdminService, T> request) {
        List<T> answers = new ArrayList<>();
        getProcess(catalog.findMember(Role.COORDINATOR, 0))
                .execute(() -> answers.add(request.apply(coordinator.getAdmin())));
        return answers.get(0);
    }

    /** Returns the log messages of the FIX gateways. */
    List<String> listLogMessages() {
        return logEvents.list.stream().map(ILoggingEvent::getFormattedMessage).toList();
    }

    void runForMillis(long millis) {
        world.runFor(TimeUnit.MILLISECONDS.toNanos(millis));
    }

    /** Waits for at most 60 simulated seconds. */
    void waitUntil(BooleanSupplier condition) {
        for (int millis = 0; millis < 60_000 && !condition.getAsBoolean(); millis += 2) {
            runForMillis(2);
        }
        assertThat(condition.getAsBoolean())
                .as("condition within 60 simulated seconds")
                .isTrue();
    }

    @Override
    public void close() {
        logger.detachAppender(logEvents);
        SystemTime.setTimeSource(null);
        // The sessions of killed and running gateways would keep the whole world reachable from this static registry.
        try {
            Field registry = Session.class.getDeclaredField("sessions");
            registry.setAccessible(true);
            ((Map<?, ?>) registry.get(null)).clear();
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot clear QuickFIX/J's session registry", e);
        }
        assertThat(fixGateways.stream().mapToInt(FixGateway::getExceptionCount).sum())
                .as("caught exceptions")
                .isZero();
    }

    private void startNode(Environment environment, Member member) {
        switch (member.role()) {
            case JOURNAL -> {
                Catalog initialCatalog = catalog.members().contains(member)
                        ? catalog
                        : shards.get(getGateway(0)).getCatalog();
                new JournalNode(environment, initialCatalog, member, JournalSettings.createDefault()).start();
            }
            case PARTITION ->
                new PartitionNode(environment, catalog, member, PartitionSettings.createDefault()).start();
            case FEED -> new FeedNode(environment, catalog, member, apiKeys, FeedSettings.createDefault()).start();
            case COORDINATOR -> {
                coordinator = new CoordinatorNode(
                        environment,
                        // The traders derive their keys from the secret, so the registry does not list them.
                        catalog.withKeys(
                                KeyState.EMPTY.withSessionIdLimit(1_000).withUnregisteredRange(1)),
                        member,
                        apiKeys,
                        ensemble.connect(environment),
                        CoordinatorSettings.createDefault());
                coordinator.start();
            }
            default -> {
                Gateway gateway = new Gateway(environment, catalog, member, GatewaySettings.createDefault());
                ApiKeys gatewayKeys = new ApiKeys(
                        new ClusterSecrets(SECRET),
                        () -> keyStateCurrent ? gateway.getCatalog().keys() : KeyState.EMPTY);
                GatewayShard shard = new GatewayShard(environment, catalog, gateway, gatewayKeys, 0);
                shard.start();
                shards.put(member, shard);
                FixGateway fixGateway = new FixGateway(
                        environment, new FixGateway.Context(gateway, () -> shard, gatewayKeys, settings), 0);
                fixGateway.start();
                fixGateways.add(fixGateway);
            }
        }
    }
}
