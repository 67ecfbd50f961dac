package io.beacon.simulation;

import io.beacon.client.ClientContext;
import io.beacon.client.ClientSettings;
import io.beacon.client.OutcomeSubscriber;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.history.HistoryWriter;
import io.beacon.history.MemoryHistory;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.runtime.Address;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The traders and outcome subscribers of one simulation, and the history of what they saw. */
final class Workload {
    private static final Logger LOG = LoggerFactory.getLogger(Workload.class);
    private static final int FIRST_PROBE_SESSION_ID = 10_000;
    static final int PROBE_ACCOUNT_ID = 499;
    private static final int FIRST_SUBSCRIBER_ID = 1_000_000;
    private static final ApiKeys.Identity PRIVILEGED_IDENTITY = new ApiKeys.Identity(999, 999, true);

    final MemoryHistory history = new MemoryHistory();
    final List<ApiKeys.Identity> identities = new ArrayList<>();

    private final SimulatedCluster cluster;
    private final SimulatedWorld world;
    private final Choices choices;
    final CommandGenerator commands;
    private final HistoryWriter writer = history.createWriter();
    private final List<PairDefinition> pairs = new ArrayList<>();
    private final List<Integer> pairIds = new ArrayList<>();
    private final List<Trader> traders = new ArrayList<>();
    private final List<Trader> reservedTraders = new ArrayList<>();
    private final List<Subscriber> subscribers = new ArrayList<>();
    private final Set<Integer> cancelOnDisconnectAccountIds = new TreeSet<>();

    /** The grace period of every second client with cancel-on-disconnect. */
    int cancelGraceMillis;

    private final Map<Integer, Long> sentCommandCountsByPairId = new HashMap<>();
    private int clientCount;
    private boolean sending;

    private record Subscriber(int pairId, OutcomeSubscriber client) {}

    Workload(SimulatedCluster cluster, Choices choices) {
        this.cluster = cluster;
        this.choices = choices;
        world = cluster.world;
        commands = new CommandGenerator(choices);
        cluster.catalog.getTradingPairs().forEach(this::addPair);
    }

    /** Starts one trader per key. Keys may share an account; all logins of an account agree on cancel-on-disconnect. */
    void startTraders(int keyCount, int cancelOnDisconnectPercent) {
        int accountId = 0;
        for (int sessionId = 1; sessionId <= keyCount; sessionId++) {
            if (sessionId <= 2 || choices.drawPercent(60)) {
                accountId++;
                if (choices.drawPercent(cancelOnDisconnectPercent)) {
                    cancelOnDisconnectAccountIds.add(accountId);
                }
            }
            identities.add(new ApiKeys.Identity(sessionId, accountId, false));
        }
        identities.forEach(this::startTrader);
    }

    /** Starts a client without state. It supersedes any other client with the key. */
    Trader startTrader(ApiKeys.Identity identity) {
        return startTrader(identity, cluster.catalog.getMembers(Role.GATEWAY));
    }

    private Trader startTrader(ApiKeys.Identity identity, List<Member> gatewayMembers) {
        List<Address> gateways = new ArrayList<>();
        gatewayMembers.forEach(member -> gateways.add(member.getClientAddress()));
        Collections.rotate(gateways, choices.drawInt(0, gateways.size() - 1));
        boolean cancelOnDisconnect = cancelOnDisconnectAccountIds.contains(identity.accountId());
        Trader started = new Trader(
                cluster,
                writer,
                ++clientCount,
                identity,
                cancelOnDisconnect,
                cancelOnDisconnect && clientCount % 2 == 0 ? cancelGraceMillis : 0,
                gateways);
        LOG.info("started {}: sessionId={}", started.getName(), identity.sessionId());
        for (Trader other : traders) {
            if (other.identity.equals(identity)) {
                other.markKeyShared();
                started.markKeyShared();
            }
        }
        traders.add(started);
        return started;
    }

    /** Starts a client that sends none of the random load, so that its caller can attribute each result. */
    Trader startReservedTrader(ApiKeys.Identity identity) {
        Trader trader = startTrader(identity);
        reservedTraders.add(trader);
        return trader;
    }

    /** Starts a reserved client with a new key. */
    Trader startProbeTrader(List<Member> gateways) {
        Trader trader = startTrader(
                new ApiKeys.Identity(FIRST_PROBE_SESSION_ID + clientCount, PROBE_ACCOUNT_ID, false), gateways);
        reservedTraders.add(trader);
        return trader;
    }

