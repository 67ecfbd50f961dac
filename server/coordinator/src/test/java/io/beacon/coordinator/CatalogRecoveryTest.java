package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Feature;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import io.beacon.coordinator.catalog.ClusterFileChanges;
import io.beacon.coordinator.catalog.Membership;
import io.beacon.journal.client.JournalClient;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogRecoveryTest {
    private final ScriptedCluster cluster = ScriptedCluster.startCluster(1);

    @Test
    void shouldStartANewClusterAtTheNewestFeatureLevel() {
        assertThat(cluster.fileCatalog.featureLevel()).isEqualTo(Feature.OLDEST_READABLE_LEVEL);
        assertThat(cluster.gatewayShards.get(0).getCatalog().featureLevel()).isEqualTo(Feature.NEWEST_LEVEL);
    }

    @Test
    void shouldKeepOperatorSettingsAfterTheStoreIsLost() {
        cluster.completeRequest(admin -> admin.setPolicyEnabled(false));
        cluster.completeRequest(admin -> admin.setDraining(4, true));
        cluster.completeRequest(admin -> admin.setAccountDisabled(42, true));
        cluster.waitUntilFinished(cluster.callAdmin(admin -> admin.migratePair(1, 2)));
        cluster.runMillis(500);

        cluster.ensemble.restoreRecords(Map.of());
        Stream.of(Role.values()).forEach(cluster::restartMembers);
        cluster.waitUntilReady();

        assertThat(cluster.getStatus().policyEnabled()).isFalse();
        assertThat(cluster.getStatus().partitions().get(4).draining()).isTrue();
        assertThat(cluster.getOwnerId(1)).isEqualTo(2);
        assertThat(cluster.gatewayShards.get(0).getCatalog().disabledAccountIds())
                .containsExactly(42);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldAppendTheNewerCopyOfANodeToARestoredJournal(boolean restartCoordinators) {
        List<Runnable> restores = cluster.fileCatalog.getMembers(Role.JOURNAL).stream()
                .map(member -> cluster.world.getHost(member.host()).getDisk())
                .<Runnable>map(disk -> {
                    var image = disk.copyImage();
                    return () -> disk.restoreImage(image);
                })
                .toList();
        int pairId = addPair("DOGE-USD");
        int revokedSessionId = createKey();
        int validSessionId = createKey();
        cluster.completeRequest(admin -> admin.revokeKey(revokedSessionId));
        cluster.runMillis(1_500);

        cluster.fileCatalog.getMembers(Role.JOURNAL).forEach(member -> cluster.getProcess(member.getName())
                .kill());
        restores.forEach(Runnable::run);
        cluster.restartMembers(Role.JOURNAL);
        if (restartCoordinators) {
            cluster.restartMembers(Role.COORDINATOR);
        }
        cluster.runMillis(2_000);
        cluster.confirmRestore();
        Stream.of(Role.values()).forEach(cluster::restartMembers);
        cluster.waitUntilReady();

        assertThat(cluster.getStatus().findPair(pairId).symbol()).isEqualTo("DOGE-USD");
        CompletableFuture<Long> generation = new CompletableFuture<>();
        cluster.world.startProcess("reader", environment -> new JournalClient(environment, cluster.fileCatalog, 0)
                .readHistoryGeneration(generation::complete));
        cluster.runMillis(500);
        assertThat(generation.getNow(0L)).as("the history generation").isPositive();
        assertThat(addPair("XRP-USD")).isEqualTo(Catalog.MAX_PAIR_COUNT + 1);
        assertThat(createKey()).isGreaterThan(validSessionId);
        cluster.completeRequest(admin -> admin.revokeKey(validSessionId));
        assertThat(cluster.gatewayShards.get(0).getCatalog().revokedSessionIds())
                .containsExactly(revokedSessionId, validSessionId);
    }

    @Test
    void shouldListNoPairOfTheClusterFileBeforeTheCatalogIsRead() {
        ScriptedCluster starting = new ScriptedCluster(1);
        starting.fileCatalog.getMembers(Role.COORDINATOR).forEach(starting::startMember);
        starting.runMillis(1_000);

        assertThat(starting.getStatus(0).pairs()).isEmpty();
    }

    @Test
    void shouldRefuseToRevokeASessionWithoutAKey() {
        int sessionId = createKey();
        for (int unknownId : new int[] {5, sessionId - 1, sessionId + 1}) {
            assertThatThrownBy(() -> cluster.completeRequest(admin -> admin.revokeKey(unknownId)))
                    .hasMessageContaining("no key has sessionId=" + unknownId);
        }
    }

    @Test
    void shouldSendACatalogThatExceedsOneFrameAndRefuseAPairBeyondTheLimit() {
        Stream<PairDefinition> added = IntStream.rangeClosed(ScriptedCluster.PAIR_COUNT + 1, Catalog.MAX_PAIR_COUNT)
                .mapToObj(pairId -> PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, 0));
        cluster.fileCatalog = cluster.fileCatalog.withPairs(
                Stream.concat(cluster.fileCatalog.pairs().stream(), added).toList());
        cluster.fileCatalog.getMembers(Role.PARTITION).forEach(member -> cluster.getProcess(member.getName())
                .kill());
        cluster.restartMembers(Role.COORDINATOR);

        cluster.waitUntil(
                "the whole catalog",
                () -> cluster.gatewayShards.get(0).getCatalog().pairs().equals(cluster.fileCatalog.pairs()));
        assertThatThrownBy(() -> addPair("XRP-USD")).hasMessageContaining("limit of pairs: maxCount=10000");
    }

    @Test
    void shouldKeepTheFeedsOfAPairUntilTheyAreRemoved() {
        Catalog twoFeeds = ClusterFileChanges.applyFile(createFileCatalog(2), createFileCatalog(2), member -> false)
                .catalog();
        Catalog threeFeeds = ClusterFileChanges.applyFile(twoFeeds, createFileCatalog(3), member -> false)
                .catalog();
        Catalog afterOutdatedFile = ClusterFileChanges.applyFile(threeFeeds, createFileCatalog(1), member -> false)
                .catalog();
        Catalog oneFeed = Membership.removeMember(
                Membership.removeMember(threeFeeds, "feed-2", member -> true), "feed-1", member -> true);

        assertThat(threeFeeds.feedIndexesByPairId())
                .isEqualTo(twoFeeds.feedIndexesByPairId())
                .containsValue(List.of(1));
        assertThat(afterOutdatedFile).isEqualTo(threeFeeds);
        assertThat(oneFeed.feedIndexesByPairId().values()).containsOnly(List.of(0));
    }

    private Catalog createFileCatalog(int feedCount) {
        Stream<Member> feeds =
                IntStream.range(0, feedCount).mapToObj(index -> ScriptedCluster.createMember(Role.FEED, index, false));
        return cluster.fileCatalog.withMembers(
                Stream.concat(cluster.fileCatalog.members().stream(), feeds).toList());
    }

    private int addPair(String symbol) {
        return cluster.completeRequest(admin -> admin.addPair(new AddPairRequest(symbol, null, null, null, null)))
                .pairId();
    }

    private int createKey() {
        return cluster.completeRequest(admin -> admin.createKey(5, false)).sessionId();
    }
}
