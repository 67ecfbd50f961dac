package io.beacon.runtime;

/** A TCP endpoint. */
public record Address(String host, int port) {
    @Override
    public String toString() {
        return host + ":" + port;
    }
}
