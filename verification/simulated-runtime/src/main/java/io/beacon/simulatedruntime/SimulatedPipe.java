package io.beacon.simulatedruntime;

import io.beacon.runtime.FrameOutput;
import io.beacon.runtime.PipeHandler;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Function;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** One direction of a pipe. The receiver reads the flushed frames after a random delay, and sometimes in several rounds. */
final class SimulatedPipe implements FrameOutput {
    private static final byte POISON = (byte) 0xDB;
    /** A read ends early after one frame in this many. */
    private static final int INTERRUPTION_FRAME_COUNT = 32;

    private final SimulatedEnvironment sender;
    private final SimulatedEnvironment receiver;
    private final Supplier<PipeHandler> handlerFactory;
    private final ArrayDeque<byte[]> frames = new ArrayDeque<>();
    private final UnsafeBuffer frameView = new UnsafeBuffer();
    private final Runnable readCallback = this::readFrames;
    private @Nullable PipeHandler handler;
    private int flushedFrameCount;
    private long queuedBytes;
    private boolean readScheduled;

    private SimulatedPipe(
            SimulatedEnvironment sender, SimulatedEnvironment receiver, Supplier<PipeHandler> handlerFactory) {
        this.sender = sender;
        this.receiver = receiver;
        this.handlerFactory = handlerFactory;
    }

    static FrameOutput openPipe(
            SimulatedEnvironment local,
            SimulatedEnvironment peer,
            PipeHandler handler,
            Function<FrameOutput, PipeHandler> peerHandlerFactory) {
        SimulatedPipe incoming = new SimulatedPipe(peer, local, () -> handler);
        SimulatedPipe outgoing = new SimulatedPipe(local, peer, () -> peerHandlerFactory.apply(incoming));
        outgoing.scheduleRead();
        return outgoing;
    }

    @Override
    public void send(DirectBuffer message, int length, DirectBuffer payload, int payloadOffset, int payloadLength) {
        byte[] frame = new byte[length + payloadLength];
        message.getBytes(0, frame, 0, length);
        if (payloadLength > 0) {
            payload.getBytes(payloadOffset, frame, length, payloadLength);
        }
        if (queuedBytes == 0) {
            sender.requestPipeFlush(this);
        }
        frames.add(frame);
        queuedBytes += Integer.BYTES + frame.length;
    }

    @Override
    public void flush() {
        flushedFrameCount = frames.size();
        queuedBytes = 0;
        if (flushedFrameCount > 0) {
            scheduleRead();
        }
    }

    @Override
    public long getQueuedBytes() {
        return queuedBytes;
    }

    private void scheduleRead() {
        if (!readScheduled) {
            readScheduled = true;
            // A pipe within one environment has no other thread to wait for.
            receiver.dispatchLater(
                    sender == receiver ? 0 : SimulatedStage.drawDelayNanos(receiver.world), readCallback);
        }
    }

    private void readFrames() {
        readScheduled = false;
        if (handler == null) {
            handler = handlerFactory.get();
        }
        while (flushedFrameCount > 0 && receiver.process.isAlive()) {
            byte[] frame = frames.remove();
            flushedFrameCount--;
            frameView.wrap(frame);
            handler.onFrame(frameView, 0, frame.length);
            Arrays.fill(frame, POISON);
            if (receiver.process.isPaused() || receiver.world.random.nextInt(INTERRUPTION_FRAME_COUNT) == 0) {
                scheduleRead();
                return;
            }
        }
    }
}
