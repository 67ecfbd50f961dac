package io.beacon.cluster;

import io.beacon.protocol.EntryMark;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CoordinatorAddressDecoder;
import io.beacon.protocol.codec.LossAcceptedDecoder;
import io.beacon.protocol.codec.LossEvidenceEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Environment;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the coordinators that this node holds data derived from an entry that the journal has lost, and waits until an
 * operator accepts the loss. It has connections only while a report is pending. Used on the environment's thread.
 */
public final class LossReporter {
    private static final Logger LOG = LoggerFactory.getLogger(LossReporter.class);

    private record Evidence(int logId, EntryMark entry, String holder) {}

    private final Catalog catalog;
    private final Member self;
    private final Map<Evidence, List<Runnable>> callbacksByEvidence = new LinkedHashMap<>();
    private final CoordinatorLinks links;
    private final MessageBuffer message = new MessageBuffer();

    public LossReporter(Environment environment, Catalog catalog, Member self) {
        this.self = self;
        this.catalog = catalog;
        links = new CoordinatorLinks(environment, Events::new);
    }

    /**
     * Stops the pairs of the journal group of logId, or every pair if that log is not a pair's. The caller keeps its data without serving it, and
     * discards it in onAccepted. Cancelling prevents onAccepted, but does not withdraw the report.
     *
     * @param entry a committed entry that the journal has denied
     * @param description names the data for the operator, such as "stored outcomes"
     */
    public Environment.Cancellable reportLoss(int logId, EntryMark entry, String description, Runnable onAccepted) {
        Evidence evidence = new Evidence(logId, entry, description + " on " + self.getName());
        if (!callbacksByEvidence.containsKey(evidence)) {
            LOG.error(
                    "the journal has lost a committed entry: pairId={}, sequence={}, timestamp={}, evidence={}",
                    logId,
                    entry.sequence(),
                    Instant.EPOCH.plusNanos(entry.timestampNanos()),
                    description);
            encodeEvidence(evidence);
            links.broadcastFrame(message.getBuffer(), message.getLength(), Long.MAX_VALUE);
        }
        links.addCoordinators(catalog);
        List<Runnable> callbacks = callbacksByEvidence.computeIfAbsent(evidence, key -> new ArrayList<>());
        callbacks.add(onAccepted);
        return () -> callbacks.remove(onAccepted);
    }

    private void encodeEvidence(Evidence evidence) {
        message.beginMessage(new LossEvidenceEncoder())
                .logId(evidence.logId())
                .sequence(evidence.entry().sequence())
                .timestampNanos(evidence.entry().timestampNanos())
                .journalGroup(findGroup(evidence.logId()))
                .holder(evidence.holder());
    }

    private int findGroup(int logId) {
        if (self.role() == Role.JOURNAL) {
            return self.index() / Catalog.JOURNAL_GROUP_SIZE;
        }
        PairDefinition pair = catalog.findPair(logId);
        return pair == null ? LossEvidenceEncoder.journalGroupNullValue() : pair.journalGroup();
    }

    private void onLossAccepted(int logId, long lastTimestampNanos) {
        for (Evidence evidence : List.copyOf(callbacksByEvidence.keySet())) {
            if (evidence.logId() == logId && evidence.entry().timestampNanos() <= lastTimestampNanos) {
                LOG.warn("the loss is accepted, discarding {}: pairId={}", evidence.holder(), evidence.logId());
                List<Runnable> callbacks = Objects.requireNonNull(callbacksByEvidence.remove(evidence));
                while (!callbacks.isEmpty()) {
                    callbacks.remove(0).run();
                }
            }
        }
        if (callbacksByEvidence.isEmpty()) {
            links.removeAllLinks();
        }
    }

    private final class Events implements ConnectionHandler {
        @Override
        public void onOpen(Connection connection) {
            for (Evidence evidence : callbacksByEvidence.keySet()) {
                encodeEvidence(evidence);
                connection.send(message.getBuffer(), message.getLength());
            }
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            if (Messages.getTemplateId(buffer, offset) == LossAcceptedDecoder.TEMPLATE_ID) {
                LossAcceptedDecoder acceptance = Messages.wrapMessage(new LossAcceptedDecoder(), buffer, offset);
                onLossAccepted(acceptance.logId(), acceptance.lastTimestampNanos());
            } else if (Messages.getTemplateId(buffer, offset) == CoordinatorAddressDecoder.TEMPLATE_ID) {
                links.addAnnouncedAddress(buffer, offset);
            }
        }
    }
}
