package io.beacon.gateway;

import java.util.ArrayDeque;

/** The slots of a shard. It grows to the peak demand, which the session and credit limits bound. */
final class SlotPool {
    private final ArrayDeque<Slot> freeSlots = new ArrayDeque<>();
    private int usedCount;

    Slot acquireSlot() {
        usedCount++;
        Slot slot = freeSlots.pollLast();
        return slot == null ? new Slot() : slot;
    }

    void releaseSlot(Slot slot) {
        usedCount--;
        slot.sessionPair = null;
        slot.next = null;
        slot.nextSubmitted = null;
        freeSlots.addLast(slot);
    }

    void releaseSlots(SlotQueue queue) {
        while (!queue.isEmpty()) {
            releaseSlot(queue.removeFirst());
        }
    }

    int getUsedCount() {
        return usedCount;
    }
}
