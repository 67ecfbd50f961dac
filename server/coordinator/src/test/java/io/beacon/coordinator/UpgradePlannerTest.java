package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.cluster.Feature;
import io.beacon.cluster.Release;
import io.beacon.coordinator.admin.UpgradeStatus;
import io.beacon.coordinator.admin.UpgradeStatus.MemberRelease;
import io.beacon.coordinator.api.AdminService;
import io.beacon.coordinator.status.UpgradePlanner;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UpgradePlannerTest {
    private static final Release NEXT = new Release("0.10.0", Feature.NEWEST_LEVEL, Feature.NEWEST_LEVEL + 1);

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(1);
    private final Map<String, Release> releasesByName = new HashMap<>();
    private final UpgradePlanner planner =
            new UpgradePlanner(cluster.callAdmin(AdminService::getCatalog), releasesByName);

    @Test
    void shouldReportTheReleaseOfEveryMember() {
        UpgradeStatus status = cluster.callAdmin(AdminService::getUpgradeStatus);

        assertThat(status.members())
                .hasSameSizeAs(cluster.getStatus().nodes())
                .extracting(MemberRelease::release)
                .containsOnly(Release.CURRENT);
        assertThat(status.nextStep()).contains("complete");
        assertThat(findMember("journal-1").restartObstacle()).isNull();
        assertThat(findMember("partition-0").restartObstacle()).endsWith("partition drain 0");
    }

    @Test
    void shouldAllowNoOtherRestartWhileAMemberIsDown() {
        cluster.getProcess("journal-2").kill();
        cluster.runMillis(1_000);

        assertThat(findMember("journal-2")).isEqualTo(new MemberRelease("journal-2", null, null));
        assertThat(findMember("journal-1").restartObstacle()).startsWith("first resolve");
        assertThat(cluster.callAdmin(AdminService::getUpgradeStatus).nextStep()).isEqualTo("start journal-2");
    }

    @Test
    void shouldAllowALevelOnlyIfEveryMemberRunsAndSupportsIt() {
        cluster.getStatus().nodes().forEach(node -> releasesByName.put(node.name(), NEXT));
        planner.requireSupport(NEXT.newestFeatureLevel());
        assertThat(planner.buildStatus(cluster.getStatus(), Map.of()).nextStep())
                .contains("beacon upgrade finalize");

        releasesByName.put("gateway-0", Release.CURRENT);
        releasesByName.put("journal-1", Release.CURRENT);
        assertThat(planner.buildStatus(cluster.getStatus(), Map.of()).nextStep())
                .isEqualTo("restart journal-1 with 0.10.0");

        releasesByName.remove("journal-1");
        assertThatThrownBy(() -> planner.requireSupport(NEXT.newestFeatureLevel()))
                .hasMessageEndingWith("journal-1 is not running, gateway-0 runs " + Release.CURRENT.version());
    }

    private MemberRelease findMember(String name) {
        return cluster.callAdmin(AdminService::getUpgradeStatus).members().stream()
                .filter(member -> member.name().equals(name))
                .findAny()
                .orElseThrow();
    }
}
