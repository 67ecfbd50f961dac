package io.beacon.coordinator.loss;

import static io.beacon.cluster.Catalog.JOURNAL_GROUP_SIZE;

import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.Role;
import io.beacon.coordinator.catalog.CatalogLog;
import io.beacon.coordinator.view.ClusterView;
import io.beacon.coordinator.view.NodeView;
import io.beacon.coordinator.view.PairCopy;
import io.beacon.coordinator.view.PairView;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CommittedEntryDecoder;
import io.beacon.protocol.codec.CommittedEntryEncoder;
import io.beacon.protocol.codec.LossAcceptedDecoder;
import io.beacon.protocol.codec.LossAcceptedEncoder;
import io.beacon.protocol.codec.LossEvidenceDecoder;
import io.beacon.protocol.codec.PairRole;
import io.beacon.runtime.Connection;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The nodes' evidence that the journal has lost committed entries. It shows that the disks of a group are old, so none of that
 * group's pairs has an owner meanwhile. Evidence outlives the node that reported it, and ends only when an operator accepts the loss.
 */
public final class JournalLosses {
    private static final Logger LOG = LoggerFactory.getLogger(JournalLosses.class);

    /**
     * Covers one group's entries up to a timestamp, so that a node that was down at the time does not stop it again.
     *
     * @param generation exceeds that of the previous acceptance and of the disks, which it gives a new history
     * @param lastTimestampNanos decreases if the group continues with an earlier timestamp, because clocks differ
     */
    public record Acceptance(long generation, long lastTimestampNanos) {
        static final Acceptance NONE = new Acceptance(-1, Long.MIN_VALUE);

        /**
         * The lastTimestampNanos of an acceptance that stands for `journal restore` in a group that this command may not have
         * reached. It covers no entry, and precedes the group's first takeover after the restore.
         */
        static final long RESTORE_TIMESTAMP_NANOS = Long.MIN_VALUE + 1;

        boolean supersedes(Acceptance other) {
            return generation > other.generation
                    || (generation == other.generation && lastTimestampNanos < other.lastTimestampNanos);
        }
    }

    public record LogEntry(int logId, EntryMark entry) {}

    private record Evidence(EntryMark entry, String holder) {}

    private final ClusterView view;
    private final Map<LogEntry, String> holdersByLostEntry = new LinkedHashMap<>();
    /** For each log, the newest of those entries. */
    private final Map<Integer, Evidence> evidenceByLogId = new TreeMap<>();
    /** Stay covered if lastTimestampNanos decreases. */
    private final Set<LogEntry> acceptedEntries = new HashSet<>();

    /** The groups that reporters have named. They count only while the catalog lacks the log's pair. */
    private final Map<Integer, Set<Integer>> reportedGroupsByLogId = new HashMap<>();

    private final Map<Connection, Set<LogEntry>> entriesByReporter = new LinkedHashMap<>();
    private final Map<Integer, Acceptance> acceptancesByGroup = new TreeMap<>();
    /** Each pair's highest epoch at its group's last acceptance. */
    private final Map<Integer, Long> acceptedEpochsByPairId = new HashMap<>();

    private final Map<Integer, PairView> newestPairsByGroup = new HashMap<>();
    private final MessageBuffer message = new MessageBuffer();

    public JournalLosses(ClusterView view) {
        this.view = view;
    }

