package io.beacon.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The lower versions that a catalog does not descend from. A leader may have read the log from old disks, so it skips the
 * versions between the last that it read and the first that it appends. A copy with such a version comes from lost entries.
 *
 * @param gaps the newest MAX_GAP_COUNT, in ascending order
 */
public record SkippedVersions(List<Gap> gaps) {
    public static final SkippedVersions EMPTY = new SkippedVersions(List.of());

    private static final int MAX_GAP_COUNT = 256;

    /** Both bounds are exclusive. */
    public record Gap(long after, long before) {}

    public boolean containsVersion(long version) {
        return gaps.stream().anyMatch(gap -> gap.after() < version && version < gap.before());
    }

    public SkippedVersions withGap(long after, long before) {
        return createBounded(appendGap(after, before));
    }

    /** Returns the skipped versions of a catalog that descends from both first and second, and has the higher one's version. */
    public static SkippedVersions computeIntersection(Catalog first, Catalog second) {
        List<Gap> secondGaps = second.skippedVersions().appendGap(second.version(), Long.MAX_VALUE);
        List<Gap> overlaps = new ArrayList<>();
        for (Gap gap : first.skippedVersions().appendGap(first.version(), Long.MAX_VALUE)) {
            secondGaps.stream()
                    .map(other -> new Gap(Math.max(gap.after(), other.after()), Math.min(gap.before(), other.before())))
                    .filter(overlap -> overlap.after() < overlap.before() && overlap.before() < Long.MAX_VALUE)
                    .forEach(overlaps::add);
        }
        return createBounded(overlaps);
    }

    private List<Gap> appendGap(long after, long before) {
        return Stream.concat(gaps.stream(), Stream.of(new Gap(after, before))).toList();
    }

    private static SkippedVersions createBounded(List<Gap> gaps) {
        return new SkippedVersions(List.copyOf(gaps.subList(Math.max(0, gaps.size() - MAX_GAP_COUNT), gaps.size())));
    }
}
