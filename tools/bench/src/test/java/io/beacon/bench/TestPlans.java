package io.beacon.bench;

import io.beacon.bench.scenario.LoadPlan;
import io.beacon.bench.scenario.Scenario;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.cluster.YamlFiles;
import java.util.List;
import java.util.stream.IntStream;

/** Plans for a cluster with one gateway and four pairs, of which 1 and 3 share a partition. */
public final class TestPlans {
    public static final Member GATEWAY = new Member(Role.GATEWAY, 0, "gateway", 100, false);
    public static final Catalog CATALOG = new Catalog(
            0,
            List.of(GATEWAY),
            IntStream.rangeClosed(1, 4)
                    .mapToObj(pairId -> PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, pairId % 2))
                    .toList(),
            1,
            List.of(),
            List.of());

    private TestPlans() {}

    public static LoadPlan createPlan(String yaml) {
        return new LoadPlan(
                Scenario.parseTree(YamlFiles.parseTree(yaml, "test"), "test"), CATALOG.getTradingPairs(), 7);
    }
}
