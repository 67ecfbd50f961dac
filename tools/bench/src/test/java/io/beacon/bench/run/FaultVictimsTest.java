package io.beacon.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.bench.TestPlans;
import io.beacon.bench.scenario.Fault;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.cluster.Zones;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FaultVictimsTest {
    private static final List<Member> MEMBERS = Stream.of(Role.PARTITION, Role.GATEWAY)
            .flatMap(role -> IntStream.range(0, role == Role.PARTITION ? 5 : 3)
                    .mapToObj(index -> new Member(role, index, role.getLabel() + index, 100, false)))
            .toList();
    private static final Catalog CATALOG = new Catalog(
                    0, MEMBERS, TestPlans.CATALOG.getTradingPairs(), 1, List.of(), List.of())
            .withZones(Zones.createModulo(3));

    @Test
    void shouldSelectEveryMemberOfTheIndexedZone() {
        assertThat(listVictims(parseFault("{role: zone, index: 1}")))
                .extracting(Member::getName)
                .containsExactlyInAnyOrder("partition-1", "partition-4", "gateway-1");
    }

    @Test
    void shouldSelectTheZoneOfANode() {
        assertThat(listVictims(parseFault("{role: zone, zone_of: partition, index: 3}")))
                .extracting(Member::getName)
                .containsExactlyInAnyOrder("partition-0", "partition-3", "gateway-0");
    }

    @Test
    void shouldCutOnlyTheLinksThatLeaveTheZone() {
        Fault fault = parseFault("{role: zone, index: 1, action: partition}");

        assertThat(listVictims(fault)).isNotEmpty().allSatisfy(victim -> assertThat(
                        NetworkCut.createCut(fault, victim, CATALOG).peerSide())
                .extracting(Member::getName)
                .containsExactlyInAnyOrder("partition-0", "partition-2", "partition-3", "gateway-0", "gateway-2"));
    }

    @Test
    void shouldRejectAZoneThatTheClusterLacks() {
        List<Fault> faults = List.of(parseFault("{role: zone, index: 3}"));

        assertThatThrownBy(() -> FaultVictims.validateFaults(faults, CATALOG))
                .hasMessageContaining("no zone with the index 3");
        assertThatThrownBy(() -> FaultVictims.validateFaults(faults, TestPlans.CATALOG))
                .hasMessageContaining("requires cluster.zones");
    }

    private static Fault parseFault(String yaml) {
        return TestPlans.createPlan("{sessions: [{count: 4}], faults: [" + yaml + "]}")
                .getScenario()
                .faults
                .get(0);
    }

    private static List<Member> listVictims(Fault fault) {
        return FaultVictims.listVictims(fault, FaultVictims.getIndexedMember(fault, CATALOG), CATALOG);
    }
}
