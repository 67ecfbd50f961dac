package io.beacon.partition.sequencer;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Feature;
import io.beacon.cluster.FundsRules;
import io.beacon.cluster.PairDefinition;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.ConfigurationEntryDecoder;
import io.beacon.protocol.codec.EntryType;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Journals an owned pair's settings when the catalog has a newer revision than the pair. The revision is in the last
 * entry, so the next owner repeats a change that an epoch's end has dropped in part. It also journals the matching rules
 * of the catalog's feature level, and never lower ones than the log has, because this node's catalog may be old.
 */
public final class SettingsReconciler {
    private final PairReplica replica;
    private final Sequencer sequencer;
    private @Nullable Catalog searchedCatalog;
    private PairDefinition definition;
    private int enqueuedRevision = -1;
    private int enqueuedRulesVersion;
    private boolean fundsCheckEnqueued;

    public SettingsReconciler(PairReplica replica, Sequencer sequencer) {
        this.replica = replica;
        this.sequencer = sequencer;
        definition = replica.getDefinition();
        enqueuedRulesVersion = findLastRulesVersion(replica);
    }

    @SuppressWarnings("ReferenceEquality") // A catalog is immutable.
    public void enqueueIfDue(Catalog catalog) {
        if (catalog != searchedCatalog) {
            searchedCatalog = catalog;
            definition = Objects.requireNonNullElse(catalog.findPair(replica.getPairId()), definition);
        }
        int revision = definition.rules().revision();
        FundsRules funds = definition.rules().funds();
        boolean revised = revision > replica.getRulesRevision();
        int allowedRulesVersion = catalog.isEnabled(Feature.MATCHING_RULES_6) ? 6 : 5;
        if ((revised && revision > enqueuedRevision) || allowedRulesVersion > enqueuedRulesVersion) {
            enqueuedRulesVersion = Math.max(enqueuedRulesVersion, allowedRulesVersion);

            sequencer.enqueueEntries(
                    sequencer.getControlEntries().encodeConfiguration(definition, enqueuedRulesVersion), 0, 1);
            if (revised && funds != null) {
                enqueueFundsRules(funds);
            }
            if (revised) {
                enqueuedRevision = revision;
                sequencer.enqueueEntries(sequencer.getControlEntries().encodeRules(definition.rules()), 0, 1);
            }
        }
        // Groups that were restored from different backups can disagree on a revision, but no revision ends the check.
        if (funds != null && funds.fundsCheck() && !fundsCheckEnqueued && !replica.hasFundsCheck()) {
            enqueueFundsRules(funds);
        }
    }

    private void enqueueFundsRules(FundsRules funds) {
        fundsCheckEnqueued |= funds.fundsCheck();
        sequencer.enqueueEntries(sequencer.getControlEntries().encodeFundsRules(funds), 0, 1);
    }

    /** Includes the entries that the matcher has not applied yet. */
    private static int findLastRulesVersion(PairReplica replica) {
        RecordQueue entries = replica.getEntries();
        ConfigurationEntryDecoder entry = new ConfigurationEntryDecoder();
        int rulesVersion = replica.getRulesVersion();
        long sequence = Math.max(entries.getFirstSequence(), replica.getAppliedSequence() + 1);
        for (; rulesVersion < Records.RULES_VERSION && sequence < entries.getNextSequence(); sequence++) {
            if (entry.wrap(entries.getBuffer(sequence), entries.getOffset(sequence))
                            .entryType()
                    == EntryType.PAIR_CONFIGURATION) {
                rulesVersion = entry.rulesVersion();
            }
        }
        return rulesVersion;
    }
}
