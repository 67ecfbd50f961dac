package io.beacon.runtime.security;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The local users whose loopback ports may receive a credential without TLS: this process's user, the system accounts and the given
 * ones. Any other user could bind the port of a stopped node. Only Linux reports a port's owner. Thread safe.
 */
public record ListenerOwners(Set<Long> trustedUserIds) {
    public static final ListenerOwners DEFAULT = new ListenerOwners(Set.of());

    /** The result of {@link #findRefusal} for a port that anyone could still bind. */
    public static final String NO_LISTENER = "no process listens on the port";

    record Listener(InetAddress host, int port, long userId) {
        boolean hasAddress(InetSocketAddress address) {
            return port == address.getPort() && host.equals(address.getAddress());
        }
    }

    private static final long FIRST_REGULAR_USER_ID = 1000;
    private static final String LISTEN_STATE = "0A";
    /** Java's sockets are in the first table. To read a table without connections, the kernel scans all buckets, for about 10 ms. */
    private static final List<Path> TABLES = List.of(Path.of("/proc/net/tcp6"), Path.of("/proc/net/tcp"));

    /** Returns owners that include those of the existing paths. */
    public static ListenerOwners trustOwnersOf(List<Path> paths) {
        Set<Long> userIds = new HashSet<>();
        for (Path path : paths) {
            try {
                userIds.add(Integer.toUnsignedLong((Integer) Files.getAttribute(path, "unix:uid")));
            } catch (IOException | UnsupportedOperationException e) {
                // A path without a known owner adds no user.
            }
        }
        return new ListenerOwners(userIds);
    }

    /** Returns why server must not receive a credential in plaintext, or null. */
    public @Nullable String findRefusal(InetSocketAddress server) {
        if (server.isUnresolved() || !server.getAddress().isLoopbackAddress() || OwnUser.ID < 0) {
            return null;
        }
        try {
            return findRefusal(server, readListeners(server), OwnUser.ID);
        } catch (IOException e) {
            return "cannot determine the owner of the port: " + e;
        }
    }

    @Nullable
    String findRefusal(InetSocketAddress server, List<Listener> listeners, long ownUserId) {
        List<Listener> onPort = listeners.stream()
                .filter(listener -> listener.port() == server.getPort())
                .toList();
        boolean hasExactMatch =
                onPort.stream().anyMatch(listener -> listener.host().equals(server.getAddress()));
        String refusal = NO_LISTENER;
        for (Listener listener : onPort) {
            if (hasExactMatch
                    ? listener.host().equals(server.getAddress())
                    : listener.host().isAnyLocalAddress()) {
                long userId = listener.userId();
                if (userId >= FIRST_REGULAR_USER_ID && userId != ownUserId && !trustedUserIds.contains(userId)) {
                    return "the port belongs to another local user, who would receive the credential without TLS: userId="
                            + userId;
                }
                refusal = null;
            }
        }
        return refusal;
    }

    /** The kernel lists the listeners first, so the time does not depend on the number of connections. */
    static List<Listener> parseTable(BufferedReader table) throws IOException {
        List<Listener> listeners = new ArrayList<>();
        var unusedHeader = table.readLine();
        for (String line = table.readLine(); line != null; line = table.readLine()) {
            // slot, local host, local port, remote host, remote port, state, two queues, two timer fields, retransmits,
            // user
            String[] fields = line.strip().split("[ :]+", -1);
            if (fields.length < 12 || !fields[5].equals(LISTEN_STATE)) {
                break;
            }
            ByteBuffer host = ByteBuffer.allocate(fields[1].length() / 2).order(ByteOrder.nativeOrder());
            for (int offset = 0; offset < fields[1].length(); offset += 8) {
                host.putInt(HexFormat.fromHexDigits(fields[1], offset, offset + 8));
            }
            listeners.add(new Listener(
                    InetAddress.getByAddress(host.array()),
                    HexFormat.fromHexDigits(fields[2]),
                    Long.parseLong(fields[11])));
        }
        return listeners;
    }

    /** Stops after a table with a listener on exactly that address, which no other user can then bind. */
    private static List<Listener> readListeners(InetSocketAddress address) throws IOException {
        List<Listener> listeners = new ArrayList<>();
        for (Path path : TABLES) {
            if (listeners.stream().noneMatch(listener -> listener.hasAddress(address)) && Files.exists(path)) {
                try (BufferedReader table = Files.newBufferedReader(path)) {
                    listeners.addAll(parseTable(table));
                }
            }
        }
        return listeners;
    }

    private static final class OwnUser {
        /** The owner that the tables give a listener of this process, or -1 if they do not list it before an older connection. */
        static final long ID = probeUserId();

        private static long probeUserId() {
            InetAddress loopback = InetAddress.getLoopbackAddress();
            try (ServerSocket first = new ServerSocket(0, 1, loopback);
                    Socket connection = new Socket(loopback, first.getLocalPort());
                    ServerSocket probe = new ServerSocket(0, 1, connection.getInetAddress())) {
                InetSocketAddress address = new InetSocketAddress(loopback, probe.getLocalPort());
                return readListeners(address).stream()
                        .filter(listener -> listener.hasAddress(address))
                        .mapToLong(Listener::userId)
                        .findAny()
                        .orElse(-1);
            } catch (IOException e) {
                return -1;
            }
        }
    }
}
