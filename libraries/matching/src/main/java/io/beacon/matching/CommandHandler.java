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

    /** Like findNamedOrder, but the order must also have the entry's text, because two texts can have one clientOrderId. */
    final int findExistingOrder(long entry, int sessionIndex, long session, long locator) {
        int index = findNamedOrder(entry, sessionIndex, session, locator);
        return EntryRecord.getContinuationCount(entry) == 0
                        || index == NO_RECORD
                        || book.getFieldTable()
                                .hasEqualFieldsOutOfLine(
                                        OrderRecord.getOrderId(book.getAddress(index)), outcomes.commandFields)
                ? index
                : NO_RECORD;
    }

    /** Returns the order of a CANCEL or REPLACE, or NO_RECORD. A scoped entry reaches only its own session's orders. */
    final int findTargetOrder(long entry, int sessionIndex, long session, long locator) {
        int index = findExistingOrder(entry, sessionIndex, session, locator);
        if (!isScoped(entry) || index == NO_RECORD) {
            return index;
        }
        long order = book.getAddress(index);
        long expectedOrderId = EntryRecord.getRelatedId(entry);
        return OrderRecord.getSide(order) == EntryRecord.getSide(entry)
                        && OrderRecord.getSessionIndex(order) == sessionIndex
                        && (expectedOrderId == 0 || expectedOrderId == OrderRecord.getOrderId(order))
                ? index
                : NO_RECORD;
    }

    /** Returns whether a CANCEL or REPLACE has a side, so that its relatedId is an orderId. */
    final boolean isScoped(long entry) {
        return EntryRecord.getSide(entry) != Side.NONE.value() && controls.getRulesVersion() >= 3;
    }

    /** Accepts a CANCEL or REPLACE, and returns the ack. Subscribers read its relatedId as a new client order identifier. */
    final long acceptChange(long entry, long session, long order, boolean resting) {
        long ack = outcomes.appendOrderAck(entry, session, order, resting);
        if (isScoped(entry)) {
            OutcomeWriter.setRelatedId(ack, 0);
        }
        return ack;
    }

    /** Returns false, because the entry is complete. */
    final boolean rejectEntry(long entry, long session, OutcomeReason reason) {
        outcomes.appendAck(entry, session, reason);
        return false;
    }
}
