package io.beacon.partition.sequencer;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.PairDefinition;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.protocol.Records;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Journals an owned pair's settings when the catalog has a newer revision than the pair. The revision is in the last
 * entry, so the next owner repeats a change that an epoch's end has dropped in part.
 */
public final class SettingsReconciler {
    private final PairReplica replica;
    private final Sequencer sequencer;
    private @Nullable Catalog searchedCatalog;
    private PairDefinition definition;
    private int enqueuedRevision = -1;

    public SettingsReconciler(PairReplica replica, Sequencer sequencer) {
        this.replica = replica;
        this.sequencer = sequencer;
        definition = replica.getDefinition();
    }

    @SuppressWarnings("ReferenceEquality") // A catalog is immutable.
    public void enqueueIfDue(Catalog catalog) {
        if (catalog != searchedCatalog) {
            searchedCatalog = catalog;
            definition = Objects.requireNonNullElse(catalog.findPair(replica.getPairId()), definition);
        }
        int revision = definition.rules().revision();
        boolean revised = revision > replica.getRulesRevision();
        if (revision > enqueuedRevision && (revised || replica.getRulesVersion() < Records.RULES_VERSION)) {
            enqueuedRevision = revision;
            sequencer.enqueueEntries(sequencer.getControlEntries().encodeConfiguration(definition), 0, 1);
            if (revised) {
                sequencer.enqueueEntries(sequencer.getControlEntries().encodeRules(definition.rules()), 0, 1);
            }
        }
    }
}
