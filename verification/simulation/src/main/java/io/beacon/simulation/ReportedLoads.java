package io.beacon.simulation;

import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.PairRole;
import io.beacon.protocol.codec.PartitionLoadDecoder;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/** The partitions' latest load reports. Those carry only changes, so this observes them from the start of a run. */
final class ReportedLoads {
    record Copy(PairRole role, long appliedSequence, long workUnitCount) {}

    final Map<Integer, Map<Integer, Copy>> copiesByPartitionId = new HashMap<>();
    final Map<Integer, Long> workUnitCountsByPartitionId = new HashMap<>();
    final Map<Integer, Long> lastSequencesByPairId = new HashMap<>();
    final Map<Integer, Long> checkpointSequencesByPairId = new HashMap<>();

    /** The partitions that have reported since a caller last cleared this set. */
    final Set<Integer> reportingPartitionIds = new HashSet<>();

    ReportedLoads(SimulatedWorld world) {
        world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == PartitionLoadDecoder.TEMPLATE_ID) {
                recordLoad(Messages.wrapMessage(new PartitionLoadDecoder(), buffer, offset));
            }
        });
    }

    /** Returns how many pairs the partitions that pass filter report as owned. */
    long countOwnedPairs(IntPredicate filter) {
        return copiesByPartitionId.entrySet().stream()
                .filter(entry -> filter.test(entry.getKey()))
                .flatMap(entry -> entry.getValue().entrySet().stream())
                .filter(entry -> entry.getValue().role() == PairRole.OWNER)
                .map(Map.Entry::getKey)
                .distinct()
                .count();
    }

    private void recordLoad(PartitionLoadDecoder load) {
        int partitionId = load.partitionId();
        reportingPartitionIds.add(partitionId);
        Map<Integer, Copy> previousCopies = copiesByPartitionId.computeIfAbsent(partitionId, key -> new HashMap<>());
        Map<Integer, Copy> copies = load.complete() == BooleanType.TRUE ? new HashMap<>() : previousCopies;
        for (PartitionLoadDecoder.PairsDecoder pair : load.pairs()) {
            if (pair.role() == PairRole.NULL_VAL) {
                copies.remove(pair.pairId());
                continue;
            }
            Copy previous = previousCopies.get(pair.pairId());
            copies.put(pair.pairId(), new Copy(pair.role(), pair.appliedSequence(), pair.workUnitCount()));
            lastSequencesByPairId.merge(pair.pairId(), pair.appliedSequence(), Math::max);
            checkpointSequencesByPairId.merge(pair.pairId(), pair.checkpointSequence(), Math::max);
            if (previous != null) {
                workUnitCountsByPartitionId.merge(
                        partitionId, Math.max(0, pair.workUnitCount() - previous.workUnitCount()), Long::sum);
            }
        }
        copiesByPartitionId.put(partitionId, copies);
    }
}
