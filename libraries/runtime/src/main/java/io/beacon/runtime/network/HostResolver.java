package io.beacon.runtime.network;

import io.beacon.runtime.Address;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Runs one lookup per address at a time, each on its own thread, so that a slow name delays no other. Thread safe. */
final class HostResolver {
    static final HostResolver SYSTEM =
            new HostResolver(address -> new InetSocketAddress(address.host(), address.port()));

    private final Function<Address, InetSocketAddress> lookup;
    private final Executor threads = Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", true));
    private final Map<Address, CompletableFuture<InetSocketAddress>> runningLookups = new ConcurrentHashMap<>();

    HostResolver(Function<Address, InetSocketAddress> lookup) {
        this.lookup = lookup;
    }

    /** The result is unresolved if the lookup fails. */
    CompletableFuture<InetSocketAddress> resolveAddress(Address address) {
        return runningLookups.computeIfAbsent(
                address, key -> CompletableFuture.supplyAsync(() -> runLookup(key), threads));
    }

    private InetSocketAddress runLookup(Address address) {
        try {
            return lookup.apply(address);
        } finally {
            runningLookups.remove(address);
        }
    }
}
