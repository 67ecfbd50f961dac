package io.beacon.partition.context;

import io.beacon.journal.client.JournalClient;
import io.beacon.runtime.Environment;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Tells the event loop how long a command takes from its gateway to its result, which bounds the delay that batching may add. */
public final class ResultLatency {
    /** A stall says little about the next command, so a sample counts as at most this. */
    private static final long MAX_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(6);

    private static final int AVERAGED_SAMPLE_COUNT = 32;

    private final Environment environment;
    private final List<JournalClient> journals;
    private long gatewayNanos;
    private long commitNanos;

    ResultLatency(Environment environment, List<JournalClient> journals) {
        this.journals = journals;
        this.environment = environment;
    }

    public void recordGatewayRoundTrip(long sampleNanos) {
        gatewayNanos = addSample(gatewayNanos, sampleNanos);
    }

    /** Samples the fastest journal group that responds, so that a slow one does not delay the pairs of the others. */
    void onTick() {
        long sampleNanos = MAX_SAMPLE_NANOS;
        for (int group = 0; group < journals.size(); group++) {
            long roundTripNanos = journals.get(group).getCommitMonitor().getQuorumRoundTripNanos();
            sampleNanos = roundTripNanos > 0 ? Math.min(sampleNanos, roundTripNanos) : sampleNanos;
        }
        commitNanos = addSample(commitNanos, sampleNanos);
        environment.setResultLatencyNanos(gatewayNanos + commitNanos);
    }

    private static long addSample(long meanNanos, long sampleNanos) {
        return meanNanos + (Math.max(0, Math.min(sampleNanos, MAX_SAMPLE_NANOS)) - meanNanos) / AVERAGED_SAMPLE_COUNT;
    }
}
