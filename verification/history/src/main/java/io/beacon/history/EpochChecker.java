package io.beacon.history;

import io.beacon.protocol.Epochs;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryDecoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks the EPOCH_START and SEAL entries of a pair's stream, and that every frame agrees with them. */
final class EpochChecker {
    /** The epoch and owner that an EPOCH_START or SEAL entry names. */
    private record Ownership(long epoch, int partitionId, long incarnation) {
        @Override
        public String toString() {
            return "(epoch " + Epochs.formatEpoch(epoch) + ", partition " + partitionId + ", incarnation " + incarnation
                    + ")";
        }
    }

    private final int pairId;
    private final Findings findings;
    private final Map<Long, Integer> partitionIdsByEpoch = new HashMap<>();
    private final TreeMap<Long, Long> startSequencesByEpoch = new TreeMap<>();
    private long currentEpoch = Epochs.NONE;
    /** What the SEAL of the current epoch granted. */
    private @Nullable Ownership grant;

    private long sealEntrySequence;

    EpochChecker(int pairId, Findings findings) {
        this.pairId = pairId;
        this.findings = findings;
    }

    void checkOutcome(OutcomeDecoder outcome) {
        EntryType entryType = outcome.entryType();
        // An entry without an outcome between SEAL and EPOCH_START is also an append in the sealed epoch.
        if (grant != null && (entryType != EntryType.EPOCH_START || outcome.entrySequence() != sealEntrySequence + 1)) {
            findings.violations.addViolation(
                    ViolationKind.ENTRY_AFTER_SEAL,
                    "EPOCH_START must directly follow SEAL: pairId=%s, sequence=%s, epoch=%s, sealEntrySequence=%s, actualEntrySequence=%s, actualEntryType=%s",
                    pairId,
                    outcome.sequence(),
                    Epochs.formatEpoch(currentEpoch),
                    sealEntrySequence,
                    outcome.entrySequence(),
                    entryType);
        }
        if (entryType == EntryType.EPOCH_START) {
            onEpochStart(outcome.sequence(), decodeOwnership(outcome));
        } else if (outcome.sequence() == 1) {
            reportInvalidEpoch(1, "EPOCH_START as the first entry", entryType);
        } else if (entryType == EntryType.SEAL) {
            onSeal(outcome, decodeOwnership(outcome));
        }
    }

    /** Call after the last outcome. A later owner may deliver an outcome again, but an earlier one cannot know it. */
    void checkEmissions(Emissions emissions, boolean streamComplete) {
        emissions.getHighestSequences().forEach((emitter, highestSequence) -> {
            if (!streamComplete && emitter.epoch() > currentEpoch) {
                return;
            }
            Integer ownerPartitionId = partitionIdsByEpoch.get(emitter.epoch());
            if (ownerPartitionId == null || ownerPartitionId != emitter.partitionId()) {
                findings.violations.addViolation(
                        ViolationKind.WRONG_EMITTER,
                        "a frame names a partition that does not own its epoch: pairId=%s, sequence=%s, epoch=%s, expectedPartitionId=%s, actualPartitionId=%s",
                        pairId,
                        highestSequence,
                        Epochs.formatEpoch(emitter.epoch()),
                        ownerPartitionId == null ? "none" : ownerPartitionId,
                        emitter.partitionId());
            }
            Map.Entry<Long, Long> nextStart = startSequencesByEpoch.higherEntry(emitter.epoch());
            if (nextStart != null && highestSequence.value >= nextStart.getValue()) {
                findings.violations.addViolation(
                        ViolationKind.STALE_EMITTER,
                        "a frame has an outcome of a later epoch: pairId=%s, sequence=%s, partitionId=%s, epoch=%s, nextEpoch=%s, nextEpochStartSequence=%s",
                        pairId,
                        highestSequence,
                        emitter.partitionId(),
                        Epochs.formatEpoch(emitter.epoch()),
                        Epochs.formatEpoch(nextStart.getKey()),
                        nextStart.getValue());
            }
        });
    }

    private void onEpochStart(long sequence, Ownership ownership) {
        boolean startsNewTerm = Epochs.getTerm(ownership.epoch()) > Epochs.getTerm(currentEpoch)
                && Epochs.getHandoffCount(ownership.epoch()) == 0;
        if (!startsNewTerm && !ownership.equals(grant)) {
            String expectedText = "a new term after epoch " + Epochs.formatEpoch(currentEpoch);
            reportInvalidEpoch(sequence, grant == null ? expectedText : expectedText + " or " + grant, ownership);
        }
        findings.addCount(Counter.EPOCHS, 1);
        partitionIdsByEpoch.putIfAbsent(ownership.epoch(), ownership.partitionId());
        startSequencesByEpoch.putIfAbsent(ownership.epoch(), sequence);
        currentEpoch = ownership.epoch();
        grant = null;
    }

    private void onSeal(OutcomeDecoder outcome, Ownership ownership) {
        if (ownership.epoch() != currentEpoch + 1) {
            reportInvalidEpoch(
                    outcome.sequence(), "a SEAL that grants epoch " + Epochs.formatEpoch(currentEpoch + 1), ownership);
        }
        partitionIdsByEpoch.putIfAbsent(ownership.epoch(), ownership.partitionId());
        grant = ownership;
        sealEntrySequence = outcome.entrySequence();
    }

    private void reportInvalidEpoch(long sequence, String expectedText, Object actual) {
        findings.violations.addViolation(
                ViolationKind.INVALID_EPOCH,
                "invalid change of epoch: pairId=%s, sequence=%s, expected=%s, actual=%s",
                pairId,
                sequence,
                expectedText,
                actual);
    }

    private static Ownership decodeOwnership(OutcomeDecoder outcome) {
        EpochEntryDecoder entry = new EpochEntryDecoder().wrap(outcome.buffer(), outcome.offset());
        return new Ownership(entry.epoch(), entry.partitionId(), entry.incarnation());
    }
}
