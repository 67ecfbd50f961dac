package io.beacon.coordinator.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.beacon.cluster.Member;
import io.beacon.runtime.Address;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/**
 * Polls the cluster's ZooKeeper members, which send no heartbeats, so that the status names a failed one before a
 * second failure ends the quorum. No decision depends on it. Thread safe.
 */
public final class ZooKeeperMonitor implements AutoCloseable {
    private static final int POLL_INTERVAL_MILLIS = 500;
    private static final int TIMEOUT_MILLIS = 2_000;
    private static final int MAX_RESPONSE_BYTES = 4096;

    private final Map<String, String> reasonsByMemberName = new ConcurrentSkipListMap<>();
    private final ScheduledExecutorService threads;
    private final @Nullable ZooKeeperTls tls;

    @SuppressWarnings("FutureReturnValueIgnored") // close() ends the polling.
    public ZooKeeperMonitor(List<Member> members, @Nullable ZooKeeperTls tls) {
        this.tls = tls;
        threads = Executors.newScheduledThreadPool(members.size(), new DefaultThreadFactory("zookeeper-monitor", true));
        for (Member member : members) {
            reasonsByMemberName.put(member.getName(), "has not answered yet");
            threads.scheduleWithFixedDelay(() -> pollMember(member), 0, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** Asks a member with the srvr command whether it serves requests. Returns null if it does. Blocks. */
    public static @Nullable String findNotReadyReason(Address clientAddress, @Nullable ZooKeeperTls tls) {
        try (Socket socket = createSocket(tls)) {
            socket.connect(new InetSocketAddress(clientAddress.host(), clientAddress.port()), TIMEOUT_MILLIS);
            socket.setSoTimeout(TIMEOUT_MILLIS);
            socket.getOutputStream().write("srvr".getBytes(US_ASCII));
            String response = new String(socket.getInputStream().readNBytes(MAX_RESPONSE_BYTES), US_ASCII);
            return response.contains("Mode: ") ? null : "runs, but is not part of a ZooKeeper quorum";
        } catch (IOException e) {
            return "does not answer: address=" + clientAddress + ", cause=" + e.getMessage();
        }
    }

    /** Returns one line for each member that did not serve requests at its last poll. */
    public List<String> listProblems() {
        return reasonsByMemberName.entrySet().stream()
                .map(entry -> entry.getKey() + ": " + entry.getValue())
                .toList();
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private static Socket createSocket(@Nullable ZooKeeperTls tls) throws IOException {
        if (tls == null) {
            return new Socket();
        }
        SSLSocket socket = (SSLSocket)
                tls.getClientTls().getJdkContext().getSocketFactory().createSocket();
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        socket.setSSLParameters(parameters);
        return socket;
    }

    private void pollMember(Member member) {
        String reason = findNotReadyReason(member.getClientAddress(), tls);
        if (reason == null) {
            reasonsByMemberName.remove(member.getName());
        } else {
            reasonsByMemberName.put(member.getName(), reason);
        }
    }
}
