package io.beacon.runtime.network;

import io.beacon.runtime.Address;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds loopback ports for temporary clusters. They lie below the range that outgoing connections use. */
public final class FreePorts {
    public static final String LOOPBACK_HOST = "127.0.0.1";

    private static final int MIN_PORT = 12_000;
    private static final int DEFAULT_MAX_PORT = 32_768;
    private static final int MIN_RANGE_PORT_COUNT = 2_000;
    private static final int MAX_PORT = findMaxPort();
    private static final int BLOCK_PORT_COUNT = 100;

    /** Successive ranges of one process are adjacent, so they do not overlap even before they are bound. */
    private static int nextPort = ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT);

    /** A UDP socket on a block's first port reserves the block against other processes, until this one exits. */
    private static final Map<Integer, DatagramSocket> RESERVATIONS_BY_BLOCK = new HashMap<>();

    private FreePorts() {}

    /** Returns the first of portCount consecutive ports that are free now, and that no other running process was given. */
    public static synchronized int findRange(int portCount) {
        for (int attempt = 0; attempt <= (MAX_PORT - MIN_PORT) / portCount; attempt++) {
            int firstPort = nextPort + portCount > MAX_PORT ? MIN_PORT : nextPort;
            nextPort = firstPort + portCount;
            if (IntStream.range(firstPort, nextPort)
                    .allMatch(port ->
                            tryReserveBlock(port / BLOCK_PORT_COUNT) && isFree(new Address(LOOPBACK_HOST, port)))) {
                return firstPort;
            }
        }
        throw new IllegalStateException("no free port range: portCount=" + portCount);
    }

    /** Returns whether the host is "localhost" or a loopback IP address. It resolves no name. */
    public static boolean isLoopback(Address address) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(address.host());
        return literal == null ? address.host().equalsIgnoreCase("localhost") : literal.isLoopbackAddress();
    }

    /** Returns whether this machine can listen on the address now. */
    public static boolean isFree(Address address) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(address.host(), address.port()));
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private static boolean tryReserveBlock(int blockIndex) {
        return RESERVATIONS_BY_BLOCK.computeIfAbsent(blockIndex, index -> {
                    try {
                        return new DatagramSocket(
                                new InetSocketAddress(InetAddress.getLoopbackAddress(), index * BLOCK_PORT_COUNT));
                    } catch (SocketException reserved) {
                        return null;
                    }
                })
                != null;
    }

    /** Returns the first ephemeral port, unless that leaves too few ports above MIN_PORT. */
    private static int findMaxPort() {
        try {
            String range = Files.readAllLines(Path.of("/proc/sys/net/ipv4/ip_local_port_range"))
                    .get(0);
            int firstEphemeralPort = Integer.parseInt(range.split("\\s", 2)[0]);
            return firstEphemeralPort < MIN_PORT + MIN_RANGE_PORT_COUNT
                    ? DEFAULT_MAX_PORT
                    : Math.min(firstEphemeralPort, DEFAULT_MAX_PORT);
        } catch (IOException notLinux) {
            return DEFAULT_MAX_PORT;
        }
    }
}
