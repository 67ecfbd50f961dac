package io.beacon.matching;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot layouts that this release reads and writes. A version covers the chunk layout, the fields of chunk 0, the layout of
 * every page and the hash functions. A pair is written in the oldest version that holds its state, and new state begins only at an
 * entry that earlier releases never wrote. So the previous release loads every pair whose journal it can replay.
 */
enum SnapshotVersion {
    /** Release 0.3.0. */
    VERSION_8(8, 8),

    /** Adds the fields of matching rules 4, and the registry's table of used pairs. */
    VERSION_9(9, 15),

    /** Adds the sum of the clock steps of matching rules 5. */
    VERSION_10(10, 15),

    /** Adds the optional fields of orders, and the pending continuations, of matching rules 6. */
    VERSION_11(11, 17);

    final int number;

    /** A snapshot has this many of the first tables of {@link PageStore}. The later ones are empty. */
    final int tableCount;

    SnapshotVersion(int number, int tableCount) {
        this.number = number;
        this.tableCount = tableCount;
    }

    static @Nullable SnapshotVersion findVersion(int number) {
        for (SnapshotVersion version : values()) {
            if (version.number == number) {
                return version;
            }
        }
        return null;
    }

    static List<Integer> listNumbers() {
        return Stream.of(values()).map(version -> version.number).toList();
    }

    boolean isAtLeast(SnapshotVersion other) {
        return number >= other.number;
    }
}
