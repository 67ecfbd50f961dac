package io.beacon.coordinator.status;

/** The usage and the limits of one gateway, or their sums for several. busyThreadCount is the sum of the threads' busy fractions. */
record GatewayLoad(int connectionCount, long maxConnectionCount, double busyThreadCount, int threadCount) {
    static final GatewayLoad NONE = new GatewayLoad(0, 0, 0, 0);

    GatewayLoad addLoad(GatewayLoad other) {
        return new GatewayLoad(
                connectionCount + other.connectionCount,
                maxConnectionCount + other.maxConnectionCount,
                busyThreadCount + other.busyThreadCount,
                threadCount + other.threadCount);
    }
}
