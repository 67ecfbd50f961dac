package io.beacon.cluster;

import java.lang.module.ModuleDescriptor;
import java.util.Comparator;

/** A build of Beacon, and the feature levels at which it runs. Every node reports its own to the coordinators. */
public record Release(String version, int oldestFeatureLevel, int newestFeatureLevel) {
    public static final Release CURRENT = new Release("0.6.0", Feature.OLDEST_RUNNING_LEVEL, Feature.NEWEST_LEVEL);

    /** Sorts the oldest release first. */
    public static final Comparator<Release> AGE_ORDER = Comparator.comparingInt(Release::newestFeatureLevel)
            .thenComparing(release -> ModuleDescriptor.Version.parse(release.version()));

    public boolean supportsLevel(int featureLevel) {
        return featureLevel >= oldestFeatureLevel && featureLevel <= newestFeatureLevel;
    }
}
