package io.beacon.coordinator.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.protocol.codec.DelayReportDecoder;
import io.beacon.runtime.RunClock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One observer's DelayReport. A delay alone may come from a member's load or from its journal group, but a move can gain
 * something only if there is one.
 */
public record ObservedDelays(short peerRoleCode, Map<Integer, Long> delayNanosByIndex, long reportNanos) {
    public static final ObservedDelays NONE = new ObservedDelays((short) 0, Map.of(), RunClock.NEVER);

    private static final long MAX_AGE_NANOS = MILLISECONDS.toNanos(250);
    private static final long MIN_DELAY_NANOS = MILLISECONDS.toNanos(3);
    private static final double DELAY_FACTOR = 1.5;

    public static ObservedDelays decodeReport(DelayReportDecoder report, long nowNanos) {
        short peerRoleCode = report.peerRole();
        Map<Integer, Long> delayNanosByIndex = new HashMap<>();
        report.peers().forEach(row -> delayNanosByIndex.put(row.peerIndex(), row.delayNanos()));
        return new ObservedDelays(peerRoleCode, delayNanosByIndex, nowNanos);
    }

    /** Returns whether most of the observers that have recently waited for a member waited longer than for its peers. */
    public static boolean isDelayedForMajority(
            List<ObservedDelays> reports, short roleCode, int memberIndex, long nowNanos) {
        int voteBalance = 0;
        for (ObservedDelays report : reports) {
            Long delayNanos = report.delayNanosByIndex().get(memberIndex);
            if (delayNanos != null
                    && report.peerRoleCode() == roleCode
                    && nowNanos - report.reportNanos() < MAX_AGE_NANOS) {
                double peerDelayNanos = new PeerValues(
                                report.delayNanosByIndex().values(), Long::doubleValue)
                        .getMedianOfOthers(delayNanos.doubleValue());
                voteBalance += delayNanos >= Math.max((double) MIN_DELAY_NANOS, DELAY_FACTOR * peerDelayNanos) ? 1 : -1;
            }
        }
        return voteBalance > 0;
    }
}
