package io.beacon.simulation;

import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.AccessLists;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.CreatedKey;
import io.beacon.coordinator.api.AdminService;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which keys are valid after `journal restore`, and when they can log in again. */
class RestoredAccessTest extends JournalRollbackFixture {
    @Test
    void shouldRevokeKeysCreatedAfterBackupAndNotReuseTheirSessions() throws IOException {
        CreatedKey backedUpKey = createKey();
        run.world.runFor(3 * SECOND);
        oldImages = copyJournals();
        List<CreatedKey> lostKeys = Stream.generate(this::createKey).limit(100).toList();

        restoreAndConfirmBackup(member -> false);

        assertThat(isKeyValid(backedUpKey)).isTrue();
        assertThat(lostKeys).allMatch(this::isSessionRevoked).allMatch(this::failsAuthentication);
        CreatedKey newKey = createKey();
        assertThat(newKey.sessionId()).isGreaterThan(lostKeys.get(99).sessionId());
        stopMembers(member -> false);
        placeOrders(NEW_ORDER_ID, 4);
        assertThat(isKeyValid(newKey)).isTrue();
        assertThat(createKey().sessionId()).isEqualTo(newKey.sessionId() + 1);
    }

    @Test
    void shouldRevokeKeysCreatedBetweenTwoRestoresOfOneBackup() throws IOException {
        restoreAndConfirmBackup(member -> false);
        List<CreatedKey> lostKeys = Stream.generate(this::createKey).limit(100).toList();

        restoreAndConfirmBackup(member -> false);

        // The second restore issues these session identifiers again, so the access lists cannot revoke them.
        assertThat(lostKeys).allMatch(this::failsAuthentication);
        assertThat(isKeyValid(createKey())).isTrue();
    }

    @Test
    void shouldImportARevocationButReviveNoKeyFromCopyThatReturnsAfterRestore() throws IOException {
        Member absent = run.cluster.getMember(Role.COORDINATOR, 1);
        run.world.runFor(3 * SECOND);
        CreatedKey revokedKey = createKey();
        run.world.runFor(3 * SECOND);
        oldImages = copyJournals();
        CreatedKey lostKey = createKey();
        completeRequest(admin -> admin.revokeKey(revokedKey.sessionId()));
        run.world.runFor(3 * SECOND);
        run.injectFault(absent, NodeFault.PAUSE, ABSENCE_NANOS);

        restoreAndConfirmBackup(absent::equals);
        assertThat(isSessionRevoked(lostKey)).isTrue();
        assertThat(isKeyValid(revokedKey)).isTrue();
        run.world.runFor(ABSENCE_NANOS);

        assertThat(isSessionRevoked(revokedKey)).isTrue();
        assertThat(isSessionRevoked(lostKey)).isTrue();
    }

    @Test
    void shouldAdmitNoTraderOrSubscriberUntilTheRestoreIsConfirmed() throws IOException {
        placeOrders(LOST_ORDER_ID, 4);
        oldImages = copyJournals();
        restoreBackup(member -> false);
        List<Long> clientOrderIds = new ArrayList<>();
        List<String> terminations = new ArrayList<>();
        startSubscriber(clientOrderIds, terminations);
        Trader trader = run.simulation.workload.startTrader(run.trader.identity);

        assertThat(run.world.runUntil(trader::canSend, 10 * SECOND)).isFalse();
        assertThat(clientOrderIds).isEmpty();
        assertThat(run.simulation.findClusterProblem()).contains("beacon access confirm");

        run.confirmRestore();
        assertThat(run.world.runUntil(() -> trader.canSend() && clientOrderIds.size() == 4, 10 * SECOND))
                .isTrue();
        assertThat(terminations).isEmpty();
    }

    /** Empties every other member's disk, and marks the journals as `journal restore` does. */
    private void restoreBackup(Predicate<Member> keepsDisk) throws IOException {
        restoreJournal(keepsDisk);
        run.cluster.ensemble.restoreRecords(Map.of());
        for (Member member : run.cluster.catalog.members()) {
            if (member.role() == Role.JOURNAL) {
                run.cluster
                        .getDisk(member)
                        .openDisk()
                        .openFile("journal/wal/restored")
                        .close();
            } else if (!keepsDisk.test(member)) {
                run.cluster.getDisk(member).wipe();
            }
        }
        run.world.runFor(20 * SECOND);
    }

    private void restoreAndConfirmBackup(Predicate<Member> keepsDisk) throws IOException {
        restoreBackup(keepsDisk);
        run.confirmRestore();
    }

    private CreatedKey createKey() {
        return completeRequest(admin -> admin.createKey(77, false));
    }

    private <T> T completeRequest(Function<AdminService, CompletableFuture<T>> request) {
        CompletableFuture<T> result = run.cluster.callAdmin(request);
        run.simulation.waitUntil("the response", () -> result.isDone() ? null : "it is pending");
        return result.join();
    }

    private boolean isKeyValid(CreatedKey key) {
        return holdsOnAllGateways(catalog -> !isSessionRevoked(catalog, key) && passesAuthentication(catalog, key));
    }

    private boolean isSessionRevoked(CreatedKey key) {
        return holdsOnAllGateways(catalog -> isSessionRevoked(catalog, key));
    }

    private static boolean isSessionRevoked(Catalog catalog, CreatedKey key) {
        return AccessLists.copyFromCatalog(catalog).isRevoked(key.sessionId());
    }

    private boolean failsAuthentication(CreatedKey key) {
        return holdsOnAllGateways(catalog -> !passesAuthentication(catalog, key));
    }

    private boolean passesAuthentication(Catalog catalog, CreatedKey key) {
        return new ApiKeys(run.cluster.secrets, catalog::keys).authenticateKey(key.key()) != null;
    }

    private boolean holdsOnAllGateways(Predicate<Catalog> condition) {
        List<Catalog> catalogs = run.cluster.listGatewayCatalogs();
        assertThat(catalogs).hasSameSizeAs(run.cluster.catalog.getMembers(Role.GATEWAY));
        return catalogs.stream().allMatch(condition);
    }
}
