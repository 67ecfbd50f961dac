package io.beacon.feed;

import io.beacon.feed.statistics.SharedStatistics;
import io.beacon.feed.statistics.StatisticsFile;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import io.beacon.runtime.disk.Disk;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the trade statistics of all streams current, and stores them. It visits only the streams that have changed. Used on the environment's thread. */
final class StatisticsService {
    private static final Logger LOG = LoggerFactory.getLogger(StatisticsService.class);
    private static final long UPDATE_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final long STORE_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final int MAX_LOADING_COUNT = 32;

    private final Environment environment;
    private final StreamServices services;
    private final FeedSettings settings;
    private final SharedStatistics shared;
    private final Worker worker;
    private final Disk disk;
    private final Int2ObjectHashMap<StatisticsReader> readersByPairId = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<StatisticsFile.Row> storedRowsByPairId = new Int2ObjectHashMap<>();
    private final Set<PairStream> changedStreams = new LinkedHashSet<>();
    private final Set<StatisticsReader> queuedReaders = new LinkedHashSet<>();
    private final List<StatisticsReader> loadingReaders = new ArrayList<>();
    private boolean opened;
    private boolean storing;
    private boolean hasUnstoredChanges;

    StatisticsService(StreamServices services, FeedSettings settings, SharedStatistics shared) {
        this.services = services;
        this.settings = settings;
        this.shared = shared;
        environment = services.environment();
        disk = environment.getDisk();
        worker = environment.createWorker("statistics");
        List<StatisticsFile.Row> rows = new ArrayList<>();
        worker.submit(() -> rows.addAll(StatisticsFile.readRows(disk, SegmentFiles.DIRECTORY)), failure -> {
            if (failure != null) {
                LOG.warn("cannot read the stored trade statistics, recomputing them: {}", failure.getMessage());
            }
            rows.forEach(row -> storedRowsByPairId.put(row.pairId(), row));
            opened = true;
        });
        environment.scheduleRepeating(UPDATE_NANOS, this::updateStatistics);
        environment.scheduleRepeating(STORE_NANOS, this::storeStatistics);
    }

    /** Call it for a new stream, a new outcome, and a change of {@link PairStream#isHealthy}. */
    void onStreamChange(PairStream stream) {
        changedStreams.add(stream);
    }

    void discardStatistics(int pairId) {
        StatisticsReader reader = readersByPairId.get(pairId);
        if (reader != null) {
            reader.discardStatistics();
            shared.discardStatistics(pairId);
        }
    }

    /** Continues the readers that need more than the blocks in memory. Returns true if one has more work. */
    boolean poll() {
        while (loadingReaders.size() < MAX_LOADING_COUNT && !queuedReaders.isEmpty()) {
            StatisticsReader reader = queuedReaders.iterator().next();
            queuedReaders.remove(reader);
            loadingReaders.add(reader);
        }
        boolean hasMore = false;
        for (int index = loadingReaders.size() - 1; index >= 0; index--) {
            StatisticsReader.Progress progress = runStep(loadingReaders.get(index), true);
            hasMore |= progress != StatisticsReader.Progress.WAITING;
            if (progress == StatisticsReader.Progress.IDLE) {
                changedStreams.add(loadingReaders.remove(index).stream);
            }
        }
        return hasMore;
    }

    private void updateStatistics() {
        if (!opened) {
            return;
        }
        shared.takeRequests(pairId -> {
            StatisticsReader reader = readersByPairId.get(pairId);
            if (reader != null) {
                reader.recordRequest();
                changedStreams.add(reader.stream);
            }
        });
        changedStreams.removeIf(this::updateStream);
        shared.recordHeartbeat(environment.getMonotonicNanos());
    }

    /** Returns whether the stream needs no visit before its next change. */
    private boolean updateStream(PairStream stream) {
        StatisticsReader reader = readersByPairId.computeIfAbsent(
                stream.getPair().pairId(),
                (int pairId) -> new StatisticsReader(
                        stream, services, settings.regenerationReadAheadCount(), storedRowsByPairId.remove(pairId)));
        if (runStep(reader, false) != StatisticsReader.Progress.IDLE && !loadingReaders.contains(reader)) {
            queuedReaders.add(reader);
        }
        return stream.isHealthy() && stream.isCurrent() && !stream.isLagging();
    }

    private StatisticsReader.Progress runStep(StatisticsReader reader, boolean mayLoad) {
        long previousCursor = reader.getCursor();
        StatisticsReader.Progress progress = reader.runStep(mayLoad);
        hasUnstoredChanges |= reader.getCursor() != previousCursor;
        shared.setStatistics(reader.stream.getPair().pairId(), reader.findCurrentStatistics(), reader.getCursor());
        return progress;
    }

    private void storeStatistics() {
        if (!hasUnstoredChanges || storing) {
            return;
        }
        List<StatisticsFile.Row> rows = readersByPairId.values().stream()
                .map(StatisticsReader::createRow)
                .filter(row -> row.entry().sequence() > 0)
                .toList();
        hasUnstoredChanges = false;
        storing = true;
        worker.submit(() -> StatisticsFile.writeRows(disk, SegmentFiles.DIRECTORY, rows), failure -> {
            storing = false;
            if (failure != null) {
                hasUnstoredChanges = true;
                LOG.warn("cannot store the trade statistics: {}", failure.getMessage());
            }
        });
    }
}
