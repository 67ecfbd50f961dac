package io.beacon.coordinator;

import io.beacon.cluster.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Cancels a disabled account's orders on every trading pair, once the running gateways refuse the account. Each pair
 * gets two CANCEL_ACCOUNT entries; the second follows the orders that were in flight during the first. A gateway
 * that was not running may forward further orders when it resumes, so both are repeated once it has the catalog.
 */
final class AccountCancellations {
    private static final int PASS_COUNT = 2;
    private static final long PASS_INTERVAL_MILLIS = 250;
    private static final long REPEAT_MILLIS = 500;
    private static final long NO_REQUEST = 0;

    private static final class PairProgress {
        int passCount;
        long requestId = NO_REQUEST;
        long sentNanos = RunClock.NEVER;
    }

    private static final class Cancellation {
        final Map<Integer, PairProgress> pairs = new HashMap<>();
        final List<Runnable> callbacks = new ArrayList<>();
        /** The catalog that some gateway lacked during the passes, or 0. */
        long missedCatalogVersion;
    }

    private final CoordinatorContext context;
    private final ControlState control;
    private final CatalogKeeper catalogs;
    private final Map<Integer, Cancellation> cancellations = new TreeMap<>();
    private long lastRequestId;

    AccountCancellations(CoordinatorContext context, ControlState control, CatalogKeeper catalogs) {
        this.context = context;
        this.control = control;
        this.catalogs = catalogs;
        // Owners confirm to every coordinator, so each leader needs identifiers of its own.
        lastRequestId = context.clock.getEpochNanos();
        context.unappliedRequestIds.clear();
        control.cancellingAccountIds.forEach(accountId -> cancellations.put(accountId, new Cancellation()));
    }

    void startCancellation(int accountId, Runnable onCancelled) {
        Cancellation cancellation = cancellations.computeIfAbsent(accountId, key -> new Cancellation());
        resetPasses(cancellation);
        cancellation.callbacks.add(onCancelled);
        control.cancellingAccountIds.add(accountId);
        control.record.writeDocument();
    }

    void advanceCancellations() {
        if (!cancellations.isEmpty() && areGatewaysCurrent()) {
            cancellations.entrySet().removeIf(entry -> advanceCancellation(entry.getKey(), entry.getValue()));
        }
    }

    private boolean areGatewaysCurrent() {
        long version = catalogs.getLatest().version();
        return context.view.getCatalog().version() == version
                && context.view.nodes.stream()
                        .noneMatch(node -> node.member.role() == Role.GATEWAY
                                && context.failures.isRunning(node)
                                && node.catalogVersion < version);
    }

    /** Returns whether the cancellation has finished, or is void because the account is enabled. */
    private boolean advanceCancellation(int accountId, Cancellation cancellation) {
        if (context.view.getCatalog().disabledAccountIds().contains(accountId)) {
            long version = context.view.getCatalog().version();
            if (cancellation.missedCatalogVersion == 0 && !haveAllGatewaysReceived(version)) {
                cancellation.missedCatalogVersion = version;
            }
            boolean finished = true;
            for (PairView pair : context.view.pairs) {
                if (pair.definition.isTradingPair()) {
                    PairProgress progress = cancellation.pairs.computeIfAbsent(pair.getId(), id -> new PairProgress());
                    advancePair(accountId, pair, progress);
                    finished &= progress.passCount == PASS_COUNT;
                }
            }
            if (!finished) {
                return false;
            }
            cancellation.callbacks.forEach(Runnable::run);
            cancellation.callbacks.clear();
            if (cancellation.missedCatalogVersion != 0) {
                if (haveAllGatewaysReceived(cancellation.missedCatalogVersion)) {
                    resetPasses(cancellation);
                }
                return false;
            }
        }
        resetPasses(cancellation);
        control.cancellingAccountIds.remove(accountId);
        control.record.writeDocument();
        return true;
    }

    private boolean haveAllGatewaysReceived(long catalogVersion) {
        return context.view.nodes.stream()
                .noneMatch(node -> node.member.role() == Role.GATEWAY && node.catalogVersion < catalogVersion);
    }

    private void resetPasses(Cancellation cancellation) {
        cancellation.pairs.values().forEach(progress -> context.unappliedRequestIds.remove(progress.requestId));
        cancellation.pairs.clear();
        cancellation.missedCatalogVersion = 0;
    }

    private void advancePair(int accountId, PairView pair, PairProgress progress) {
        if (progress.requestId != NO_REQUEST && !context.unappliedRequestIds.contains(progress.requestId)) {
            progress.requestId = NO_REQUEST;
            progress.passCount++;
        }
        PairCopy owner = context.failures.findOwner(pair);
        long delayMillis = progress.requestId == NO_REQUEST ? PASS_INTERVAL_MILLIS : REPEAT_MILLIS;
        if (owner == null
                || progress.passCount == PASS_COUNT
                || !context.clock.hasElapsed(progress.sentNanos, delayMillis)) {
            return;
        }
        if (progress.requestId == NO_REQUEST) {
            progress.requestId = ++lastRequestId;
            context.unappliedRequestIds.add(progress.requestId);
        }
        progress.sentNanos = context.clock.getNanos();
        context.instructions.sendCancelAccount(owner, accountId, progress.requestId);
    }
}
