package io.beacon.runtime.loop;

import static java.util.Objects.requireNonNull;

import io.beacon.runtime.FrameOutput;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.PipeHandler;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableDirectByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a pipe between two event loops. Three batches rotate: the sender fills one, the receiver reads one,
 * and they exchange theirs for the published one under a lock, once per round. A frame has an int32 length prefix.
 */
public final class ThreadPipe implements FrameOutput {
    private static final int INITIAL_CAPACITY = 64 << 10;
    /** The receiver's sockets and timers get a turn after this many bytes of a backlog. */
    private static final int MAX_READ_LENGTH = 256 << 10;

    private static final class Batch {
        final ExpandableDirectByteBuffer buffer = new ExpandableDirectByteBuffer(INITIAL_CAPACITY);
        int length;

        void appendBytes(DirectBuffer source, int offset, int byteCount) {
            buffer.putBytes(length, source, offset, byteCount);
            length += byteCount;
        }
    }

    private final NettyEnvironment sender;
    private final NettyEnvironment receiver;
    private final Runnable flushTask = this::flush;
    private final Runnable readTask = this::readFrames;

    // The sender's state.
    private Batch output = new Batch();

    // Guarded by this.
    private Batch published = new Batch();
    private boolean readScheduled;

    // The receiver's state.
    private final UnsafeBuffer inputView = new UnsafeBuffer();
    private Batch input = new Batch();
    private int inputOffset;
    private @Nullable PipeHandler handler;

    private ThreadPipe(NettyEnvironment sender, NettyEnvironment receiver) {
        this.sender = sender;
        this.receiver = receiver;
    }

    public static FrameOutput openPipe(
            NettyEnvironment local,
            NettyEnvironment peer,
            PipeHandler handler,
            Function<FrameOutput, PipeHandler> peerHandlerFactory) {
        ThreadPipe outgoing = new ThreadPipe(local, peer);
        ThreadPipe incoming = new ThreadPipe(peer, local);
        incoming.handler = handler;
        peer.execute(() -> outgoing.handler = peerHandlerFactory.apply(incoming));
        return outgoing;
    }

    @Override
    public void send(DirectBuffer message, int length, DirectBuffer payload, int payloadOffset, int payloadLength) {
        Batch batch = output;
        if (batch.length == 0) {
            sender.requestPipeFlush(flushTask);
        }
        batch.buffer.putInt(batch.length, length + payloadLength);
        batch.length += Integer.BYTES;
        batch.appendBytes(message, 0, length);
        batch.appendBytes(payload, payloadOffset, payloadLength);
    }

    @Override
    public void flush() {
        if (output.length > 0 && publishOutput()) {
            receiver.executeInNextRound(readTask);
        }
    }

    @Override
    public long getQueuedBytes() {
        return output.length;
    }

    /** Returns true if the receiver must be notified. */
    private synchronized boolean publishOutput() {
        Batch batch = output;
        if (published.length == 0) {
            output = published;
            published = batch;
        } else {
            published.appendBytes(batch.buffer, 0, batch.length);
            batch.length = 0;
        }
        boolean idle = !readScheduled;
        readScheduled = true;
        return idle;
    }

    /** Returns false if nothing is published. The next publication then schedules a read. */
    private synchronized boolean takeInput() {
        readScheduled = published.length > 0;
        if (readScheduled) {
            Batch consumed = input;
            consumed.length = 0;
            input = published;
            inputOffset = 0;
            published = consumed;
            inputView.wrap(input.buffer, 0, input.length);
        }
        return readScheduled;
    }

    private void readFrames() {
        for (int readLength = 0; readLength < MAX_READ_LENGTH; ) {
            if (inputOffset == input.length && !takeInput()) {
                return;
            }
            int length = inputView.getInt(inputOffset);
            inputOffset += Integer.BYTES + length;
            readLength += Integer.BYTES + length;
            requireNonNull(handler).onFrame(inputView, inputOffset - length, length);
        }
        receiver.execute(readTask);
    }
}
