package io.beacon.simulation;

import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.StatusEntryDecoder;
import io.beacon.protocol.codec.TradingStatus;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Revokes keys, disables accounts and halts pairs. From the success of such a request until the opposite request is
 * sent, no entry may accept or fill an order of that key, account or pair, unless it was applied before the success.
 */
final class TradingRestrictions {
    private enum Scope {
        SESSION,
        ACCOUNT,
        PAIR,
        AUCTION
    }

    private record Target(Scope scope, int identifier) {}

    private final Simulation simulation;
    private final Map<Integer, NavigableMap<Long, Long>> auctionEndsByPairAndSequence = new HashMap<>();
    private final Set<Integer> subscribedPairIds = new HashSet<>();
    private final Map<Target, Integer> removalCounts = new HashMap<>();
    /** For each confirmed restriction, the applied sequence of each pairId at its confirmation. */
    private final Map<Target, Map<Integer, Long>> confirmedSequences = new HashMap<>();

    TradingRestrictions(Simulation simulation) {
        this.simulation = simulation;
    }

    /** Returns null if no leader accepts the request, like the next two methods. */
    @Nullable
    Response revokeKey(int sessionId) {
        return sendRequest(new Target(Scope.SESSION, sessionId), true, admin -> admin.revokeKey(sessionId));
    }

    @Nullable
    Response setAccountDisabled(int accountId, boolean disabled) {
        return sendRequest(
                new Target(Scope.ACCOUNT, accountId), disabled, admin -> admin.setAccountDisabled(accountId, disabled));
    }

    @Nullable
    Response setTradingStatus(int pairId, TradingStatus status) {
        if (status == TradingStatus.OPEN) {
            removeRestriction(new Target(Scope.AUCTION, pairId));
        }
        return sendRequest(
                new Target(Scope.PAIR, pairId),
                status != TradingStatus.OPEN,
                admin -> admin.setTradingStatus(pairId, status));
    }

    /** An auction without an end time allows no fill. */
    @Nullable
    Response startAuction(int pairId, @Nullable Long endEpochNanos) {
        removeRestriction(new Target(Scope.PAIR, pairId));
        return sendRequest(
                new Target(Scope.AUCTION, pairId),
                endEpochNanos == null,
                admin -> admin.setTradingStatus(pairId, TradingStatus.AUCTION, endEpochNanos));
    }

    /** A fault may have lost the request that ends the auction. One that is due on its owner's clock must end by itself. */
    void endAuctionUnlessDue(int pairId) {
        if (subscribedPairIds.add(pairId)) {
            simulation.workload.startSubscriber(pairId); // No node may have sent the last TRADING_STATUS yet.
        }
        long ownerEpochNanos = simulation
                .world
                .getHost(simulation.monitor.getOwnerHost(pairId))
                .getEpochNanos();
        Map.Entry<Long, Long> lastEnd = getAuctionEnds(pairId).lastEntry();
        if (lastEnd != null && (lastEnd.getValue() == 0 || ownerEpochNanos < lastEnd.getValue())) {
            setTradingStatus(pairId, TradingStatus.OPEN);
        }
    }

    void checkOutcome(OutcomeDecoder outcome, int pairId) {
        if (outcome.outcomeType() == OutcomeType.FILL) {
            checkTarget(new Target(Scope.AUCTION, pairId), pairId, outcome);
        }
        if (outcome.entryType() == EntryType.TRADING_STATUS && outcome.outcomeType() == OutcomeType.CONTROL) {
            getAuctionEnds(pairId)
                    .put(
                            outcome.sequence(),
                            new StatusEntryDecoder()
                                    .wrap(outcome.buffer(), outcome.offset())
                                    .auctionEndNanos());
        }
        boolean placesOrder = outcome.entryType() == EntryType.NEW_ORDER || outcome.entryType() == EntryType.REPLACE;
        if (outcome.outcomeType() == OutcomeType.FILL
                || (placesOrder && outcome.outcomeType() == OutcomeType.ACCEPTED)) {
            checkTarget(new Target(Scope.SESSION, outcome.sessionId()), pairId, outcome);
            checkTarget(new Target(Scope.ACCOUNT, outcome.accountId()), pairId, outcome);
            checkTarget(new Target(Scope.PAIR, pairId), pairId, outcome);
        }
    }

    private void checkTarget(Target target, int pairId, OutcomeDecoder outcome) {
        Map<Integer, Long> sequences = confirmedSequences.get(target);
        if (sequences != null && outcome.entrySequence() > sequences.getOrDefault(pairId, 0L)) {
            throw new Violation("an order was accepted or filled after a confirmed restriction: " + target + ", pairId="
                    + pairId + ", confirmedSequence=" + sequences.get(pairId) + ", " + outcome);
        }
    }

    private NavigableMap<Long, Long> getAuctionEnds(int pairId) {
        return auctionEndsByPairAndSequence.computeIfAbsent(pairId, key -> new TreeMap<>());
    }

    private void removeRestriction(Target target) {
        removalCounts.merge(target, 1, Integer::sum);
        confirmedSequences.remove(target);
    }

    private @Nullable Response sendRequest(
            Target target, boolean restricts, Function<AdminService, CompletableFuture<?>> request) {
        if (!restricts) {
            removeRestriction(target);
        }
        int removalCount = removalCounts.getOrDefault(target, 0);
        return simulation.cluster.callAdmin(
                admin -> new Response(request.apply(admin).thenRun(() -> {
                    if (restricts && removalCounts.getOrDefault(target, 0) == removalCount) {
                        simulation.coverage.countEvent("confirmed restriction: " + target.scope());
                        confirmedSequences.putIfAbsent(target, simulation.monitor.copyAppliedSequences());
                    }
                })));
    }

    record Response(CompletableFuture<?> result) {
        boolean isSuccess() {
            return result.isDone() && !result.isCompletedExceptionally();
        }
    }
}
