package io.beacon.simulatedruntime;

import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.network.TransportTimeouts;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection. A frame moves from this end's queuedFrames to its inFlightFrames when the socket buffer has
 * room, to the peer's receivedFrames after the latency, and then to the peer's handler. Keepalive frames are not
 * simulated: an end starts a timeout when a fault would have stopped them.
 */
final class SimulatedConnection implements Connection {
    private static final int PREFIX_LENGTH = Integer.BYTES;
    private static final long MIN_RETRANSMISSION_NANOS = 200_000_000;
    private static final byte POISON = (byte) 0xDB;
    private static final byte[] END_OF_STREAM = new byte[0];

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record InFlightFrame(byte[] bytes, long arrivalNanos) {}

    private final SimulatedNetwork network;
    private final SimulatedEnvironment environment;
    private final ConnectionKind kind;
    private final ArrayDeque<byte[]> queuedFrames = new ArrayDeque<>();
    private final ArrayDeque<InFlightFrame> inFlightFrames = new ArrayDeque<>();
    private final ArrayDeque<byte[]> receivedFrames = new ArrayDeque<>();
    private final UnsafeBuffer sendView = new UnsafeBuffer();
    private final UnsafeBuffer receiveView = new UnsafeBuffer();
    private final Runnable arrivalEvent = this::moveArrivedFrames;
    private final Runnable readCallback = this::readFrames;
    private SimulatedConnection peer = this;
    private @Nullable ConnectionHandler handler;
    private long establishedNanos;
    private long queuedBytes;
    private long socketBytes;
    private long lastArrivalNanos;
    private long retransmissionEndNanos = Long.MIN_VALUE;
    private long keepaliveTimeoutId;
    private boolean keepaliveTimeoutRunning;
    private boolean open = true;
    private boolean dirty;
    private boolean retransmitting;
    private boolean readPaused;
    /** Whether this end disappeared in a power loss and has not told its peer. */
    private boolean silentlyClosed;

    SimulatedConnection(SimulatedNetwork network, SimulatedEnvironment environment, ConnectionKind kind) {
        this.network = network;
        this.environment = environment;
        this.kind = kind;
    }

    @Override
    public void send(DirectBuffer message, int length) {
        send(message, length, message, 0, 0);
    }

    @Override
    public void send(DirectBuffer message, int length, DirectBuffer payload, int payloadOffset, int payloadLength) {
        if (!open) {
            return;
        }
        byte[] frame = new byte[PREFIX_LENGTH + length + payloadLength];
        message.getBytes(0, frame, PREFIX_LENGTH, length);
        if (payloadLength > 0) {
            payload.getBytes(payloadOffset, frame, PREFIX_LENGTH + length, payloadLength);
        }
        queuedFrames.add(frame);
        queuedBytes += frame.length;
        requestFlush();
        sendView.wrap(frame);
        notifyObservers(network.sendObservers, sendView);
    }

    @Override
    public void flush() {
        if (queuedFrames.isEmpty() || socketBytes >= network.getSocketBufferBytes()) {
            return;
        }
        long arrivalNanos = drawArrivalNanos();
        while (!queuedFrames.isEmpty() && socketBytes < network.getSocketBufferBytes()) {
            byte[] frame = queuedFrames.poll();
            queuedBytes -= frame.length;
            socketBytes += frame.length;
            inFlightFrames.add(new InFlightFrame(frame, arrivalNanos));
        }
    }

    @Override
    public long getQueuedBytes() {
        return queuedBytes;
    }

    @Override
    public long getSendLimitBytes() {
        return network.getSendLimitBytes();
    }

    @Override
    public long getAcceptDelayNanos() {
        return network.events.getNowNanos() - establishedNanos;
    }

    @Override
    public void setReadPaused(boolean paused) {
        if (readPaused != paused) {
            readPaused = paused;
            updateKeepaliveTimeout();
            if (!paused) {
                environment.dispatchLater(0, readCallback);
            }
        }
    }

    @Override
    public boolean isOpen() {
        return open;
    }

    @Override
    public void close() {
        if (open) {
            flush();
            markClosed();
            sendEndOfStream();
        }
    }

    SimulatedProcess getProcess() {
        return environment.process;
    }

