package io.beacon.coordinator;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.cluster.AccessLists;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.KeyState.LostRange;
import io.beacon.cluster.KeyState.SessionIdRange;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.PairSettings;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.AddMembersRequest;
import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import io.beacon.coordinator.admin.AdminMessages.ConfirmAccessRequest;
import io.beacon.coordinator.admin.AdminMessages.CreateKeyRequest;
import io.beacon.coordinator.api.AdminService;
import io.beacon.coordinator.catalog.CatalogAdditions;
import io.beacon.coordinator.catalog.KeyRegistry;
import io.beacon.coordinator.catalog.Membership;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.runtime.Address;
import io.beacon.runtime.security.ClusterSecrets;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator's commands are confirmed. Then a member returns with a copy of the catalog that has earlier, lost changes. */
class LateCatalogCopyTest {
    private static final int ACCOUNT_ID = 7;
    private static final int ADDED_PAIR_ID = ScriptedCluster.PAIR_COUNT + 1;

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(1);

    @ParameterizedTest
    @ValueSource(strings = {"NEW", "OLD"})
    void shouldNotApplyALostDelistingToALaterPair(String addedSymbol) {
        Catalog lost = createLostVersion();
        addPair(addedSymbol);

        offerCopy(CatalogAdditions.addPair(lost, PairDefinition.createDefault(ADDED_PAIR_ID, "OLD", 0, 0))
                .withTradingStatuses(
                        Map.of(ADDED_PAIR_ID, TradingStatus.DELISTED), Map.of(ADDED_PAIR_ID, lost.version())));

        assertThat(cluster.getLog(ADDED_PAIR_ID).tradingStatus).isEqualTo(TradingStatus.OPEN);
        assertThat(getCatalog().tradingStatusesByPairId())
                .isEqualTo(addedSymbol.equals("OLD") ? Map.of() : Map.of(ADDED_PAIR_ID + 1, TradingStatus.DELISTED));
    }

