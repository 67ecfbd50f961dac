package io.beacon.bench.scenario;

import static io.beacon.bench.scenario.Checks.requireRange;

import io.beacon.protocol.Records;
import java.util.List;

/** Sessions with the same behavior. Each is one connection. */
public final class SessionGroup {
    public String name = "traders";
    public int count = 100;
    public Protocol protocol = Protocol.BINARY;
    public PairSelector pairs = PairSelector.ALL;
    public int pairsPerSession = 4;

    /** The mean activity of a session, relative to those of other groups on the same pair. */
    public double weight = 1;

    /** The Zipf exponent of activity within the group. */
    public double skew = 0.8;

    public int sessionsPerAccount = 1;
    public boolean cancelOnDisconnect;
    public int cancelGraceMillis;

    /** Whether its commands count in the report's latencies and rates. They are verified either way. */
    public boolean measured = true;

    /** Indexes of the gateways to connect to; empty means all. */
    public List<Integer> gateways = List.of();

    void validateValues(String key) {
        requireRange(key + "count", count, 1, Scenario.MAX_SESSION_COUNT);
        requireRange(key + "pairs_per_session", pairsPerSession, 1, 10_000);
        requireRange(key + "weight", weight, 1e-6, 1e6);
        requireRange(
                key + "cancel_grace_millis",
                cancelGraceMillis,
                0,
                cancelOnDisconnect ? Records.MAX_CANCEL_GRACE_MILLIS : 0);
        requireRange(key + "skew", skew, 0, 10);
        requireRange(key + "sessions_per_account", sessionsPerAccount, 1, 1_000_000);
    }
}
