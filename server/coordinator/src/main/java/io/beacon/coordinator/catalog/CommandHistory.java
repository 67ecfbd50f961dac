package io.beacon.coordinator.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.CatalogChange;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.PairSettings;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The catalog version of the last command of each type for each account or pair. {@link CatalogImport} consults it, so that it
 * undoes no later command, including one that changed no state. Only the catalog's log stores it. The oldest enables and
 * replaced values are evicted, so an import from before them disables that account again.
 *
 * @param settingVersionsByTarget for "PAIR_ID KEY" the last command for that setting, and for "PAIR_ID KEY=VALUE" the change that last
 *     replaced that value
 */
public record CommandHistory(
        Map<CommandType, Map<Integer, Long>> versionsByTypeAndId, Map<String, Long> settingVersionsByTarget) {
    public enum CommandType {
        ENABLE_ACCOUNT,
        /** {@code pair add}, or a resume of release 0.2.0. Later resumes have a status revision in the catalog. */
        OPEN_PAIR,
        CHANGE_PAIR_SETTINGS
    }

    /** targetId is an accountId or a pairId. Only CHANGE_PAIR_SETTINGS has settingKeys. */
    public record Command(
            CommandType type,
            int targetId,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> settingKeys) {
        public Command {
            settingKeys = Objects.requireNonNullElse(settingKeys, List.of());
        }

        public Command(CommandType type, int targetId) {
            this(type, targetId, List.of());
        }
    }

    /** Of enables, and of replaced values. The number of pairs bounds the other records. */
    static final int MAX_RECORD_COUNT = 100_000;

    /** Exceeds the number of settings of all pairs. */
    private static final int MAX_SETTING_COUNT = 16 * Catalog.MAX_PAIR_COUNT;

    static CommandHistory createEmpty() {
        return new CommandHistory(new TreeMap<>(), new TreeMap<>());
    }

    /** Returns 0 if the log has no such command. */
    long getLastVersion(CommandType type, int targetId) {
        return versionsByTypeAndId.getOrDefault(type, Map.of()).getOrDefault(targetId, 0L);
    }

    /** Returns whether the log has a command for the setting, or a replacement of copyValue, that copy lacks. */
    boolean isSettingOverridden(Catalog copy, int pairId, String key, long copyValue) {
        String target = formatSettingTarget(pairId, key);
        return !copy.includesVersion(settingVersionsByTarget.getOrDefault(target, 0L))
                || !copy.includesVersion(settingVersionsByTarget.getOrDefault(target + "=" + copyValue, 0L));
    }

    void recordCommand(Command command, long version) {
        command.settingKeys()
                .forEach(key -> settingVersionsByTarget.put(formatSettingTarget(command.targetId(), key), version));
        Map<Integer, Long> versionsById = versionsByTypeAndId.computeIfAbsent(command.type(), type -> new TreeMap<>());
        versionsById.put(command.targetId(), version);
        if (versionsById.size() > MAX_RECORD_COUNT) {
            evictOlderHalf(versionsById, targetId -> true);
        }
        if (settingVersionsByTarget.size() > MAX_SETTING_COUNT + MAX_RECORD_COUNT) {
            evictOlderHalf(settingVersionsByTarget, target -> target.contains("="));
        }
    }

    private static <K> void evictOlderHalf(Map<K, Long> versionsByKey, Predicate<K> isEvictable) {
        List<K> keys = versionsByKey.keySet().stream()
                .filter(isEvictable)
                .sorted(Comparator.comparing(versionsByKey::get))
                .toList();
        keys.subList(0, keys.size() / 2).forEach(versionsByKey::remove);
    }

    /** Records the commands that change implies, because the documents of releases 0.2.0 and 0.3.0 name none. */
    void recordImpliedCommands(Catalog base, CatalogChange change, Catalog result) {
        change.enabledAccountIds().stream()
                .filter(accountId -> !change.disabledAccountIds().contains(accountId))
                .forEach(accountId ->
                        recordCommand(new Command(CommandType.ENABLE_ACCOUNT, accountId), change.version()));
        recordReplacedSettings(base, change);
        if (change.tradingStatusesByPairId() != null) {
            base.tradingStatusesByPairId().keySet().stream()
                    .filter(pairId -> !result.tradingStatusesByPairId().containsKey(pairId)
                            && result.getStatusRevision(pairId) == 0)
                    .forEach(pairId -> recordCommand(new Command(CommandType.OPEN_PAIR, pairId), change.version()));
        }
    }

    private void recordReplacedSettings(Catalog base, CatalogChange change) {
        for (PairDefinition pair : change.pairs()) {
            PairDefinition previous = base.findPair(pair.pairId());
            if (previous != null && previous.rules().revision() != pair.rules().revision()) {
                Map<String, Long> replacedValues =
                        PairSettings.copyFromPair(previous).convertToMap();
                PairSettings.copyFromPair(pair).convertToMap().forEach(replacedValues::remove);
                replacedValues.forEach((key, value) -> settingVersionsByTarget.put(
                        formatSettingTarget(pair.pairId(), key) + "=" + value, change.version()));
            }
        }
    }

    private static String formatSettingTarget(int pairId, String key) {
        return pairId + " " + key;
    }
}
