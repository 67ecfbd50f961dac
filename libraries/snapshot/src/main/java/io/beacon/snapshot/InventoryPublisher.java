package io.beacon.snapshot;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.CheckpointInventoryEncoder;
import io.beacon.protocol.codec.InventoryCompleteEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.Environment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/** The server's side of {@link CheckpointInventories}. */
final class InventoryPublisher {
    /** Every partition watches, so the changes of this time share one write to each. */
    private static final long BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A watcher that is further behind is disconnected, and gets the whole inventory when it returns. */
    private static final long MAX_BACKLOG_BYTES = 1 << 20;

    /** maxQueuedBytes includes the whole inventory. */
    private record Watcher(int maxCountPerPair, long maxQueuedBytes) {}

    private final Environment environment;
    private final CheckpointDirectory directory;
    private final Map<Connection, Watcher> watchers = new LinkedHashMap<>();
    private final Set<Integer> changedPairIds = new TreeSet<>();
    private final MessageBuffer message = new MessageBuffer();

    InventoryPublisher(Environment environment, CheckpointDirectory directory) {
        this.environment = environment;
        this.directory = directory;
        directory.addChangeListener(this::onPairChange);
    }

    void addWatcher(Connection connection, int maxCountPerPair) {
        directory.listPairIds().forEach(pairId -> sendPair(connection, pairId, maxCountPerPair));
        message.beginMessage(new InventoryCompleteEncoder());
        connection.send(message.getBuffer(), message.getLength());
        watchers.put(connection, new Watcher(maxCountPerPair, connection.getQueuedBytes() + MAX_BACKLOG_BYTES));
    }

    void removeWatcher(Connection connection) {
        watchers.remove(connection);
    }

    private void onPairChange(int pairId) {
        if (!watchers.isEmpty() && changedPairIds.add(pairId) && changedPairIds.size() == 1) {
            environment.schedule(BATCH_NANOS, this::sendChanges);
        }
    }

    void sendChanges() {
        new LinkedHashMap<>(watchers).forEach((connection, watcher) -> {
            if (connection.getQueuedBytes() > watcher.maxQueuedBytes()) {
                connection.close();
            } else {
                changedPairIds.forEach(pairId -> sendPair(connection, pairId, watcher.maxCountPerPair()));
            }
        });
        changedPairIds.clear();
    }

    private void sendPair(Connection connection, int pairId, int maxCount) {
        List<CheckpointId> checkpoints = directory.listUsableCheckpoints(pairId);
        int count = Math.max(0, Math.min(maxCount, checkpoints.size()));
        CheckpointInventoryEncoder.CheckpointsEncoder group = message.beginMessage(new CheckpointInventoryEncoder())
                .pairId(pairId)
                .checkpointsCount(count);
        for (CheckpointId id : checkpoints.subList(checkpoints.size() - count, checkpoints.size())) {
            group.next().appliedSequence(id.appliedSequence()).outcomeSequence(id.outcomeSequence());
        }
        connection.send(message.getBuffer(), message.getLength());
    }
}
