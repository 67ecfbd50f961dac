package io.beacon.coordinator;

import io.beacon.cluster.CoordinatorClient;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CommittedEntryDecoder;
import io.beacon.protocol.codec.LossAcceptedDecoder;
import io.beacon.protocol.codec.LossAcceptedEncoder;
import io.beacon.protocol.codec.LossEvidenceDecoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.RecordStore;
import io.beacon.runtime.RunClock;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The nodes' evidence that the journal has lost committed entries. A pair has no owner while there is evidence for it.
 * Evidence outlives the node that reported it, and ends only when an operator accepts the loss.
 *
 * <p>An acceptance covers every entry up to a timestamp, so a node that was down at the time does not stop the pair
 * again.
 */
final class JournalLosses {
    private static final Logger LOG = LoggerFactory.getLogger(JournalLosses.class);
    private static final String KEY = "accepted-loss";

    private record Evidence(EntryMark entry, String holder) {}

    private record Document(long lastTimestampNanos) {}

    private final ClusterView view;
    private final RunClock clock;

    /** For each log, the newest entry that is known to be lost. */
    private final Map<Integer, Evidence> evidenceByLogId = new TreeMap<>();

    private final Set<Connection> reporters = new LinkedHashSet<>();
    private final MessageBuffer acceptance = new MessageBuffer();
    private long acceptedTimestampNanos = Long.MIN_VALUE;

    JournalLosses(ClusterView view, RunClock clock) {
        this.view = view;
        this.clock = clock;
    }

    void onMessage(Connection connection, DirectBuffer buffer, int offset) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case LossEvidenceDecoder.TEMPLATE_ID ->
                onEvidence(connection, Messages.wrapMessage(new LossEvidenceDecoder(), buffer, offset));
            case LossAcceptedDecoder.TEMPLATE_ID ->
                applyAcceptance(Messages.wrapMessage(new LossAcceptedDecoder(), buffer, offset)
                        .lastTimestampNanos());
            default -> {
                CommittedEntryDecoder entry = Messages.wrapMessage(new CommittedEntryDecoder(), buffer, offset);
                recordCommittedEntry(entry.pairId(), entry.sequence(), entry.timestampNanos());
            }
        }
    }

    private void onEvidence(Connection connection, LossEvidenceDecoder message) {
        int logId = message.logId();
        Evidence evidence = new Evidence(new EntryMark(message.sequence(), message.timestampNanos()), message.holder());
        Evidence known = evidenceByLogId.get(logId);
        reporters.add(connection);
        if (evidence.entry().timestampNanos() <= acceptedTimestampNanos) {
            connection.send(acceptance.getBuffer(), acceptance.getLength());
        } else if (known == null || evidence.entry().sequence() > known.entry().sequence()) {
            LOG.error("the journal has lost committed entries: {}", describeEvidence(logId, evidence));
            evidenceByLogId.put(logId, evidence);
        }
    }

    void removeReporter(Connection connection) {
        reporters.remove(connection);
    }

    /** Records an entry that a node has applied or stored the outcome of, which a takeover must therefore find. */
    void recordCommittedEntry(int pairId, long sequence, long timestampNanos) {
        PairView pair = view.findPair(pairId);
        if (pair != null && sequence > pair.newestEntry.sequence() && timestampNanos > acceptedTimestampNanos) {
            pair.newestEntry = new EntryMark(sequence, timestampNanos);
        }
    }

    /** Returns why the pair must have no owner, or null. */
    @Nullable
    String findStopReason(PairView pair) {
        if (evidenceByLogId.isEmpty()) {
            return null;
        }
        Evidence evidence = evidenceByLogId.get(pair.getId());
        if (evidence != null) {
            return formatStopReason("journal group " + pair.definition.journalGroup(), evidence);
        }
        return evidenceByLogId.entrySet().stream()
                .filter(entry -> view.findPair(entry.getKey()) == null)
                .map(entry -> formatStopReason("log " + entry.getKey(), entry.getValue()))
                .findFirst()
                .orElse(null);
    }

    /** Returns a line for each log with evidence. */
    List<String> describeLosses() {
        return evidenceByLogId.entrySet().stream()
                .map(entry -> describeEvidence(entry.getKey(), entry.getValue()))
                .toList();
    }

    /** Applies the stored acceptance, and returns the operation that stores and applies a new one in this term. */
    Consumer<Runnable> openAcceptanceRecord(RecordStore store, Map<String, String> records) {
        Document stored = StoredRecord.parseRecord(records, KEY, Document.class);
        if (stored != null) {
            applyAcceptance(stored.lastTimestampNanos());
        }
        MutableLong requestedNanos = new MutableLong(acceptedTimestampNanos);
        StoredRecord record = new StoredRecord(store, KEY, () -> new Document(requestedNanos.get()));
        return onApplied -> {
            // The clock of an entry's owner may be ahead of this one.
            long timestampNanos = evidenceByLogId.values().stream()
                    .mapToLong(evidence -> evidence.entry().timestampNanos())
                    .reduce(Math.max(requestedNanos.get(), clock.getEpochNanos()), Math::max);
            requestedNanos.set(timestampNanos);
            record.writeDocument(() -> {
                applyAcceptance(timestampNanos);
                onApplied.run();
            });
        };
    }

    private void applyAcceptance(long lastTimestampNanos) {
        if (lastTimestampNanos <= acceptedTimestampNanos) {
            return;
        }
        acceptedTimestampNanos = lastTimestampNanos;
        evidenceByLogId.values().removeIf(evidence -> evidence.entry().timestampNanos() <= lastTimestampNanos);
        for (PairView pair : view.pairs) {
            if (pair.newestEntry.timestampNanos() <= lastTimestampNanos) {
                pair.newestEntry = EntryMark.NONE;
            }
        }
        acceptance.beginMessage(new LossAcceptedEncoder()).lastTimestampNanos(lastTimestampNanos);
        reporters.forEach(connection -> connection.send(acceptance.getBuffer(), acceptance.getLength()));
    }

    /** The other coordinators need the acceptance to order takeovers while the store is unavailable. */
    void broadcastAcceptance(CoordinatorClient coordinators) {
        if (acceptance.getLength() > 0) {
            coordinators.broadcast(acceptance.getBuffer(), acceptance.getLength());
        }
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
