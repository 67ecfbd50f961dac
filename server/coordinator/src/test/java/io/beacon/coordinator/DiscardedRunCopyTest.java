package io.beacon.coordinator;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.AccessLists;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member returns with the catalog of a restored run that the operator has discarded since. Later commands have to stay in effect. */
class DiscardedRunCopyTest {
    private static final int ACCOUNT_ID = 7;

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(1);
    private final List<Member> replicas = cluster.fileCatalog.getMembers(Role.JOURNAL);
    private final List<SimulatedDisk.Image> backup =
            replicas.stream().map(replica -> getDisk(replica).copyImage()).toList();

    @Test
    void shouldNotRevokeALaterKeyAfterAChangeOfLeader() throws IOException {
        checkPromise(!revokesLaterKey(true), "the copy has revoked a key that is newer than its revocation");
    }

    @Test
    void shouldNotRevokeALaterKeyOfThePresentLeader() throws IOException {
        assertThat(revokesLaterKey(false)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldKeepAnEnableAndAResumeAgainstACopyOfAnotherRestore(boolean changesLeader) throws IOException {
        restoreBackup();

        checkPromise(keepsEnableAndResume(changesLeader), "the copy has undone a later enable or resume");
    }

    @Test
    void shouldKeepAnEnableAndAResumeAgainstACopyOfTheOriginalRun() throws IOException {
        assertThat(keepsEnableAndResume(false)).isTrue();
    }

    private boolean revokesLaterKey(boolean changesLeader) throws IOException {
        restoreBackup();
        cluster.completeRequest(AdminService::revokeUnregisteredKeys);
        Catalog copy = getLatestCatalog();
        replaceDisks();
        cluster.fileCatalog.members().forEach(cluster::startMember);
        cluster.waitUntilReady();
        int sessionId = cluster.completeRequest(admin -> admin.createKey(ACCOUNT_ID, false))
                .sessionId();
        if (changesLeader) {
            cluster.restartMembers(Role.COORDINATOR);
            cluster.waitUntilReady();
        }
        assertThat(AccessLists.copyFromCatalog(getLatestCatalog()).isRevoked(sessionId))
                .isFalse();

        return AccessLists.copyFromCatalog(importCopy(copy)).isRevoked(sessionId);
    }

    private boolean keepsEnableAndResume(boolean changesLeader) throws IOException {
        cluster.completeRequest(admin -> admin.setAccountDisabled(ACCOUNT_ID, true));
        cluster.completeRequest(admin -> admin.setTradingStatus(1, TradingStatus.HALTED));
        Catalog copy = getLatestCatalog();
        restoreBackup();
        cluster.completeRequest(admin -> admin.setAccountDisabled(ACCOUNT_ID, false));
        cluster.completeRequest(admin -> admin.setTradingStatus(1, TradingStatus.OPEN));
        if (changesLeader) {
            cluster.restartMembers(Role.COORDINATOR);
            cluster.waitUntilReady();
            cluster.waitUntil(
                    "the resume in the catalog",
                    () -> cluster.gatewayShards.get(0).getCatalog().getStatusRevision(1) > 0);
        }

        return importCopy(copy).disabledAccountIds().isEmpty() && cluster.getLog(1).tradingStatus == TradingStatus.OPEN;
    }

    private void restoreBackup() throws IOException {
        replaceDisks();
        cluster.fileCatalog.members().forEach(cluster::startMember);
        cluster.markJournalRestored();
        cluster.confirmRestore();
    }

    /** Stops every member, and leaves no state except the backup's. */
    private void replaceDisks() {
        cluster.fileCatalog.members().forEach(member -> cluster.getProcess(member.getName())
                .kill());
        for (int index = 0; index < replicas.size(); index++) {
            getDisk(replicas.get(index)).restoreImage(backup.get(index));
        }
        cluster.ensemble.restoreRecords(Map.of());
        for (int pairId = 0; pairId <= ScriptedCluster.PAIR_COUNT; pairId++) {
            ScriptedCluster.PairLog log = cluster.getLog(pairId);
            log.disabledAccountIds = List.of();
            log.accessRevision = 0;
            log.statusRevision = 0;
            log.tradingStatus = TradingStatus.OPEN;
        }
    }

    private Catalog importCopy(Catalog copy) {
        Member holder = new Member(Role.PARTITION, 99, "holder", 1, false);
        cluster.world.startProcess(holder.host(), environment -> new CoordinatorClient(
                        environment, cluster.fileCatalog, holder, 0, new CoordinatorClient.Listener() {})
                .setStoredCatalog(copy));
        cluster.runMillis(3_000);
        Catalog catalog = getLatestCatalog();
        assertThat(catalog.descendsFrom(copy)).isTrue();
        return catalog;
    }

    private Catalog getLatestCatalog() {
        cluster.runMillis(1_000);
        return cluster.gatewayShards.get(0).getCatalog();
    }

    private SimulatedDisk getDisk(Member member) {
        return cluster.world.getHost(member.host()).getDisk();
    }
}
