package io.beacon.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.cluster.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Cancels a disabled account's orders on every trading pair, once the running gateways refuse the account. Each pair
 * gets two CANCEL_ACCOUNT entries; the second follows the orders that were in flight during the first.
 */
final class AccountCancellations {
    private static final int PASS_COUNT = 2;
    /** SubmitEntry has no reply. It counts as applied after this many reports of the same owner without a backlog. */
    private static final int CONFIRMATION_REPORT_COUNT = 10;

    private static final long MAX_BACKLOG_NANOS = MILLISECONDS.toNanos(100);

    private record Submission(
            PairCopy owner, long epoch, long connectionNumber, long reportCount, long appliedSequence) {}

    private static final class PairProgress {
        int passCount;

        @Nullable
        Submission submission;
    }

    private static final class Cancellation {
        final Map<Integer, PairProgress> pairs = new HashMap<>();
        final List<Runnable> callbacks = new ArrayList<>();
    }

    private final CoordinatorContext context;
    private final ControlState control;
    private final CatalogKeeper catalogs;
    private final Map<Integer, Cancellation> cancellations = new TreeMap<>();

    AccountCancellations(CoordinatorContext context, ControlState control, CatalogKeeper catalogs) {
        this.context = context;
        this.control = control;
        this.catalogs = catalogs;
        control.cancellingAccountIds.forEach(accountId -> cancellations.put(accountId, new Cancellation()));
    }

    void startCancellation(int accountId, Runnable onCancelled) {
        cancellations
                .computeIfAbsent(accountId, key -> new Cancellation())
                .callbacks
                .add(onCancelled);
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
        }
        control.cancellingAccountIds.remove(accountId);
        control.record.writeDocument();
        return true;
    }

    private void advancePair(int accountId, PairView pair, PairProgress progress) {
        PairCopy owner = context.failures.findOwner(pair);
        if (owner == null || progress.passCount == PASS_COUNT) {
            return;
        }
        Submission sent = progress.submission;
        if (sent != null
                && sent.owner() == owner
                && sent.epoch() == owner.epoch
                && sent.connectionNumber() == owner.partition.connectionNumber) {
            if (owner.partition.reportCount - sent.reportCount() < CONFIRMATION_REPORT_COUNT) {
                return;
            }
            if (owner.appliedSequence > sent.appliedSequence()
                    && owner.commitStallNanos + owner.queueDelayNanos < MAX_BACKLOG_NANOS
                    && ++progress.passCount == PASS_COUNT) {
                return;
            }
        }
        context.instructions.sendCancelAccount(owner, accountId);
        progress.submission = new Submission(
                owner,
                owner.epoch,
                owner.partition.connectionNumber,
                owner.partition.reportCount,
                owner.appliedSequence);
    }
}
