package io.beacon.matching;

import static io.beacon.matching.EntryRecord.BUY;
import static io.beacon.matching.EntryRecord.SELL;
import static io.beacon.matching.RecordPool.NO_RECORD;

/**
 * Finds the best bid and ask that can move the price band of the current command, one resting order per step. From rules
 * version 3 on, it skips the orders of the command's account and the cancelled ones.
 */
final class ReferenceQuotes {
    private final PairControls controls;
    private final OrderBook book;
    private final AccountScans scans;
    /** By side. */
    private final long[] prices = new long[SELL + 1];

    private long searchedEntrySequence;
    private int accountId;
    /** The side that is being searched, or above SELL once both have been. */
    private int side = SELL + 1;

    private int nextIndex;

    ReferenceQuotes(PairControls controls, OrderBook book, AccountScans scans) {
        this.controls = controls;
        this.book = book;
        this.scans = scans;
    }

    /** Starts the search at the first call for entrySequence. Returns false if it needs further steps. */
    boolean tryFindPrices(long entrySequence, int commandAccountId) {
        if (searchedEntrySequence != entrySequence) {
            searchedEntrySequence = entrySequence;
            accountId = commandAccountId;
            startSide(BUY);
            for (int sideCount = BUY; sideCount <= SELL; sideCount++) {
                tryStep();
            }
        }
        return side > SELL;
    }

    /** Takes one step, or returns false if no search is running. */
    boolean tryStep() {
        if (side > SELL) {
            return false;
        }
        long order = nextIndex == NO_RECORD ? 0 : book.getAddress(nextIndex);
        boolean found = nextIndex != NO_RECORD && controls.priceBand.canMoveReference(order);
        if (found
                && controls.getRulesVersion() >= 3
                && (book.getAccountId(order) == accountId || scans.isCancelled(order))) {
            nextIndex = book.findNextOrder(order);
        } else {
            prices[side] = found ? OrderRecord.getPrice(order) : 0;
            startSide(side + 1);
        }
        return true;
    }

    /** Returns 0 if quoteSide has no such quote. */
    long getPrice(int quoteSide) {
        return prices[quoteSide];
    }

    private void startSide(int nextSide) {
        side = nextSide;
        nextIndex = side <= SELL && book.hasOrderWithin(side, 0) ? book.getBestOrder(side) : NO_RECORD;
    }
}
