package io.beacon.partition.ingress;

import io.beacon.matching.PairState;
import io.beacon.partition.context.AccessRules;
import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.partition.sequencer.Sequencer;
import io.beacon.partition.sequencer.SettingsReconciler;
import io.beacon.protocol.CommandType;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryType;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Applies the catalog's revoked keys and disabled accounts to one epoch of a trading pair. For each revision it scans
 * the pair's sessions, journals an entry for each that differs, and then journals ACCESS_REVISION. A session that the
 * pair has not seen gets its entry directly before its command. That needs the revision, so an owner with a lower one
 * than its log admits nothing. No entry lifts a revocation, so a provisional one waits for the confirmation of the restore, or for
 * the pair's next entry that can trade.
 */
final class AccessReconciler {
    private record Correction(EntryType entryType, int sessionId, int accountId) {}

    private record ScanResult(
            List<Correction> corrections,
            List<Correction> provisionalRevocations,
            List<Integer> unlistedSessionIds,
            int nextCursor) {}

    private enum Phase {
        IDLE,
        SCANNING,
        QUERY_PENDING,
        CLOSED
    }

    private static final int SESSIONS_PER_QUERY = 4096;

    /** The first rules version that has ACCESS_REVISION. */
    private static final int MIN_RULES_VERSION = 3;

    private final PartitionContext context;
    private final PairReplica replica;
    private final Sequencer sequencer;
    private final SettingsReconciler settings;
    private final EntryDecoder command = new EntryDecoder();
    private final Set<Correction> provisionalRevocations = new LinkedHashSet<>();
    private AccessRules rules;
    /** The rules of the last complete scan, or the initial ones. */
    private AccessRules scannedRules;

    private Phase phase = Phase.IDLE;
    private long journaledRevision;
    /** The last entry that was queued before {@link #rules} applied. It can add a session, so the scan waits for it. */
    private long lastUncheckedSequence;

    private int sessionCursor;
    private @Nullable Runnable onReady;

    AccessReconciler(PartitionContext context, PairReplica replica, Sequencer sequencer, SettingsReconciler settings) {
        this.settings = settings;
        this.context = context;
        this.replica = replica;
        this.sequencer = sequencer;
        journaledRevision = replica.findLastAccessRevision(replica.getEntries());
        rules = context.getAccessRules();
        scannedRules = rules;
        startScan();
    }

    /** Runs task once commands may be admitted: at once if the log has all that the catalog's revision requires. */
    void runWhenReady(Runnable task) {
        if (rules.revision() == journaledRevision
                && !rules.loginsSuspended()
                && replica.getRulesVersion() >= MIN_RULES_VERSION) {
            task.run();
        } else {
            onReady = task;
            advanceScan();
        }
    }

    /** Call in each round. */
    void advanceScan() {
        if (phase == Phase.IDLE && context.getAccessRules().revision() > rules.revision()) {
            rules = context.getAccessRules();
            startScan();
        }
        if (isScanWaiting() && sequencer.hasCapacity()) {
            phase = Phase.QUERY_PENDING;
            AccessRules queryRules = rules;
            int cursor = sessionCursor;
            replica.queryState(state -> scanSessions(state, queryRules, cursor), this::applyScanResult);
        }
    }

    /** Returns whether the scan waits only for capacity, whose return causes no event. */
    boolean isScanWaiting() {
        return phase == Phase.SCANNING && replica.getAppliedSequence() >= lastUncheckedSequence;
    }

    /** Queues the entries that make the matcher reject each denied command. Call it before queuing the commands. */
    void checkCommands(DirectBuffer buffer, int offset, int entryCount) {
        if (entryCount > 0) {
            // A gateway can learn of the confirmation before this owner has applied it.
            enqueueProvisionalRevocations();
        }
        for (int index = 0; index < entryCount; index++) {
            command.wrap(buffer, offset + index * Records.ENTRY_LENGTH);
            if (rules.isSessionRevoked().test(command.sessionId())) {
                enqueueCorrection(new Correction(EntryType.REVOKE_SESSION, command.sessionId(), command.accountId()));
            } else if (rules.isAccountDisabled().test(command.accountId())
                    && CommandType.needsEnabledAccount(command.entryType())) {
                enqueueCorrection(new Correction(EntryType.DISABLE_SESSION, command.sessionId(), command.accountId()));
            }
        }
    }

