package io.beacon.partition.ingress;

import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.partition.sequencer.Sequencer;
import io.beacon.protocol.codec.TradingStatus;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides how a timed auction ends. In its last seconds the owner journals probes. Each that commits shows that a cancel would have,
 * so the gaps between them reveal every outage. Only this epoch's probes count: the log does not show when an earlier entry committed,
 * so all time before the epoch is an outage. An epoch that opens the pair has therefore given the gateways a second to resend.
 */
final class AuctionTimer {
    private static final long MAX_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** After an outage that ends within this window, the waiting cancels have at least a second. */
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    /** After a longer gap the pair serves for another interval before it opens, so that the waiting cancels are first. */
    private static final long MAX_LAST_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The time that a shard has to subscribe again and resend after a COMMAND_GAP. */
    private static final long RESEND_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final PartitionContext context;
    private final PairReplica replica;
    private final Sequencer sequencer;

    /** The last wall clock time at which this epoch is known to have served, or 0. */
    private long servedNanos;
    /** The probe that has not committed, or 0. */
    private long probeSequence;

    private long probeNanos;
    /** The last wall clock time at which that probe had not committed. The commit may be noticed only after a pause of this owner. */
    private long uncommittedNanos;

    private long nextProbeNanos;
    /** The wall clock time until which a shard may resend a dropped cancel, or 0. */
    private long resendEndNanos;
    /** Whether a probe from the opening time or later has committed. The next one follows a further interval, however slow the commits are. */
    private boolean servedAfterEnd;

    AuctionTimer(PartitionContext context, PairReplica replica, Sequencer sequencer) {
        this.context = context;
        this.replica = replica;
        this.sequencer = sequencer;
    }

    /** An outage before a new status does not count against its end time. */
    void onStatusQueued() {
        servedNanos = context.getEnvironment().getEpochNanos();
        probeSequence = 0;
        nextProbeNanos = 0;
        servedAfterEnd = false;
    }

    /** Call it from the drop of a batch until the rejection of its subscription. */
    void recordCommandGap() {
        resendEndNanos = context.getEnvironment().getEpochNanos() + RESEND_NANOS;
    }

    /** Returns whether the pair has an end time whose window has started. */
    boolean isInWindow() {
        long endNanos = replica.getAuctionEndNanos();
        return endNanos > 0 && context.getEnvironment().getEpochNanos() >= endNanos - WINDOW_NANOS;
    }

    /** Returns OPEN if the auction is over, AUCTION if it must lose its end time, and otherwise null. */
    @Nullable
    TradingStatus checkEnd() {
        if (!isInWindow()) {
            return null;
        }
        long endNanos = replica.getAuctionEndNanos();
        long nowNanos = context.getEnvironment().getEpochNanos();
        long gapNanos = nowNanos - Math.max(servedNanos, endNanos - WINDOW_NANOS);
        if (Math.max(gapNanos, nowNanos - endNanos) > MAX_OUTAGE_NANOS
                || context.getAccessRules().loginsSuspended()) {
            return TradingStatus.AUCTION;
        }
        if (probeSequence > replica.getCommittedSequence()) {
            uncommittedNanos = nowNanos;
            return null;
        }
        if (probeSequence != 0) {
            long openingNanos = Math.max(endNanos, resendEndNanos);
            if (probeNanos >= openingNanos && (gapNanos <= MAX_LAST_GAP_NANOS || servedAfterEnd)) {
                return TradingStatus.OPEN;
            }
            servedAfterEnd = probeNanos >= openingNanos;
            probeSequence = 0;
            servedNanos = uncommittedNanos;
            nextProbeNanos = gapNanos <= MAX_LAST_GAP_NANOS
                    ? Math.min(nowNanos + PROBE_INTERVAL_NANOS, openingNanos)
                    : nowNanos + PROBE_INTERVAL_NANOS;
        }
        if (nowNanos >= nextProbeNanos) {
            probeNanos = nowNanos;
            uncommittedNanos = nowNanos;
            probeSequence = sequencer.enqueueProbe();
        }
        return null;
    }
}