    SimulatedProcess getPeerProcess() {
        return peer.environment.process;
    }

    void open(SimulatedConnection otherEnd, Supplier<ConnectionHandler> handlerFactory) {
        peer = otherEnd;
        network.openConnections.add(this);
        long latencyNanos = network.drawLatencyNanos();
        establishedNanos = network.events.getNowNanos() + latencyNanos;
        environment.dispatchLater(latencyNanos, () -> {
            ConnectionHandler created = handlerFactory.get();
            handler = created;
            boolean closedBeforeOpen = !open;
            callHandler(() -> created.onOpen(this));
            if (closedBeforeOpen) {
                callHandler(() -> created.onClose(this));
            }
            readFrames();
        });
    }

    /** Returns true if the pollers have not yet seen that queued bytes drained. */
    boolean flushAfterRound() {
        dirty = false;
        long previousQueuedBytes = queuedBytes;
        flush();
        return queuedBytes < previousQueuedBytes;
    }

    /** Closes the end of a killed process. Unread input makes TCP reset the connection, which may lose output. */
    void abort() {
        silentlyClosed = !getProcess().getHost().isPowered();
        if (silentlyClosed || !receivedFrames.isEmpty()) {
            dropInFlightSuffix();
        }
        markClosed();
        if (!silentlyClosed) {
            sendEndOfStream();
        }
    }

    void reset(long maxDelayNanos) {
        if (!open) {
            return;
        }
        dropInFlightSuffix();
        markClosed();
        lastArrivalNanos += network.random.nextLong(maxDelayNanos + 1)
                + Math.max(0, network.events.getNowNanos() - lastArrivalNanos);
        for (int remaining = inFlightFrames.size(); remaining > 0; remaining--) {
            inFlightFrames.add(new InFlightFrame(inFlightFrames.remove().bytes(), lastArrivalNanos));
        }
        sendEndOfStream();
    }

    void scheduleArrival(long delayNanos) {
        network.events.schedule(delayNanos, arrivalEvent);
    }

    void updateKeepaliveTimeout() {
        boolean expectsKeepalives = kind == ConnectionKind.INTERNAL && !readPaused && !environment.isStalled();
        boolean peerSilent = peer.silentlyClosed || peer.environment.isStalled() || peer.isOutputCut();
        if (keepaliveTimeoutRunning == (expectsKeepalives && peerSilent)) {
            return;
        }
        keepaliveTimeoutRunning = !keepaliveTimeoutRunning;
        long timeoutId = ++keepaliveTimeoutId;
        if (keepaliveTimeoutRunning) {
            long jitterNanos = network.random.nextLong(TransportTimeouts.KEEPALIVE_INTERVAL_NANOS);
            environment.dispatchLater(TransportTimeouts.SILENCE_TIMEOUT_NANOS - jitterNanos, () -> {
                if (timeoutId == keepaliveTimeoutId) {
                    close();
                }
            });
        }
    }

    private boolean isOutputCut() {
        return SimulatedNetwork.isCut(getProcess().getHost(), getPeerProcess().getHost());
    }

    private void requestFlush() {
        if (!dirty) {
            dirty = true;
            environment.requestFlush(this);
        }
    }

    /** Schedules an arrival that follows all earlier ones. */
    private long drawArrivalNanos() {
        long nowNanos = network.events.getNowNanos();
        long delayNanos = getProcess()
                .getHost()
                .delayNanosByDestination
                .getOrDefault(getPeerProcess().getHost(), 0L);
        if (nowNanos >= retransmissionEndNanos) {
            retransmissionEndNanos = nowNanos + drawRetransmissionNanos();
        }
        lastArrivalNanos = Math.max(lastArrivalNanos, retransmissionEndNanos + delayNanos + network.drawLatencyNanos());
        scheduleArrival(lastArrivalNanos - nowNanos);
        return lastArrivalNanos;
    }

