package io.beacon.coordinator.status;

import io.beacon.coordinator.admin.Overview.Failover;
import io.beacon.coordinator.admin.Overview.Takeover;
import io.beacon.protocol.Records;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Groups takeovers by the partition that their pairs left, so that one with many pairs displaces no other. */
public final class FailoverLog {
    private static final int MAX_FAILOVER_COUNT = 50;

    /** Pairs that leave one partition within this time of each other belong to one failover. */
    private static final long MAX_GAP_MILLIS = 5000;

    private static final class Group {
        final Takeover firstTakeover;
        final BitSet pairIds = new BitSet();
        final Set<Integer> partitionIds = new LinkedHashSet<>();
        final List<String> symbols = new ArrayList<>();
        int tradingPairCount;
        long lastEpochMillis;

        Group(Takeover firstTakeover) {
            this.firstTakeover = firstTakeover;
        }
    }

    /** Newest first. */
    private final Deque<Group> groups = new ArrayDeque<>();

    public void addTakeover(Takeover takeover) {
        Group group = groups.stream()
                .filter(other -> other.firstTakeover.formerPartitionId() == takeover.formerPartitionId())
                .findFirst()
                .filter(newest -> takeover.epochMillis() - newest.lastEpochMillis < MAX_GAP_MILLIS
                        && !newest.pairIds.get(takeover.pairId()))
                .orElseGet(() -> startGroup(takeover));
        group.pairIds.set(takeover.pairId());
        group.partitionIds.add(takeover.partitionId());
        group.lastEpochMillis = Math.max(group.lastEpochMillis, takeover.epochMillis());
        if (takeover.pairId() != Records.SESSION_REGISTRY_PAIR_ID
                && ++group.tradingPairCount <= OutageLog.MAX_SYMBOL_COUNT) {
            group.symbols.add(takeover.symbol());
        }
    }

    /** Returns the newest first. */
    public List<Failover> listFailovers() {
        return groups.stream()
                .map(group -> new Failover(
                        group.firstTakeover.epochMillis(),
                        group.firstTakeover.formerPartitionId(),
                        List.copyOf(group.partitionIds),
                        group.tradingPairCount,
                        List.copyOf(group.symbols)))
                .toList();
    }

    private Group startGroup(Takeover takeover) {
        groups.addFirst(new Group(takeover));
        if (groups.size() > MAX_FAILOVER_COUNT) {
            groups.removeLast();
        }
        return groups.getFirst();
    }
}
