package io.beacon.client;

/** The pair and the caller's tag of each command without a result, oldest first, with consecutive request sequences. */
final class UnresolvedCommands {
    private static final int INITIAL_CAPACITY = 8;

    private int[] pairIds = new int[INITIAL_CAPACITY];
    private long[] tags = new long[INITIAL_CAPACITY];
    private long firstRequestSequence;
    private int count;

    int getCount() {
        return count;
    }

    long getFirstRequestSequence() {
        return firstRequestSequence;
    }

    /** Starts the numbering of a new login. The queue is empty. */
    void restartAt(long requestSequence) {
        firstRequestSequence = requestSequence;
    }

    /** Returns the command's request sequence. */
    long addCommand(int pairId, long tag) {
        if (count == tags.length) {
            doubleCapacity();
        }
        int slot = getSlot(count);
        pairIds[slot] = pairId;
        tags[slot] = tag;
        return firstRequestSequence + count++;
    }

    int getPairId(int index) {
        return pairIds[getSlot(index)];
    }

    /** Returns the removed command's tag. */
    long removeFirst() {
        long tag = tags[getSlot(0)];
        firstRequestSequence++;
        count--;
        return tag;
    }

    private int getSlot(int index) {
        return (int) (firstRequestSequence + index) & (tags.length - 1);
    }

    private void doubleCapacity() {
        int[] newPairIds = new int[2 * count];
        long[] newTags = new long[2 * count];
        for (int index = 0; index < count; index++) {
            int newSlot = (int) (firstRequestSequence + index) & (newTags.length - 1);
            newPairIds[newSlot] = pairIds[getSlot(index)];
            newTags[newSlot] = tags[getSlot(index)];
        }
        pairIds = newPairIds;
        tags = newTags;
    }
}
