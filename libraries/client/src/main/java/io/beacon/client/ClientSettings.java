package io.beacon.client;

/**
 * Timeouts of a client. They are checked about every 100 ms.
 *
 * @param idleHeartbeatMillis time without sending, or without receiving, after which a client sends a heartbeat. With
 *     1 s, 60,000 idle sessions cost as much as 60,000 commands/s. A subscriber uses at most 1 s.
 * @param waitingHeartbeatMillis silence after which a client that waits for a result sends a heartbeat
 * @param heartbeatTimeoutMillis time for a connection attempt, or for any frame after a heartbeat. While a standby
 *     gateway responds, a session without cancel-on-disconnect waits for as little as a tenth of it.
 * @param progressTimeoutMillis time after which a client leaves a server that answers heartbeats but delivers no result.
 *     A session leaves only once a gateway confirms that it can resume there, and never if that would cancel its orders.
 *     The gateway's login timeout applies to a login instead.
 * @param maxReconnectDelayMillis upper bound of the exponential backoff between connection attempts
 */
public record ClientSettings(
        int idleHeartbeatMillis,
        int waitingHeartbeatMillis,
        int heartbeatTimeoutMillis,
        int progressTimeoutMillis,
        int maxReconnectDelayMillis) {
    public static ClientSettings createDefault() {
        return new ClientSettings(3000, 200, 800, 10_000, 500);
    }
}
