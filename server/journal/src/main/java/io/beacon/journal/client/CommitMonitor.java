package io.beacon.journal.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.cluster.Catalog;
import io.beacon.journal.ClockOffset;
import io.beacon.journal.ReplicaLinks;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.JournalCommitProbeDecoder;
import io.beacon.protocol.codec.JournalCommitProbeEncoder;
import io.beacon.runtime.Environment;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Measures for how long a client has had no evidence that its journal group can commit. One probe per replica covers all idle
 * logs. A probe does not wait for the response to the previous one, so a constant network delay is no stall. The probes also measure the replicas' clocks.
 */
public final class CommitMonitor {
    private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

    /** A shorter stall of one log is ordinary commit latency. */
    private static final long MIN_LOG_STALL_NANOS = 2 * PROBE_INTERVAL_NANOS;

    /** A voter that has confirmed no durable write for this long counts toward no quorum. */
    private static final long MAX_REPLICA_STALL_NANOS = MILLISECONDS.toNanos(1_000);

    private final Environment environment;
    private final ReplicaLinks links;
    private final MessageBuffer probe = new MessageBuffer();
    private final JournalCommitProbeEncoder probeEncoder = new JournalCommitProbeEncoder();
    private final ReplicaClock[] clocks = new ReplicaClock[Catalog.JOURNAL_GROUP_SIZE];
    private final long[] responseNanos = new long[Catalog.JOURNAL_GROUP_SIZE];
    private final long[] roundTripNanos = new long[Catalog.JOURNAL_GROUP_SIZE];
    private final long[] syncNanos = new long[Catalog.JOURNAL_GROUP_SIZE];
    private final Map<Integer, Long> stallStartNanosByLogId = new LinkedHashMap<>();

    CommitMonitor(Environment environment, ReplicaLinks links) {
        this.environment = environment;
        this.links = links;
        Arrays.setAll(clocks, index -> new ReplicaClock());
        Arrays.fill(responseNanos, environment.getMonotonicNanos());
    }

    /** Call several times per probe interval. A silent replica is probed at every call, so that its return is noticed soon. */
    public void sendProbes() {
        for (int index = 0; index < responseNanos.length; index++) {
            if (environment.getMonotonicNanos() - responseNanos[index] >= PROBE_INTERVAL_NANOS) {
                sendProbe(index);
            }
        }
    }

    /** A replica answers the probe before any fence that is sent later. */
    void probeUnknownClocks() {
        for (int index = 0; index < clocks.length; index++) {
            if (!getClockOffset(index).isKnown()) {
                sendProbe(index);
            }
        }
    }

    private void sendProbe(int replicaIndex) {
        probe.beginMessage(probeEncoder)
                .requestNanos(environment.getMonotonicNanos())
                .receiptNanos(0)
                .replyNanos(0)
                .syncNanos(0);
        links.sendMessage(replicaIndex, probe);
    }

    /** Returns the replica's monotonic clock less the local one. */
    ClockOffset getClockOffset(int replicaIndex) {
        return clocks[replicaIndex].getOffset();
    }

    /** Returns the shorter of the replica's last two syncs, or 0 if it has reported none on this connection. */
    long getSyncNanos(int replicaIndex) {
        return syncNanos[replicaIndex];
    }

    /** An append takes a round trip and syncCount syncs, and at least as long as the last probe, which waited for the earlier writes. */
    long estimateAppendNanos(int replicaIndex, long linkRoundTripNanos, int syncCount) {
        return Math.max(linkRoundTripNanos + syncCount * syncNanos[replicaIndex], roundTripNanos[replicaIndex]);
    }

    /** Another process, with another monotonic clock, may answer at the next connection. */
    void onLinkChange(int replicaIndex) {
        clocks[replicaIndex] = new ReplicaClock();
        roundTripNanos[replicaIndex] = 0;
        syncNanos[replicaIndex] = 0;
    }

    /** Returns how long the last probes took on a quorum. They wait for the replicas' earlier writes, as an append does. */
    public long getQuorumRoundTripNanos() {
        long[] sortedNanos = roundTripNanos.clone();
        Arrays.sort(sortedNanos);
        return sortedNanos[sortedNanos.length / 2];
    }

    /** Returns the time since a quorum last responded. */
    public long getGroupStallNanos() {
        long[] sortedNanos = responseNanos.clone();
        Arrays.sort(sortedNanos);
        return environment.getMonotonicNanos() - sortedNanos[sortedNanos.length / 2];
    }

    /** Returns whether a quorum of voters has recently confirmed that its writes are durable. Requires {@link #sendProbes}. */
    public boolean hasDurableQuorum() {
        return getGroupStallNanos() < MAX_REPLICA_STALL_NANOS;
    }

    /** Returns the stalls that {@link #getGroupStallNanos} does not explain, such as that of a log which one of two running replicas lacks. */
    public Map<Integer, Long> getStallNanosByLogId() {
        if (stallStartNanosByLogId.isEmpty()) {
            return Map.of();
        }
        long minStallNanos = getGroupStallNanos() + MIN_LOG_STALL_NANOS;
        Map<Integer, Long> stallNanosByLogId = new LinkedHashMap<>();
        for (Map.Entry<Integer, Long> stall : stallStartNanosByLogId.entrySet()) {
            long stallNanos = environment.getMonotonicNanos() - stall.getValue();
            if (stallNanos < minStallNanos) {
                break; // The remaining stalls started later.
            }
            stallNanosByLogId.put(stall.getKey(), stallNanos);
        }
        return stallNanosByLogId;
    }

    void recordResponse(int replicaIndex, JournalCommitProbeDecoder response) {
        responseNanos[replicaIndex] = environment.getMonotonicNanos();
        syncNanos[replicaIndex] = Math.max(0, response.syncNanos()); // The null value of release 0.4.0 is negative.
        if (response.requestNanos() != ClockOffset.UNKNOWN_NANOS) {
            roundTripNanos[replicaIndex] = responseNanos[replicaIndex] - response.requestNanos();
            clocks[replicaIndex].recordProbe(
                    response.requestNanos(),
                    response.receiptNanos(),
                    response.replyNanos(),
                    responseNanos[replicaIndex]);
        }
    }

    void setLogStalled(int logId, boolean stalled) {
        if (stalled) {
            stallStartNanosByLogId.putIfAbsent(logId, environment.getMonotonicNanos());
        } else {
            stallStartNanosByLogId.remove(logId);
        }
    }
}
