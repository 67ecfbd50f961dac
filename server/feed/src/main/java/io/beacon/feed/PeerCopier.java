package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.runtime.Environment;
import io.beacon.runtime.RunClock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Copies missing outcomes from the pair's other feeds, which costs no checkpoint and no replay. A copy is stored only if the
 * journal has the last entry of the feed that sent it, so it never comes from a discarded history. Used on the environment's thread.
 */
final class PeerCopier {
    /** A copy stays within one aligned window, so that forward and backward readers share it. */
    static final int WINDOW_OUTCOME_COUNT = 2048;

    private static final int MAX_COPY_COUNT = 256;
    private static final int MAX_PENDING_OUTCOME_COUNT = 32 * WINDOW_OUTCOME_COUNT;
    private static final int COPY_TIMEOUT_MILLIS = 1000;
    private static final long UNAVAILABLE_RANGE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record Window(int pairId, long index) {}

    private final RunClock clock;
    private final OutcomeStore store;
    private final FeedResources resources;
    private final Map<Window, Copy> copies = new LinkedHashMap<>();

    /** For each pair, the first and last sequences of the disjoint ranges that no other feed delivered lately. */
    private final Int2ObjectHashMap<TreeMap<Long, Long>> unavailableRangesByPairId = new Int2ObjectHashMap<>();

    private long pendingOutcomeCount;

    PeerCopier(Environment environment, RunClock clock, OutcomeStore store, FeedResources resources) {
        this.clock = clock;
        this.store = store;
        this.resources = resources;
        environment.scheduleRepeating(
                LiveSource.TICK_NANOS, () -> List.copyOf(copies.values()).forEach(Copy::checkTimeout));
        environment.scheduleRepeating(UNAVAILABLE_RANGE_NANOS, unavailableRangesByPairId::clear);
    }

    int getCopyCount() {
        return copies.size();
    }

    long getPendingOutcomeCount() {
        return pendingOutcomeCount;
    }

    /** Returns false if the missing outcome sequence must be regenerated. Otherwise the caller asks again in every poll. */
    boolean requestOutcome(PairStream stream, long sequence) {
        int pairId = stream.getPair().pairId();
        Window window = new Window(pairId, (sequence - 1) / WINDOW_OUTCOME_COUNT);
        long unavailableSequence = findLastUnavailableSequence(pairId, sequence);
        if (unavailableSequence >= sequence) {
            return false;
        }
        if (copies.containsKey(window)) {
            return true;
        }
        if (findResponsivePeer(stream.getPeers(), 0) < 0) {
            return false;
        }
        if (copies.size() < MAX_COPY_COUNT && pendingOutcomeCount < MAX_PENDING_OUTCOME_COUNT) {
            long windowCursor = window.index() * WINDOW_OUTCOME_COUNT;
            StreamIndex index = stream.getIndex();
            long cursor = Math.max(Math.max(windowCursor, unavailableSequence), index.getMissingStart(sequence) - 1);
            long lastSequence = Math.min(
                    Math.min(windowCursor + WINDOW_OUTCOME_COUNT, index.getLastSequence()),
                    index.getMissingEnd(sequence) - 1);
            Copy copy = new Copy(stream, window, cursor, lastSequence);
            copies.put(window, copy);
            pendingOutcomeCount += lastSequence - cursor;
            copy.askNextPeer();
        }
        return true;
    }

    /** Returns the end of the last unavailable range that starts at or before sequence, or 0. */
    long findLastUnavailableSequence(int pairId, long sequence) {
        TreeMap<Long, Long> ranges = unavailableRangesByPairId.get(pairId);
        Map.Entry<Long, Long> range = ranges == null ? null : ranges.floorEntry(sequence);
        return range == null ? 0 : range.getValue();
    }

    void cancelCopies(int pairId) {
        List.copyOf(copies.values()).stream()
                .filter(copy -> copy.window.pairId() == pairId)
                .forEach(Copy::close);
    }

    private void addUnavailableRange(int pairId, long firstSequence, long lastSequence) {
        long mergedLastSequence = Math.max(lastSequence, findLastUnavailableSequence(pairId, lastSequence));
        TreeMap<Long, Long> ranges = unavailableRangesByPairId.computeIfAbsent(pairId, unused -> new TreeMap<>());
        ranges.subMap(firstSequence, true, lastSequence, true).clear();
        ranges.put(firstSequence, mergedLastSequence);
    }

    private static int findResponsivePeer(List<PeerFeed> peers, int firstIndex) {
        for (int index = firstIndex; index < peers.size(); index++) {
            if (peers.get(index).isResponsive()) {
                return index;
            }
        }
        return -1;
    }

    /** Asks one feed after the other for a prefix of (cursor, lastSequence]. */
    private final class Copy {
        private final PairStream stream;
        private final List<PeerFeed> peers;
        private final Window window;
        private final long cursor;
        private final long lastSequence;
        private int peerIndex = -1;
        private long requestNanos;
        private long lastUnavailableSequence = Long.MAX_VALUE;
        private Environment.Cancellable operation = () -> {};

        Copy(PairStream stream, Window window, long cursor, long lastSequence) {
            this.stream = stream;
            this.window = window;
            this.cursor = cursor;
            this.lastSequence = lastSequence;
            peers = stream.getPeers();
        }

        void askNextPeer() {
            operation.cancel();
            peerIndex = findResponsivePeer(peers, peerIndex + 1);
            if (peerIndex < 0) {
                addUnavailableRange(window.pairId(), cursor + 1, lastUnavailableSequence);
                close();
            } else {
                requestNanos = clock.getNanos();
                operation = peers.get(peerIndex).readOutcomes(window.pairId(), cursor, lastSequence, this::onResponse);
            }
        }

        void checkTimeout() {
            if (!peers.get(peerIndex).isResponsive() || clock.hasElapsed(requestNanos, COPY_TIMEOUT_MILLIS)) {
                onUnavailable(lastSequence);
            }
        }

        void close() {
            operation.cancel();
            copies.remove(window);
            pendingOutcomeCount -= lastSequence - cursor;
        }

        private void onUnavailable(long sequence) {
            lastUnavailableSequence = Math.min(lastUnavailableSequence, sequence);
            askNextPeer();
        }

        private void onResponse(StreamBatch batch) {
            if (batch.outcomeCount() == 0 || batch.entry().sequence() == 0) {
                onUnavailable(batch.cursor());
                return;
            }
            UnsafeBuffer outcomes = new UnsafeBuffer(new byte[batch.outcomeCount() * OUTCOME_LENGTH]);
            outcomes.putBytes(0, batch.outcomes(), batch.offset(), outcomes.capacity());
            if (batch.entry().equals(stream.getLastEntry())) {
                storeOutcomes(batch, outcomes);
                return;
            }
            operation = resources.getJournal(stream.getPair()).verifyEntry(window.pairId(), batch.entry(), found -> {
                if (found) {
                    storeOutcomes(batch, outcomes);
                } else {
                    onUnavailable(lastSequence);
                }
            });
        }

        private void storeOutcomes(StreamBatch batch, UnsafeBuffer outcomes) {
            close();
            BlockAppender appender = new BlockAppender(store, window.pairId());
            appender.appendOutcomes(batch.partitionId(), batch.epoch(), cursor + 1, outcomes, 0, batch.outcomeCount());
            appender.flushBlock();
        }
    }
}
