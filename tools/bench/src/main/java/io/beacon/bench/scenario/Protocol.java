package io.beacon.bench.scenario;

import io.beacon.cluster.Member;
import io.beacon.runtime.Address;

/** The client protocol of a session group. */
public enum Protocol {
    BINARY,
    WEBSOCKET,
    FIX;

    public Address getAddress(Member gateway) {
        return switch (this) {
            case BINARY -> gateway.getClientAddress();
            case WEBSOCKET -> gateway.getWebSocketAddress();
            case FIX -> gateway.getFixAddress();
        };
    }
}