    /** Subscribes to a pair's outcomes from the first, on a new host. */
    void startSubscriber(int pairId) {
        int subscriberId = FIRST_SUBSCRIBER_ID + subscribers.size();
        List<Address> feeds = new ArrayList<>();
        cluster.catalog.getFeeds(pairId).forEach(member -> feeds.add(member.getClientAddress()));
        Collections.rotate(feeds, choices.drawInt(0, feeds.size() - 1));
        world.startProcess("subscriber-" + subscribers.size(), environment -> {
            ClientContext context = new ClientContext(environment, ClientSettings.createDefault());
            OutcomeSubscriber client = new OutcomeSubscriber(
                    context, feeds, createPrivilegedKey(), pairId, 1, new StreamRecorder(subscriberId));
            subscribers.add(new Subscriber(pairId, client));
            client.start();
        });
    }

    String createPrivilegedKey() {
        return cluster.apiKeys.createKey(PRIVILEGED_IDENTITY);
    }

    /** Sends bursts of commands at random times until {@link #stopSending}. */
    void startSending(int commandsPerSecond) {
        sending = true;
        sendPeriodically(pairIds, commandsPerSecond, Long.MAX_VALUE);
    }

    /** Counts only the random load. */
    long getSentCommandCount(int pairId) {
        return sentCommandCountsByPairId.getOrDefault(pairId, 0L);
    }

    /** Adds load on one pair. */
    void startSurge(int pairId, int commandsPerSecond, long durationNanos) {
        sendPeriodically(List.of(pairId), commandsPerSecond, world.getMonotonicNanos() + durationNanos);
    }

    void stopSending() {
        sending = false;
    }

    /** Sends commands at once from a random trader. */
    void sendBurst(List<Integer> targetPairIds, int commandCount) {
        List<Trader> ready = traders.stream()
                .filter(trader -> trader.canSend() && !reservedTraders.contains(trader))
                .toList();
        if (!ready.isEmpty()) {
            sendCommands(choices.pickElement(ready), targetPairIds, commandCount);
        }
    }

    void sendCommands(Trader trader, List<Integer> targetPairIds, int commandCount) {
        for (int count = 0; count < commandCount; count++) {
            int pairId = choices.pickElement(targetPairIds);
            sentCommandCountsByPairId.merge(pairId, 1L, Long::sum);
            trader.sendCommand(commands.drawCommand(trader.identity.accountId(), pairId));
        }
    }

    /** Includes pair in the running load, and in every later request and check. */
    void addPair(PairDefinition pair) {
        pairs.add(pair);
        pairIds.add(pair.pairId());
    }

    List<PairDefinition> getPairs() {
        return List.copyOf(pairs);
    }

    List<Integer> getPairIds() {
        return List.copyOf(pairIds);
    }

    List<Trader> getLiveTraders() {
        return traders.stream().filter(trader -> trader.process.isAlive()).toList();
    }

    Set<Integer> getCancelOnDisconnectAccountIds() {
        return cancelOnDisconnectAccountIds;
    }

    /** Returns a description of a subscriber that has not received a pair's last outcome, or null. */
    @Nullable
    String findLaggingSubscriber(IntToLongFunction lastSequenceByPairId) {
        String description = null;
        for (Subscriber subscriber : subscribers) {
            long lastSequence = lastSequenceByPairId.applyAsLong(subscriber.pairId());
            subscriber.client().requireSequence(lastSequence);
            if (subscriber.client().getNextSequence() <= lastSequence) {
                description = "a subscriber lags: pairId=" + subscriber.pairId() + ", nextSequence="
                        + subscriber.client().getNextSequence() + ", lastSequence=" + lastSequence;
            }
        }
        return description;
    }

    private void sendPeriodically(List<Integer> targetPairIds, int commandsPerSecond, long endNanos) {
        if (sending && world.getMonotonicNanos() < endNanos) {
            int commandCount = choices.drawPercent(5) ? choices.drawInt(8, 40) : choices.drawInt(1, 4);
            sendBurst(targetPairIds, commandCount);
            long delayNanos = choices.random().nextLong(2 * Choices.SECOND * commandCount / commandsPerSecond);
            world.schedule(delayNanos, () -> sendPeriodically(targetPairIds, commandsPerSecond, endNanos));
        }
    }

    private final class StreamRecorder implements OutcomeSubscriber.Listener {
        private final int subscriberId;
        private final LostLoginCheck lostLogins = new LostLoginCheck();

        StreamRecorder(int subscriberId) {
            this.subscriberId = subscriberId;
        }

        @Override
        public void onOutcome(int pairId, int partitionId, long epoch, OutcomeDecoder outcome) {
            lostLogins.checkOutcome(pairId, outcome);
            writer.recordStreamOutcome(
                    subscriberId,
                    world.getMonotonicNanos(),
                    pairId,
                    partitionId,
                    epoch,
                    outcome.buffer(),
                    outcome.offset());
        }

        @Override
        public void onProtocolViolation(String description) {
            throw new Violation("protocol violation: " + description);
        }

        @Override
        public void onTerminated(DisconnectReason reason, String text) {
            throw new Violation("subscription terminated: reason=" + reason + ", text=" + text);
        }
    }
}
