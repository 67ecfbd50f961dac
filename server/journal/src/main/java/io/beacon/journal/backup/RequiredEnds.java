package io.beacon.journal.backup;

import static io.beacon.cluster.Catalog.JOURNAL_GROUP_SIZE;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.journal.LogPosition;
import io.beacon.journal.backup.BackupSource.SourceException;
import io.beacon.journal.recovery.DiskGenerations;
import io.beacon.journal.recovery.IncarnationVectors;
import io.beacon.journal.replica.GroupMembers;
import io.beacon.journal.storage.ReplicaState;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.JournalReadResultDecoder;
import io.beacon.protocol.codec.JournalRecoveryStateDecoder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The log ends that a group's voters reported after a backup had started. Each entry that was committed by then is on one of any two
 * voters. A log that ends before neither of theirs therefore holds it, for the reason that a takeover's adopted log does.
 */
final class RequiredEnds {
    private record Report(Member voter, long incarnationVector, Map<Integer, LogPosition> endsByLogId) {
        LogPosition getEnd(int logId) {
            return endsByLogId.getOrDefault(logId, EMPTY_LOG_END);
        }

        /** Returns whether other knows a later process of this report's replica. */
        boolean isSupersededIn(Report other) {
            int replicaIndex = voter.index() % JOURNAL_GROUP_SIZE;
            return IncarnationVectors.getIncarnation(other.incarnationVector, replicaIndex)
                    > IncarnationVectors.getIncarnation(incarnationVector, replicaIndex);
        }
    }

    private static final LogPosition EMPTY_LOG_END = new LogPosition(0, Epochs.NONE);
    private static final int QUORUM_SIZE = 2;

    private final long historyGeneration;
    private final List<Report> reports;

    private RequiredEnds(long historyGeneration, List<Report> reports) {
        this.historyGeneration = historyGeneration;
        this.reports = reports;
    }

    /** Asks every replica of the group. Release 0.4.0 answers these requests too. */
    static RequiredEnds queryVoters(BlockingClient client, Catalog catalog, int group) throws SourceException {
        Map<Member, BackupSource> sources = new LinkedHashMap<>();
        catalog.getJournalGroup(group).forEach(member -> sources.put(member, new BackupSource(client, member)));
        try {
            return queryVoters(sources, catalog);
        } finally {
            sources.values().forEach(BackupSource::close);
        }
    }

    /** A replica takes a request for a page as a sign that its history is current, so two must have shown that first. */
    private static RequiredEnds queryVoters(Map<Member, BackupSource> sources, Catalog catalog) throws SourceException {
        Map<String, String> problemsByName = new TreeMap<>();
        Map<Member, Long> generationsByVoter = new LinkedHashMap<>();
        long historyGeneration = 0;
        for (Map.Entry<Member, BackupSource> source : sources.entrySet()) {
            try {
                JournalReadResultDecoder status = source.getValue().readStatus();
                long generation =
                        DiskGenerations.createFrom(status::diskGenerations).getMaxGeneration();
                historyGeneration = Math.max(historyGeneration, generation);
                requireVoter(status.lastSequence() >= 0);
                generationsByVoter.put(source.getKey(), generation);
            } catch (SourceException e) {
                problemsByName.put(source.getKey().getName(), e.getReason());
            }
        }
        List<Member> voters = new ArrayList<>();
        for (Map.Entry<Member, Long> voter : generationsByVoter.entrySet()) {
            if (voter.getValue() == historyGeneration) {
                voters.add(voter.getKey());
            } else {
                problemsByName.put(voter.getKey().getName(), "it does not know the group's newest disk generation");
            }
        }
        requireQuorum(voters.size(), problemsByName);
        List<Report> reports = new ArrayList<>();
        for (Map.Entry<Member, BackupSource> source : sources.entrySet()) {
            try {
                if (voters.contains(source.getKey())) {
                    reports.add(readReport(
                            source.getValue(), new GroupMembers(() -> catalog, source.getKey()), historyGeneration));
                }
            } catch (SourceException e) {
                problemsByName.put(source.getKey().getName(), e.getReason());
            }
        }
        for (Report report : List.copyOf(reports)) {
            if (reports.stream().anyMatch(report::isSupersededIn)) {
                problemsByName.put(report.voter().getName(), "it has restarted or was replaced");
            }
        }
        reports.removeIf(report -> problemsByName.containsKey(report.voter().getName()));
        requireQuorum(reports.size(), problemsByName);
        return new RequiredEnds(historyGeneration, reports);
    }

    boolean hasReport(Member replica) {
        return reports.stream().anyMatch(report -> report.voter().equals(replica));
    }

    long getHistoryGeneration() {
        return historyGeneration;
    }

    /** Returns why state may lack an entry that was committed before the query, or null if it holds them all. */
    @Nullable
    String findMissingEntries(ReplicaState state) {
        long generation = state.getDiskGenerations().getMaxGeneration();
        if (generation != historyGeneration) {
            return "its files are of another history: diskGeneration=" + generation + ", expectedGeneration="
                    + historyGeneration;
        }
        for (Report report : reports) {
            for (Map.Entry<Integer, LogPosition> voterEnd : report.endsByLogId().entrySet()) {
                int logId = voterEnd.getKey();
                LogPosition end = state.hasLog(logId) ? state.getLog(logId).getEnd() : EMPTY_LOG_END;
                if (voterEnd.getValue().isAfter(end) && countReachedEnds(logId, end) < QUORUM_SIZE) {
                    return "it lacks entries of " + report.voter().getName() + " that may be committed: logId=" + logId
                            + ", end=" + end + ", expectedEnd=" + voterEnd.getValue();
                }
            }
        }
        return null;
    }

    private long countReachedEnds(int logId, LogPosition end) {
        return reports.stream()
                .filter(report -> !report.getEnd(logId).isAfter(end))
                .count();
    }

    /** One connection reaches one process, so all pages are of the same incarnation unless another process has superseded it. */
    private static Report readReport(BackupSource source, GroupMembers group, long historyGeneration)
            throws SourceException {
        Map<Integer, LogPosition> endsByLogId = new TreeMap<>();
        long configurationId = group.computeConfigurationId();
        for (int firstLogId = Integer.MIN_VALUE; ; ) {
            JournalRecoveryStateDecoder page = source.readLogPage(configurationId, firstLogId);
            requireVoter(page.voting() == BooleanType.TRUE
                    && DiskGenerations.createFrom(page::diskGenerations).getMaxGeneration() == historyGeneration);
            for (JournalRecoveryStateDecoder.PairsDecoder log : page.pairs()) {
                endsByLogId.put(log.pairId(), new LogPosition(log.lastSequence(), log.lastEpoch()));
            }
            if (page.lastPairId() == Integer.MAX_VALUE) {
                return new Report(group.self(), page.incarnationVector(), endsByLogId);
            }
            firstLogId = page.lastPairId() + 1;
        }
    }

    private static void requireVoter(boolean voting) throws SourceException {
        if (!voting) {
            throw new SourceException("it does not vote");
        }
    }

    private static void requireQuorum(int voterCount, Map<String, String> problemsByName) throws SourceException {
        if (voterCount < QUORUM_SIZE) {
            StringJoiner problems = new StringJoiner("; ");
            problemsByName.forEach((name, problem) -> problems.add(name + ": " + problem));
            throw new SourceException("only two voting replicas can show which entries are committed; " + problems);
        }
    }
}
