package io.beacon.coordinator;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.cluster.Member;
import io.beacon.cluster.MemberChanges;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminMessages.AddMembersRequest;
import io.beacon.coordinator.admin.AdminMessages.ZoneRequest;
import io.beacon.coordinator.api.AdminService;
import io.beacon.runtime.Address;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The drains of zones and of their members agree, and each request counts the changes that have not committed yet. */
class DrainStateTest {
    private final ScriptedCluster cluster = ZoneStandbyTest.startZonedCluster(12);

    @Test
    void shouldRefuseOneOfTwoConcurrentZoneDrains() {
        CompletableFuture<?> first = tryRequest(admin -> admin.setZoneDraining(new ZoneRequest("1", false), true));
        var unused = tryRequest(admin -> admin.setZoneDraining(new ZoneRequest("2", false), true));
        cluster.runMillis(3_000);

        assertThat(first).isCompleted();
        checkPromise(!cluster.getStatus().zones().get(2).draining(), "two of three zones are draining");
    }

    @Test
    void shouldKeepAPartitionOfADrainingZoneDrained() {
        cluster.completeRequest(admin -> admin.setZoneDraining(new ZoneRequest("1", false), true));
        assertThat(isDraining(1)).isTrue();

        var unused = tryRequest(admin -> admin.setMemberDraining("partition-1", false));
        cluster.runMillis(1_000);

        checkPromise(isDraining(1), "partition-1 accepts pairs in a draining zone");
    }

    @Test
    void shouldDrainAPartitionThatIsAddedToADrainingZone() {
        cluster.completeRequest(admin -> admin.setZoneDraining(new ZoneRequest("1", false), true));

        Member added = addPartition(new Address("added-host", 9_000));

        checkPromise(isDraining(added.index()), added.getName() + " accepts pairs in a draining zone");
    }

    @Test
    void shouldNotDrainAPartitionThatIsAddedAgain() {
        Member partition = cluster.fileCatalog.findMember(Role.PARTITION, 1);
        cluster.completeRequest(admin -> admin.setMemberDraining(partition.getName(), true));
        cluster.runMillis(10_000);
        cluster.getProcess(partition.getName()).kill();
        cluster.runMillis(3_000);
        cluster.completeRequest(admin -> admin.removeMember(partition.getName()));

        Member added = addPartition(partition.getInternalAddress());

        checkPromise(!isDraining(added.index()), added.getName() + " is still draining");
    }

    @Test
    void shouldNotDrainAGatewayThatIsAddedAgain() {
        Member gateway = cluster.fileCatalog.findMember(Role.GATEWAY, 1);
        cluster.completeRequest(admin -> admin.setMemberDraining(gateway.getName(), true));
        cluster.completeRequest(admin -> admin.removeMember(gateway.getName()));

        cluster.completeRequest(admin -> admin.addMembers(
                new AddMembersRequest(Role.GATEWAY, List.of(gateway.getInternalAddress()), false, List.of("1"))));

        assertThat(MemberChanges.isGatewayDraining(cluster.callAdmin(AdminService::getCatalog), gateway))
                .isFalse();
    }

    @Test
    void shouldRefuseARepeatedZoneDrainAfterAnotherZoneHasLostAReplica() {
        cluster.completeRequest(admin -> admin.setZoneDraining(new ZoneRequest("1", false), true));
        cluster.getProcess("journal-2").kill();
        cluster.runMillis(1_000);

        assertZoneDrainIsRefused("no quorum");
    }

    @Test
    void shouldNotCountAReplicaWhoseReplacementHasNotCommitted() {
        var unused =
                cluster.callAdmin(admin -> admin.replaceMember("journal-2", new Address("added-host", 9_000), "2"));

        assertZoneDrainIsRefused("no quorum");
    }

    @Test
    void shouldNotCountAGatewayThatIsDrainingOrBeingRemoved() {
        cluster.completeRequest(admin -> admin.setMemberDraining("gateway-0", true));
        var unused = cluster.callAdmin(admin -> admin.removeMember("gateway-2"));

        assertZoneDrainIsRefused("no gateway would remain");
    }

    @Test
    void shouldEmptyADrainingZoneUnderTheNextLeaderWithoutThePolicy() {
        cluster.completeRequest(admin -> admin.setPolicyEnabled(false));
        cluster.completeRequest(admin -> admin.setZoneDraining(new ZoneRequest("1", false), true));
        cluster.restartMembers(Role.COORDINATOR);
        cluster.runMillis(30_000);

        assertThat(cluster.getStatus().zones().get(1).ownedPairCount()).isZero();
        cluster.completeRequest(admin -> admin.setZoneDraining(new ZoneRequest("1", false), false));
        assertThat(isDraining(1)).isFalse();
    }

    @Test
    void shouldUseADrainedPartitionOnceEveryOtherHasFailedTheTakeover() {
        cluster.completeRequest(admin -> admin.setDraining(5, true));
        cluster.runMillis(20_000);
        assertThat(cluster.getStatus().isDrained(5)).isTrue();
        int ownerId = cluster.getOwnerId(1);
        IntStream.range(0, 5).forEach(partitionId -> cluster.getPartition(partitionId).takeoversStall = true);

        cluster.getProcess("partition-" + ownerId).kill();
        cluster.runMillis(45_000);

        assertThat(cluster.takeoverOrders).contains(new ScriptedCluster.TakeoverOrder(1, 5));
        assertThat(cluster.getOwnerId(1)).isNotNegative();
    }

    private void assertZoneDrainIsRefused(String expectedText) {
        assertThatThrownBy(() -> cluster.callAdmin(admin -> admin.setZoneDraining(new ZoneRequest("1", false), true)))
                .hasMessageContaining(expectedText);
    }

    private Member addPartition(Address address) {
        AddMembersRequest request = new AddMembersRequest(Role.PARTITION, List.of(address), false, List.of("1"));
        Member added = cluster.completeRequest(admin -> admin.addMembers(request))
                .members()
                .get(0);
        cluster.startMember(added);
        cluster.runMillis(3_000);
        return added;
    }

    private boolean isDraining(int partitionId) {
        return cluster.getStatus().partitions().stream()
                .filter(partition -> partition.partitionId() == partitionId)
                .findAny()
                .orElseThrow()
                .draining();
    }

    /** Returns a failed future if the leader refuses the request at once. */
    private CompletableFuture<?> tryRequest(Function<AdminService, CompletableFuture<?>> request) {
        try {
            return cluster.callAdmin(request);
        } catch (AdminException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
