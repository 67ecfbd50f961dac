package io.beacon.cluster;

import io.beacon.runtime.Address;
import io.beacon.runtime.network.FreePorts;

/**
 * One node of a cluster. It may use the {@link #PORT_COUNT} ports that start at port.
 *
 * @param index counts from 0 within the role. A partition's index is its partitionId. Journal group g consists of the
 *     journal members 3g to 3g + 2.
 * @param spare whether a partition is reserved for hot pairs
 */
public record Member(Role role, int index, String host, int port, boolean spare) {
    public static final int PORT_COUNT = 8;
    public static final int MAX_FIRST_PORT = 65_536 - PORT_COUNT;

    /** A host name or an IPv4 address. */
    public static final String HOST_REGEX = "[\\w.-]{1,253}";

    record Id(Role role, int index) {}

    Id getId() {
        return new Id(role, index);
    }

    public Member withIndex(int newIndex) {
        return new Member(role, newIndex, host, port, spare);
    }

    /** Returns whether a member that starts at otherHost:otherPort would share a port with this one. */
    public boolean overlapsPorts(String otherHost, int otherPort) {
        return normalizeHost(host).equalsIgnoreCase(normalizeHost(otherHost))
                && Math.abs(port - otherPort) < PORT_COUNT;
    }

    static String normalizeHost(String name) {
        return name.equalsIgnoreCase("localhost") ? FreePorts.LOOPBACK_HOST : name;
    }

    public boolean hasSameRoleAndAddress(Member other) {
        return role == other.role && port == other.port && host.equals(other.host);
    }

    /** Returns a name such as "partition-3". */
    public String getName() {
        return role.getLabel() + "-" + index;
    }

    /** Returns the address for other nodes. */
    public Address getInternalAddress() {
        return new Address(host, port, getName());
    }

    /** Returns the address of a gateway or feed for clients of the binary protocol. */
    public Address getClientAddress() {
        return new Address(host, port + 1);
    }

    /** Returns the address of metrics and health; on a coordinator also of the admin API and the console. */
    public Address getHttpAddress() {
        return new Address(host, port + 2);
    }

    /** Returns the WebSocket address: order entry on a gateway, and market data on a feed. */
    public Address getWebSocketAddress() {
        return new Address(host, port + 4);
    }

    /** Returns the HTTP address as a URL without a path. */
    public String formatHttpOrigin(boolean tls) {
        return (tls ? "https://" : "http://") + getHttpAddress();
    }

    /** Returns the address of a gateway for FIX clients. */
    public Address getFixAddress() {
        return new Address(host, port + 5);
    }

    /** Returns the address of a journal member's checkpoint server. */
    public Address getCheckpointAddress() {
        return new Address(host, port + 3, getName());
    }
}
