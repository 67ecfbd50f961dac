package io.beacon.snapshot;

import io.beacon.cluster.Member;
import io.beacon.protocol.EntryMark;
import io.beacon.runtime.Environment;
import io.beacon.snapshot.CheckpointInventories.Inventory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies from the two peers each pair's newest checkpoint if only one server has it, and then the older ones that the retention would
 * have kept. A copy is listed only after the log has confirmed its last entry. Used on the server's thread.
 */
final class CheckpointRepair implements CheckpointInventories.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointRepair.class);
    private static final int MAX_RUNNING_COUNT = 4;

    /** The two copies of a store end at different times, and reach the inventories with a delay. */
    private static final long STORE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A starting server waits this long for the inventory of a silent peer, if it has that of the other. */
    private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private record Source(Member server, CheckpointId id) {}

    private final Environment environment;
    private final CheckpointDirectory directory;
    private final InventoryPublisher publisher;
    private final CheckpointOutput output;
    private final CheckpointCopier copier;
    private final HistoryCheck history;
    private final CheckpointInventories peers;
    private final long startNanos;

    /** The pairs whose change may belong to a running store, with the time of that change, in ascending order. */
    private final Map<Integer, Long> changeNanosByPairId = new LinkedHashMap<>();

    /** The pairs that lack a checkpoint on this server, with the copy to try next. */
    private final Map<Integer, Source> sourcesByPairId = new LinkedHashMap<>();

    private final Set<Integer> runningPairIds = new HashSet<>();

    /** The peers' checkpoints that the log contradicts, or that this release cannot load. */
    private final Set<Source> rejectedSources = new HashSet<>();

    private boolean compared;

    CheckpointRepair(
            Environment environment,
            CheckpointDirectory directory,
            InventoryPublisher publisher,
            CheckpointOutput output,
            HistoryCheck history) {
        this.environment = environment;
        this.directory = directory;
        this.publisher = publisher;
        this.output = output;
        this.history = history;
        copier = new CheckpointCopier(environment, output);
        peers = new CheckpointInventories(environment, Integer.MAX_VALUE, this);
        startNanos = environment.getMonotonicNanos();
        directory.addChangeListener(this::onPairChange);
    }

    /** See {@link CheckpointServer#getIncompletePairCount}. */
    int getIncompletePairCount() {
        return compared ? sourcesByPairId.size() : -1;
    }

    /** Call it regularly. */
    void advanceRepair(List<Member> peerMembers) {
        peers.setServers(peerMembers);
        long nowNanos = environment.getMonotonicNanos();
        if (!compared
                && peers.countCurrentInventories() > 0
                && (nowNanos - startNanos >= SILENCE_NANOS
                        || peers.getInventories().stream().allMatch(Inventory::isAttempted))) {
            compared = true;
            onInventoryChange();
        }
        for (Iterator<Map.Entry<Integer, Long>> changes =
                        changeNanosByPairId.entrySet().iterator();
                changes.hasNext(); ) {
            Map.Entry<Integer, Long> change = changes.next();
            if (nowNanos - change.getValue() < STORE_DELAY_NANOS) {
                break;
            }
            examinePair(change.getKey());
            changes.remove();
        }
        startCopies();
    }

    @Override
    public void onInventoryChange() {
        rejectedSources.removeIf(source -> !isListed(source));
        List.copyOf(sourcesByPairId.keySet()).forEach(this::examinePair);
        peers.listPairIds().forEach(this::examinePair);
        startCopies();
    }

    /** A pair that keeps changing is not examined, because its stores keep two copies. */
    @Override
    public void onPairChange(int pairId) {
        rejectedSources.removeIf(source -> source.id().pairId() == pairId && !isListed(source));
        changeNanosByPairId.remove(pairId);
        changeNanosByPairId.put(pairId, environment.getMonotonicNanos());
        if (sourcesByPairId.containsKey(pairId) || needsOlderCheckpoint(pairId)) {
            examinePair(pairId);
        }
    }

    private boolean needsOlderCheckpoint(int pairId) {
        List<CheckpointId> own = directory.listUsableCheckpoints(pairId);
        return !own.isEmpty() && findOlderSource(own, listSources(pairId)) != null;
    }

    private boolean isListed(Source source) {
        return peers.getInventories().stream()
                .anyMatch(peer -> peer.getServer().equals(source.server())
                        && peer.getCheckpoints(source.id().pairId()).contains(source.id()));
    }

    private void examinePair(int pairId) {
        Source source = compared ? findSource(pairId) : null;
        if (source == null) {
            sourcesByPairId.remove(pairId);
        } else {
            sourcesByPairId.put(pairId, source);
        }
    }

    /** A stopped peer's copies still count. Its restart would otherwise cost two thirds of all checkpoints while the group has no reserve. */
    private @Nullable Source findSource(int pairId) {
        List<CheckpointId> own = directory.listUsableCheckpoints(pairId);
        List<Source> sources = listSources(pairId);
        if (!sources.isEmpty()) {
            Source newest = sources.get(0);
            boolean onlyCopy = sources.size() == 1 || !sources.get(1).id().equals(newest.id());
            long ownSequence = own.isEmpty() ? -1 : own.get(own.size() - 1).appliedSequence();
            if (onlyCopy && newest.id().appliedSequence() > ownSequence && isReachable(newest)) {
                return newest;
            }
        }
        return own.isEmpty() ? null : findOlderSource(own, sources);
    }

    private @Nullable Source findOlderSource(List<CheckpointId> own, List<Source> sources) {
        return !CheckpointRetention.needsOlderCheckpoint(own)
                ? null
                : sources.stream()
                        .filter(source ->
                                source.id().appliedSequence() < own.get(0).appliedSequence() && isReachable(source))
                        .findFirst()
                        .orElse(null);
    }

    /** Returns the newest first. */
    private List<Source> listSources(int pairId) {
        List<Source> sources = new ArrayList<>();
        for (Inventory peer : peers.getInventories()) {
            peer.getCheckpoints(pairId).forEach(id -> sources.add(new Source(peer.getServer(), id)));
        }
        sources.removeAll(rejectedSources);
        sources.sort(Comparator.comparing(Source::id, CheckpointId.ASCENDING_ORDER.reversed()));
        return sources;
    }

    private boolean isReachable(Source source) {
        return peers.getInventories().stream()
                .anyMatch(peer -> peer.isCurrent() && peer.getServer().equals(source.server()));
    }

    private void startCopies() {
        for (Iterator<Source> sources = sourcesByPairId.values().iterator();
                sources.hasNext() && runningPairIds.size() < MAX_RUNNING_COUNT; ) {
            Source source = sources.next();
            if (runningPairIds.add(source.id().pairId())) {
                String path = directory.createTemporaryPath();
                copier.copyCheckpoint(source.server(), source.id(), path, entry -> onCopied(source, path, entry));
            }
        }
    }

    private void onCopied(Source source, String path, @Nullable EntryMark lastEntry) {
        if (lastEntry == null) {
            retryLater(source);
        } else if (lastEntry.equals(EntryMark.NONE)) {
            rejectCopy(source, path);
        } else {
            history.verifyEntry(source.id().pairId(), lastEntry, found -> {
                if (found) {
                    publishCopy(source, path);
                } else {
                    rejectCopy(source, path);
                }
            });
        }
    }

    private void publishCopy(Source source, String path) {
        output.writer().submit(() -> CheckpointFileWriter.publishFile(output.disk(), path, source.id()), failure -> {
            if (failure == null) {
                directory.addCheckpoint(source.id());
                publisher.sendChanges(); // The source may be replaced from now on, which must not look like a loss.
                finishCopy(source);
            } else {
                LOG.warn("cannot publish the copy of a checkpoint: {}: {}", source.id(), failure.toString());
                directory.deleteFile(path);
                retryLater(source);
            }
        });
    }

    private void rejectCopy(Source source, String path) {
        LOG.warn(
                "ignoring a peer's checkpoint of another history or snapshot version: {}, server={}",
                source.id(),
                source.server().getName());
        directory.deleteFile(path);
        rejectedSources.add(source);
        finishCopy(source);
    }

    private void retryLater(Source source) {
        environment.schedule(RETRY_NANOS, () -> finishCopy(source));
    }

    /** The pair goes to the end of the queue, so every pair gets its newest checkpoint before any gets an older one. */
    private void finishCopy(Source source) {
        int pairId = source.id().pairId();
        runningPairIds.remove(pairId);
        sourcesByPairId.remove(pairId);
        examinePair(pairId);
        startCopies();
    }
}
