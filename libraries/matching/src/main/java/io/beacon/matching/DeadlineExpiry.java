package io.beacon.matching;

import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeReason;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Applies the section "Deadlines" of docs/matching-rules.md, one deadline or order per unit of work. */
final class DeadlineExpiry {
    private final PairControls controls;
    private final SessionTable sessions;
    private final SessionDeadlines deadlines;
    private final AccountScans scans;
    private final OutcomeWriter outcomes;

    /** A copy of the entry that waits for the expiry. Most pairs never need one. */
    private @Nullable UnsafeBuffer heldEntry;

    private boolean holding;

    /** Whether the current entry has a deadline up to expiryNanos left. */
    private boolean expiring;

    private long expiryNanos;

    DeadlineExpiry(
            PairControls controls,
            SessionTable sessions,
            SessionDeadlines deadlines,
            AccountScans scans,
            OutcomeWriter outcomes) {
        this.controls = controls;
        this.sessions = sessions;
        this.deadlines = deadlines;
        this.scans = scans;
        this.outcomes = outcomes;
    }

    void applyTimeout(long entry) {
        if (controls.getRulesVersion() >= 5) {
            deadlines.shiftDeadlines(EntryRecord.getQuantity(entry));
        }
        expiryNanos = EntryRecord.getPrice(entry);
        expiring = deadlines.hasDeadlineUpTo(expiryNanos);
    }

    /** Returns whether deadlines must expire before the current entry, which then waits for {@link #releaseEntry}. */
    boolean tryHoldEntry(long entry, boolean isCommand) {
        long timestampNanos = EntryRecord.getTimestampNanos(entry);
        if (!deadlines.hasDeadlineUpTo(timestampNanos)
                || controls.getRulesVersion() < 5
                || !followsExpiry(entry, isCommand)) {
            return false;
        }
        if (heldEntry == null) {
            heldEntry = new UnsafeBuffer(ByteBuffer.allocateDirect(Records.ENTRY_LENGTH));
        }
        NativeMemory.copyBytes(entry, heldEntry.addressOffset(), Records.ENTRY_LENGTH);
        outcomes.setCurrentEntryType(EntryType.SESSION_TIMEOUT.value());
        expiryNanos = timestampNanos;
        expiring = true;
        holding = true;
        return true;
    }

    boolean isHoldingEntry() {
        return holding;
    }

    /** Returns whether the current entry has deadlines or their scans left. */
    boolean isActive() {
        return expiring || (holding && scans.isActive());
    }

    /** Returns the address of the held entry, which is ready for its head outcome. */
    long releaseEntry() {
        long entry = Objects.requireNonNull(heldEntry).addressOffset();
        holding = false;
        outcomes.setCurrentEntryType(EntryRecord.getRawEntryType(entry));
        outcomes.reserveOutcome();
        scans.renewBudget();
        return entry;
    }

    /** Visits deadlines until one has orders to scan or workBudget is used, and returns the unused budget. */
    int resume(int workBudget) {
        int remainingBudget = workBudget;
        for (; expiring && !scans.isActive() && remainingBudget > 0; remainingBudget--) {
            expireEarliestDeadline();
        }
        return remainingBudget;
    }

    private boolean followsExpiry(long entry, boolean isCommand) {
        return switch (EntryRecord.getEntryType(entry)) {
            case GATEWAY_LOST, TRADING_STATUS, UNCROSS -> true;
            case SESSION_FENCE, SESSION_END -> isNewRequest(entry);
            default -> isCommand && isNewRequest(entry);
        };
    }

    private boolean isNewRequest(long entry) {
        int index = sessions.findOrAddSession(EntryRecord.getSessionId(entry), EntryRecord.getAccountId(entry));
        long storedSequence = SessionTable.getRequestSequence(sessions.getAddress(index));
        return EntryRecord.getRequestSequence(entry) > storedSequence
                || GracePeriods.isRepeatedFence(entry, storedSequence);
    }

    private void expireEarliestDeadline() {
        SessionDeadline deadline = Objects.requireNonNull(deadlines.findEarliestRunning());
        deadlines.storeDeadline(deadline.withRunning(false));
        if (deadline.isForAccount()) {
            scans.cancelAccountOrders(deadline.getSessionIndex(), EntryRecord.NO_SIDE, OutcomeReason.CANCEL_ALL_AFTER);
        } else {
            scans.cancelSessionOrders(deadline.getSessionIndex(), OutcomeReason.DISCONNECTED);
        }
        expiring = deadlines.hasDeadlineUpTo(expiryNanos);
    }
}
