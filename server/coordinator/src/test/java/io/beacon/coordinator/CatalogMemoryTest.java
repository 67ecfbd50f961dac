package io.beacon.coordinator;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Json;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminMessages.AddMembersRequest;
import io.beacon.coordinator.admin.AdminMessages.CreatedKey;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CatalogDeltaDecoder;
import io.beacon.protocol.codec.CatalogUpdateDecoder;
import io.beacon.protocol.codec.PeerStatus;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.runtime.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The leader's heap holds each uncommitted change of the catalog, and several copies of the catalog at its start. */
class CatalogMemoryTest {
    private static final int MAX_ADDED_GATEWAY_COUNT = 400;
    private static final int HALTED_PAIR_COUNT = 100;
    private static final int KEY_COUNT = 2_000;

    private final ScriptedCluster cluster = new ScriptedCluster(1);

    @Test
    void shouldRefuseCommandsOnlyWhileTheUncommittedChangesExceedTheirBudget() {
        ScriptedCluster.startCluster(cluster);
        String leaderName = cluster.findLeaderName();
        List<Member> replicas = cluster.fileCatalog.getJournalGroup(0).subList(0, 2);
        replicas.forEach(replica -> cluster.getProcess(replica.getName()).pause());
        cluster.reportGroupStatus(0, PeerStatus.UNREACHABLE);

        // Each of these changes lists every member.
        int addedCount = 0;
        while (addedCount < MAX_ADDED_GATEWAY_COUNT && tryAddGateway("added-" + addedCount)) {
            addedCount++;
        }
        cluster.runMillis(11_000);

        assertThat(cluster.findLeaderName()).isEqualTo(leaderName);
        assertThat(addedCount).isStrictlyBetween(100, MAX_ADDED_GATEWAY_COUNT);
        assertThat(tryAddGateway("after-the-timeouts")).isFalse();
        replicas.forEach(replica -> cluster.getProcess(replica.getName()).resume());
        cluster.reportGroupStatus(0, PeerStatus.RESPONSIVE);
        cluster.runMillis(5_000);
        cluster.completeRequest(admin -> admin.setTradingStatus(1, TradingStatus.HALTED));
        assertThat(cluster.callAdmin(AdminService::getCatalog).members())
                .hasSize(cluster.fileCatalog.members().size() + addedCount);
    }

    /** The leader sends each catalog that it has retained to the nodes, once it is committed. */
    @Test
    void shouldRetainFewCatalogsWhileHaltsAreRepeatedDuringAnOutage() {
        List<PairDefinition> pairs = new ArrayList<>(cluster.fileCatalog.pairs());
        for (int pairId = ScriptedCluster.PAIR_COUNT + 1; pairId <= HALTED_PAIR_COUNT; pairId++) {
            pairs.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, 0));
        }
        cluster.fileCatalog = cluster.fileCatalog.withPairs(pairs);
        ScriptedCluster.startCluster(cluster);
        String leaderName = cluster.findLeaderName();
        List<Member> replicas = cluster.fileCatalog.getJournalGroup(0).subList(0, 2);
        replicas.forEach(replica -> cluster.getProcess(replica.getName()).pause());
        cluster.reportGroupStatus(0, PeerStatus.UNREACHABLE);
        for (int haltCount = 0; haltCount < 300; haltCount += HALTED_PAIR_COUNT) {
            List<CompletableFuture<?>> results = IntStream.rangeClosed(1, HALTED_PAIR_COUNT)
                    .<CompletableFuture<?>>mapToObj(
                            pairId -> cluster.callAdmin(admin -> admin.setTradingStatus(pairId, TradingStatus.HALTED)))
                    .toList();
            cluster.waitUntil(
                    "the timeouts", () -> results.stream().allMatch(CompletableFuture::isCompletedExceptionally));
        }
        String gatewayHost = cluster.fileCatalog.findMember(Role.GATEWAY, 0).host();
        AtomicInteger catalogCount = new AtomicInteger();
        cluster.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            int templateId = Messages.getTemplateId(buffer, offset);
            if (receiver.getHost().getName().equals(gatewayHost)
                    && (templateId == CatalogDeltaDecoder.TEMPLATE_ID
                            || templateId == CatalogUpdateDecoder.TEMPLATE_ID)) {
                catalogCount.incrementAndGet();
            }
        });

        replicas.forEach(replica -> cluster.getProcess(replica.getName()).resume());
        cluster.reportGroupStatus(0, PeerStatus.RESPONSIVE);
        cluster.runMillis(5_000);

        assertThat(cluster.findLeaderName()).isEqualTo(leaderName);
        assertThat(catalogCount.get()).isBetween(1, 10);
    }

    @Test
    void shouldNotGrowTheCatalogForEachKeyOfARevokedRange() {
        ScriptedCluster.startCluster(cluster);
        for (int createdCount = 0; createdCount < KEY_COUNT; createdCount += 100) {
            List<CompletableFuture<CreatedKey>> keys = IntStream.range(0, 100)
                    .mapToObj(index -> cluster.callAdmin(admin -> admin.createKey(1, false)))
                    .toList();
            cluster.waitUntil("the keys", () -> keys.stream().allMatch(CompletableFuture::isDone));
            keys.forEach(CompletableFuture::join);
        }
        int initialBytes = measureCatalogBytes();

        cluster.completeRequest(admin -> admin.revokeKeysAfter(0));

        int addedBytes = measureCatalogBytes() - initialBytes;
        checkPromise(addedBytes < KEY_COUNT, "addedBytes=" + addedBytes + ", keyCount=" + KEY_COUNT);
        assertThat(cluster.callAdmin(AdminService::getAccessSummary).revokedKeyCount())
                .isEqualTo(KEY_COUNT);
        cluster.completeRequest(admin -> admin.createKey(1, false));
        assertThat(cluster.callAdmin(AdminService::getAccessSummary).validKeyCount())
                .isOne();
    }

    private boolean tryAddGateway(String host) {
        AddMembersRequest request =
                new AddMembersRequest(Role.GATEWAY, List.of(new Address(host, 7000)), false, List.of());
        try {
            var unused = cluster.callAdmin(admin -> admin.addMembers(request));
            return true;
        } catch (AdminException e) {
            assertThat(e.getKind()).isEqualTo(AdminException.Kind.UNAVAILABLE);
            assertThat(e).hasMessageContaining("uncommittedByteCount");
            return false;
        }
    }

    private int measureCatalogBytes() {
        cluster.runMillis(2_000);
        return Json.formatJson(cluster.gatewayShards.get(0).getCatalog()).length();
    }
}