    /** TCP repeats a lost packet at once, and then after a timeout that doubles. Later writes wait for that packet. */
    private long drawRetransmissionNanos() {
        double lossProbability = getProcess()
                .getHost()
                .lossProbabilityByDestination
                .getOrDefault(getPeerProcess().getHost(), 0.0);
        if (lossProbability == 0 || network.random.nextDouble() >= lossProbability) {
            return 0;
        }
        long delayNanos = 0;
        while (delayNanos < TransportTimeouts.SILENCE_TIMEOUT_NANOS && network.random.nextDouble() < lossProbability) {
            delayNanos = 2 * delayNanos + MIN_RETRANSMISSION_NANOS;
        }
        return delayNanos;
    }

    private void sendEndOfStream() {
        silentlyClosed = false;
        inFlightFrames.add(new InFlightFrame(END_OF_STREAM, drawArrivalNanos()));
    }

    private void dropInFlightSuffix() {
        for (int count = network.random.nextInt(inFlightFrames.size() + 1); count > 0; count--) {
            inFlightFrames.removeLast();
        }
    }

    private void markClosed() {
        open = false;
        network.openConnections.remove(this);
        queuedFrames.clear();
        queuedBytes = 0;
        receivedFrames.clear();
        ConnectionHandler opened = handler;
        if (opened != null) {
            environment.dispatchLater(0, () -> callHandler(() -> opened.onClose(this)));
        }
    }

    private void moveArrivedFrames() {
        if (isOutputCut()) {
            network.addStalledConnection(this);
            return;
        }
        while (!inFlightFrames.isEmpty() && inFlightFrames.peek().arrivalNanos() <= network.events.getNowNanos()) {
            byte[] frame = inFlightFrames.remove().bytes();
            if (peer.open) {
                peer.receivedFrames.add(frame);
            } else if (peer.silentlyClosed && getPeerProcess().getHost().isPowered()) {
                peer.sendEndOfStream();
            } else if (peer.silentlyClosed && !retransmitting) {
                retransmitting = true;
                scheduleRetransmission(MIN_RETRANSMISSION_NANOS);
            }
        }
        if (!peer.receivedFrames.isEmpty() && !peer.readPaused) {
            peer.environment.dispatch(peer.readCallback);
        }
    }

    /** TCP repeats data that a host without power did not acknowledge, and the restarted host answers with a reset. */
    private void scheduleRetransmission(long delayNanos) {
        network.events.schedule(delayNanos, () -> {
            if (!open || !peer.silentlyClosed) {
                return;
            }
            if (getPeerProcess().getHost().isPowered() && !isOutputCut()) {
                peer.sendEndOfStream();
            } else {
                scheduleRetransmission(2 * delayNanos);
            }
        });
    }

    private void readFrames() {
        ConnectionHandler opened = handler;
        if (opened == null || readPaused) {
            return;
        }
        // As in production, frames that were read together are delivered even if a handler pauses reading.
        while (!receivedFrames.isEmpty() && !getProcess().isPaused()) {
            byte[] frame = receivedFrames.poll();
            if (frame == END_OF_STREAM || frame.length - PREFIX_LENGTH > kind.getMaxFrameLength()) {
                close();
            } else {
                peer.socketBytes -= frame.length;
                deliverFrame(opened, frame);
            }
        }
        if (!receivedFrames.isEmpty()) {
            environment.dispatch(readCallback);
        }
        if (!peer.queuedFrames.isEmpty()) {
            peer.requestFlush();
        }
    }

    private void deliverFrame(ConnectionHandler opened, byte[] frame) {
        receiveView.wrap(frame);
        peer.notifyObservers(network.deliveryObservers, receiveView);
        if (open) {
            environment.recordReceivedFrame();
            callHandler(() -> opened.onFrame(this, receiveView, PREFIX_LENGTH, frame.length - PREFIX_LENGTH));
        }
        Arrays.fill(frame, POISON);
    }

    private void notifyObservers(List<FrameObserver> observers, DirectBuffer frame) {
        for (int index = 0; index < observers.size(); index++) {
            observers
                    .get(index)
                    .onFrame(getProcess(), getPeerProcess(), frame, PREFIX_LENGTH, frame.capacity() - PREFIX_LENGTH);
        }
    }

    private void callHandler(Runnable call) {
        try {
            call.run();
        } catch (RuntimeException e) {
            if (kind == ConnectionKind.INTERNAL || !getProcess().isAlive()) {
                throw e;
            }
            environment.world.recordFailure(getProcess(), e);
            close();
        }
    }
}
