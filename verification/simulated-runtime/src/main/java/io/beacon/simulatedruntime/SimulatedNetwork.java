package io.beacon.simulatedruntime;

import io.beacon.runtime.Address;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.network.TransportTimeouts;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The connections between simulated processes, and the faults that affect them. */
public final class SimulatedNetwork {
    private record Listener(
            SimulatedEnvironment environment,
            String memberName,
            ConnectionKind kind,
            Supplier<ConnectionHandler> handlerFactory) {}

    final EventQueue events;
    final SplittableRandom random;
    final List<FrameObserver> sendObservers = new ArrayList<>();
    final List<FrameObserver> deliveryObservers = new ArrayList<>();
    /** Both ends of every connection, each until it closes. */
    final Set<SimulatedConnection> openConnections = new LinkedHashSet<>();

    private final Map<String, SimulatedHost> hosts;
    /** By host and port. */
    private final Map<String, List<Listener>> listeners = new LinkedHashMap<>();
    /** The ends, open or closed, whose frames a cut has stalled. */
    private final Set<SimulatedConnection> stalledConnections = new LinkedHashSet<>();

    private long minLatencyNanos = 20_000;
    private long maxLatencyNanos = 200_000;
    private double spikeProbability;
    private long maxSpikeNanos;
    private int socketBufferBytes = 256 << 10;
    private long sendLimitBytes = Long.MAX_VALUE;

    SimulatedNetwork(EventQueue events, SplittableRandom random, Map<String, SimulatedHost> hosts) {
        this.events = events;
        this.random = random;
        this.hosts = hosts;
    }

    /** Sets the range of the one-way latency. The default is 20 to 200 microseconds. */
    public void setLatencyNanos(long minNanos, long maxNanos) {
        minLatencyNanos = minNanos;
        maxLatencyNanos = maxNanos;
    }

    /** Delays that fraction of writes, and what follows on their connection, by up to maxNanos more. */
    public void setLatencySpikes(double probability, long maxNanos) {
        spikeProbability = probability;
        maxSpikeNanos = maxNanos;
    }

    /** Adds delayNanos to the latency of data in each direction between two hosts. It does not delay a connect. */
    public void setLinkDelayNanos(String firstHost, String secondHost, long delayNanos) {
        requireHost(firstHost).delayNanosByDestination.put(requireHost(secondHost), delayNanos);
        requireHost(secondHost).delayNanosByDestination.put(requireHost(firstHost), delayNanos);
    }

    /** Loses that fraction of the packets in each direction between two hosts. It does not affect a connect. */
    public void setPacketLoss(String firstHost, String secondHost, double probability) {
        requireHost(firstHost).lossProbabilityByDestination.put(requireHost(secondHost), probability);
        requireHost(secondHost).lossProbabilityByDestination.put(requireHost(firstHost), probability);
    }

    /** Sets how many bytes per direction may be written and unread. The default is 256 KiB. */
    public void setSocketBufferBytes(int bytes) {
        socketBufferBytes = bytes;
    }

    /** Sets the result of {@code Connection.getSendLimitBytes}, which stalled clients lower in production. */
    public void setSendLimitBytes(long bytes) {
        sendLimitBytes = bytes;
    }

    /** Calls the observer inside each {@code Connection.send}; the frame may never arrive. */
    public void addSendObserver(FrameObserver observer) {
        sendObservers.add(observer);
    }

    /** Calls the observer just before a handler receives a frame. */
    public void addDeliveryObserver(FrameObserver observer) {
        deliveryObservers.add(observer);
    }

    /** Stalls data from one host to another, and makes connection attempts between them time out. */
    public void cutOneWay(String sourceHost, String destinationHost) {
        requireHost(sourceHost).cutDestinations.add(requireHost(destinationHost));
        updateConnections();
    }

    public void cut(String firstHost, String secondHost) {
        cutOneWay(firstHost, secondHost);
        cutOneWay(secondHost, firstHost);
    }

    /** Cuts a host off from every other host that exists now. */
    public void isolate(String host) {
        SimulatedHost isolated = requireHost(host);
        for (SimulatedHost other : hosts.values()) {
            if (other != isolated) {
                isolated.cutDestinations.add(other);
                other.cutDestinations.add(isolated);
            }
        }
        updateConnections();
    }

    /** Removes the cuts between two hosts. Stalled data flows again, also from ends that have closed since. */
    public void heal(String firstHost, String secondHost) {
        requireHost(firstHost).cutDestinations.remove(requireHost(secondHost));
        requireHost(secondHost).cutDestinations.remove(requireHost(firstHost));
        updateConnections();
    }

    public void healAll() {
        hosts.values().forEach(host -> host.cutDestinations.clear());
        updateConnections();
    }

    /**
     * Resets the connections between two hosts. The end at firstHost closes now. The other end receives a prefix of the
     * data in flight, and then closes, up to maxDelayNanos later, so possibly after a new connection's data.
     */
    public void resetConnections(String firstHost, String secondHost, long maxDelayNanos) {
        SimulatedHost first = requireHost(firstHost);
        SimulatedHost second = requireHost(secondHost);
        for (SimulatedConnection end : findConnections(end ->
                end.getProcess().getHost() == first && end.getPeerProcess().getHost() == second)) {
            end.reset(maxDelayNanos);
        }
    }

