package io.beacon.matching;

import static io.beacon.matching.RecordPool.NO_RECORD;

import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.Side;

/**
 * Applies one kind of command of docs/matching-rules.md to admitted entries. Work that depends on the size of the book is
 * only started here, in the IncomingOrder or the AccountScans.
 *
 * <p>The JVM options forbid inlining of each method of this package whose name ends in OutOfLine. Otherwise a command
 * exceeds the JIT's inlining limit, and even single memory accesses become calls.
 */
abstract class CommandHandler {
    final PairControls controls;
    final SessionTable sessions;
    final OrderBook book;
    final OutcomeWriter outcomes;

    CommandHandler(PairControls controls, SessionTable sessions, OrderBook book, OutcomeWriter outcomes) {
        this.controls = controls;
        this.sessions = sessions;
        this.book = book;
        this.outcomes = outcomes;
    }

    /**
     * Returns false if the entry is complete, and true if it may have started further work.
     *
     * @param locator the order index's locator of the session's account and the entry's clientOrderId
     */
    abstract boolean applyCommandOutOfLine(long entry, int sessionIndex, long session, long locator);

    final int findNamedOrder(long entry, int sessionIndex, long session, long locator) {
        return book.findOrder(
                locator, sessionIndex, SessionTable.getAccountId(session), EntryRecord.getClientOrderId(entry));
    }

    /** Returns the order of a CANCEL or REPLACE, or NO_RECORD. An entry with a side reaches only its own session's orders. */
    final int findTargetOrder(long entry, int sessionIndex, long session, long locator) {
        int index = findNamedOrder(entry, sessionIndex, session, locator);
        int side = EntryRecord.getSide(entry);
        if (side == Side.NONE.value() || index == NO_RECORD || controls.getRulesVersion() < 3) {
            return index;
        }
        long order = book.getAddress(index);
        return OrderRecord.getSide(order) == side && OrderRecord.getSessionIndex(order) == sessionIndex
                ? index
                : NO_RECORD;
    }

    /** Returns false, because the entry is complete. */
    final boolean rejectEntry(long entry, long session, OutcomeReason reason) {
        outcomes.appendAck(entry, session, reason);
        return false;
    }
}
