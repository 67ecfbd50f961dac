package io.beacon.gateway;

/**
 * Divides the slots of one resume among its chains. About half are shared equally at the start, so that every chain can advance.
 * The rest, and those that a chain no longer needs, go to the chains that need further requests.
 */
final class ReplayBudget {
    private final int initialSlotCount;

    /** Negative if there are more chains than slots, because each chain gets one. */
    private long freeSlotCount;

    ReplayBudget(int totalSlotCount, int chainCount) {
        initialSlotCount = Math.max(1, totalSlotCount / Math.max(1, 2 * chainCount - 1));
        freeSlotCount = totalSlotCount - (long) initialSlotCount * chainCount;
    }

    int getInitialSlotCount() {
        return initialSlotCount;
    }

    /** Returns the slots acquired, from 0 to maxSlotCount. */
    int acquireSlots(int maxSlotCount) {
        int slotCount = (int) Math.max(0, Math.min(maxSlotCount, freeSlotCount));
        freeSlotCount -= slotCount;
        return slotCount;
    }

    void releaseSlots(int slotCount) {
        freeSlotCount += slotCount;
    }
}
