package io.beacon.cluster;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.beacon.protocol.codec.TradingStatus;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The difference between two versions of the catalog, as the catalog's log stores it and nodes receive it. A null
 * component is unchanged. No change removes a pair or a revocation.
 *
 * @param pairs the added and the changed pairs
 * @param feedIndexesByPairId the added and the changed assignments
 * @param revokedSessionIds the added revocations
 * @param keys is null if at most its sessionIdLimit and accessRevision have changed
 * @param enabledAccountIds also has each account that is disabled again with a new version
 * @param disableVersions one for each of disabledAccountIds; release 0.3.0 wrote none
 */
public record CatalogChange(
        long baseVersion,
        long version,
        @Nullable List<Member> members,
        List<PairDefinition> pairs,
        int feedCopyCount,
        Map<Integer, List<Integer>> feedIndexesByPairId,
        List<Integer> revokedSessionIds,
        List<Integer> disabledAccountIds,
        List<Integer> enabledAccountIds,
        int sessionIdLimit,
        long accessRevision,
        @Nullable KeyState keys,
        @Nullable MemberChanges memberChanges,
        @Nullable Map<Integer, TradingStatus> tradingStatusesByPairId,
        @Nullable String clusterId,
        @Nullable SkippedVersions skippedVersions,
        @Nullable Map<Integer, Long> statusRevisionsByPairId,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Long> disableVersions,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int minNewPairId,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean loginsSuspended,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer featureLevel,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long creationMillis,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Zones zones) {

    public CatalogChange {
        disableVersions = requireNonNullElse(disableVersions, Collections.nCopies(disabledAccountIds.size(), version));
    }

    public static CatalogChange computeChange(Catalog base, Catalog target) {
        Map<Integer, List<Integer>> assignments = new TreeMap<>(target.feedIndexesByPairId());
        base.feedIndexesByPairId().forEach(assignments::remove);
        List<DisabledAccount> disabled = subtractDisables(target, base);
        List<DisabledAccount> enabled = subtractDisables(base, target);
        boolean loginsSuspended = target.keys().loginsSuspended();
        int sessionIdLimit = target.keys().sessionIdLimit();
        long accessRevision = target.keys().accessRevision();
        return new CatalogChange(
                base.version(),
                target.version(),
                base.members().equals(target.members()) ? null : target.members(),
                subtractList(target.pairs(), base.pairs()),
                target.feedCopyCount(),
                assignments,
                subtractRevocations(target, base),
                disabled.stream().map(DisabledAccount::accountId).toList(),
                enabled.stream().map(DisabledAccount::accountId).toList(),
                sessionIdLimit,
                accessRevision,
                base.keys()
                                .withSessionIdLimit(sessionIdLimit)
                                .withAccessRevision(accessRevision)
                                .withLoginsSuspended(loginsSuspended)
                                .equals(target.keys())
                        ? null
                        : target.keys(),
                base.memberChanges().equals(target.memberChanges()) ? null : target.memberChanges(),
                base.tradingStatusesByPairId().equals(target.tradingStatusesByPairId())
                        ? null
                        : target.tradingStatusesByPairId(),
                base.clusterId().equals(target.clusterId()) ? null : target.clusterId(),
                base.skippedVersions().equals(target.skippedVersions()) ? null : target.skippedVersions(),
                base.statusRevisionsByPairId().equals(target.statusRevisionsByPairId())
                        ? null
                        : target.statusRevisionsByPairId(),
                disabled.stream().map(DisabledAccount::version).toList(),
                target.minNewPairId(),
                loginsSuspended,
                base.featureLevel() == target.featureLevel() ? null : target.featureLevel(),
                base.creationMillis() == target.creationMillis() ? null : target.creationMillis(),
                base.zones().equals(target.zones()) ? null : target.zones());
    }

    public Catalog applyTo(Catalog base) {
        if (base.version() != baseVersion) {
            throw new IllegalArgumentException("the change applies to another catalog: expectedVersion=" + baseVersion
                    + ", actualVersion=" + base.version());
        }
        // Event loops apply each change, and compare shared components in constant time.
        Map<Integer, List<Integer>> assignments = base.feedIndexesByPairId();
        if (!feedIndexesByPairId.isEmpty()) {
            assignments = new TreeMap<>(assignments);
            assignments.putAll(feedIndexesByPairId);
        }
        Catalog result = new Catalog(
                version,
                requireNonNullElse(members, base.members()),
                IndexedPairs.indexPairs(base.pairs()).mergePairs(pairs),
                feedCopyCount,
                assignments,
                base.addRevokedSessions(revokedSessionIds).revokedSessionIds(),
                base.disabledAccountIds(),
                requireNonNullElse(keys, base.keys())
                        .withSessionIdLimit(sessionIdLimit)
                        .withAccessRevision(accessRevision)
                        .withLoginsSuspended(loginsSuspended),
                requireNonNullElse(memberChanges, base.memberChanges()),
                requireNonNullElse(tradingStatusesByPairId, base.tradingStatusesByPairId()),
                requireNonNullElse(clusterId, base.clusterId()),
                requireNonNullElse(skippedVersions, base.skippedVersions()),
                requireNonNullElse(statusRevisionsByPairId, base.statusRevisionsByPairId()),
                base.disableVersions(),
                minNewPairId,
                requireNonNullElse(featureLevel, base.featureLevel()),
                requireNonNullElse(creationMillis, base.creationMillis()),
                requireNonNullElse(zones, base.zones()));
        return enabledAccountIds.isEmpty() && disabledAccountIds.isEmpty() ? result : applyAccountChanges(result);
    }

    private Catalog applyAccountChanges(Catalog catalog) {
        Set<Integer> enabled = new HashSet<>(enabledAccountIds);
        return catalog.withAccountDisables(Stream.concat(
                        catalog.listDisabledAccounts().stream()
                                .filter(account -> !enabled.contains(account.accountId())),
                        DisabledAccount.zipLists(disabledAccountIds, disableVersions).stream())
                .toList());
    }

    private static <T> List<T> subtractList(List<T> elements, List<T> excluded) {
        if (elements.size() >= excluded.size()
                && elements.subList(0, excluded.size()).equals(excluded)) {
            return List.copyOf(elements.subList(excluded.size(), elements.size()));
        }
        Set<T> excludedSet = new HashSet<>(excluded);
        return elements.stream()
                .filter(element -> !excludedSet.contains(element))
                .toList();
    }

    private static List<Integer> subtractRevocations(Catalog catalog, Catalog excluded) {
        return catalog.revokedSessionIds().equals(excluded.revokedSessionIds())
                ? List.of()
                : SortedIds.sortIds(catalog.revokedSessionIds().stream()
                        .filter(sessionId -> !excluded.revokedSessionIds().contains(sessionId))
                        .mapToInt(Integer::intValue));
    }

    private static List<DisabledAccount> subtractDisables(Catalog catalog, Catalog excluded) {
        SortedIds excludedIds = SortedIds.sortIds(excluded.disabledAccountIds());
        if (excludedIds.equals(catalog.disabledAccountIds())
                && excluded.disableVersions().equals(catalog.disableVersions())) {
            return List.of();
        }
        return catalog.listDisabledAccounts().stream()
                .filter(account -> {
                    int index = excludedIds.findIndex(account.accountId());
                    return index < 0 || excluded.disableVersions().get(index) != account.version();
                })
                .toList();
    }
}
