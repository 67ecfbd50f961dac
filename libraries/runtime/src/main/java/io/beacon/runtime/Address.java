package io.beacon.runtime;

import java.util.Objects;

/**
 * A TCP endpoint.
 *
 * @param memberName the cluster member that must answer, such as "journal-1", or empty for an endpoint of clients. A link
 *     between nodes opens only if its connector and its listener use the same name.
 */
public record Address(String host, int port, String memberName) {
    /** JSON has no memberName. */
    public Address {
        memberName = Objects.requireNonNullElse(memberName, "");
    }

    public Address(String host, int port) {
        this(host, port, "");
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
