package io.beacon.partition.lifecycle;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.IntConsumer;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.IntHashSet;

/**
 * Selects the pairs that a round and a tick visit. An event schedules its pair for the next round and, unless it is a standby, the next tick. The
 * pair then stays scheduled only while it has pending work, so an idle pair is never visited. See journal/idle-pairs.md.
 */
final class ActivePairs {
    /** Whether each of the two lists contains a pair. */
    static final class Membership {
        private boolean inRound;
        private boolean inTick;
    }

    /** A visit misses the processor's cache, so hundreds in one round would delay all commands by milliseconds. */
    private static final int TICK_SLICE_PAIR_COUNT = 24;

    private List<PairLifecycle> roundPairs = new ArrayList<>();
    private final ArrayDeque<PairLifecycle> tickPairs = new ArrayDeque<>();

    /** The first elements of tickPairs, which the current tick has yet to visit. */
    private int dueTickCount;

    private List<PairLifecycle> emptyList = new ArrayList<>();
    private final IntHashSet changedPairIds = new IntHashSet();

    /** The elements of changedPairIds, whose own iteration would cost its capacity. */
    private final IntArrayList changedPairIdList = new IntArrayList();

    void schedulePair(PairLifecycle pair) {
        Membership membership = pair.membership;
        if (!membership.inRound) {
            membership.inRound = true;
            roundPairs.add(pair);
        }
        if (!pair.isStandby()) {
            scheduleTick(pair);
        }
        if (changedPairIds.add(pair.getPairId())) {
            changedPairIdList.addInt(pair.getPairId());
        }
    }

    /** The list may grow during an iteration, and may contain released pairs. */
    List<PairLifecycle> getRoundPairs() {
        return roundPairs;
    }

    /** The result may contain released pairs. */
    Collection<PairLifecycle> getTickPairs() {
        return tickPairs;
    }

    /** Returns true if work remains that needs no event. */
    boolean finishRound() {
        List<PairLifecycle> pairs = roundPairs;
        roundPairs = emptyList;
        boolean hasWork = false;
        for (int index = 0; index < pairs.size(); index++) {
            PairLifecycle pair = pairs.get(index);
            pair.membership.inRound = false;
            boolean pairHasWork = !pair.isReleased() && pair.finishRound();
            if (pairHasWork || pair.needsRound()) {
                pair.scheduleRound();
            }
            if (pair.isStandby() && pair.getState().needsTick()) {
                scheduleTick(pair);
            }
            hasWork |= pairHasWork;
        }
        pairs.clear();
        emptyList = pairs;
        return hasWork;
    }

    /** Visits the pairs that the rounds since the last {@link #startTick} have not reached. */
    void finishTick() {
        while (dueTickCount > 0) {
            runTickSlice();
        }
    }

    void startTick() {
        dueTickCount = tickPairs.size();
        runTickSlice();
    }

    void runTickSlice() {
        for (int count = Math.min(dueTickCount, TICK_SLICE_PAIR_COUNT); count > 0; count--) {
            dueTickCount--;
            PairLifecycle pair = tickPairs.removeFirst();
            pair.membership.inTick = false;
            if (!pair.isReleased()) {
                pair.getState().onTick();
                if (pair.isWaitingForTakeover()) {
                    scheduleTick(pair);
                } else if (pair.membership.inRound
                        || pair.needsRound()
                        || pair.getState().needsTick()) {
                    // A pending round may start a timeout, which only a later tick would notice.
                    pair.scheduleRound();
                }
            }
        }
    }

    void takeChangedPairIds(IntConsumer consumer) {
        int[] pairIds = changedPairIdList.toIntArray();
        changedPairIdList.clear();
        for (int pairId : pairIds) {
            changedPairIds.remove(pairId);
            consumer.accept(pairId);
        }
    }

    private void scheduleTick(PairLifecycle pair) {
        if (!pair.membership.inTick) {
            pair.membership.inTick = true;
            tickPairs.addLast(pair);
        }
    }
}
