package io.beacon.matching;

/**
 * Collects addresses and then reads them in one loop, so that their cache misses overlap. Java has no prefetch
 * instruction, so these are ordinary loads and every address must be readable.
 */
final class LineLoader {
    private final long[] addresses;
    private int addressCount;

    /** Consumes the loaded values, so that the compiler keeps the loads. */
    @SuppressWarnings("UnusedVariable")
    private int loadedValueSum;

    LineLoader(int maxAddressCount) {
        addresses = new long[maxAddressCount];
    }

    void addAddress(long address) {
        addresses[addressCount++] = address;
    }

    /** Reads and forgets the addresses. The loop has nothing but the loads, so that many are in flight. */
    void loadLines() {
        int sum = 0;
        for (int index = 0; index < addressCount; index++) {
            sum += NativeMemory.getInt(addresses[index]);
        }
        loadedValueSum += sum;
        addressCount = 0;
    }

    /** Reads every line of the tree nodes at the first nodeCount addresses of nodes. */
    void loadNodes(long[] nodes, int nodeCount) {
        int sum = 0;
        for (int index = 0; index < nodeCount; index++) {
            for (int offset = 0; offset < TreeNodes.NODE_LENGTH; offset += PageAllocator.LINE_LENGTH) {
                sum += NativeMemory.getInt(nodes[index] + offset);
            }
        }
        loadedValueSum += sum;
    }
}
