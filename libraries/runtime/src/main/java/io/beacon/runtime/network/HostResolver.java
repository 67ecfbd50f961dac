package io.beacon.runtime.network;

import io.beacon.runtime.Address;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Runs one lookup per address at a time, each on its own thread, so that a slow name delays no other. Thread safe. */
final class HostResolver {
    static final HostResolver SYSTEM = new HostResolver(HostResolver::lookUpAddresses);

    private final Function<Address, List<InetAddress>> lookup;
    private final Executor threads = Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", true));
    private final Map<Address, CompletableFuture<List<InetAddress>>> runningLookups = new ConcurrentHashMap<>();

    HostResolver(Function<Address, List<InetAddress>> lookup) {
        this.lookup = lookup;
    }

    /** The result is empty if the lookup fails. */
    CompletableFuture<List<InetAddress>> resolveAddress(Address address) {
        return runningLookups.computeIfAbsent(
                address, key -> CompletableFuture.supplyAsync(() -> runLookup(key), threads));
    }

    private List<InetAddress> runLookup(Address address) {
        try {
            return lookup.apply(address);
        } finally {
            runningLookups.remove(address);
        }
    }

    /** The order is random, so that a repeated connection can avoid a server that accepts but does not respond. */
    private static List<InetAddress> lookUpAddresses(Address address) {
        try {
            List<InetAddress> addresses = Arrays.asList(InetAddress.getAllByName(address.host()));
            Class<?> preferredFamily = addresses.get(0).getClass();
            Collections.shuffle(addresses);
            addresses.sort(Comparator.comparing(candidate -> !preferredFamily.isInstance(candidate)));
            return addresses;
        } catch (UnknownHostException e) {
            return List.of();
        }
    }
}
