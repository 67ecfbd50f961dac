package io.beacon.journal.replica;

import io.beacon.journal.replica.ReadServer.Read;
import io.beacon.journal.storage.PairLog;
import io.beacon.runtime.Connection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The readers that follow each log, and their waiting reads. It does work only for logs that change. Used on the replica's thread. */
final class LogWatches {
    private static final class Client {
        private final Int2ObjectHashMap<Watch> watchesByReaderId = new Int2ObjectHashMap<>();
        private List<Watch> changedWatches = new ArrayList<>();
    }

    static final class Watch {
        private final Client client;
        private final int readerId;
        private final WatchedLog watchedLog;
        private @Nullable Read waitingRead;
        private boolean changed;

        private Watch(Client client, int readerId, WatchedLog watchedLog) {
            this.client = client;
            this.readerId = readerId;
            this.watchedLog = watchedLog;
        }

        int getReaderId() {
            return readerId;
        }

        PairLog getLog() {
            return watchedLog.log;
        }
    }

    private final class WatchedLog {
        private final PairLog log;
        private final List<Watch> watches = new ArrayList<>(2);
        private boolean queued;

        WatchedLog(PairLog log) {
            this.log = log;
            log.setChangeListener(this::markChanged);
        }

        void markChanged() {
            if (!queued) {
                queued = true;
                changedLogs.add(this);
            }
        }
    }

    /** Bounds a connection's memory, and keeps its JournalChanges below the frame limit. */
    private static final int MAX_WATCH_COUNT = 1 << 19;

    private final Map<Connection, Client> clientsByConnection = new HashMap<>();
    private final Int2ObjectHashMap<WatchedLog> logsByPairId = new Int2ObjectHashMap<>();
    private final ArrayDeque<WatchedLog> changedLogs = new ArrayDeque<>();
    private final Consumer<Read> onCommitted;

    /** onCommitted receives each waiting read whose first entry has been committed. */
    LogWatches(Consumer<Read> onCommitted) {
        this.onCommitted = onCommitted;
    }

    /** Closes a connection that exceeds MAX_WATCH_COUNT. */
    void addWatch(Connection connection, int readerId, PairLog log) {
        removeWatch(connection, readerId);
        Client client = clientsByConnection.computeIfAbsent(connection, key -> new Client());
        if (client.watchesByReaderId.size() + client.changedWatches.size() >= MAX_WATCH_COUNT) {
            connection.close();
            return;
        }
        WatchedLog watchedLog = logsByPairId.computeIfAbsent(log.getPairId(), pairId -> new WatchedLog(log));
        Watch watch = new Watch(client, readerId, watchedLog);
        watchedLog.watches.add(watch);
        client.watchesByReaderId.put(readerId, watch);
    }

    void removeWatch(Connection connection, int readerId) {
        Client client = clientsByConnection.get(connection);
        Watch watch = client == null ? null : client.watchesByReaderId.remove(readerId);
        if (watch != null) {
            detachWatch(watch);
        }
    }

    void removeWatches(Connection connection) {
        Client client = clientsByConnection.remove(connection);
        if (client != null) {
            client.watchesByReaderId.values().forEach(this::detachWatch);
        }
    }

    /** Returns false if the read's reader does not watch its log. */
    boolean trySetWaitingRead(Read read) {
        Client client = clientsByConnection.get(read.connection());
        Watch watch = client == null ? null : client.watchesByReaderId.get((int) (read.requestId() >>> Integer.SIZE));
        if (watch == null || watch.getLog() != read.log()) {
            return false;
        }
        watch.waitingRead = read;
        return true;
    }

    void markAllChanged() {
        logsByPairId.values().forEach(WatchedLog::markChanged);
    }

    /** Passes the changes of the logs on to their watches and waiting reads. */
    void propagateChanges() {
        while (!changedLogs.isEmpty()) {
            WatchedLog watchedLog = changedLogs.remove();
            watchedLog.queued = false;
            for (int index = 0; index < watchedLog.watches.size(); index++) {
                propagateChange(watchedLog.watches.get(index));
            }
        }
    }

    /** Returns the connection's watches whose log has changed since the previous call. */
    List<Watch> removeChangedWatches(Connection connection) {
        propagateChanges();
        Client client = clientsByConnection.get(connection);
        if (client == null || client.changedWatches.isEmpty()) {
            return List.of();
        }
        List<Watch> changedWatches = client.changedWatches;
        client.changedWatches = new ArrayList<>();
        changedWatches.forEach(watch -> watch.changed = false);
        return changedWatches;
    }

    private void propagateChange(Watch watch) {
        if (!watch.changed) {
            watch.changed = true;
            watch.client.changedWatches.add(watch);
        }
        Read read = watch.waitingRead;
        if (read != null && read.isCommitted()) {
            watch.waitingRead = null;
            onCommitted.accept(read);
        }
    }

    private void detachWatch(Watch watch) {
        watch.watchedLog.watches.remove(watch);
        if (watch.watchedLog.watches.isEmpty()) {
            watch.getLog().setChangeListener(null);
            logsByPairId.remove(watch.getLog().getPairId());
        }
    }
}
