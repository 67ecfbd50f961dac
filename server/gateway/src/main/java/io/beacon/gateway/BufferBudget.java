package io.beacon.gateway;

import io.beacon.protocol.codec.DisconnectReason;
import java.util.Comparator;
import java.util.List;

/**
 * Enforces max_shard_buffer_bytes by disconnecting the sessions that hold the most. One round of the event loop can read
 * more than the heap holds, so heap memory is checked as it grows, and unsent output at each tick.
 */
final class BufferBudget {
    private record Usage(Session session, long bytes) {}

    private final Router router;
    private final SlotPool slotPool;
    private final SessionTable sessionTable;
    private final long maxBytes;
    private final long outputShareBytes;
    private long chargedBytes;
    private long unmeasuredBytes;

    BufferBudget(ShardResources resources, Router router) {
        this.router = router;
        slotPool = resources.slotPool();
        sessionTable = resources.sessionTable();
        maxBytes = resources.settings().maxShardBufferBytes();
        outputShareBytes = resources
                .settings()
                .computeOutputShareBytes(resources.environment().getDirectMemoryLimitBytes());
    }

    /** The transport enforces this at once, and without a message to the client. */
    long getOutputBudgetBytes() {
        return Math.min(2 * maxBytes, outputShareBytes);
    }

    /** Records session state that is not in a slot. */
    void recordGrowth(long bytes) {
        unmeasuredBytes += bytes;
    }

    /** May disconnect any session. */
    void checkHeapUsage() {
        if (getSlotBytes() > maxBytes || unmeasuredBytes > maxBytes / 8) {
            disconnectLargest();
        }
    }

    /** addedBytes is negative for released memory. */
    void addCharge(long addedBytes) {
        chargedBytes += addedBytes;
    }

    /** The charges are from several rounds, so the sessions are measured again before one is disconnected. */
    void onTick() {
        unmeasuredBytes = 0;
        if (chargedBytes > maxBytes) {
            disconnectLargest();
        }
    }

    /** Frees a sixteenth of maxBytes in addition, so that one sort serves many further commands. */
    private void disconnectLargest() {
        unmeasuredBytes = 0;
        if (getSlotBytes() > maxBytes) {
            router.getTradingChannels().forEach(channel -> channel.dropEntries(Slot::isOrphaned));
        }
        List<Usage> usages = sessionTable.copySessions().stream()
                .map(session -> new Usage(session, session.getBufferedBytes()))
                .sorted(Comparator.comparingLong(Usage::bytes).reversed())
                .toList();
        // The pool also has the SESSION_END entries of closed sessions.
        long excessBytes = Math.max(usages.stream().mapToLong(Usage::bytes).sum(), getSlotBytes()) - maxBytes;
        long requiredBytes = excessBytes > 0 ? excessBytes + maxBytes / 16 : 0;
        for (int index = 0; index < usages.size() && requiredBytes > 0; index++) {
            Usage usage = usages.get(index);
            usage.session()
                    .disconnect(
                            DisconnectReason.SLOW_CONSUMER,
                            "gateway buffers are full: sessionBufferedBytes=" + usage.bytes());
            requiredBytes -= usage.bytes();
        }
    }

    private long getSlotBytes() {
        return (long) slotPool.getUsedCount() * Slot.SIZE_BYTES;
    }
}
