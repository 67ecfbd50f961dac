package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.coordinator.admin.AdminMessages.ZoneRequest;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.admin.ZoneStatus;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ZoneStatusTest {
    private final ScriptedCluster cluster = ZoneStandbyTest.startZonedCluster(12);

    @Test
    void shouldDistinguishADegradedClusterFromOneThatDoesNotTrade() {
        assertThat(cluster.getStatus().zones()).hasSize(3).allMatch(ZoneStatus::survivable);

        getZone(1).members().forEach(name -> cluster.getProcess(name).kill());
        cluster.runMillis(3_000);

        assertThat(cluster.getStatus().ready()).isFalse();
        assertThat(cluster.getStatus().trading()).isTrue();
        assertThat(getZone(1).survivable()).isTrue();
        assertThat(getZone(0).shortages())
                .containsExactly(
                        "journal groups [0] would have no quorum", "the pairs of feeds [0, 1] would have no feed");

        List.of(0, 2, 3, 5)
                .forEach(index -> cluster.getProcess("partition-" + index).kill());
        cluster.runMillis(100);
        assertThat(cluster.getStatus(0).trading()).isFalse();
    }

    @Test
    void shouldReportMissingMemoryAndDrainOnlyWithForce() {
        IntStream.rangeClosed(1, 12).forEach(pairId -> cluster.getLog(pairId).sizeBytes = 1_400_000_000);
        cluster.runMillis(3_000);

        assertThat(cluster.getStatus().warnings())
                .hasSize(3)
                .allMatch(warning -> warning.contains("its books need 5340 MiB"));
        assertThatThrownBy(() ->
                        cluster.completeRequest(admin -> admin.setZoneDraining(new ZoneRequest("0", false), true)))
                .hasMessageContaining("its books need");
        assertThat(cluster.completeRequest(admin -> admin.setZoneDraining(new ZoneRequest("0", true), true))
                        .draining())
                .isTrue();
        cluster.completeRequest(admin -> admin.setZoneDraining(new ZoneRequest("0", false), false));
        assertThat(cluster.getStatus().partitions()).noneMatch(ClusterStatus.PartitionStatus::draining);
    }

    @Test
    void shouldRefuseToDrainASecondZone() {
        cluster.completeRequest(admin -> admin.setZoneDraining(new ZoneRequest("1", false), true));

        assertThatThrownBy(() ->
                        cluster.completeRequest(admin -> admin.setZoneDraining(new ZoneRequest("2", false), true)))
                .hasMessageContaining("journal groups [0] would have no quorum");
    }

    @Test
    void shouldReportMissingCapacity() {
        IntStream.rangeClosed(1, 12).forEach(pairId -> cluster.getLog(pairId).commandsPerSecond = 350_000);
        cluster.runMillis(3_000);

        assertThat(getZone(0).shortages()).singleElement().asString().contains("4.2 partition threads busy");
    }

    @Test
    void shouldMigrateASurgeDuringAnOutageWithin250Milliseconds() {
        getZone(1).members().forEach(name -> cluster.getProcess(name).kill());
        cluster.getLog(7).commandsPerSecond = 50_000;
        cluster.runMillis(3_000);

        cluster.getLog(1).commandsPerSecond = 200_000;
        cluster.runMillis(1_000);

        assertThat(cluster.getMigrations()).singleElement().satisfies(migration -> {
            assertThat(migration.isCompleted()).isTrue();
            assertThat(migration.getDetectionNanos()).isBetween(1L, 250_000_000L);
        });
    }

    private ZoneStatus getZone(int index) {
        return cluster.getStatus().zones().get(index);
    }
}
