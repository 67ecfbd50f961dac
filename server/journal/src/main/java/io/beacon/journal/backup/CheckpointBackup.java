package io.beacon.journal.backup;

import io.beacon.cluster.Member;
import io.beacon.protocol.EntryMark;
import io.beacon.runtime.Environment;
import io.beacon.runtime.disk.Disk;
import io.beacon.snapshot.CheckpointCopier;
import io.beacon.snapshot.CheckpointFiles;
import io.beacon.snapshot.CheckpointId;
import io.beacon.snapshot.CheckpointInventories;
import io.beacon.snapshot.CheckpointSettings;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The checkpoints in the backup of one journal group. They are downloaded before the archive files, so that those include their
 * entries. A backup lists a checkpoint, and a restore writes it, only if the copied log holds its last entry. Blocking.
 */
public final class CheckpointBackup {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointBackup.class);
    private static final long INVENTORY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** A transfer has its own timeout, so this one only ends the wait for a failed environment or a hung disk. */
    private static final long TASK_TIMEOUT_NANOS = TimeUnit.HOURS.toNanos(1);

    private static final long THIRD_INVENTORY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** No append waits for the backup's disk, so neither its syncs nor its rate need a limit. */
    private static final CheckpointSettings SETTINGS = new CheckpointSettings(3, 4 << 20, 0, 0);

    private record Source(Member server, CheckpointId id) {}

    /** A verified file. It is temporary unless an earlier backup has published it. */
    private record Candidate(CheckpointId id, EntryMark lastEntry, boolean temporary) {}

    private final BlockingClient client;
    private final CheckpointFiles files;
    private final Map<Integer, List<CheckpointId>> earlierByPairId;
    private final CheckpointCopier copier;

    /** The copies that have not been tried, with the newest first. */
    private final Map<Integer, Queue<Source>> sourcesByPairId = new TreeMap<>();

    private final Map<Integer, Candidate> candidatesByPairId = new TreeMap<>();

    /** A server with a hung disk delays each request, so the other copy of a checkpoint is tried first. */
    private final Map<Member, Integer> failureCountsByServer = new HashMap<>();

    public CheckpointBackup(BlockingClient client, Disk disk) throws IOException {
        this.client = client;
        files = new CheckpointFiles(disk);
        files.deleteTemporaryFiles();
        earlierByPairId = files.listCheckpointsByPairId();
        copier = callEnvironment(environment -> new CheckpointCopier(environment, disk, SETTINGS));
    }

    /** Downloads each pair's newest checkpoint, unless an earlier backup has it. */
    public void downloadCheckpoints(List<Member> group) throws IOException {
        CheckpointInventories servers = connectServers(group);
        try {
            for (int pairId : callEnvironment(environment -> servers.listPairIds())) {
                // A busy pair replaces its checkpoints within seconds, so they are listed only now.
                sourcesByPairId.put(pairId, callEnvironment(environment -> listSources(servers, pairId)));
                Candidate candidate = fetchNextCandidate(pairId);
                if (candidate != null) {
                    candidatesByPairId.put(pairId, candidate);
                }
            }
        } finally {
            client.executeTask(environment -> servers.setServers(List.of()));
        }
    }

    /** Writes each checkpoint of source that is intact and belongs to logs, and returns the number of pairs that have one. */
    public static int restoreCheckpoints(CheckpointFiles source, GroupCopy logs, CheckpointFiles target)
            throws IOException {
        int pairCount = 0;
        for (List<CheckpointId> checkpoints : source.listCheckpointsByPairId().values()) {
            boolean restored = false;
            for (CheckpointId id : checkpoints) {
                EntryMark lastEntry = tryVerifyFile(source, id);
                if (lastEntry != null && logs.hasEntry(id.pairId(), lastEntry)) {
                    target.copyFile(source, id);
                    restored = true;
                } else if (lastEntry != null) {
                    LOG.warn("skipping a checkpoint whose last entry the backup lacks: {}", id);
                }
            }
            pairCount += restored ? 1 : 0;
        }
        target.syncDirectory();
        return pairCount;
    }

    /** Durably lists each pair's newest checkpoint that belongs to logs, and returns the number of those pairs. */
    public int publishCheckpoints(GroupCopy logs) throws IOException {
        int pairCount = 0;
        for (int pairId : sourcesByPairId.keySet()) {
            Candidate candidate = candidatesByPairId.get(pairId);
            while (candidate != null && !logs.hasEntry(pairId, candidate.lastEntry())) {
                LOG.warn("skipping a checkpoint of another history or snapshot version: {}", candidate.id());
                candidate = fetchNextCandidate(pairId);
            }
            if (candidate == null) {
                LOG.warn("no checkpoint could be copied, so a restore replays more entries: pairId={}", pairId);
                continue;
            }
            if (candidate.temporary()) {
                files.publishFile(candidate.id());
            }
            pairCount++;
        }
        files.syncDirectory();
        files.deleteTemporaryFiles();
        files.thinCheckpoints(SETTINGS.retainedCount());
        return pairCount;
    }

    private static @Nullable EntryMark tryVerifyFile(CheckpointFiles directory, CheckpointId id) {
        try {
            return directory.verifyFile(id);
        } catch (IOException e) {
            LOG.warn("skipping a damaged checkpoint of the backup; check its disk: {}: {}", id, e.getMessage());
            return null;
        }
    }

    private @Nullable Candidate fetchNextCandidate(int pairId) throws IOException {
        Queue<Source> sources = sourcesByPairId.getOrDefault(pairId, new ArrayDeque<>());
        while (!sources.isEmpty()) {
            Source source = sources.remove();
            CheckpointId id = source.id();
            if (earlierByPairId.getOrDefault(pairId, new ArrayList<>()).remove(id)) {
                EntryMark lastEntry = tryVerifyFile(files, id);
                if (lastEntry != null) {
                    return new Candidate(id, lastEntry, false);
                }
                files.deleteFile(id);
            }
            CompletableFuture<Optional<EntryMark>> result = new CompletableFuture<>();
            client.executeTask(environment -> copier.copyCheckpoint(
                    source.server(),
                    id,
                    CheckpointFiles.getTemporaryPath(id),
                    entry -> result.complete(Optional.ofNullable(entry))));
            Optional<EntryMark> lastEntry = awaitResult(result);
            if (lastEntry.isPresent()) {
                return new Candidate(id, lastEntry.get(), true);
            }
            failureCountsByServer.merge(source.server(), 1, Integer::sum);
        }
        return null;
    }

    /** Any two servers list every checkpoint, except while one of them has not finished its repair. */
    private CheckpointInventories connectServers(List<Member> group) throws IOException {
        List<CompletableFuture<Void>> arrivals = List.of(new CompletableFuture<>(), new CompletableFuture<>());
        AtomicReference<CheckpointInventories> servers = new AtomicReference<>();
        CheckpointInventories.Listener listener = new CheckpointInventories.Listener() {
            @Override
            public void onInventoryChange() {
                int currentCount = Objects.requireNonNull(servers.get()).countCurrentInventories();
                arrivals.subList(0, Math.max(0, currentCount - 1)).forEach(arrival -> arrival.complete(null));
            }
        };
        CheckpointInventories connected = callEnvironment(environment -> {
            CheckpointInventories created = new CheckpointInventories(environment, Integer.MAX_VALUE, listener);
            servers.set(created);
            created.setServers(group);
            return created;
        });
        client.awaitCompletion(arrivals.get(0), INVENTORY_TIMEOUT_NANOS);
        client.awaitCompletion(arrivals.get(1), THIRD_INVENTORY_TIMEOUT_NANOS);
        if (!arrivals.get(0).isDone()) {
            LOG.warn(
                    "fewer than two checkpoint servers answer, so a restore may replay more entries: firstMember={}",
                    group.get(0).getName());
        }
        return connected;
    }

    private Queue<Source> listSources(CheckpointInventories servers, int pairId) {
        List<Source> sources = new ArrayList<>();
        for (CheckpointInventories.Inventory inventory : servers.getInventories()) {
            if (inventory.isCurrent()) {
                inventory.getCheckpoints(pairId).forEach(id -> sources.add(new Source(inventory.getServer(), id)));
            }
        }
        sources.sort(Comparator.comparing(Source::id, CheckpointId.ASCENDING_ORDER.reversed())
                .thenComparing(source -> failureCountsByServer.getOrDefault(source.server(), 0)));
        return new ArrayDeque<>(sources);
    }

    private <T> T callEnvironment(Function<Environment, T> task) throws IOException {
        CompletableFuture<T> result = new CompletableFuture<>();
        client.executeTask(environment -> result.complete(task.apply(environment)));
        return awaitResult(result);
    }

    private <T> T awaitResult(CompletableFuture<T> result) throws IOException {
        client.awaitCompletion(result, TASK_TIMEOUT_NANOS);
        if (!result.isDone()) {
            throw new IOException("the copy of a checkpoint has not ended: timeoutNanos=" + TASK_TIMEOUT_NANOS);
        }
        return result.join();
    }
}