    /** Resets one connection, as {@link #resetConnections} does. Returns false if none is open. */
    public boolean resetRandomConnection(long maxDelayNanos) {
        List<SimulatedConnection> ends = List.copyOf(openConnections);
        if (!ends.isEmpty()) {
            ends.get(random.nextInt(ends.size())).reset(maxDelayNanos);
        }
        return !ends.isEmpty();
    }

    long getSendLimitBytes() {
        return sendLimitBytes;
    }

    int getSocketBufferBytes() {
        return socketBufferBytes;
    }

    long drawLatencyNanos() {
        long latencyNanos = random.nextLong(minLatencyNanos, maxLatencyNanos + 1);
        boolean spike = spikeProbability > 0 && random.nextDouble() < spikeProbability;
        return spike ? latencyNanos + random.nextLong(maxSpikeNanos + 1) : latencyNanos;
    }

    static boolean isCut(SimulatedHost source, SimulatedHost destination) {
        return !source.cutDestinations.isEmpty() && source.cutDestinations.contains(destination);
    }

    void listen(
            SimulatedEnvironment environment,
            Address address,
            ConnectionKind kind,
            Supplier<ConnectionHandler> handlerFactory) {
        if (!environment.process.isAlive()) {
            return;
        }
        List<Listener> shares = listeners.computeIfAbsent(address.toString(), key -> new ArrayList<>());
        if (!shares.isEmpty() && shares.get(0).environment().process != environment.process) {
            throw new UncheckedIOException(new BindException("address already in use: address=" + address));
        }
        shares.add(new Listener(environment, address.memberName(), kind, handlerFactory));
    }

    void stopListening(SimulatedEnvironment environment, Address address) {
        listeners.computeIfPresent(address.toString(), (key, shares) -> {
            shares.removeIf(share -> share.environment() == environment);
            return shares.isEmpty() ? null : shares;
        });
    }

    void connect(SimulatedEnvironment environment, Address address, ConnectionKind kind, ConnectionHandler handler) {
        if (environment.process.isAlive()) {
            events.schedule(drawLatencyNanos(), () -> answerConnect(environment, address, kind, handler));
        }
    }

    void probePort(SimulatedEnvironment client, Address address, Runnable onAccepted) {
        List<Listener> shares = listeners.get(address.toString());
        if (shares != null
                && canConnect(
                        client.process.getHost(),
                        shares.get(0).environment().process.getHost())) {
            client.dispatchLater(2 * maxLatencyNanos, onAccepted);
        }
    }

    private static boolean canConnect(SimulatedHost source, SimulatedHost destination) {
        return destination.isPowered() && !isCut(source, destination) && !isCut(destination, source);
    }

    void removeProcess(SimulatedProcess process) {
        listeners.values().removeIf(shares -> shares.get(0).environment().process == process);
        for (SimulatedConnection end : findConnections(end -> end.getProcess() == process)) {
            end.abort();
        }
        updateConnections();
    }

    void addStalledConnection(SimulatedConnection end) {
        stalledConnections.add(end);
    }

    /** Applies a change of cuts, pauses or power to stalled data and to keepalive timeouts. */
    void updateConnections() {
        for (SimulatedConnection end : stalledConnections) {
            end.scheduleArrival(drawLatencyNanos());
        }
        stalledConnections.clear();
        openConnections.forEach(SimulatedConnection::updateKeepaliveTimeout);
    }

    private void answerConnect(
            SimulatedEnvironment client, Address address, ConnectionKind kind, ConnectionHandler handler) {
        if (!client.process.isAlive()) {
            return;
        }
        List<Listener> shares = listeners.get(address.toString());
        SimulatedHost source = client.process.getHost();
        SimulatedHost destination = shares == null
                ? hosts.get(address.host())
                : shares.get(0).environment().process.getHost();
        if (destination != null && !canConnect(source, destination)) {
            client.dispatchLater(TransportTimeouts.CONNECT_TIMEOUT_NANOS, handler::onConnectFailed);
        } else if (shares == null || !shares.get(0).memberName().equals(address.memberName())) {
            client.dispatchLater(drawLatencyNanos(), handler::onConnectFailed);
        } else {
            Listener listener = shares.remove(0);
            shares.add(listener);
            SimulatedConnection clientEnd = new SimulatedConnection(this, client, kind);
            SimulatedConnection serverEnd = new SimulatedConnection(this, listener.environment(), listener.kind());
            clientEnd.open(serverEnd, () -> handler);
            serverEnd.open(clientEnd, listener.handlerFactory());
            clientEnd.updateKeepaliveTimeout();
            serverEnd.updateKeepaliveTimeout();
        }
    }

    private List<SimulatedConnection> findConnections(Predicate<SimulatedConnection> predicate) {
        return openConnections.stream().filter(predicate).toList();
    }

    private SimulatedHost requireHost(String name) {
        SimulatedHost host = hosts.get(name);
        if (host == null) {
            throw new IllegalArgumentException("unknown host: name=" + name + ", hosts=" + hosts.keySet());
        }
        return host;
    }
}
