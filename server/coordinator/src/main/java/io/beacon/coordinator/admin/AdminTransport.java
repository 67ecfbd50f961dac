package io.beacon.coordinator.admin;

import io.beacon.cluster.Json;
import io.beacon.coordinator.admin.AdminException.Kind;
import io.beacon.coordinator.admin.AdminMessages.ErrorResponse;
import io.beacon.coordinator.admin.AdminMessages.Leadership;
import io.beacon.runtime.Address;
import io.beacon.runtime.ClientTls;
import io.beacon.runtime.network.HttpUris;
import io.beacon.runtime.security.ClusterIdentity;
import io.beacon.runtime.security.ListenerOwners;
import io.beacon.runtime.security.ServerTls;
import io.beacon.runtime.security.TlsProtocol;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Finds the leader among the coordinators and exchanges JSON with it. Thread safe. */
final class AdminTransport {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

    /** How long a request that a follower can serve waits for the response of a possible leader. */
    private static final Duration LEADER_PREFERENCE_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration MUTATION_TIMEOUT = Duration.ofSeconds(20);
    private static final long RETRY_INTERVAL_MILLIS = 50;

    private record Request(Address address, String method, String path, String body) {}

    private record Probe(
            Address address,
            @Nullable HttpResponse<String> response,
            @Nullable Throwable failure) {}

    private final HttpClient http;
    private final String scheme;
    private final @Nullable ListenerOwners plaintextOwners;
    private final List<Address> coordinators;
    private final Supplier<String> clusterIdSource;
    private final List<String> tokens;
    private final BooleanSupplier runsPreviousRelease;
    private final Map<Address, String> noncesByCoordinator = new ConcurrentHashMap<>();
    private final Duration leaderTimeout;

