package io.beacon.coordinator.admin;

import io.beacon.cluster.Json;
import io.beacon.coordinator.admin.AdminException.Kind;
import io.beacon.coordinator.admin.AdminMessages.ErrorResponse;
import io.beacon.coordinator.admin.AdminMessages.Leadership;
import io.beacon.runtime.Address;
import io.beacon.runtime.ClientTls;
import io.beacon.runtime.ServerTls;
import io.beacon.runtime.TlsProtocol;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/** Finds the leader among the coordinators and exchanges JSON with it. Thread safe. */
final class AdminTransport {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration MUTATION_TIMEOUT = Duration.ofSeconds(20);
    private static final long RETRY_INTERVAL_MILLIS = 50;

    private record Probe(
            Address address,
            @Nullable HttpResponse<String> response,
            @Nullable Throwable failure) {}

    private final HttpClient http;
    private final String scheme;
    private final List<Address> coordinators;
    private final String token;
    private final Duration leaderTimeout;

    AdminTransport(List<Address> coordinators, String token, @Nullable ClientTls tls, Duration leaderTimeout) {
        http = ClientTls.createHttpClient(tls, PROBE_TIMEOUT);
        scheme = tls == null ? "http://" : "https://";
        this.coordinators = coordinators;
        this.token = token;
        this.leaderTimeout = leaderTimeout;
    }

    /** Sends to the leader, waiting for an election if needed. A mutation that may have arrived is never repeated. */
    <T> T callLeader(String method, String path, @Nullable Object body, Class<T> responseType) {
        long deadlineNanos = System.nanoTime() + leaderTimeout.toNanos();
        while (true) {
            try {
                return sendRequest(findCoordinator(false), method, path, body, responseType);
            } catch (AdminException e) {
                if (e.getKind() != Kind.UNAVAILABLE || System.nanoTime() - deadlineNanos > 0) {
                    throw e;
                }
            }
            sleepMillis(RETRY_INTERVAL_MILLIS);
        }
    }

    /** Makes one attempt to read from the leader, or from a follower if there is no leader. */
    <T> T readFromAny(String path, Class<T> responseType) {
        return sendRequest(findCoordinator(true), "GET", path, null, responseType);
    }

    static void sleepMillis(long durationMillis) {
        try {
            Thread.sleep(durationMillis);
        } catch (InterruptedException e) {
            throw restoreInterrupt();
        }
    }

    /** Asks all coordinators at once, because a paused one accepts connections and never answers. */
    private Address findCoordinator(boolean acceptFollower) {
        BlockingQueue<Probe> probes = new LinkedBlockingQueue<>();
        for (Address address : coordinators) {
            var unused = http.sendAsync(
                            createRequest(address, "GET", "/v1/leader", null, PROBE_TIMEOUT),
                            HttpResponse.BodyHandlers.ofString())
                    .whenComplete((response, failure) -> probes.add(new Probe(address, response, failure)));
        }
        Address follower = null;
        AdminException rejection = null;
        List<String> reasons = new ArrayList<>();
        for (int remaining = coordinators.size(); remaining > 0; remaining--) {
            Probe probe = takeProbe(probes);
            HttpResponse<String> response = probe.response();
            if (response == null) {
                String tlsFailure = probe.failure() == null ? null : TlsProtocol.describeFailure(probe.failure());
                reasons.add(probe.address() + " is unreachable" + (tlsFailure == null ? "" : " (" + tlsFailure + ")"));
                continue;
            }
            try {
                if (parseResponse(response, Leadership.class).leader()) {
                    return probe.address();
                }
                follower = probe.address();
                reasons.add(probe.address() + " is a follower");
            } catch (AdminException e) {
                rejection = e;
            }
        }
        if (follower != null && acceptFollower) {
            return follower;
        }
        if (follower == null && rejection != null) {
            throw rejection;
        }
        throw new AdminException(Kind.UNAVAILABLE, "no coordinator is the leader: " + String.join(", ", reasons));
    }

    private <T> T sendRequest(
            Address address, String method, String path, @Nullable Object body, Class<T> responseType) {
        boolean read = method.equals("GET");
        HttpRequest request = createRequest(address, method, path, body, read ? READ_TIMEOUT : MUTATION_TIMEOUT);
        try {
            return parseResponse(http.send(request, HttpResponse.BodyHandlers.ofString()), responseType);
        } catch (IOException e) {
            boolean unchanged = read || e instanceof ConnectException || e instanceof HttpConnectTimeoutException;
            throw new AdminException(
                    unchanged ? Kind.UNAVAILABLE : Kind.TIMEOUT,
                    "no response from " + address + " to " + method + " " + path + ": " + e);
        } catch (InterruptedException e) {
            throw restoreInterrupt();
        }
    }

    private HttpRequest createRequest(
            Address address, String method, String path, @Nullable Object body, Duration timeout) {
        String host = address.host().contains(":") ? "[" + address.host() + "]" : address.host();
        return HttpRequest.newBuilder(URI.create(scheme + host + ":" + address.port() + path))
                .timeout(timeout)
                .header("Authorization", "Bearer " + token)
                .header("Content-Type", "application/json")
                .method(
                        method,
                        body == null
                                ? HttpRequest.BodyPublishers.noBody()
                                : HttpRequest.BodyPublishers.ofString(Json.formatJson(body)))
                .build();
    }

    private static <T> T parseResponse(HttpResponse<String> response, Class<T> responseType) {
        try {
            if (response.statusCode() == 200) {
                return Json.parseJson(response.body(), responseType);
            }
            if (response.body().equals(ServerTls.HTTP_REFUSAL_BODY)) {
                throw new AdminException(
                        Kind.UNAUTHORIZED,
                        response.uri().getAuthority() + " requires TLS, and the cluster file does not set tls.enabled");
            }
            ErrorResponse error = Json.parseJson(response.body(), ErrorResponse.class);
            if (error.error() == null) {
                throw new IllegalArgumentException("the body has no error key");
            }
            throw new AdminException(error.error(), error.message());
        } catch (IllegalArgumentException e) {
            throw new AdminException(
                    response.request().method().equals("GET") ? Kind.UNAVAILABLE : Kind.TIMEOUT,
                    "unexpected response: uri=" + response.uri() + ", status=" + response.statusCode() + ", cause="
                            + e.getMessage());
        }
    }

    private static Probe takeProbe(BlockingQueue<Probe> probes) {
        try {
            return probes.take();
        } catch (InterruptedException e) {
            throw restoreInterrupt();
        }
    }

    private static AdminException restoreInterrupt() {
        Thread.currentThread().interrupt();
        return new AdminException(Kind.TIMEOUT, "interrupted while waiting for a coordinator");
    }
}
