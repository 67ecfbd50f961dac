package io.beacon.gateway;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A first-in, first-out list of slots, linked by {@link Slot#next}. */
final class SlotQueue {
    private @Nullable Slot first;
    private @Nullable Slot last;
    private int slotCount;

    boolean isEmpty() {
        return first == null;
    }

    int getSlotCount() {
        return slotCount;
    }

    @Nullable
    Slot peekFirst() {
        return first;
    }

    void addLast(Slot slot) {
        if (last == null) {
            first = slot;
        } else {
            last.next = slot;
        }
        last = slot;
        slotCount++;
    }

    Slot removeFirst() {
        return removeAfter(null);
    }

    /** Removes the slot that follows previous, or the first slot if previous is null. */
    Slot removeAfter(@Nullable Slot previous) {
        Slot removed = Objects.requireNonNull(previous == null ? first : previous.next);
        if (previous == null) {
            first = removed.next;
        } else {
            previous.next = removed.next;
        }
        if (removed == last) {
            last = previous;
        }
        removed.next = null;
        slotCount--;
        return removed;
    }
}
