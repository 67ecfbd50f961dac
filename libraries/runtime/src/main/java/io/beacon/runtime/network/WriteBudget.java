package io.beacon.runtime.network;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.agrona.collections.ArrayListUtil;

/**
 * The batching rule of an event loop's links to other machines: a link writes at once while its sender and its receiver are
 * under their packet budgets, and otherwise collects frames until they are. A response does not wait.
 *
 * <p>The budget is a number of writes per round trip. Small packets exhaust a network long before its bandwidth does, and
 * their queues lengthen the round trip, so the budget falls until the queues are gone. See journal/shared-links.md.
 */
final class WriteBudget {
    static final int WRITES_PER_ROUND_TRIP = 32;
    static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(10);

    /** Bounds the timers of a thread that is over its budget. Each runs all the writes that have become due. */
    private static final long MIN_TIMER_NANOS = MICROSECONDS.toNanos(200);

    /** A faster network with no queue has bandwidth to spare, and compression would only cost CPU. */
    private static final long MIN_COMPRESSION_ROUND_TRIP_NANOS = MICROSECONDS.toNanos(500);

    /** A sample moves the estimate toward itself by at most this fraction, plus {@link #MIN_STEP_NANOS}. */
    private static final int STEP_DIVISOR = 256;

    private static final long MIN_STEP_NANOS = MICROSECONDS.toNanos(25);

    /** Covers the blocks that arrive before the first has its response. */
    private static final int MAX_RESPONSE_CREDIT_COUNT = 4;

    /** Tokens that accrue at one per nanosecond, stored as the time at which their balance is zero. */
    private static final class TokenBucket {
        long emptyNanos;

        TokenBucket(long nowNanos) {
            emptyNanos = nowNanos;
        }

        /** The balance stays within plus and minus limitNanos. */
        void chargeWrite(long nowNanos, long costNanos, long limitNanos) {
            emptyNanos = nowNanos + Math.min(Math.max(emptyNanos - nowNanos, -limitNanos) + costNanos, limitNanos);
        }
    }

    private final LongSupplier clock;
    private final LongConsumer scheduleRound;
    private final ArrayList<Account> waitingAccounts = new ArrayList<>();

    /** Limits the outgoing links. Responses are not charged here, so that they cannot starve a partition's appends. */
    private final TokenBucket requestTokens;

    /** Charged for every write. It limits what accepted links send without a request. */
    private final TokenBucket totalTokens;

    private long roundTripNanos;
    private long minRoundTripNanos;
    private long scheduledRoundNanos;

    // The accepted links that have delivered several blocks in the current period of MAX_DELAY_NANOS, and in the
    // previous one.
    private long periodStartNanos;
    private int senderCount;
    private int previousSenderCount;

    /** scheduleRound receives a delay in nanoseconds, after which the owner calls {@link #runDueWrites}. */
    WriteBudget(LongSupplier clock, LongConsumer scheduleRound) {
        this.clock = clock;
        this.scheduleRound = scheduleRound;
        scheduledRoundNanos = clock.getAsLong();
        periodStartNanos = scheduledRoundNanos;
        requestTokens = new TokenBucket(scheduledRoundNanos);
        totalTokens = new TokenBucket(scheduledRoundNanos);
    }

    /** write makes the link write its pending bytes at the end of the current round. */
    Account openAccount(boolean accepted, Runnable write) {
        return new Account(accepted, write);
    }

    void setMinRoundTripNanos(long nanos) {
        minRoundTripNanos = nanos;
        roundTripNanos = nanos;
    }

    /**
     * Writes as many waiting links as the budgets allow, by descending product of pending bytes and waiting time. Links then
     * share the budget by the square root of their rates, which minimizes the mean delay of a byte.
     */
    void runDueWrites() {
        while (!waitingAccounts.isEmpty()) {
            long nowNanos = clock.getAsLong();
            long minDelayNanos = MAX_DELAY_NANOS;
            long maxPriority = -1;
            int selectedIndex = -1;
            for (int index = 0; index < waitingAccounts.size(); index++) {
                Account account = waitingAccounts.get(index);
                long delayNanos = account.getDelayNanos(nowNanos);
                long priority = account.pendingBytes * (nowNanos - account.waitStartNanos);
                minDelayNanos = Math.min(minDelayNanos, delayNanos);
                if (delayNanos <= 0 && priority > maxPriority) {
                    maxPriority = priority;
                    selectedIndex = index;
                }
            }
            if (selectedIndex < 0) {
                requestRound(nowNanos, Math.max(minDelayNanos, MIN_TIMER_NANOS));
                return;
            }
            Account selected = waitingAccounts.get(selectedIndex);
            ArrayListUtil.fastUnorderedRemove(waitingAccounts, selectedIndex);
            selected.grantWrite(nowNanos);
        }
    }

