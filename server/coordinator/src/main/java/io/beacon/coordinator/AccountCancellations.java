package io.beacon.coordinator;

import io.beacon.cluster.Role;
import java.util.ArrayList;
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

    private final class Cancellation {
        final EntryBroadcast broadcast;
        final List<Runnable> callbacks = new ArrayList<>();
        /** The catalog that some gateway lacked during the passes, or 0. */
        long missedCatalogVersion;

        Cancellation(int accountId) {
            broadcast = new EntryBroadcast(
                    context,
                    PASS_COUNT,
                    (owner, requestId) -> context.instructions.sendCancelAccount(owner, accountId, requestId));
        }
    }

    private final CoordinatorContext context;
    private final ControlState control;
    private final CatalogKeeper catalogs;
    private final Map<Integer, Cancellation> cancellations = new TreeMap<>();

    AccountCancellations(CoordinatorContext context, ControlState control, CatalogKeeper catalogs) {
        this.context = context;
        this.control = control;
        this.catalogs = catalogs;
        context.unappliedRequestIds.clear();
        control.cancellingAccountIds.forEach(accountId -> cancellations.put(accountId, new Cancellation(accountId)));
    }

    void startCancellation(int accountId, Runnable onCancelled) {
        Cancellation cancellation = cancellations.computeIfAbsent(accountId, key -> new Cancellation(accountId));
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
            if (!cancellation.broadcast.advancePasses(pair -> true)) {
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
        cancellation.broadcast.resetPasses();
        cancellation.missedCatalogVersion = 0;
    }
}
