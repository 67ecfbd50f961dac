package io.beacon.runtime;

/** Opens connections to other nodes, with the contract of {@link Environment#connect}. */
public interface Connector {
    void connect(Address address, ConnectionHandler handler);

    /** Returns a connector whose connections each have their own socket. */
    static Connector createDirect(Environment environment) {
        return (address, handler) -> environment.connect(address, ConnectionKind.INTERNAL, handler);
    }
}
