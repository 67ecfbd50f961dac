package io.beacon.partition.ingress;

import io.beacon.cluster.LossReporter;
import io.beacon.journal.client.JournalClient;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.codec.SubscriptionRejection;
import io.beacon.runtime.Environment;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a subscriber's cursor belongs to the history that this owner continues. It does not if the subscriber kept
 * running while the journal lost entries. The retained records decide most cases at once, and the journal the others.
 */
final class CursorVerifier {
    /** Exceeds the number of subscribers, each of which has one cursor. */
    private static final int MAX_CHECK_COUNT = 1024;

    private static final class Check {
        /** A subscriber repeats its request after WRONG_EPOCH. */
        private @Nullable SubscriptionRejection rejection = SubscriptionRejection.WRONG_EPOCH;

        private Environment.Cancellable operation = () -> {};
    }

    private final JournalClient journal;
    private final LossReporter losses;
    private final PairReplica replica;
    private final Map<EntryMark, Check> checks = new LinkedHashMap<>();

    CursorVerifier(JournalClient journal, LossReporter losses, PairReplica replica) {
        this.journal = journal;
        this.losses = losses;
        this.replica = replica;
    }

    /** Returns null if the log holds entry, which is that of a cursor. CURSOR_LOST follows an accepted loss. */
    @Nullable
    SubscriptionRejection findRejection(EntryMark entry) {
        if (entry.sequence() == 0 || replica.retainsEntry(entry)) {
            return null;
        }
        if (checks.size() >= MAX_CHECK_COUNT) {
            close();
        }
        return checks.computeIfAbsent(entry, this::startCheck).rejection;
    }

    void close() {
        checks.values().forEach(check -> check.operation.cancel());
        checks.clear();
    }

    private Check startCheck(EntryMark entry) {
        int pairId = replica.getDefinition().pairId();
        Check check = new Check();
        check.operation = journal.verifyEntry(pairId, entry, found -> {
            if (found) {
                check.rejection = null;
            } else {
                check.operation = losses.reportLoss(
                        pairId,
                        entry,
                        "a subscriber's cursor",
                        () -> check.rejection = SubscriptionRejection.CURSOR_LOST);
            }
        });
        return check;
    }
}