    @Test
    void shouldKeepPairIdsThatADescendantHasRenumbered() {
        Catalog backup = getCatalog();
        addPair("OLD");
        Catalog renumbered = CatalogAdditions.addPair(
                CatalogAdditions.addPair(backup, PairDefinition.createDefault(ADDED_PAIR_ID, "NEW", 0, 0)),
                PairDefinition.createDefault(ADDED_PAIR_ID + 1, "OLD", 0, 0));

        offerCopy(renumbered.withVersion(getCatalog().version() + 1));

        assertThat(getCatalog().pairs()).extracting(PairDefinition::symbol).endsWith("OLD", "RECOVERED-11", "NEW");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldKeepAnAccountCommandThatChangedNoState(boolean disabled) {
        cluster.completeRequest(admin -> admin.setAccountDisabled(ACCOUNT_ID, disabled));
        Catalog lost = createLostVersion();
        cluster.completeRequest(admin -> admin.setAccountDisabled(ACCOUNT_ID, disabled));

        offerCopy(CatalogAdditions.setAccountDisabled(lost, ACCOUNT_ID, !disabled));

        assertThat(getCatalog().disabledAccountIds().contains(ACCOUNT_ID)).isEqualTo(disabled);
    }

    @ParameterizedTest
    @ValueSource(strings = {"revoke", "revoke-after", "revoke-unregistered", "none"})
    void shouldNotReviveALostKeyAfterTheConfirmation(String command) throws IOException {
        int sessionId = KeyRegistry.FIRST_SESSION_ID + 1;
        Catalog lost = createLostVersion();
        cluster.markJournalRestored();
        cluster.confirmRestore();
        switch (command) {
            case "revoke" -> cluster.completeRequest(admin -> admin.revokeKey(sessionId));
            case "revoke-after" -> cluster.completeRequest(admin -> admin.revokeKeysAfter(sessionId - 1));
            case "revoke-unregistered" -> cluster.completeRequest(AdminService::revokeUnregisteredKeys);
            default -> {}
        }

        offerCopy(lost.withKeys(lost.keys().withSessionIdLimit(sessionId + 1)));

        AccessLists lists = AccessLists.copyFromCatalog(getCatalog());
        assertThat(lists.isRevoked(sessionId)).isTrue();
        assertThat(lists.isRevoked(sessionId - 1)).isTrue();
        assertThat(isRevokedByCommand(sessionId)).isEqualTo(!command.equals("none"));
        assertThat(isRevokedByCommand(sessionId - 1)).isEqualTo(command.equals("revoke-unregistered"));
    }

    @Test
    void shouldSignTheRestoreIdIntoNewKeys() throws IOException {
        KeyState backupKeys = getCatalog().keys();
        cluster.markJournalRestored();
        cluster.confirmRestore();

        String key = cluster.completeRequest(admin -> admin.createKey(ACCOUNT_ID, false))
                .key();

        KeyState keys = getCatalog().keys();
        LostRange range = keys.lostRanges().get(0);
        KeyState otherClusterKeys = backupKeys.withLostRange(
                new LostRange(range.sessionIds(), range.keyGeneration(), range.restoreId() + 1));
        ClusterSecrets secrets = new ClusterSecrets(ScriptedCluster.SECRET);
        assertThat(range.restoreId()).isNotEqualTo(LostRange.NO_RESTORE_ID);
        assertThat(new ApiKeys(secrets, () -> keys).authenticateKey(key)).isNotNull();
        assertThat(new ApiKeys(secrets, () -> otherClusterKeys).authenticateKey(key))
                .isNull();
    }

    @Test
    void shouldKeepLaterSettingsWithALowerRevision() {
        Catalog lost = createLostVersion();
        // A scripted partition reports no settings, so the request is committed but does not complete.
        var unused = cluster.callAdmin(admin -> admin.changePairSettings(1, createPriceLimit(500)));
        cluster.runMillis(500);

        offerCopy(lost.withPairs(lost.pairs().stream()
                .map(pair -> pair.isTradingPair() ? createPriceLimit(900).applyTo(pair, 5) : pair)
                .toList()));

        assertThat(getCatalog().findPair(1)).isEqualTo(createPriceLimit(500).applyTo(lost.findPair(1), 6));
        assertThat(getCatalog().findPair(2).maxPrice()).isEqualTo(900);
    }

    @Test
    void shouldKeepRemovalOfAMemberThatBothSidesAdded() {
        AddMembersRequest request = new AddMembersRequest(Role.GATEWAY, List.of(new Address("added", 9_000)), false);
        Catalog lost = createLostVersion();
        cluster.completeRequest(admin -> admin.addMembers(request));
        cluster.completeRequest(admin -> admin.removeMember("gateway-1"));

        offerCopy(Membership.addMembers(lost, request));

        assertThat(getCatalog().members()).isEqualTo(lost.members());
    }

    @Test
    void shouldNotRepeatAResumeThatThePairLogLacks() {
        cluster.completeRequest(admin -> admin.setTradingStatus(1, TradingStatus.OPEN));

        cluster.getLog(1).statusRevision--;
        cluster.getLog(1).tradingStatus = TradingStatus.HALTED;
        cluster.runMillis(2_000);

        assertThat(cluster.getLog(1).tradingStatus).isEqualTo(TradingStatus.HALTED);
        assertThat(getCatalog().getTradingStatus(1)).isEqualTo(TradingStatus.HALTED);
        assertThat(getCatalog().getStatusRevision(1)).isEqualTo(cluster.getLog(1).statusRevision);
    }

    @Test
    void shouldKeepReplicasOfAnAddedGroupThatHasLogs() {
        Catalog lost = createLostVersion();
        List<Member> replicas = cluster.completeRequest(admin -> admin.addMembers(createGroupRequest("stored")))
                .members();
        cluster.completeRequest(admin -> admin.addPair(new AddPairRequest("NEW", 1, null, null, null)));
        long version = getCatalog().version() + 1;

        offerCopy(Membership.addMembers(lost, createGroupRequest("copy"))
                .withVersion(version)
                .withSkippedVersions(lost.skippedVersions().withGap(lost.version(), version)));

        assertThat(getCatalog().getJournalGroup(1)).isEqualTo(replicas);
    }

    @Test
    void shouldKeepAnAccountDisabledAfterManyOtherCommands() {
        cluster.completeRequest(admin -> admin.setAccountDisabled(ACCOUNT_ID, true));
        Catalog lost = createLostVersion();
        cluster.completeRequest(admin -> admin.setAccountDisabled(ACCOUNT_ID, true));
        for (int offset = 1; offset <= 1_024; offset++) {
            int otherAccountId = ACCOUNT_ID + offset;
            cluster.completeRequest(admin -> admin.setAccountDisabled(otherAccountId, true));
        }

        offerCopy(CatalogAdditions.setAccountDisabled(lost, ACCOUNT_ID, false));

        checkPromise(
                getCatalog().disabledAccountIds().contains(ACCOUNT_ID),
                "an earlier command has enabled accountId=" + ACCOUNT_ID);
    }

    @Test
    void shouldKeepChangesOfDifferentSettingsOfOnePair() {
        Catalog lost = createLostVersion();
        PairSettings quantityLimit = new PairSettings(null, null, 70L, null, null, null, null, null);
        var unused = cluster.callAdmin(admin -> admin.changePairSettings(1, createPriceLimit(500)));
        cluster.runMillis(500);

        offerCopy(lost.withPairs(lost.pairs().stream()
                .map(pair -> pair.isTradingPair() ? quantityLimit.applyTo(pair, 1) : pair)
                .toList()));

        assertThat(getCatalog().findPair(1).maxPrice()).isEqualTo(500);
        assertThat(getCatalog().findPair(2).maxQuantity()).isEqualTo(70);
        long maxQuantity = getCatalog().findPair(1).maxQuantity();
        checkPromise(maxQuantity == 70, "the copy's limit of 70 is lost: maxQuantity=" + maxQuantity);
    }

    @Test
    void shouldImportTheSettingOfASecondCopyOnlyIfItIsNotTheReplacedValue() {
        Catalog lost = createLostVersion();
        addPair("NEW");
        long version = lost.version();

        for (long maxPrice : new long[] {900, 800, lost.findPair(1).maxPrice()}) {
            offerCopy(lost.withVersion(version++)
                    .withPairs(lost.pairs().stream()
                            .map(pair -> pair.pairId() == 1
                                    ? createPriceLimit(maxPrice).applyTo(pair, 2)
                                    : pair)
                            .toList()));
        }

        assertThat(getCatalog().findPair(1).maxPrice()).isEqualTo(800);
    }

    @Test
    void shouldNotRevokeAKeyIssuedAfterTheRevocationOfALostRange() {
        Catalog lost = createLostVersion();
        SessionIdRange range = new SessionIdRange(KeyRegistry.FIRST_SESSION_ID, KeyRegistry.FIRST_SESSION_ID + 100_000);
        KeyState revokedKeys =
                lost.keys().withLostRange(new LostRange(range, 1)).revokeUnregisteredKeysAfter(0);
        int sessionId = cluster.completeRequest(admin -> admin.createKey(ACCOUNT_ID, false))
                .sessionId();
        assertThat(AccessLists.copyFromCatalog(getCatalog()).isRevoked(sessionId))
                .isFalse();

        offerCopy(lost.withKeys(revokedKeys));

        checkPromise(
                !AccessLists.copyFromCatalog(getCatalog()).isRevoked(sessionId),
                "an earlier revocation covers the registered sessionId=" + sessionId);
    }

    /** The copy's history ran between two runs of the log, with a slow clock, so its later commands have lower versions. */
    @Test
    void shouldRevokeAKeyOfAnEarlierRunWhateverTheCopysClock() {
        Catalog lost = createLostVersion();
        SessionIdRange range = new SessionIdRange(KeyRegistry.FIRST_SESSION_ID, KeyRegistry.FIRST_SESSION_ID + 100_000);
        int sessionId = cluster.completeRequest(admin -> admin.createKey(ACCOUNT_ID, false))
                .sessionId();
        restartCluster();

        offerCopy(
                lost.withKeys(lost.keys().withLostRange(new LostRange(range, 1)).revokeUnregisteredKeysAfter(0)));

        assertThat(AccessLists.copyFromCatalog(getCatalog()).isRevoked(sessionId))
                .isTrue();
    }

    /** Without a restore in the log, the copy may be from old disks that ran after the log's commands, with a slow clock. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldKeepAnEnableAndAResumeOfAnEarlierRunOnlyAfterARestore(boolean restored) throws IOException {
        Catalog lost = createLostVersion();
        if (restored) {
            cluster.markJournalRestored();
            cluster.confirmRestore();
        }
        cluster.completeRequest(admin -> admin.setAccountDisabled(ACCOUNT_ID, false));
        cluster.completeRequest(admin -> admin.setTradingStatus(1, TradingStatus.OPEN));
        restartCluster();

        offerCopy(CatalogAdditions.setAccountDisabled(lost, ACCOUNT_ID, true)
                .withTradingStatuses(Map.of(1, TradingStatus.HALTED), Map.of(1, lost.version())));

        assertThat(getCatalog().disabledAccountIds().contains(ACCOUNT_ID)).isEqualTo(!restored);
        assertThat(cluster.getLog(1).tradingStatus).isEqualTo(restored ? TradingStatus.OPEN : TradingStatus.HALTED);
    }

    /** The first import raises the pair's revision above that of the second copy. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldImportAStricterStatusFromASecondCopy(boolean restoredBetweenImports) throws IOException {
        Catalog first = createLostVersion();
        Catalog second = first.withVersion(first.version() + 1);
        addPair("NEW");
        offerCopy(first.withTradingStatuses(Map.of(1, TradingStatus.CANCEL_ONLY), Map.of(1, first.version())));
        assertThat(cluster.getLog(1).tradingStatus).isEqualTo(TradingStatus.CANCEL_ONLY);
        if (restoredBetweenImports) {
            cluster.markJournalRestored();
            cluster.confirmRestore();
        }

        offerCopy(second.withTradingStatuses(Map.of(1, TradingStatus.DELISTED), Map.of(1, second.version())));

        assertThat(cluster.getLog(1).tradingStatus).isEqualTo(TradingStatus.DELISTED);
    }

    /** The lost entries may have turned the check on for further pairs. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRequireTheUnfundedPairCountOnceTheClusterUsesFunds(boolean hasFundedPair) throws IOException {
        if (hasFundedPair) {
            PairSettings funded = PairSettings.createFromMap(Map.of(PairSettings.FUNDS_CHECK_KEY, 1L));
            var unused = cluster.callAdmin(admin -> admin.changePairSettings(1, funded));
            cluster.runMillis(500);
        } else {
            cluster.completeRequest(admin -> admin.createKey(new CreateKeyRequest(ACCOUNT_ID, false, false, true)));
        }
        cluster.markJournalRestored();
        cluster.runMillis(3_000);
        int unfundedPairCount = ScriptedCluster.PAIR_COUNT - (hasFundedPair ? 1 : 0);

        assertThatThrownBy(() -> cluster.completeRequest(AdminService::confirmAccess))
                .hasMessageContaining("--unfunded-pairs " + unfundedPairCount);
        assertThatThrownBy(() -> cluster.completeRequest(
                        admin -> admin.confirmAccess(new ConfirmAccessRequest(unfundedPairCount - 1))))
                .hasMessageContaining("--unfunded-pairs " + unfundedPairCount);
        assertThat(getCatalog().keys().loginsSuspended()).isTrue();

        cluster.completeRequest(admin -> admin.confirmAccess(new ConfirmAccessRequest(unfundedPairCount)));

        assertThat(getCatalog().keys().loginsSuspended()).isFalse();
    }

    @Test
    void shouldKeepTwoMembersThatWereAddedWithOneName() {
        Catalog lost = createLostVersion();
        cluster.completeRequest(admin -> admin.addMembers(createGatewayRequest("stored")));

        offerCopy(Membership.addMembers(lost, createGatewayRequest("copy")));

        List<String> hosts =
                getCatalog().getMembers(Role.GATEWAY).stream().map(Member::host).toList();
        assertThat(hosts).contains("stored");
        checkPromise(hosts.contains("copy"), "the copy's gateway is lost: hosts=" + hosts);
    }

    @Test
    void shouldKeepTheLaterSettingsIfTheMergedOnesAreOutOfRange() {
        Catalog lost = createLostVersion();
        PairSettings minimum = PairSettings.createFromMap(Map.of("min_quantity_lots", 100L));
        PairSettings maximum = PairSettings.createFromMap(Map.of("max_quantity_lots", 70L));
        var unused = cluster.callAdmin(admin -> admin.changePairSettings(1, minimum));
        cluster.runMillis(500);

        offerCopy(lost.withPairs(lost.pairs().stream()
                .map(pair -> pair.isTradingPair() ? maximum.applyTo(pair, 1) : pair)
                .toList()));

        assertThat(getCatalog().findPair(1)).isEqualTo(minimum.applyTo(lost.findPair(1), 2));
    }

    @Test
    void shouldImportTheFundsCheckAlthoughTheOtherSettingsContradictTheLog() {
        Catalog lost = createLostVersion();
        PairSettings later = PairSettings.createFromMap(Map.of("min_quantity_lots", 100L));
        PairSettings funded =
                PairSettings.createFromMap(Map.of("max_quantity_lots", 70L, PairSettings.FUNDS_CHECK_KEY, 1L));
        var unused = cluster.callAdmin(admin -> admin.changePairSettings(1, later));
        cluster.runMillis(500);

        offerCopy(lost.withPairs(lost.pairs().stream()
                .map(pair -> pair.pairId() == 1 ? funded.applyTo(pair, 1) : pair)
                .toList()));

        assertThat(getCatalog().findPair(1).rules().getFundsOrNone().fundsCheck())
                .isTrue();
        assertThat(cluster.callAdmin(AdminService::getAccessSummary).fundedSymbols())
                .containsExactly(lost.findPair(1).symbol());
    }

    @Test
    void shouldSuspendLoginsAcrossTermsUntilTheConfirmation() throws IOException {
        cluster.markJournalRestored();
        cluster.restartMembers(Role.COORDINATOR);
        cluster.runMillis(10_000);

        assertThat(getCatalog().keys().loginsSuspended()).isTrue();
        assertThat(cluster.getStatus().problems()).singleElement().asString().contains("beacon access confirm");
        assertThatThrownBy(() -> addPair("NEW")).hasMessageContaining("beacon access confirm");

        cluster.completeRequest(AdminService::confirmAccess);
        assertThat(getCatalog().keys().loginsSuspended()).isFalse();
        Stream.of(Role.values()).forEach(cluster::restartMembers);
        cluster.waitUntilReady();
        assertThat(getCatalog().keys().loginsSuspended()).isFalse();
    }

    @Test
    void shouldSendNoRestoredCatalogThatAcceptsLogins() throws IOException {
        cluster.fileCatalog.members().forEach(member -> cluster.getProcess(member.getName())
                .kill());
        List<Catalog> receivedCatalogs = new ArrayList<>();
        Member gateway = cluster.fileCatalog.getMembers(Role.GATEWAY).get(0);
        cluster.world.startProcess(
                gateway.host(),
                environment -> cluster.gatewayShards.set(
                        0,
                        new CoordinatorClient(
                                environment, cluster.fileCatalog, gateway, 0, new CoordinatorClient.Listener() {
                                    @Override
                                    public void onCatalog(Catalog catalog) {
                                        receivedCatalogs.add(catalog);
                                    }
                                })));

        cluster.markJournalRestored();

        assertThat(receivedCatalogs).hasSizeGreaterThan(1).allMatch(catalog -> catalog.keys()
                .loginsSuspended());
    }

    @ParameterizedTest
    @ValueSource(strings = {"NEW", "OLD"})
    void shouldNotReuseThePairIdOfACopyThatReturnsAfterTheConfirmation(String addedSymbol) throws IOException {
        Catalog lost =
                CatalogAdditions.addPair(createLostVersion(), PairDefinition.createDefault(ADDED_PAIR_ID, "OLD", 0, 0));
        cluster.markJournalRestored();
        cluster.confirmRestore();
        addPair(addedSymbol);

        offerCopy(lost);

        boolean addedAgain = addedSymbol.equals("OLD");
        assertThat(getCatalog().findPair(Catalog.MAX_PAIR_COUNT + 1).symbol()).isEqualTo(addedSymbol);
        assertThat(getCatalog().findPair(ADDED_PAIR_ID).symbol())
                .isEqualTo(addedAgain ? "RECOVERED-" + ADDED_PAIR_ID : "OLD");
        assertThat(getCatalog().tradingStatusesByPairId())
                .isEqualTo(addedAgain ? Map.of(ADDED_PAIR_ID, TradingStatus.HALTED) : Map.of());
    }

    @Test
    void shouldImportRestrictionsAfterTheConfirmationExceptWhereALaterCommandLiftedThem() throws IOException {
        Catalog lost = createLostVersion();
        cluster.markJournalRestored();
        cluster.confirmRestore();
        cluster.completeRequest(admin -> admin.setAccountDisabled(ACCOUNT_ID, false));
        cluster.completeRequest(admin -> admin.setTradingStatus(1, TradingStatus.OPEN));

        offerCopy(lost.withRevokedSessions(List.of(5))
                .withDisabledAccounts(List.of(ACCOUNT_ID, 8))
                .withTradingStatuses(
                        Map.of(1, TradingStatus.HALTED, 2, TradingStatus.HALTED),
                        Map.of(1, lost.version(), 2, lost.version())));

        assertThat(getCatalog().revokedSessionIds()).containsExactly(5);
        assertThat(getCatalog().disabledAccountIds()).containsExactly(8);
        assertThat(cluster.getLog(1).tradingStatus).isEqualTo(TradingStatus.OPEN);
        assertThat(cluster.getLog(2).tradingStatus).isEqualTo(TradingStatus.HALTED);
        assertThat(cluster.getStatus().problems()).isEmpty();
    }

    /** The stopped group may hold the pairs and orders of an earlier restore of the same backup. */
    @Test
    void shouldAssignNoIdentifierAfterARestoreUntilEveryJournalGroupHasReported() throws IOException {
        List<Member> replicas = cluster.completeRequest(admin -> admin.addMembers(new AddMembersRequest(
                        Role.JOURNAL,
                        Stream.of("a", "b", "c")
                                .map(host -> new Address(host, 9_000))
                                .toList(),
                        false)))
                .members();
        cluster.fileCatalog = CatalogAdditions.addPair(
                cluster.fileCatalog, PairDefinition.createDefault(ADDED_PAIR_ID, "FILE", 0, 0));
        cluster.markJournalRestored();
        cluster.completeRequest(AdminService::confirmAccess);
        cluster.restartMembers(Role.COORDINATOR);
        cluster.runMillis(10_000);

        assertThatThrownBy(() -> cluster.completeRequest(admin -> admin.createKey(ACCOUNT_ID, false)))
                .hasMessageContaining("journal groups [1]");
        assertThatThrownBy(() -> addPair("NEW")).hasMessageContaining("journal groups [1]");
        assertThat(getCatalog().getTradingPairs()).hasSize(ScriptedCluster.PAIR_COUNT);

        // The process of an added replica gets the members from a coordinator before it starts its node.
        cluster.fileCatalog = cluster.fileCatalog.withMembers(getCatalog().members());
        replicas.forEach(cluster::startMember);
        cluster.runMillis(3_000);
        cluster.completeRequest(admin -> admin.createKey(ACCOUNT_ID, false));
        addPair("NEW");
        assertThat(getCatalog().pairs()).extracting(PairDefinition::symbol).endsWith("FILE", "NEW");
    }

    /** Unlike the lost range, this still applies after the newer journal disks have been put back. */
    private boolean isRevokedByCommand(int sessionId) {
        return getCatalog().revokedSessionIds().contains(sessionId)
                || getCatalog().keys().revokedRanges().stream().anyMatch(range -> range.containsSession(sessionId));
    }

    private static AddMembersRequest createGatewayRequest(String host) {
        return new AddMembersRequest(Role.GATEWAY, List.of(new Address(host, 9_000)), false);
    }

    private static AddMembersRequest createGroupRequest(String host) {
        return new AddMembersRequest(
                Role.JOURNAL,
                List.of(new Address(host, 1_000), new Address(host, 2_000), new Address(host, 3_000)),
                false);
    }

    private static PairSettings createPriceLimit(long maxPriceTicks) {
        return new PairSettings(maxPriceTicks, null, null, null, null, null, null, null);
    }

    private void addPair(String symbol) {
        cluster.completeRequest(admin -> admin.addPair(new AddPairRequest(symbol, null, null, null, null)));
        cluster.waitUntilReady();
    }

    /** Another history can run only while no owner of this one does. */
    private void restartCluster() {
        Stream.of(Role.COORDINATOR, Role.PARTITION).forEach(cluster::restartMembers);
        cluster.waitUntilReady();
    }

    /** Returns the current catalog with a version that the log skips, because a new term begins. */
    private Catalog createLostVersion() {
        cluster.restartMembers(Role.COORDINATOR);
        cluster.waitUntilReady();
        return getCatalog().withVersion(getCatalog().version() + 1);
    }

    private void offerCopy(Catalog copy) {
        runCopyHolder(copy);
        assertThat(getCatalog().descendsFrom(copy)).isTrue();
    }

    private void runCopyHolder(Catalog copy) {
        Member holder = new Member(Role.PARTITION, 99, "holder", 1, false);
        SimulatedProcess process = cluster.world.startProcess("holder", environment -> new CoordinatorClient(
                        environment, cluster.fileCatalog, holder, 0, new CoordinatorClient.Listener() {})
                .setStoredCatalog(copy));
        cluster.runMillis(3_000);
        process.kill();
    }

    private Catalog getCatalog() {
        return cluster.gatewayShards.get(0).getCatalog();
    }
}
