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

    public static String formatSettingsTarget(PairDefinition pair) {
        return formatPairTarget(pair) + " settings";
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
        long maxEvictedVersion = otherVersions.size() < MAX_TARGET_COUNT ? 0 : Collections.min(otherVersions.values());
        return catalog.commandVersionsByTarget().entrySet().stream()
                .filter(entry -> entry.getValue() > otherVersions.getOrDefault(entry.getKey(), maxEvictedVersion))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }
}
