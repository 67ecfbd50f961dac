package io.beacon.cluster;

import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Operations on {@link Catalog#commandVersionsByTarget}. They order the commands of two diverged catalogs, including a
 * command that changed no state.
 */
public final class CommandVersions {
    public static final int MAX_TARGET_COUNT = 1_024;

    private CommandVersions() {}

    public static String formatAccountTarget(int accountId) {
        return "account " + accountId;
    }

    /** Returns the target of the command that adds pair. Its pairId may differ between two catalogs. */
    public static String formatPairTarget(PairDefinition pair) {
        return "pair " + pair.symbol().toUpperCase(Locale.ROOT);
    }

    public static String formatSettingTarget(PairDefinition pair, String settingKey) {
        return formatPairTarget(pair) + " " + settingKey;
    }

    public static String formatMemberTarget(Member member) {
        return member.role().getLabel() + " " + member.host() + ":" + member.port();
    }

    /** Returns the higher version of each target, for the MAX_TARGET_COUNT targets with the highest versions. */
    public static Map<String, Long> mergeVersions(Map<String, Long> first, Map<String, Long> second) {
        if (second.isEmpty()) {
            return first;
        }
        Map<String, Long> merged = new TreeMap<>(first);
        second.forEach((target, version) -> merged.merge(target, version, Math::max));
        while (merged.size() > MAX_TARGET_COUNT) {
            merged.remove(Collections.min(merged.entrySet(), Map.Entry.comparingByValue())
                    .getKey());
        }
        return merged;
    }

    /** Returns the targets whose last command in catalog is later than any that other has, or may have evicted. */
    public static Set<String> findLaterTargets(Catalog catalog, Catalog other) {
        Map<String, Long> otherVersions = other.commandVersionsByTarget();
        long maxEvictedVersion = computeMaxEvictedVersion(other);
        return catalog.commandVersionsByTarget().entrySet().stream()
                .filter(entry -> entry.getValue() > otherVersions.getOrDefault(entry.getKey(), maxEvictedVersion))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    /** Returns a bound of the versions that catalog may have evicted. One with more than MAX_TARGET_COUNT was completed from its log. */
    public static long computeMaxEvictedVersion(Catalog catalog) {
        Map<String, Long> versions = catalog.commandVersionsByTarget();
        return versions.size() == MAX_TARGET_COUNT ? Collections.min(versions.values()) : 0;
    }

    /** Returns the MAX_TARGET_COUNT targets with the highest versions. */
    public static Map<String, Long> selectNewestVersions(Map<String, Long> versions) {
        return versions.entrySet().stream()
                .sorted(Collections.reverseOrder(Map.Entry.comparingByValue()))
                .limit(MAX_TARGET_COUNT)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::max, TreeMap::new));
    }
}