    public void onMessage(Connection connection, DirectBuffer buffer, int offset) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case LossEvidenceDecoder.TEMPLATE_ID ->
                onEvidence(connection, Messages.wrapMessage(new LossEvidenceDecoder(), buffer, offset));
            case LossAcceptedDecoder.TEMPLATE_ID -> {
                LossAcceptedDecoder accepted = Messages.wrapMessage(new LossAcceptedDecoder(), buffer, offset);
                applyAcceptance(
                        accepted.journalGroup(), new Acceptance(accepted.generation(), accepted.lastTimestampNanos()));
            }
            default -> {
                CommittedEntryDecoder entry = Messages.wrapMessage(new CommittedEntryDecoder(), buffer, offset);
                recordCommittedEntry(entry.pairId(), entry.sequence(), entry.timestampNanos());
            }
        }
    }

    private void onEvidence(Connection connection, LossEvidenceDecoder evidence) {
        LogEntry lost = new LogEntry(evidence.logId(), new EntryMark(evidence.sequence(), evidence.timestampNanos()));
        if (evidence.journalGroup() != LossEvidenceDecoder.journalGroupNullValue()) {
            recordGroup(lost.logId(), evidence.journalGroup());
        }
        if (!sendIfAccepted(connection, lost)) {
            entriesByReporter
                    .computeIfAbsent(connection, key -> new LinkedHashSet<>())
                    .add(lost);
            recordEvidence(lost, evidence.holder());
        }
    }

    private void recordGroup(int logId, int group) {
        boolean added = reportedGroupsByLogId
                .computeIfAbsent(logId, key -> new HashSet<>())
                .add(group);
        if (added && group != CatalogLog.JOURNAL_GROUP && view.findPair(logId) == null) {
            acceptedEntries.removeIf(accepted -> accepted.logId() == logId);
        }
    }

    void recordEvidence(LogEntry lost, String holder) {
        if (!isAccepted(lost) && holdersByLostEntry.putIfAbsent(lost, holder) == null) {
            LOG.error(
                    "the journal has lost committed entries: {}",
                    describeEvidence(lost.logId(), new Evidence(lost.entry(), holder)));
            indexEvidence(lost, holder);
        }
    }

    private void indexEvidence(LogEntry lost, String holder) {
        evidenceByLogId.merge(
                lost.logId(),
                new Evidence(lost.entry(), holder),
                (known, added) -> added.entry().sequence() > known.entry().sequence() ? added : known);
    }

    public void removeReporter(Connection connection) {
        entriesByReporter.remove(connection);
    }

    /** Records the last entry of a copy. That of an owner since the acceptance is new, so its loss is not accepted. */
    public void recordReportedEntry(PairCopy copy, long sequence, long timestampNanos) {
        int group = copy.pair.definition.journalGroup();
        Acceptance acceptance = getAcceptance(group);
        if (timestampNanos <= acceptance.lastTimestampNanos()
                && sequence > 0
                && copy.role == PairRole.OWNER
                && copy.epoch > acceptedEpochsByPairId.getOrDefault(copy.pair.getId(), Epochs.NONE)) {
            applyAcceptance(group, new Acceptance(acceptance.generation(), timestampNanos - 1));
        }
        recordCommittedEntry(copy.pair.getId(), sequence, timestampNanos);
    }

    /** Records an entry that a node has applied or stored the outcome of, which a takeover must therefore find. */
    void recordCommittedEntry(int pairId, long sequence, long timestampNanos) {
        PairView pair = view.findPair(pairId);
        if (pair != null && sequence > pair.newestEntry.sequence()) {
            EntryMark entry = new EntryMark(sequence, timestampNanos);
            if (!isAccepted(new LogEntry(pairId, entry))) {
                pair.newestEntry = entry;
                PairView newest = newestPairsByGroup.get(pair.definition.journalGroup());
                if (newest == null || timestampNanos > newest.newestEntry.timestampNanos()) {
                    newestPairsByGroup.put(pair.definition.journalGroup(), pair);
                }
            }
        }
    }

    /** Returns the newest reported entry of any log in the journal group of pair. */
    public LogEntry getNewestGroupEntry(PairView pair) {
        PairView newest = newestPairsByGroup.getOrDefault(pair.definition.journalGroup(), pair);
        return new LogEntry(newest.getId(), newest.newestEntry);
    }

    /** Returns the newest reported entry of each journal group. An acceptance resets it to NONE. */
    List<LogEntry> listNewestGroupEntries() {
        return newestPairsByGroup.values().stream()
                .map(this::getNewestGroupEntry)
                .toList();
    }

    public boolean hasEvidence(int group) {
        return holdersByLostEntry.keySet().stream()
                .anyMatch(lost -> listUnacceptedGroups(lost).contains(group));
    }

    public int getEvidenceCount() {
        return evidenceByLogId.size();
    }

    /** Returns why the pair must have no owner, or null. */
    public @Nullable String findStopReason(PairView pair) {
        if (evidenceByLogId.isEmpty()) {
            return null;
        }
        int group = pair.definition.journalGroup();
        for (Map.Entry<Integer, Evidence> entry : evidenceByLogId.entrySet()) {
            if (view.findPair(entry.getKey()) == null) {
                return formatStopReason("log " + entry.getKey(), entry.getValue());
            }
            if (getGroup(entry.getKey()) == group) {
                return formatStopReason(
                        "journal group " + group, evidenceByLogId.getOrDefault(pair.getId(), entry.getValue()));
            }
        }
        return null;
    }

    /** Returns a line for each log with evidence. */
    public List<String> describeLosses() {
        return evidenceByLogId.entrySet().stream()
                .map(entry -> describeEvidence(entry.getKey(), entry.getValue()))
                .toList();
    }

    public Acceptance getAcceptance(int group) {
        return acceptancesByGroup.getOrDefault(group, Acceptance.NONE);
    }

    boolean hasAcceptance(int group) {
        return acceptancesByGroup.containsKey(group);
    }

    /** Returns whether a pair of group may have reused sequences before its new history started, so that all are ambiguous. */
    public boolean hasAcceptedLoss(int group) {
        return hasAcceptance(group) && getAcceptance(group).lastTimestampNanos() != Acceptance.RESTORE_TIMESTAMP_NANOS;
    }

    /** Returns the last timestamp to accept for each group with evidence. The clock of an entry's owner may be ahead of epochNanos. */
    Map<Integer, Long> computeLastLostTimestamps(long epochNanos) {
        Map<Integer, Long> timestampsByGroup = new TreeMap<>();
        for (LogEntry lost : holdersByLostEntry.keySet()) {
            for (int group : listUnacceptedGroups(lost)) {
                timestampsByGroup.merge(group, Math.max(lost.entry().timestampNanos(), epochNanos), Math::max);
            }
        }
        return timestampsByGroup;
    }

    boolean isAccepted(LogEntry lost) {
        return listUnacceptedGroups(lost).isEmpty() || acceptedEntries.contains(lost);
    }

    /** If the catalog lacks the log's pair, both the catalog's group and the pair's have lost entries. */
    private List<Integer> listUnacceptedGroups(LogEntry lost) {
        List<Integer> groups = new ArrayList<>();
        groups.add(getGroup(lost.logId()));
        if (view.findPair(lost.logId()) == null) {
            reportedGroupsByLogId.getOrDefault(lost.logId(), Set.of()).stream()
                    .filter(group -> view.findNode(Role.JOURNAL.getCode(), group * JOURNAL_GROUP_SIZE) != null)
                    .forEach(groups::add);
        }
        groups.removeIf(
                group -> lost.entry().timestampNanos() <= getAcceptance(group).lastTimestampNanos());
        return groups;
    }

    void applyAcceptance(int group, Acceptance acceptance) {
        if (!acceptance.supersedes(getAcceptance(group))) {
            return;
        }
        Acceptance previous = acceptancesByGroup.put(group, acceptance);
        if (previous != null && previous.generation() == acceptance.generation()) {
            return;
        }
        holdersByLostEntry.keySet().stream().filter(this::isAccepted).forEach(acceptedEntries::add);
        holdersByLostEntry.keySet().removeAll(acceptedEntries);
        evidenceByLogId.clear();
        holdersByLostEntry.forEach(this::indexEvidence);
        for (PairView pair : view.pairs) {
            if (pair.definition.journalGroup() == group) {
                acceptedEpochsByPairId.put(pair.getId(), pair.highestEpoch);
                if (pair.newestEntry.timestampNanos() <= acceptance.lastTimestampNanos()) {
                    pair.newestEntry = EntryMark.NONE;
                }
            }
        }
        entriesByReporter.forEach((connection, entries) -> entries.removeIf(lost -> sendIfAccepted(connection, lost)));
    }

    /**
     * The other coordinators need the acceptances to order takeovers while the store is unavailable, and the replicas to refuse
     * a disk that holds the lost entries.
     */
    public void broadcastAcceptance(CoordinatorClient coordinators) {
        acceptancesByGroup.forEach((group, acceptance) -> {
            encodeAcceptance(LossAcceptedEncoder.logIdNullValue(), group, acceptance.lastTimestampNanos());
            coordinators.broadcast(message.getBuffer(), message.getLength());
            sendToReplicas(group);
        });
        // A replica refuses a declare-lost that would lose one of these.
        for (LogEntry newest : listNewestGroupEntries()) {
            if (newest.entry().sequence() > 0) {
                message.beginMessage(new CommittedEntryEncoder())
                        .pairId(newest.logId())
                        .sequence(newest.entry().sequence())
                        .timestampNanos(newest.entry().timestampNanos());
                sendToReplicas(getGroup(newest.logId()));
            }
        }
    }

    private void sendToReplicas(int group) {
        for (int index = 0; index < JOURNAL_GROUP_SIZE; index++) {
            NodeView replica = view.findNode(Role.JOURNAL.getCode(), group * JOURNAL_GROUP_SIZE + index);
            if (replica != null && replica.connection != null && replica.connection.getQueuedBytes() == 0) {
                replica.connection.send(message.getBuffer(), message.getLength());
            }
        }
    }

    private boolean sendIfAccepted(Connection connection, LogEntry lost) {
        if (!isAccepted(lost)) {
            return false;
        }
        encodeAcceptance(lost.logId(), getGroup(lost.logId()), lost.entry().timestampNanos());
        connection.send(message.getBuffer(), message.getLength());
        return true;
    }

    private void encodeAcceptance(int logId, int group, long lastTimestampNanos) {
        message.beginMessage(new LossAcceptedEncoder())
                .lastTimestampNanos(lastTimestampNanos)
                .logId(logId)
                .journalGroup(group)
                .generation(getAcceptance(group).generation());
    }

    /** If the catalog lacks the log's pair, its own group has lost entries. */
    int getGroup(int logId) {
        PairView pair = view.findPair(logId);
        return pair == null ? CatalogLog.JOURNAL_GROUP : pair.definition.journalGroup();
    }

    private String describeEvidence(int logId, Evidence evidence) {
        PairView pair = view.findPair(logId);
        return (pair == null ? "log " + logId : pair.definition.symbol()) + ": lastLostSequence="
                + evidence.entry().sequence() + ", timestamp="
                + Instant.EPOCH.plusNanos(evidence.entry().timestampNanos()) + ", evidence=" + evidence.holder();
    }

    private static String formatStopReason(String logName, Evidence evidence) {
        return logName + " has lost committed entries (evidence: " + evidence.holder() + "); restore its newest disks,"
                + " or run `beacon journal accept-loss`; see the runbook \"Lost entries\"";
    }
}
