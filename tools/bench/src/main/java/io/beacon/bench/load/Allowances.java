package io.beacon.bench.load;

import io.beacon.bench.scenario.LoadPlan;
import io.beacon.bench.scenario.SessionPlan;
import io.beacon.client.BeaconClient;
import io.beacon.client.ClientOptions;
import io.beacon.client.Pair;
import io.beacon.client.Transfer;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Grants the scenario's allowance to each account of a run, on each funded pair that it trades. */
public final class Allowances {
    private static final int MAX_PENDING_COUNT = 64;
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
            ArrayDeque<CompletableFuture<?>> results = new ArrayDeque<>();
            accountIndexesBySymbol.forEach((symbol, accountIndexes) -> {
                Pair pair = client.getPair(symbol);
                long number = 0;
                for (int accountIndex : accountIndexes) {
                    Transfer grant = new Transfer(
                            ++number,
                            target.firstSessionId() + accountIndex,
                            plan.getScenario().allowanceLots,
                            plan.getScenario().allowanceQuoteUnits);
                    results.add(client.grantFunds(pair, grant).orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS));
                    if (results.size() > MAX_PENDING_COUNT) {
                        results.remove().join();
                    }
                }
            });
            results.forEach(CompletableFuture::join);
        }
    }
}
