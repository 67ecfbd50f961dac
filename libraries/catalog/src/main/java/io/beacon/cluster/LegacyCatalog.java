package io.beacon.cluster;

import java.util.List;

/** The catalog as release 0.1.0 stored it, in ZooKeeper and in version 1 of the file .catalog. */
public record LegacyCatalog(
        long version,
        List<Member> members,
        List<PairDefinition> pairs,
        int feedCopyCount,
        List<Integer> revokedSessionIds,
        List<Integer> disabledAccountIds,
        int sessionIdLimit) {
    public Catalog convertToCatalog() {
        return new Catalog(version, members, pairs, feedCopyCount, revokedSessionIds, disabledAccountIds)
                .withKeys(KeyState.EMPTY.withSessionIdLimit(sessionIdLimit));
    }
}
