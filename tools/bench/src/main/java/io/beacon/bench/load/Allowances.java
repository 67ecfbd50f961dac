package io.beacon.bench.load;

import io.beacon.bench.scenario.LoadPlan;
import io.beacon.bench.scenario.SessionPlan;
import io.beacon.client.BeaconClient;
import io.beacon.client.ClientOptions;
import io.beacon.client.CommandRefusedException;
import io.beacon.client.Transfer;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;

/** Grants the scenario's allowance to each account of a run, on each funded pair that it trades. */
public final class Allowances {
    private record PairGrants(String symbol, ArrayDeque<Transfer> grants) {}

    private static final int MAX_PENDING_COUNT = 512;
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int TIMEOUT_SECONDS = 60;

    private final LoadPlan plan;
    private final Map<String, Set<Integer>> accountIndexesBySymbol = new TreeMap<>();

    public Allowances(LoadPlan plan) {
        this.plan = plan;
        for (SessionPlan session : plan.getSessions()) {
            for (int pairIndex : session.pairIndexes()) {
                PairDefinition pair = plan.getPairs().get(pairIndex).definition();
                if (pair.rules().getFundsOrNone().fundsCheck()
                        && (plan.getScenario().allowanceLots > 0 || plan.getScenario().allowanceQuoteUnits > 0)) {
                    accountIndexesBySymbol
                            .computeIfAbsent(pair.symbol(), symbol -> new TreeSet<>())
                            .add(session.accountIndex());
                }
            }
        }
    }

    /** The grants are in the outcome streams, but in no session's recording. */
    public int getGrantCount() {
        return accountIndexesBySymbol.values().stream().mapToInt(Set::size).sum();
    }

    public void sendGrants(LoadTarget target) {
        int issuerId = target.firstSessionId() + plan.getSessions().size();
        ClientOptions options = ClientOptions.createDefault();
        var tls = target.security().clientTls();
        try (BeaconClient client = BeaconClient.connect(
                target.catalog().getMembers(Role.GATEWAY).stream()
                        .map(Member::getClientAddress)
                        .toList(),
                target.apiKeys().createKey(ApiKeys.Identity.createIssuer(issuerId, issuerId)),
                tls == null ? options.withPlaintextOnTrustedNetwork() : options.withTls(tls),
                report -> {})) {
            sendGrants(target.firstSessionId(), (symbol, grant) -> client.grantFunds(client.getPair(symbol), grant));
        }
    }

    /** A pair has one pending grant at a time, so that a refused one keeps its position among the transfer numbers. */
    void sendGrants(int firstAccountId, BiFunction<String, Transfer, CompletableFuture<?>> grantFunds) {
        ArrayDeque<PairGrants> readyPairs = new ArrayDeque<>();
        accountIndexesBySymbol.forEach((symbol, accountIndexes) ->
                readyPairs.add(new PairGrants(symbol, createGrants(firstAccountId, accountIndexes))));
        long progressNanos = System.nanoTime();
        while (!readyPairs.isEmpty()) {
            Map<PairGrants, CompletableFuture<?>> results = new LinkedHashMap<>();
            while (!readyPairs.isEmpty() && results.size() < MAX_PENDING_COUNT) {
                PairGrants pair = readyPairs.remove();
                results.put(pair, grantFunds.apply(pair.symbol(), pair.grants().element()));
            }
            boolean progressed = false;
            for (var result : results.entrySet()) {
                PairGrants pair = result.getKey();
                if (waitForGrant(result.getValue(), progressNanos)) {
                    pair.grants().remove();
                    progressed = true;
                    progressNanos = System.nanoTime();
                }
                if (!pair.grants().isEmpty()) {
                    readyPairs.add(pair);
                }
            }
            if (!progressed) {
                LockSupport.parkNanos(RETRY_DELAY_NANOS);
            }
        }
    }

    private ArrayDeque<Transfer> createGrants(int firstAccountId, Set<Integer> accountIndexes) {
        ArrayDeque<Transfer> grants = new ArrayDeque<>();
        for (int accountIndex : accountIndexes) {
            grants.add(new Transfer(
                    grants.size() + 1L,
                    firstAccountId + accountIndex,
                    plan.getScenario().allowanceLots,
                    plan.getScenario().allowanceQuoteUnits));
        }
        return grants;
    }

    /** Returns false after a retryable refusal, unless no grant has succeeded for TIMEOUT_SECONDS since progressNanos. */
    private static boolean waitForGrant(CompletableFuture<?> result, long progressNanos) {
        try {
            result.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
            return true;
        } catch (CompletionException e) {
            if (e.getCause() instanceof CommandRefusedException refusal
                    && refusal.isRetryable()
                    && System.nanoTime() - progressNanos < TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS)) {
                return false;
            }
            throw e;
        }
    }
}