    /** Returns whether the scan for the catalog's access revision has yet to queue or record its revocations. */
    boolean hasPendingRevision() {
        return journaledRevision < context.getAccessRules().revision();
    }

    /** Returns whether the scan has yet to find the sessions of a restore's lost keys, whose orders no command may fill. */
    boolean hasPendingRestore() {
        return hasPendingRevision() && !context.getAccessRules().lostRanges().equals(scannedRules.lostRanges());
    }

    /** Call it before queuing an entry that can trade. */
    void enqueueProvisionalRevocations() {
        if (!provisionalRevocations.isEmpty()) {
            provisionalRevocations.stream()
                    .filter(revocation -> rules.isSessionRevoked().test(revocation.sessionId()))
                    .forEach(this::enqueueCorrection);
            provisionalRevocations.clear();
        }
    }

    void close() {
        phase = Phase.CLOSED;
    }

    private void startScan() {
        if (rules.revision() >= journaledRevision) {
            phase = Phase.SCANNING;
            sessionCursor = 0;
            lastUncheckedSequence = replica.getEntries().getNextSequence() - 1;
        }
    }

    /** Runs on the matching thread. */
    private static ScanResult scanSessions(PairState state, AccessRules rules, int cursor) {
        List<Correction> corrections = new ArrayList<>();
        List<Correction> provisionalRevocations = new ArrayList<>();
        List<Integer> unlistedSessionIds = new ArrayList<>();
        int nextCursor = state.visitSessions(cursor, SESSIONS_PER_QUERY, (sessionId, accountId, disabled, revoked) -> {
            if (revoked) {
                if (!rules.isSessionRevoked().test(sessionId)) {
                    unlistedSessionIds.add(sessionId);
                }
                return;
            }
            boolean provisional = rules.isRevocationProvisional().test(sessionId);
            if (provisional) {
                provisionalRevocations.add(new Correction(EntryType.REVOKE_SESSION, sessionId, accountId));
            }
            if (!provisional && rules.isSessionRevoked().test(sessionId)) {
                corrections.add(new Correction(EntryType.REVOKE_SESSION, sessionId, accountId));
            } else if (rules.isAccountDisabled().test(accountId) != disabled) {
                EntryType entryType = disabled ? EntryType.ENABLE_SESSION : EntryType.DISABLE_SESSION;
                corrections.add(new Correction(entryType, sessionId, accountId));
            }
        });
        return new ScanResult(corrections, provisionalRevocations, unlistedSessionIds, nextCursor);
    }

    private void applyScanResult(ScanResult result) {
        if (phase == Phase.CLOSED) {
            return;
        }
        result.corrections().forEach(this::enqueueCorrection);
        result.corrections().forEach(provisionalRevocations::remove);
        provisionalRevocations.addAll(result.provisionalRevocations());
        context.getUnlistedRevocations().addSessions(result.unlistedSessionIds());
        phase = result.nextCursor() - sessionCursor < SESSIONS_PER_QUERY ? Phase.IDLE : Phase.SCANNING;
        sessionCursor = result.nextCursor();
        if (phase == Phase.IDLE) {
            finishScan();
        }
    }

    private void finishScan() {
        scannedRules = rules;
        if (rules.revision() > journaledRevision) {
            // A finalization waits for its revision, which must therefore follow the new matching rules.
            settings.enqueueIfDue(context.getCatalog());
            journaledRevision = rules.revision();
            sequencer.enqueueEntries(sequencer.getControlEntries().encodeAccessRevision(journaledRevision), 0, 1);
        }
        Runnable task = onReady;
        onReady = null;
        if (task != null) {
            task.run();
        }
    }

    private void enqueueCorrection(Correction correction) {
        // An epoch can end between the two entries. In this order, the next scan repeats both.
        if (correction.entryType() == EntryType.DISABLE_SESSION) {
            enqueueEntry(EntryType.CANCEL_ACCOUNT, 0, correction.accountId());
        }
        enqueueEntry(correction.entryType(), correction.sessionId(), correction.accountId());
    }

    private void enqueueEntry(EntryType entryType, int sessionId, int accountId) {
        sequencer.enqueueEntries(
                sequencer.getControlEntries().encodeAccessChange(entryType, sessionId, accountId), 0, 1);
    }
}