    /**
     * @param clusterIdSource returns the only cluster whose coordinators may be used, or NONE while this machine belongs to none
     * @param tokens the admin token of each secret. During a rotation, a coordinator may accept only one of them.
     * @param plaintextOwners null if the network is encrypted or trusted. Otherwise each request is signed instead of carrying a token.
     * @param runsPreviousRelease tells from this machine's data whether a coordinator may run release 0.5.0, which accepts no signature
     */
    AdminTransport(
            List<Address> coordinators,
            Supplier<String> clusterIdSource,
            List<String> tokens,
            @Nullable ClientTls tls,
            @Nullable ListenerOwners plaintextOwners,
            BooleanSupplier runsPreviousRelease,
            Duration leaderTimeout) {
        this.runsPreviousRelease = runsPreviousRelease;
        this.plaintextOwners = plaintextOwners;
        http = ClientTls.createHttpClient(tls, READ_TIMEOUT);
        scheme = tls == null ? "http://" : "https://";
        this.coordinators = coordinators;
        this.clusterIdSource = clusterIdSource;
        this.tokens = tokens;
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

    @Nullable
    String readMetrics(String origin, String monitoringToken) {
        try {
            HttpRequest request = HttpRequest.newBuilder(HttpUris.createUri(origin + "/metrics"))
                    .timeout(READ_TIMEOUT)
                    .header("Authorization", "Bearer " + monitoringToken)
                    .build();
            HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
            return response.statusCode() == 200 ? response.body() : null;
        } catch (IOException e) {
            return null;
        } catch (InterruptedException e) {
            throw restoreInterrupt();
        }
    }

    static void sleepMillis(long durationMillis) {
        try {
            Thread.sleep(durationMillis);
        } catch (InterruptedException e) {
            throw restoreInterrupt();
        }
    }

    /**
     * Asks all coordinators at once, because a paused one accepts connections and never responds. While a response is
     * outstanding, the followers are asked again, since one of them may be elected meanwhile.
     */
    private Address findCoordinator(boolean acceptFollower) {
        BlockingQueue<Probe> probes = new LinkedBlockingQueue<>();
        coordinators.forEach(address -> sendProbe(address, probes));
        long startNanos = System.nanoTime();
        Address follower = null;
        AdminException rejection = null;
        Map<Address, String> reasons = new LinkedHashMap<>();
        List<Address> idleFollowers = new ArrayList<>();
        while (reasons.size() < coordinators.size()) {
            Probe probe = pollProbe(probes);
            if (probe == null) {
                idleFollowers.forEach(address -> sendProbe(address, probes));
                idleFollowers.clear();
                continue;
            }
            HttpResponse<String> response = probe.response();
            if (response == null) {
                reasons.put(
                        probe.address(), probe.address() + describeFailure(Objects.requireNonNull(probe.failure())));
                continue;
            }
            try {
                boolean leader = parseResponse(response, Leadership.class).leader();
                requireOwnCluster(probe.address(), response);
                if (leader
                        || (acceptFollower && System.nanoTime() - startNanos > LEADER_PREFERENCE_TIMEOUT.toNanos())) {
                    return probe.address();
                }
                follower = probe.address();
                reasons.put(follower, follower + " is a follower");
                idleFollowers.add(follower);
            } catch (AdminException e) {
                rejection = e;
                reasons.put(probe.address(), probe.address() + ": " + e.getMessage());
            }
        }
        if (follower != null && acceptFollower) {
            return follower;
        }
        if (follower == null && rejection != null) {
            throw rejection;
        }
        throw new AdminException(
                Kind.UNAVAILABLE, "no coordinator responded as the leader: " + String.join(", ", reasons.values()));
    }

    /** A restored copy has the original's secret, and may have its addresses. */
    private void requireOwnCluster(Address address, HttpResponse<String> probeResponse) {
        String expectedId = clusterIdSource.get();
        if (expectedId.equals(ClusterIdentity.NONE)) {
            return;
        }
        String clusterId = probeResponse
                .headers()
                .firstValue(AdminClient.CLUSTER_ID_HEADER)
                .orElse(ClusterIdentity.NONE);
        if (!clusterId.equals(expectedId)) {
            throw new AdminException(
                    Kind.UNAUTHORIZED,
                    "the coordinator belongs to another cluster than this machine: address=" + address + ", clusterId="
                            + clusterId + ", expectedClusterId=" + expectedId + "; see docs/cluster-identity.md");
        }
    }

    private void sendProbe(Address address, BlockingQueue<Probe> probes) {
        var unused = exchangeRequest(address, "GET", "/v1/leader", null)
                .whenComplete((response, failure) -> probes.add(new Probe(address, response, failure)));
    }

    private static String describeFailure(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (cause instanceof HttpTimeoutException) {
            return " did not respond within " + READ_TIMEOUT.toSeconds() + " s";
        }
        if (cause instanceof UntrustedListenerException) {
            return " is not used: " + cause.getMessage();
        }
        String tlsFailure = TlsProtocol.describeFailure(failure);
        return " is unreachable" + (tlsFailure == null ? "" : " (" + tlsFailure + ")");
    }

    private <T> T sendRequest(
            Address address, String method, String path, @Nullable Object body, Class<T> responseType) {
        boolean read = method.equals("GET");
        try {
            return parseResponse(exchangeRequest(address, method, path, body).get(), responseType);
        } catch (ExecutionException e) {
            Throwable cause = e.getCause();
            boolean unchanged =
                    read || cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException;
            throw new AdminException(
                    unchanged ? Kind.UNAVAILABLE : Kind.TIMEOUT,
                    "no response from " + address + " to " + method + " " + path + ": " + cause);
        } catch (InterruptedException e) {
            throw restoreInterrupt();
        }
    }

    private CompletableFuture<HttpResponse<String>> exchangeRequest(
            Address address, String method, String path, @Nullable Object body) {
        Request request = new Request(address, method, path, body == null ? "" : Json.formatJson(body));
        if (plaintextOwners == null) {
            return tryTokens(request, token -> "Bearer " + token, 0);
        }
        String nonce = noncesByCoordinator.get(address);
        return sendSignedRequest(request, nonce).thenCompose(response -> {
            String currentNonce = response.headers()
                    .firstValue(RequestSignatures.NONCE_HEADER)
                    .orElse(null);
            if (response.statusCode() != 401 || (currentNonce != null && currentNonce.equals(nonce))) {
                return CompletableFuture.completedFuture(response);
            }
            if (currentNonce != null) {
                noncesByCoordinator.put(address, currentNonce);
                return sendSignedRequest(request, currentNonce);
            }
            // The listener's own claim to be an old coordinator must not suffice.
            return runsPreviousRelease.getAsBoolean()
                    ? tryTokens(request, token -> "Bearer " + token, 0)
                    : CompletableFuture.failedFuture(
                            new UntrustedListenerException(
                                    "it accepts no signed request, and no readable catalog on this machine is below feature level 4"));
        });
    }

    private CompletableFuture<HttpResponse<String>> sendSignedRequest(Request request, @Nullable String nonce) {
        return nonce == null
                ? sendOnce(request, RequestSignatures.SCHEME)
                : tryTokens(
                        request,
                        token -> RequestSignatures.signRequest(
                                token, nonce, request.address(), request.method(), request.path(), request.body()),
                        0);
    }

    /** Uses the first token from tokenIndex on that the coordinator accepts. An unauthorized request has no effect. */
    private CompletableFuture<HttpResponse<String>> tryTokens(
            Request request, UnaryOperator<String> createAuthorization, int tokenIndex) {
        return sendOnce(request, createAuthorization.apply(tokens.get(tokenIndex)))
                .thenCompose(response -> response.statusCode() == 401 && tokenIndex + 1 < tokens.size()
                        ? tryTokens(request, createAuthorization, tokenIndex + 1)
                        : CompletableFuture.completedFuture(response));
    }

    private CompletableFuture<HttpResponse<String>> sendOnce(Request request, String authorization) {
        try {
            requireTrustedListener(request.address());
            return http.sendAsync(createRequest(request, authorization), HttpResponse.BodyHandlers.ofString());
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private void requireTrustedListener(Address address) throws ConnectException {
        String refusal = plaintextOwners == null
                ? null
                : plaintextOwners.findRefusal(new InetSocketAddress(address.host(), address.port()));
        if (refusal != null) {
            throw refusal.equals(ListenerOwners.NO_LISTENER)
                    ? new ConnectException(refusal)
                    : new UntrustedListenerException(refusal);
        }
    }

    private HttpRequest createRequest(Request request, String authorization) throws IOException {
        Address address = request.address();
        String host = address.host().contains(":") ? "[" + address.host() + "]" : address.host();
        return HttpRequest.newBuilder(HttpUris.createUri(scheme + host + ":" + address.port() + request.path()))
                .timeout(request.method().equals("GET") ? READ_TIMEOUT : MUTATION_TIMEOUT)
                .header("Authorization", authorization)
                .header("Content-Type", "application/json")
                .method(
                        request.method(),
                        request.body().isEmpty()
                                ? HttpRequest.BodyPublishers.noBody()
                                : HttpRequest.BodyPublishers.ofString(request.body()))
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

    private static @Nullable Probe pollProbe(BlockingQueue<Probe> probes) {
        try {
            return probes.poll(RETRY_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            throw restoreInterrupt();
        }
    }

    private static AdminException restoreInterrupt() {
        Thread.currentThread().interrupt();
        return new AdminException(Kind.TIMEOUT, "interrupted while waiting for a coordinator");
    }

    private static final class UntrustedListenerException extends ConnectException {
        private static final long serialVersionUID = 1;

        UntrustedListenerException(String message) {
            super(message);
        }
    }
}
