package io.beacon.cli;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.coordinator.catalog.CatalogLog;
import io.beacon.node.LiveCatalog;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Gives a restored replica the catalog of its backup. If group 0 is restored from an older backup, the leader imports that copy, and
 * continues above the identifiers that the replica's logs use.
 */
final class RestoredCatalogCopy {
    private RestoredCatalogCopy() {}

    /**
     * Stores nothing if stored has recorded no restore, because the next lost range then covers its session identifiers. A separate
     * copy or a moved cluster gets none either, because its replica would link with the members of stored.
     *
     * @param stored the backup's catalog, or {@link Catalog#EMPTY} if this machine lacks that part of the backup
     * @param restored has the cluster file's members and the clusterId of the restored cluster
     */
    static void storeCopy(Catalog stored, Catalog restored, Member replica, Path dataDirectory) throws IOException {
        if (replica.index() / Catalog.JOURNAL_GROUP_SIZE != CatalogLog.JOURNAL_GROUP
                && !stored.keys().lostRanges().isEmpty()
                && stored.clusterId().equals(restored.clusterId())
                && stored.members().containsAll(restored.members())) {
            LiveCatalog.storeCopyIfAbsent(dataDirectory, stored);
        }
    }
}
