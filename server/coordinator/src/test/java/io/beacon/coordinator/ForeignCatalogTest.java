package io.beacon.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import io.beacon.runtime.security.ClusterIdentity;
import io.beacon.simulatedruntime.BrokenPromiseException;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A gateway starts with a copy of the catalog that is newer than the log. */
class ForeignCatalogTest {
    private static final String OTHER_CLUSTER_ID = "0123456789abcdef";
    private static final byte[] OTHER_SECRET = "the secret of another cluster".getBytes(UTF_8);
    private static final long FUTURE_VERSION = 1L << 50;

    private final ScriptedCluster cluster = new ScriptedCluster(1);

    @ParameterizedTest
    @ValueSource(strings = {OTHER_CLUSTER_ID, ClusterIdentity.NONE})
    void shouldIgnoreTheCopyOfAnotherClusterWithTheSameSecret(String clusterId) {
        Catalog own = startCluster();

        CoordinatorClient gateway =
                restartGateway(own.withVersion(FUTURE_VERSION).withClusterId(clusterId));
        cluster.runMillis(2_000);
        cluster.restartMembers(Role.COORDINATOR);
        cluster.waitUntilReady();

        assertThat(readCatalog().clusterId()).isEqualTo(own.clusterId());
        assertThat(readCatalog().version()).isLessThan(FUTURE_VERSION);
        assertThat(gateway.getCatalog().clusterId()).isEqualTo(clusterId.isEmpty() ? own.clusterId() : clusterId);
    }

    @ParameterizedTest
    @ValueSource(strings = {OTHER_CLUSTER_ID, ClusterIdentity.NONE})
    void shouldIgnoreACopyWithAnotherSecretAtTheFirstStart(String clusterId) {
        cluster.fileCatalog.members().forEach(cluster::startMember);

        var unused = restartGateway(cluster.fileCatalog
                .withKeys(new ApiKeys(OTHER_SECRET).applySecrets(KeyState.EMPTY, Stream.empty()))
                .withVersion(FUTURE_VERSION)
                .withClusterId(clusterId));
        cluster.waitUntilReady();

        assertThat(readCatalog().clusterId()).hasSize(ClusterIdentity.ID_LENGTH).isNotEqualTo(OTHER_CLUSTER_ID);
        assertThat(readCatalog().version()).isLessThan(FUTURE_VERSION);
    }

    @Test
    @ExpectedToFail(
            value = "a coordinator without a stored catalog adopts the first copy with its secret",
            withExceptions = BrokenPromiseException.class)
    void shouldIgnoreTheCopyOfAnotherClusterThatArrivesFirst() {
        Catalog own = startCluster();
        var unused = restartGateway(own.withVersion(FUTURE_VERSION).withClusterId(OTHER_CLUSTER_ID));
        for (Member coordinator : own.getMembers(Role.COORDINATOR)) {
            own.members().stream()
                    .filter(member -> member.role() != Role.GATEWAY && member.role() != Role.COORDINATOR)
                    .forEach(member -> cluster.world.getNetwork().cut(coordinator.host(), member.host()));
        }
        cluster.restartMembers(Role.COORDINATOR);
        cluster.runMillis(1_000);
        cluster.world.expectFailures(failure -> failure.cause().toString().contains("catalog of another cluster"));

        cluster.world.getNetwork().healAll();
        cluster.runMillis(5_000);

        for (Member coordinator : own.getMembers(Role.COORDINATOR)) {
            BrokenPromiseException.checkPromise(
                    cluster.getProcess(coordinator.getName()).isAlive(), coordinator.getName() + " has stopped");
        }
    }

    @Test
    void shouldRecoverItsOwnCopyAfterARestoreWithANewSecret() {
        Catalog own = startCluster();
        List<Runnable> restores = cluster.fileCatalog.getMembers(Role.JOURNAL).stream()
                .map(this::copyDisk)
                .toList();
        cluster.completeRequest(admin -> admin.setAccountDisabled(7, true));

        cluster.secret = OTHER_SECRET;
        restores.forEach(Runnable::run);
        cluster.restartMembers(Role.JOURNAL);
        cluster.restartMembers(Role.COORDINATOR);
        cluster.waitUntilReady();

        assertThat(readCatalog().clusterId()).isEqualTo(own.clusterId());
        assertThat(cluster.gatewayShards.get(0).getCatalog().keys().secretFingerprint())
                .isEqualTo(new ApiKeys(OTHER_SECRET).computeClusterFingerprint());
        assertThat(cluster.gatewayShards.get(0).getCatalog().disabledAccountIds())
                .containsExactly(7);
    }

    private Catalog startCluster() {
        cluster.fileCatalog.members().forEach(cluster::startMember);
        cluster.waitUntilReady();
        return readCatalog();
    }

    private Catalog readCatalog() {
        return cluster.callAdmin(AdminService::getCatalog);
    }

    /** Returns the action that stops replica and restores the copy. */
    private Runnable copyDisk(Member replica) {
        SimulatedDisk disk = cluster.world.getHost(replica.host()).getDisk();
        SimulatedDisk.Image image = disk.copyImage();
        return () -> {
            cluster.getProcess(replica.getName()).kill();
            disk.restoreImage(image);
        };
    }

    private CoordinatorClient restartGateway(Catalog storedCatalog) {
        Member gateway = cluster.fileCatalog.getMembers(Role.GATEWAY).get(0);
        cluster.getProcess(gateway.getName()).kill();
        return new CoordinatorClient(
                cluster.world.startProcess(gateway.host(), environment -> {}).getEnvironment(),
                storedCatalog,
                gateway,
                1,
                new CoordinatorClient.Listener() {});
    }
}
