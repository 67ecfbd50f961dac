package io.beacon.snapshot;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.ChunkAckDecoder;
import io.beacon.protocol.codec.ChunkFragmentEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.Environment;
import org.agrona.DirectBuffer;

/** Sends the chunks of a prefetcher on one connection, as fragments within a congestion window and a rate limit. */
final class ChunkSender {
    /** Copying and writing this many bytes takes the environment's thread about 100 microseconds. */
    private static final int MIN_POLL_LIMIT_BYTES = 192 << 10;

    private static final int MAX_POLL_LIMIT_BYTES = 1536 << 10;

    /**
     * A saturated thread polls rarely, so the limit grows with the time between polls. The transfer that ends its
     * overload then takes as long as on an idle thread. See journal/overload.md.
     */
    private static final double POLL_LIMIT_BYTES_PER_NANO = 0.5;

    private final Environment environment;
    private final Connection connection;
    private final ChunkPrefetcher chunks;
    private final RateLimiter rateLimiter;
    private final CongestionWindow window;
    private final MessageBuffer message = new MessageBuffer();
    private final ChunkFragmentEncoder fragmentEncoder = new ChunkFragmentEncoder();
    private final ChunkAckDecoder ackDecoder = new ChunkAckDecoder();
    private RateLimiter slowPathRateLimiter;
    private int chunkIndex;
    private int fragmentOffset;
    private long lastPollBusyNanos;
    /** A decaying maximum of the thread's work between two polls. */
    private long pollIntervalNanos;

    ChunkSender(Environment environment, Connection connection, ChunkPrefetcher chunks, long maxBytesPerSecond) {
        this.environment = environment;
        this.connection = connection;
        this.chunks = chunks;
        rateLimiter = new RateLimiter(environment, maxBytesPerSecond);
        slowPathRateLimiter = rateLimiter;
        window = new CongestionWindow(environment.getMonotonicNanos());
        lastPollBusyNanos = environment.getBusyNanos();
    }

    /** Replaces the rate limit on a slow network, for a transfer that is not urgent. */
    void setSlowPathLimit(long maxBytesPerSecond) {
        slowPathRateLimiter = new RateLimiter(environment, maxBytesPerSecond);
    }

    /** Returns the first chunk that has not been sent completely. */
    int getNextChunkIndex() {
        return chunkIndex;
    }

    boolean isAcknowledged() {
        return chunkIndex == chunks.getChunkCount() && window.getUnacknowledgedBytes() == 0;
    }

    /** Called once per round of pollers. Returns true if it stopped only because of the limit per poll. */
    boolean sendFragments() {
        long busyNanos = environment.getBusyNanos();
        pollIntervalNanos = Math.max(busyNanos - lastPollBusyNanos, pollIntervalNanos - pollIntervalNanos / 4);
        lastPollBusyNanos = busyNanos;
        int scaledBytes = (int) Math.min(pollIntervalNanos * POLL_LIMIT_BYTES_PER_NANO, MAX_POLL_LIMIT_BYTES);
        boolean saturated = scaledBytes > MIN_POLL_LIMIT_BYTES;
        int limitBytes = saturated ? scaledBytes : MIN_POLL_LIMIT_BYTES;
        int sentBytes = 0;
        while (sentBytes < limitBytes) {
            int length = sendFragment();
            if (length == 0) {
                break;
            }
            sentBytes += length;
        }
        if (sentBytes > 0 && !saturated) {
            // The pollers after this one must not delay the fragments, or the delay would count as queueing. A
            // saturated thread leaves the write to the end of the round, where another thread can make it.
            connection.flush();
        }
        return sentBytes >= limitBytes;
    }

    /** Ignores every frame other than a ChunkAck. */
    void onFrame(DirectBuffer buffer, int offset) {
        if (Messages.getTemplateId(buffer, offset) == ChunkAckDecoder.TEMPLATE_ID) {
            long receivedBytes =
                    Messages.wrapMessage(ackDecoder, buffer, offset).receivedBytes();
            window.recordAck(receivedBytes, environment.getMonotonicNanos(), pollIntervalNanos);
        }
    }

    private int sendFragment() {
        int maxLength = window.getMaxFragmentLength();
        ChunkPrefetcher.Batch batch = maxLength == 0 ? null : chunks.findBatch(chunkIndex);
        if (batch == null) {
            return 0;
        }
        int chunkLength = batch.getChunkLength(chunkIndex);
        int remainingLength = chunkLength - fragmentOffset;
        // A short final fragment would cost a frame and a reassembly, so a fragment may exceed maxLength by half.
        int length = remainingLength <= maxLength + maxLength / 2 ? remainingLength : maxLength;
        if (!(window.isSlowPath() ? slowPathRateLimiter : rateLimiter).tryAcquireBytes(length)) {
            return 0;
        }
        message.beginMessage(fragmentEncoder).chunkLength(chunkLength).fragmentOffset(fragmentOffset);
        int payloadOffset = batch.getChunkOffset(chunkIndex) + fragmentOffset;
        connection.send(message.getBuffer(), message.getLength(), batch.getBuffer(), payloadOffset, length);
        window.recordFragment(length, environment.getMonotonicNanos());
        fragmentOffset += length;
        if (fragmentOffset == chunkLength) {
            fragmentOffset = 0;
            chunkIndex++;
        }
        return length;
    }
}
