package io.beacon.gateway;

import io.beacon.protocol.Epochs;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.ConfigurationEntryEncoder;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.RefusedGrowth;
import io.beacon.reference.ReferenceMatcher;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** The log and outcomes of a pair, shared by the scripted partitions and feeds, and the switches that tests set. */
final class ScriptedPair {
    final int pairId;
    final ReferenceMatcher matcher = new ReferenceMatcher();
    final ArrayDeque<byte[]> uncommittedEntries = new ArrayDeque<>();
    final List<EntryDecoder> entries = new ArrayList<>();
    final List<OutcomeDecoder> outcomes = new ArrayList<>();
    int ownerPartitionId;
    long epoch = Epochs.createEpoch(1, 0);
    /** While false, the owner rejects subscriptions without naming a route. */
    boolean active = true;

    /** Whether the catalog of the registry's owner has this pair. */
    boolean knownToRegistry = true;

    boolean committing = true;
    boolean publishing = true;
    RefusedGrowth refusedGrowth = RefusedGrowth.NONE;
    int creditLimit = Records.MAX_CREDIT_LIMIT;
    int extraCancelCreditCount;
    int expectedDelayMicros;
    long firstRetainedSequence = 1;
    int maxUncommittedCount;

    ScriptedPair(int pairId, int ownerPartitionId) {
        this.pairId = pairId;
        this.ownerPartitionId = ownerPartitionId;
        byte[] entry = new byte[Records.ENTRY_LENGTH];
        new ConfigurationEntryEncoder()
                .wrap(new UnsafeBuffer(entry), 0)
                .entryType(EntryType.PAIR_CONFIGURATION)
                .rulesVersion(Records.RULES_VERSION)
                .maxPrice(1_000_000)
                .minQuantity(1)
                .maxQuantity(1_000_000)
                .maxAccountOrderCount(1_000_000)
                .maxRestingOrderCount(1_000_000)
                .tickUnscaledValue(1)
                .lotUnscaledValue(1);
        uncommittedEntries.add(entry);
        commitEntries(1);
    }

    void commitEntries(int maxEntryCount) {
        maxUncommittedCount = Math.max(maxUncommittedCount, uncommittedEntries.size());
        for (int count = 0; count < maxEntryCount && !uncommittedEntries.isEmpty(); count++) {
            UnsafeBuffer entry = new UnsafeBuffer(uncommittedEntries.remove());
            entries.add(new EntryDecoder().wrap(entry, 0));
            for (byte[] outcome : matcher.applyEntry(entries.size(), entry, 0)) {
                outcomes.add(new OutcomeDecoder().wrap(new UnsafeBuffer(outcome), 0));
            }
        }
    }

    void discardRetainedOutcomes() {
        firstRetainedSequence = outcomes.size() + 1L;
    }

    long countEntries(EntryType entryType) {
        return entries.stream().filter(entry -> entry.entryType() == entryType).count();
    }

    List<OutcomeDecoder> getChain(int sessionId) {
        return outcomes.stream()
                .filter(outcome -> outcome.sessionId() == sessionId)
                .filter(outcome -> outcome.outcomeType() != OutcomeType.CONTROL)
                .filter(outcome -> outcome.outcomeType() != OutcomeType.SESSION_SUPERSEDED)
                .toList();
    }
}
