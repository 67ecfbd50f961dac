package io.beacon.cluster;

import io.beacon.protocol.codec.TradingStatus;
import java.util.List;
import java.util.Map;

/** A mutable copy of a catalog's components, so that a method names only those that it changes. */
final class CatalogDraft {
    long version;
    List<Member> members;
    List<PairDefinition> pairs;
    int feedCopyCount;
    Map<Integer, List<Integer>> feedIndexesByPairId;
    List<Integer> revokedSessionIds;
    List<Integer> disabledAccountIds;
    KeyState keys;
    MemberChanges memberChanges;
    Map<Integer, TradingStatus> tradingStatusesByPairId;
    String clusterId;
    SkippedVersions skippedVersions;
    Map<Integer, Long> statusRevisionsByPairId;
    List<Long> disableVersions;
    int minNewPairId;

    int featureLevel;
    long creationMillis;
    Zones zones;

    CatalogDraft(Catalog source) {
        version = source.version();
        members = source.members();
        pairs = source.pairs();
        feedCopyCount = source.feedCopyCount();
        feedIndexesByPairId = source.feedIndexesByPairId();
        revokedSessionIds = source.revokedSessionIds();
        disabledAccountIds = source.disabledAccountIds();
        keys = source.keys();
        memberChanges = source.memberChanges();
        tradingStatusesByPairId = source.tradingStatusesByPairId();
        clusterId = source.clusterId();
        skippedVersions = source.skippedVersions();
        statusRevisionsByPairId = source.statusRevisionsByPairId();
        disableVersions = source.disableVersions();
        minNewPairId = source.minNewPairId();
        featureLevel = source.featureLevel();
        creationMillis = source.creationMillis();
        zones = source.zones();
    }

    Catalog buildCatalog() {
        return new Catalog(
                version,
                members,
                pairs,
                feedCopyCount,
                feedIndexesByPairId,
                revokedSessionIds,
                disabledAccountIds,
                keys,
                memberChanges,
                tradingStatusesByPairId,
                clusterId,
                skippedVersions,
                statusRevisionsByPairId,
                disableVersions,
                minNewPairId,
                featureLevel,
                creationMillis,
                zones);
    }
}
