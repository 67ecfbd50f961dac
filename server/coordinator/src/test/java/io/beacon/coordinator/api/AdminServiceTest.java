package io.beacon.coordinator.api;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.ScriptedCluster;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminException.Kind;
import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import io.beacon.coordinator.admin.AdminMessages.AddPartitionRequest;
import io.beacon.coordinator.admin.AdminMessages.CreatedKey;
import io.beacon.coordinator.admin.AdminMessages.MigrateRequest;
import io.beacon.protocol.codec.TradingStatus;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class AdminServiceTest {
    private final ScriptedCluster cluster = ScriptedCluster.startCluster(1);

    @Test
    void shouldDistributeAndPlaceAnAddedPair() {
        PairDefinition pair = cluster.completeRequest(admin -> admin.addPair(createPairRequest("SOL-USD", "0.050")));
        cluster.waitUntilReady();

        assertThat(pair.pairId()).isEqualTo(10);
        assertThat(cluster.getOwnerId(10)).isEqualTo(pair.homePartitionId());
        assertThat(cluster.gatewayShards)
                .allSatisfy(shard ->
                        assertThat(shard.getCatalog().findPair(10).tickSize()).isEqualTo("0.05"));
    }

    @Test
    void shouldKeepTheCatalogAfterTheStoreIsRestored() {
        Map<String, String> oldRecords = cluster.ensemble.copyRecords();
        cluster.completeRequest(admin -> admin.addPair(createPairRequest("SOL-USD", "1")));
        int sessionId =
                cluster.completeRequest(admin -> admin.createKey(7, false)).sessionId();
        cluster.completeRequest(admin -> admin.revokeKey(sessionId));
        cluster.completeRequest(admin -> admin.setTradingStatus(1, TradingStatus.HALTED));
        cluster.waitUntilReady();
        cluster.takeoverOrders.clear();

        cluster.restartMembers(Role.COORDINATOR);
        cluster.ensemble.restoreRecords(oldRecords);
        cluster.waitUntilReady();
        cluster.restartMembers(Role.GATEWAY);
        cluster.runMillis(3_000);

        assertThat(cluster.gatewayShards.get(0).getCatalog().revokedSessionIds())
                .containsExactly(sessionId);
        assertThat(cluster.getStatus().findPair(10).symbol()).isEqualTo("SOL-USD");
        assertThat(cluster.getStatus().findPair(1).tradingStatus()).isEqualTo("HALTED");
        assertThat(cluster.takeoverOrders).isEmpty();
    }

    @Test
    void shouldReportAConflictingClusterFileAndKeepTheStoredDefinition() {
        Catalog file = cluster.fileCatalog;
        List<PairDefinition> pairs = new ArrayList<>(file.pairs());
        PairDefinition old = pairs.get(1);
        pairs.set(
                1,
                new PairDefinition(
                        1,
                        old.symbol(),
                        0,
                        0,
                        new BigDecimal("0.5"),
                        old.lotSize(),
                        old.maxPrice(),
                        old.minQuantity(),
                        old.maxQuantity(),
                        old.maxAccountOrderCount(),
                        old.maxRestingOrderCount()));
        pairs.add(PairDefinition.createDefault(10, "NEW", 0, 1));
        cluster.fileCatalog = new Catalog(0, file.members(), pairs, 1, List.of(), List.of());
        cluster.restartMembers(Role.COORDINATOR);
        cluster.restartMembers(Role.PARTITION);
        cluster.runMillis(5_000);

        assertThat(cluster.getStatus().problems())
                .singleElement()
                .asString()
                .endsWith("pairId=1, tick_size is 0.5 in the file and 0.01 in the store");
        assertThat(cluster.getPartition(0).client.getCatalog().findPair(1)).isEqualTo(old);
        assertThat(cluster.getOwnerIds(1, 10)).containsExactly(0, 1);
    }

    @Test
    void shouldStopOnARecordOfAnUnknownFormat() {
        cluster.ensemble.restoreRecords(Map.of("placement", "beacon-coordinator 2\n{}"));

        assertThatThrownBy(() -> cluster.runMillis(1_000))
                .hasMessageContaining("key=placement")
                .hasMessageContaining("actualHeader=beacon-coordinator 2");
    }

    @Test
    void shouldAllocateDistinctSessionIdsAcrossLeaders() {
        CreatedKey first = cluster.completeRequest(admin -> admin.createKey(7, false));
        cluster.getProcess(cluster.findLeaderName()).kill();
        cluster.runMillis(2_000);
        CreatedKey second = cluster.completeRequest(admin -> admin.createKey(7, true));

        assertThat(first.sessionId()).isGreaterThanOrEqualTo(500_000_000).isLessThan(second.sessionId());
        assertThat(new ApiKeys(ScriptedCluster.SECRET).authenticateKey(second.key()))
                .isEqualTo(new ApiKeys.Identity(second.sessionId(), 7, true));
    }

    @Test
    void shouldNotRepeatSessionIdsAfterTheStoreIsRestored() {
        Map<String, String> oldRecords = cluster.ensemble.copyRecords();
        int lastSessionId = 0;
        for (int index = 0; index < 1_100; index++) {
            lastSessionId =
                    cluster.completeRequest(admin -> admin.createKey(7, false)).sessionId();
        }

        cluster.restartMembers(Role.COORDINATOR);
        cluster.ensemble.restoreRecords(oldRecords);
        cluster.waitUntilReady();

        assertThat(cluster.completeRequest(admin -> admin.createKey(8, false)).sessionId())
                .isGreaterThan(lastSessionId);
    }

    @Test
    void shouldFinishCancellingAnAccountAfterItsLeaderAndAnOwnerFail() {
        cluster.getProcess("partition-0").pause();
        var result = cluster.callAdmin(admin -> admin.setAccountDisabled(42, true));
        cluster.runMillis(150);
        cluster.ensemble.expireLeaderSession();
        cluster.runMillis(3_000);

        assertThat(result).isCompletedExceptionally();
        for (int pairId = 1; pairId <= ScriptedCluster.PAIR_COUNT; pairId++) {
            assertThat(cluster.getLog(pairId).disabledAccountIds).containsOnly(42);
        }
    }

    @Test
    void shouldNotReportCancellationThatABusyOwnerHasDiscarded() {
        cluster.getPartition(0).discardsEntries = true;

        cluster.getPartition(0).copies.keySet().forEach(pairId -> cluster.getLog(pairId).commandsPerSecond = 1_000);
        var result = cluster.callAdmin(admin -> admin.setAccountDisabled(42, true));
        cluster.runMillis(3_000);
        assertThat(result).isNotDone();

        cluster.getPartition(0).discardsEntries = false;
        cluster.runMillis(1_500);

        assertThat(result).isCompleted();
        assertThat(cluster.getLog(1).disabledAccountIds).contains(42);
    }

    @Test
    void shouldNotConfirmADisableThatAnOwnerHasSkipped() {
        cluster.getPartition(0).discardsEntries = true;
        var disableResult = cluster.callAdmin(admin -> admin.setAccountDisabled(42, true));
        cluster.runMillis(200);
        var enableResult = cluster.callAdmin(admin -> admin.setAccountDisabled(42, false));
        cluster.runMillis(200);
        cluster.getPartition(0).discardsEntries = false;
        cluster.runMillis(200);

        assertThat(disableResult).isCompletedExceptionally();
        assertThat(enableResult).isCompleted();
    }

    @Test
    void shouldExceedTheRevisionsOfALostCatalog() {
        long lostRevision = Long.MAX_VALUE / 4;
        cluster.getLog(1).accessRevision = lostRevision;
        cluster.runMillis(1_000);
        assertThat(cluster.getLog(1).accessRevision).isGreaterThan(lostRevision);

        cluster.getLog(1).statusRevision = 2 * lostRevision;
        cluster.runMillis(100);
        cluster.completeRequest(admin -> admin.setTradingStatus(1, TradingStatus.HALTED));
        assertThat(cluster.getLog(1).tradingStatus).isEqualTo(TradingStatus.HALTED);
    }

    @Test
    void shouldDisableAndEnableAnAccount() {
        cluster.completeRequest(admin -> admin.setAccountDisabled(42, true));
        assertThat(cluster.getLog(9).disabledAccountIds).containsExactly(42);
        assertThat(cluster.gatewayShards.get(0).getCatalog().disabledAccountIds())
                .containsExactly(42);

        cluster.completeRequest(admin -> admin.setAccountDisabled(42, false));
        cluster.runMillis(100);
        assertThat(cluster.gatewayShards.get(0).getCatalog().disabledAccountIds())
                .isEmpty();
    }

    @Test
    @SuppressWarnings("FutureReturnValueIgnored") // Each call throws instead of returning.
    void shouldRefuseInvalidRequests() {
        cluster.getProcess("partition-4").kill();
        cluster.runMillis(100);
        assertRefusal(Kind.NOT_FOUND, admin -> admin.migratePair(99, null));
        assertRefusal(Kind.NOT_FOUND, admin -> admin.migratePair(1, -1));
        assertRefusal(Kind.CONFLICT, admin -> admin.migratePair(1, 0));
        assertRefusal(Kind.CONFLICT, admin -> admin.migratePair(1, 4));
        assertRefusal(Kind.CONFLICT, admin -> admin.abortMigration(1));
        assertRefusal(Kind.INVALID_REQUEST, admin -> admin.setTradingStatus(0, TradingStatus.HALTED));
        assertRefusal(Kind.INVALID_REQUEST, admin -> admin.createKey(0, false));
        assertRefusal(Kind.INVALID_REQUEST, admin -> admin.addPair(createPairRequest("12", "1")));
        assertRefusal(Kind.INVALID_REQUEST, admin -> admin.addPair(createPairRequest("A", "0")));
        assertRefusal(Kind.INVALID_REQUEST, admin -> admin.addPair(createPairRequest("A", "1e9")));
        assertRefusal(Kind.INVALID_REQUEST, admin -> admin.addPair(new AddPairRequest("A", 1, null, null, null)));
        assertRefusal(Kind.CONFLICT, admin -> admin.addPair(createPairRequest("pair-1", "1")));
        assertRefusal(
                Kind.INVALID_REQUEST, admin -> admin.addPartition(new AddPartitionRequest("host:9000", 9_000, true)));
        assertRefusal(Kind.CONFLICT, admin -> admin.addPartition(new AddPartitionRequest("journal-0", 9_007, true)));

        assertThat(cluster.callAdmin(admin -> admin.migratePair(1, null)).targetPartitionId())
                .isEqualTo(3);
        assertRefusal(Kind.CONFLICT, admin -> admin.migratePair(1, 1));
    }

    @Test
    void shouldNotReportAnUnheardOwnerAsDrained() {
        cluster.world.getNetwork().isolate("partition-0");
        for (int partitionId = 1; partitionId < 5; partitionId++) {
            cluster.getPartition(partitionId).takeoversStall = true;
        }
        cluster.runMillis(1_000);

        assertThat(cluster.getOwnerId(1)).isZero();
        assertThat(cluster.getStatus().isDrained(0)).isFalse();
    }

    @Test
    void shouldNotReportAPartitionWithAStandbyAsDrained() {
        cluster.getLog(1).sizeBytes = 200_000_000;
        cluster.runMillis(3_000);
        int standbyId = cluster.getStatus().findPair(1).standbyPartitionId();

        cluster.completeRequest(admin -> admin.setDraining(standbyId, true));
        cluster.waitUntil("the drain", () -> cluster.getStatus().isDrained(standbyId));

        assertThat(cluster.getPartition(standbyId).copies).isEmpty();
    }

    @Test
    void shouldReportAnOperatorsMigrationAsCompletedOnlyOnceTheMoveIsStored() {
        long migrationId = cluster.callAdmin(admin -> admin.migratePair(1, 1)).migrationId();
        String leaderName = cluster.findLeaderName();
        cluster.fileCatalog
                .getMembers(Role.JOURNAL)
                .forEach(journal -> cluster.world.getNetwork().cutOneWay(leaderName, journal.host()));
        cluster.runMillis(100);
        cluster.ensemble.setAvailable(false);
        cluster.runMillis(900);
        assertThat(cluster.getOwnerId(1)).isOne();
        assertThat(cluster.callAdmin(admin -> admin.getMigration(migrationId)).isFinished())
                .isFalse();

        cluster.getProcess(leaderName).kill();
        cluster.ensemble.setAvailable(true);
        cluster.runMillis(3_000);

        assertThat(cluster.callAdmin(admin -> admin.getMigration(migrationId)).isCompleted())
                .isTrue();
        assertThat(cluster.getStatus().findPair(1).homePartitionId()).isOne();
    }

    @Test
    void shouldKeepAnOperatorsMoveWhenTheLeaderFailsBeforeItsStartIsStored() {
        String leaderName = cluster.findLeaderName();
        cluster.ensemble.setAvailable(false);
        long migrationId = cluster.callAdmin(admin -> admin.migratePair(1, 1)).migrationId();
        cluster.runMillis(5);
        cluster.getProcess(leaderName).kill();
        cluster.runMillis(100);
        cluster.ensemble.setAvailable(true);
        cluster.runMillis(4_000);
        assertThat(cluster.callAdmin(admin -> admin.getMigration(migrationId)).isCompleted())
                .isTrue();

        cluster.runMillis(60_000);

        assertThat(cluster.getOwnerId(1)).isNotNegative();
        checkPromise(cluster.getOwnerId(1) == 1, "ownerId=" + cluster.getOwnerId(1) + ", expected=1");
    }

    @Test
    void shouldRefuseAMigrationFromAFormerOwner() {
        assertRefusal(Kind.CONFLICT, admin -> admin.requestMigration(1, new MigrateRequest(null, 2)));

        assertThat(cluster.callAdmin(admin -> admin.requestMigration(1, new MigrateRequest(1, 0)))
                        .targetPartitionId())
                .isOne();
    }

    @Test
    void shouldEndTheTermAfterAnUnexpectedExceptionButNotAfterARefusal() {
        cluster.callAdmin(admin -> {
            assertThatThrownBy(() -> admin.runChange(() -> admin.abortMigration(1)))
                    .isInstanceOf(AdminException.class);
            assertThat(admin.getLeadership().leader()).isTrue();
            assertThatThrownBy(() -> admin.runChange(() -> {
                        throw new IllegalStateException("injected failure");
                    }))
                    .hasMessage("injected failure");
            return assertThat(admin.getLeadership().leader()).isFalse();
        });

        cluster.waitUntilReady();
    }

    @Test
    void shouldRefuseAMigrationWithoutAJournalQuorum() {
        cluster.getProcess("journal-0").kill();
        cluster.getProcess("journal-1").kill();
        cluster.runMillis(1_000);

        assertThatExceptionOfType(AdminException.class)
                .isThrownBy(() -> cluster.callAdmin(admin -> admin.migratePair(1, null)))
                .withMessageContaining("journal group 0 has fewer than 2 ready replicas");
    }

    private void assertRefusal(Kind kind, Function<AdminService, ?> operation) {
        assertThatExceptionOfType(AdminException.class)
                .isThrownBy(() -> cluster.callAdmin(operation))
                .extracting(AdminException::getKind)
                .isEqualTo(kind);
    }

    private static AddPairRequest createPairRequest(String symbol, String tickSize) {
        return new AddPairRequest(symbol, null, null, new BigDecimal(tickSize), null);
    }
}
