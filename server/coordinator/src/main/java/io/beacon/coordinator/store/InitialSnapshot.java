package io.beacon.coordinator.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.stream.Stream;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnLog.FileTxnIterator;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.TxnHeader;

/**
 * ZooKeeper syncs its log but not its own snapshots, and does not start without a valid one. Until a second snapshot
 * exists, power loss can therefore disable a member permanently. The first snapshot is the empty tree by definition, so
 * it can be written again if the log holds every transaction since.
 */
final class InitialSnapshot {

    private InitialSnapshot() {}

    /** Rewrites snapshot.0 if no snapshot is valid, and throws if the transaction log has a gap then. */
    static void restoreSnapshot(QuorumPeerConfig config) throws IOException {
        Path directory = config.getDataDir().toPath().resolve(FileTxnSnapLog.version + FileTxnSnapLog.VERSION);
        Path snapshot = directory.resolve(Util.makeSnapshotName(0));
        FileSnap snapshots = new FileSnap(directory.toFile());
        if (!Files.exists(snapshot) || hasValidSnapshot(snapshots)) {
            return;
        }
        if (config.isDistributed() && hasLogGap(directory)) {
            // ZooKeeper itself would start with an empty tree if the log is empty.
            throw new IOException(
                    "No snapshot found that is valid, and the transaction log has a gap: directory=" + directory);
        }
        // ZooKeeper's own write deletes the previous file if the disk is full.
        Path temporary = directory.resolve("initial-snapshot.tmp");
        snapshots.serialize(new DataTree(), new HashMap<>(), temporary.toFile(), false);
        Files.move(temporary, snapshot, StandardCopyOption.ATOMIC_MOVE);
    }

    private static boolean hasValidSnapshot(FileSnap snapshots) {
        try {
            return snapshots.deserialize(new DataTree(), new HashMap<>()) >= 0;
        } catch (IOException e) {
            return false;
        }
    }

    /**
     * A follower does not log the transactions that it receives in the leader's snapshot. The zxids show a gap within an
     * epoch, and the tree digests show missing writes at the end of one. A gap at the end of the log precedes a
     * snapshot, whose name has its zxid.
     */
    private static boolean hasLogGap(Path directory) throws IOException {
        DataTree tree = new DataTree();
        try (FileTxnIterator log = new FileTxnIterator(directory.toFile(), 0)) {
            for (boolean hasTransaction = log.getHeader() != null; hasTransaction; hasTransaction = log.next()) {
                TxnHeader header = log.getHeader();
                long zxid = header.getZxid();
                if (zxid > tree.lastProcessedZxid + 1 && ZxidUtils.getCounterFromZxid(zxid) > 1) {
                    return true;
                }
                tree.processTxn(header, log.getTxn());
                if (!tree.compareDigest(header, log.getTxn(), log.getDigest())) {
                    return true;
                }
            }
        }
        try (Stream<Path> files = Files.list(directory)) {
            return files.anyMatch(
                    file -> Util.getZxidFromName(file.getFileName().toString(), FileSnap.SNAPSHOT_FILE_PREFIX)
                            > tree.lastProcessedZxid);
        }
    }
}