    private void requestRound(long nowNanos, long delayNanos) {
        long remainingNanos = scheduledRoundNanos - nowNanos;
        if (remainingNanos <= 0 || remainingNanos > delayNanos + MIN_TIMER_NANOS) {
            scheduledRoundNanos = nowNanos + delayNanos;
            scheduleRound.accept(delayNanos);
        }
    }

    /** One link's use of the budget. */
    final class Account {
        private final boolean accepted;
        private final Runnable write;
        /** This link's share of its receiver's budget. */
        private final TokenBucket receiverTokens = new TokenBucket(clock.getAsLong());

        private long pendingBytes;
        private long waitStartNanos;
        private boolean granted;
        private int responseCreditCount;
        private int peerSenderCount;
        private long countedPeriodStartNanos = periodStartNanos;
        private int periodBlockCount;

        private Account(boolean accepted, Runnable write) {
            this.accepted = accepted;
            this.write = write;
        }

        /** Adds a positive byteCount to the pending bytes, and calls write now or from {@link #runDueWrites}. */
        void requestWrite(int byteCount) {
            if (pendingBytes == 0) {
                waitStartNanos = clock.getAsLong();
                waitingAccounts.add(this);
            }
            pendingBytes += byteCount;
        }

        /** Ends the wait of the pending bytes, once for each received block. The peer's budget limits those. */
        void releaseResponse() {
            if (responseCreditCount > 0 && !granted) {
                responseCreditCount--;
                releaseWrite();
            }
        }

        /** Records that the pending bytes have left, also if the link did not wait for the budget. */
        void recordWrite() {
            if (pendingBytes > 0 && !granted) {
                releaseWrite();
            }
            pendingBytes = 0;
            granted = false;
        }

        /** Records a received block. Its sender reported {@link #getSenderCount} as blockSenderCount. */
        void recordBlock(boolean hasContent, int blockSenderCount) {
            if (!accepted) {
                peerSenderCount = blockSenderCount;
            } else if (hasContent) {
                responseCreditCount = Math.min(responseCreditCount + 1, MAX_RESPONSE_CREDIT_COUNT);
                countSender();
            }
        }

        /** The bounded step makes the estimate a median, so that a few slow peers do not lower the others' budget. */
        void recordRoundTrip(long sampleNanos) {
            long maxStepNanos = roundTripNanos / STEP_DIVISOR + MIN_STEP_NANOS;
            long errorNanos = Math.max(minRoundTripNanos, Math.min(sampleNanos, MAX_DELAY_NANOS)) - roundTripNanos;
            roundTripNanos += Math.max(-maxStepNanos, Math.min(errorNanos, maxStepNanos));
        }

        /** Returns how many links currently share this thread's budget for receiving. */
        int getSenderCount() {
            return Math.max(senderCount, previousSenderCount);
        }

        boolean isCompressionUseful() {
            return roundTripNanos >= MIN_COMPRESSION_ROUND_TRIP_NANOS;
        }

        private void countSender() {
            long elapsedNanos = clock.getAsLong() - periodStartNanos;
            if (elapsedNanos >= MAX_DELAY_NANOS) {
                periodStartNanos += elapsedNanos;
                previousSenderCount = senderCount;
                senderCount = 0;
            }
            if (countedPeriodStartNanos != periodStartNanos) {
                countedPeriodStartNanos = periodStartNanos;
                periodBlockCount = 0;
            }
            // An occasional sender, such as a standby that reads the journal, would not use its share.
            senderCount += ++periodBlockCount == 2 ? 1 : 0;
        }

        private long getDelayNanos(long nowNanos) {
            long senderDelayNanos = (accepted ? totalTokens : requestTokens).emptyNanos - nowNanos;
            return Math.min(
                    Math.max(senderDelayNanos, receiverTokens.emptyNanos - nowNanos),
                    waitStartNanos + MAX_DELAY_NANOS - nowNanos);
        }

        private void releaseWrite() {
            ArrayListUtil.fastUnorderedRemove(waitingAccounts, waitingAccounts.lastIndexOf(this));
            grantWrite(clock.getAsLong());
        }

        private void grantWrite(long nowNanos) {
            long costNanos = roundTripNanos / WRITES_PER_ROUND_TRIP;
            totalTokens.chargeWrite(nowNanos, costNanos, roundTripNanos);
            if (!accepted) {
                requestTokens.chargeWrite(nowNanos, costNanos, roundTripNanos);
                receiverTokens.chargeWrite(nowNanos, peerSenderCount * costNanos, peerSenderCount * costNanos);
            }
            granted = true;
            write.run();
        }
    }
}
