package io.beacon.gateway;

import io.beacon.runtime.ObjectPool;

/** The slots of a shard. It grows to the peak demand, which the session and credit limits bound. */
final class SlotPool {
    private final ObjectPool<Slot> slots = new ObjectPool<>(0, Slot::new);

    Slot acquireSlot() {
        return slots.acquireObject();
    }

    void releaseSlot(Slot slot) {
        if (slot.continuation != null) {
            releaseSlot(slot.continuation);
            slot.continuation = null;
        }
        slot.sessionPair = null;
        slot.next = null;
        slot.nextSubmitted = null;
        slots.releaseObject(slot.poolIndex);
    }

    void releaseSlots(SlotQueue queue) {
        while (!queue.isEmpty()) {
            releaseSlot(queue.removeFirst());
        }
    }

    int getUsedCount() {
        return slots.getUsedCount();
    }
}
