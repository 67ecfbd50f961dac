package io.beacon.coordinator.catalog;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.CatalogChange;
import java.util.Map;
import java.util.TreeMap;

/**
 * The catalog version of the last command of each type for each account or pair. {@link CatalogImport} consults it, so that it
 * undoes no later command, including one that changed no state. Only the catalog's log stores it, and nothing is evicted.
 */
public record CommandHistory(Map<CommandType, Map<Integer, Long>> versionsByTypeAndId) {
    public enum CommandType {
        ENABLE_ACCOUNT,
        /** {@code pair add}, or a resume of release 0.2.0. Later resumes have a status revision in the catalog. */
        OPEN_PAIR,
        CHANGE_PAIR_SETTINGS
    }

    /** targetId is an accountId or a pairId. */
    public record Command(CommandType type, int targetId) {}

    static CommandHistory createEmpty() {
        return new CommandHistory(new TreeMap<>());
    }

    /** Returns 0 if the log has no such command. */
    long getLastVersion(CommandType type, int targetId) {
        return versionsByTypeAndId.getOrDefault(type, Map.of()).getOrDefault(targetId, 0L);
    }

    void recordCommand(Command command, long version) {
        versionsByTypeAndId
                .computeIfAbsent(command.type(), type -> new TreeMap<>())
                .put(command.targetId(), version);
    }

    /** Records the commands that change implies, because the documents of releases 0.2.0 and 0.3.0 name none. */
    void recordImpliedCommands(Catalog base, CatalogChange change, Catalog result) {
        change.enabledAccountIds().stream()
                .filter(accountId -> !change.disabledAccountIds().contains(accountId))
                .forEach(accountId ->
                        recordCommand(new Command(CommandType.ENABLE_ACCOUNT, accountId), change.version()));
        if (change.tradingStatusesByPairId() != null) {
            base.tradingStatusesByPairId().keySet().stream()
                    .filter(pairId -> !result.tradingStatusesByPairId().containsKey(pairId)
                            && result.getStatusRevision(pairId) == 0)
                    .forEach(pairId -> recordCommand(new Command(CommandType.OPEN_PAIR, pairId), change.version()));
        }
    }
}
