package io.beacon.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.AccessLists;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.CatalogChange;
import io.beacon.cluster.Json;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.KeyState.LostRange;
import io.beacon.cluster.KeyState.SessionIdRange;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.SkippedVersions;
import io.beacon.coordinator.catalog.KeyRegistry.IssuedKey;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.runtime.security.ClusterSecrets;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** ORIGINAL and RESTORED have both continued from ANCESTOR. Either can be the log's catalog. */
class CatalogImportTest {
    private static final int FIRST_ID = KeyRegistry.FIRST_SESSION_ID;
    private static final Catalog ANCESTOR =
            new Catalog(10, List.of(), createPairs("A"), 1, List.of(1), List.of(1, 2, 3));
    private static final Catalog ORIGINAL = ANCESTOR.withVersion(20);
    private static final Catalog RESTORED =
            ANCESTOR.withVersion(40).withSkippedVersions(SkippedVersions.EMPTY.withGap(10, 40));

    private final KeyRegistry registry = new KeyRegistry();
    private final CommandHistory commands = CommandHistory.createEmpty();
    private long runStartVersion = ANCESTOR.version();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldKeepTheRestrictionsOfBothSidesAndOnlyTheEnablesOfTheLog(boolean originalIsStored) {
        Catalog result = importOtherSide(
                changeAccounts(ORIGINAL.withRevokedSessions(List.of(1, 2)), 3, 4),
                changeAccounts(RESTORED.withRevokedSessions(List.of(1, 3)), 2, 5),
                originalIsStored);

        assertThat(result.revokedSessionIds()).containsExactlyInAnyOrder(1, 2, 3);
        assertThat(result.disabledAccountIds()).containsExactlyInAnyOrder(1, originalIsStored ? 2 : 3, 4, 5);
    }

    @Test
    void shouldDescendFromBothSidesButNotFromALaterLostVersion() {
        Catalog result = importOtherSide(ORIGINAL, RESTORED, false);

        assertThat(RESTORED.descendsFrom(ORIGINAL)).isFalse();
        assertThat(List.of(ANCESTOR, ORIGINAL, RESTORED)).allMatch(result::descendsFrom);
        assertThat(result.descendsFrom(ORIGINAL.withVersion(21))).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldDenyEveryLostKeyThatTheLogHasNotRegistered(boolean originalIsStored) {
        if (originalIsStored) {
            for (int sessionId = FIRST_ID; sessionId < FIRST_ID + 3; sessionId++) {
                registry.addKey(IssuedKey.describeKey(new ApiKeys.Identity(sessionId, 1, false), "key", 0));
            }
        }
        Catalog result = importOtherSide(
                ORIGINAL.withKeys(KeyState.EMPTY.withSessionIdLimit(FIRST_ID + 3))
                        .withRevokedSessions(List.of(1, FIRST_ID + 1)),
                RESTORED.withKeys(
                        KeyState.EMPTY.withLostRange(new LostRange(new SessionIdRange(FIRST_ID, FIRST_ID + 10), 7))),
                originalIsStored);

        assertThat(IntStream.range(FIRST_ID, FIRST_ID + 10).filter(sessionId -> !AccessLists.copyFromCatalog(result)
                        .isRevoked(sessionId)))
                .isEqualTo(originalIsStored ? List.of(FIRST_ID, FIRST_ID + 2) : List.of());
        assertThat(result.keys().unregisteredRanges()).isEmpty();
        assertThat(result.keys().sessionIdLimit()).isEqualTo(FIRST_ID + 10);
        assertThat(result.keys().getKeyGeneration(FIRST_ID + 2)).isZero();
        assertThat(result.keys().getKeyGeneration(FIRST_ID + 10)).isEqualTo(7);
    }

    @Test
    void shouldKeepOnlyTheIssuedKeysOfACopyThatPrecedesTheRecordOfTheRestore() {
        Catalog result = importOtherSide(
                ORIGINAL.withKeys(KeyState.EMPTY.withSessionIdLimit(FIRST_ID + 3))
                        .withRevokedSessions(List.of(1, FIRST_ID + 1)),
                RESTORED,
                false);

        assertThat(result.keys().unregisteredRanges()).containsExactly(new SessionIdRange(FIRST_ID, FIRST_ID + 3));
        assertThat(result.keys().sessionIdLimit()).isEqualTo(FIRST_ID + 3);
        assertThat(IntStream.range(FIRST_ID, FIRST_ID + 3).filter(AccessLists.copyFromCatalog(result)::isRevoked))
                .containsExactly(FIRST_ID + 1);
    }

    @Test
    void shouldDenyBothKeysOfASessionThatTwoRestoresHaveIssued() {
        Catalog result = importSecondRestore();

        assertThat(AccessLists.copyFromCatalog(result).isRevoked(FIRST_ID + 12)).isTrue();
        assertThat(isKeyValid(result, FIRST_ID + 12, 7)).isFalse();
        assertThat(IntStream.range(FIRST_ID + 10, FIRST_ID + 20).filter(sessionId -> sessionId != FIRST_ID + 12))
                .noneMatch(AccessLists.copyFromCatalog(result)::isRevoked)
                .allMatch(sessionId -> isKeyValid(result, sessionId, 7));
        assertThat(isKeyValid(result, FIRST_ID + 12, 8)).isFalse();
        assertThat(result.keys().getKeyGeneration(FIRST_ID + 19)).isEqualTo(7);
        assertThat(result.keys().getKeyGeneration(FIRST_ID + 20)).isEqualTo(8);
    }

    @Test
    void shouldApplyARevokedRangeOnlyToEarlierRegisteredKeys() {
        for (int index = 0; index < 2; index++) {
            registry.addKey(IssuedKey.describeKey(
                    new ApiKeys.Identity(FIRST_ID + index, 1, false), "key", RESTORED.version() + index));
        }
        KeyState revoked = KeyState.EMPTY
                .withLostRange(new LostRange(new SessionIdRange(FIRST_ID, FIRST_ID + 3), 7))
                .revokeUnregisteredKeysAfter(0);

        Catalog result = importOtherSide(ORIGINAL, RESTORED.withKeys(revoked), true);

        assertThat(IntStream.range(FIRST_ID, FIRST_ID + 3).filter(AccessLists.copyFromCatalog(result)::isRevoked))
                .containsExactly(FIRST_ID, FIRST_ID + 2);
    }

    @Test
    void shouldKeepPairIdsOfTheJournalInUse() {
        Catalog original = ORIGINAL.withPairs(createPairs("A", "B", "C"));
        Catalog restored = RESTORED.withPairs(createPairs("A", "D"));

        assertThat(importOtherSide(original, restored, true).pairs()).isEqualTo(createPairs("A", "B", "C", "D"));
        assertThat(importOtherSide(original, restored, false).pairs()).isEqualTo(createPairs("A", "D", "C", "B"));
    }

    /** The log has enabled account 1. The copy then has commands for 1,024 other accounts. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldDisableAnEnabledAccountOnlyIfTheCopyHasALaterCommandForIt(boolean disabledAgain) {
        Catalog copy = disabledAgain ? CatalogAdditions.setAccountDisabled(RESTORED, 1, true) : RESTORED;
        for (int accountId = 100; accountId < 100 + 1_024; accountId++) {
            copy = CatalogAdditions.setAccountDisabled(copy.withVersion(copy.version() + 1), accountId, true);
        }
        String changeJson = Json.formatJson(CatalogChange.computeChange(ANCESTOR, copy));
        Catalog received = Json.parseJson(changeJson, CatalogChange.class).applyTo(ANCESTOR);

        Catalog result = importOtherSide(CatalogAdditions.setAccountDisabled(ORIGINAL, 1, false), received, true);

        assertThat(result.disabledAccountIds().contains(1)).isEqualTo(disabledAgain);
        assertThat(result.disabledAccountIds()).contains(100, 1_123);
    }

    /** The copy's restore ran before the cluster's last start, with a slow clock, so its later commands have lower versions than the log's. */
    @Test
    void shouldImportTheRestrictionsOfAnotherRestoreWhateverTheirVersions() {
        Catalog copy = ORIGINAL.withKeys(
                        KeyState.EMPTY.withLostRange(new LostRange(new SessionIdRange(FIRST_ID, FIRST_ID + 10), 7)))
                .withTradingStatuses(Map.of(1, TradingStatus.HALTED), Map.of(1, ORIGINAL.version()));
        Catalog stored =
                RESTORED.withAccountDisables(List.of()).withTradingStatuses(Map.of(), Map.of(1, RESTORED.version()));
        runStartVersion = stored.version();

        Catalog result = importIntoLog(ANCESTOR, stored, CatalogAdditions.setAccountDisabled(copy, 1, true));

        assertThat(result.disabledAccountIds()).containsExactly(1);
        assertThat(result.getTradingStatus(1)).isEqualTo(TradingStatus.HALTED);
        assertThat(result.getStatusRevision(1)).isGreaterThan(RESTORED.version());
    }

    @Test
    void shouldHaltAPairWhoseLogAnotherHistoryHasUsedForAnotherSymbol() {
        Catalog result = importOtherSide(
                ORIGINAL.withPairs(List.of(PairDefinition.createDefault(1, "B", 1, 0))),
                RESTORED.withPairs(List.of(PairDefinition.createDefault(1, "C", 1, 0))),
                false);

        assertThat(result.tradingStatusesByPairId()).isEqualTo(Map.of(1, TradingStatus.HALTED));
    }

    @Test
    void shouldKeepAResumeWithoutARevision() {
        Map<Integer, TradingStatus> statuses = Map.of(1, TradingStatus.HALTED);

        Catalog result = importIntoLog(
                ANCESTOR.withTradingStatuses(statuses, Map.of()),
                ORIGINAL,
                RESTORED.withTradingStatuses(statuses, Map.of(1, 1L)));

        assertThat(result.getTradingStatus(1)).isEqualTo(TradingStatus.OPEN);
    }

    @Test
    void shouldImportAHaltWithoutARevision() {
        Catalog result = importOtherSide(
                ORIGINAL.withTradingStatuses(Map.of(1, TradingStatus.HALTED), Map.of()), RESTORED, false);

        assertThat(result.getTradingStatus(1)).isEqualTo(TradingStatus.HALTED);
    }

    private static Catalog changeAccounts(Catalog catalog, int enabledAccountId, int disabledAccountId) {
        return CatalogAdditions.setAccountDisabled(
                CatalogAdditions.setAccountDisabled(catalog, enabledAccountId, false), disabledAccountId, true);
    }

    private Catalog importOtherSide(Catalog original, Catalog restored, boolean originalIsStored) {
        return importIntoLog(ANCESTOR, originalIsStored ? original : restored, originalIsStored ? restored : original);
    }

    /** The log has one change, from ancestor to stored. */
    private Catalog importIntoLog(Catalog ancestor, Catalog stored, Catalog copy) {
        commands.recordImpliedCommands(ancestor, CatalogChange.computeChange(ancestor, stored), stored);
        return CatalogImport.importCopy(stored, copy, registry, commands, new RunStart(runStartVersion, FIRST_ID));
    }

    private static boolean isKeyValid(Catalog catalog, int sessionId, long keyGeneration) {
        ApiKeys apiKeys = new ApiKeys(new ClusterSecrets(new byte[] {1}), catalog::keys);
        String key = apiKeys.issueKey(new ApiKeys.Identity(sessionId, 1, false), keyGeneration, 0, new Random(1));
        return apiKeys.authenticateKey(key) != null;
    }

    /** The log has registered FIRST_ID + 10 to FIRST_ID + 19, and the copy has issued FIRST_ID + 12. */
    private Catalog importSecondRestore() {
        for (int sessionId = FIRST_ID + 10; sessionId < FIRST_ID + 20; sessionId++) {
            registry.addKey(IssuedKey.describeKey(new ApiKeys.Identity(sessionId, 1, false), "key", 0));
        }
        KeyState first = KeyState.EMPTY.withLostRange(new LostRange(new SessionIdRange(FIRST_ID, FIRST_ID + 10), 7));
        KeyState second = KeyState.EMPTY.withLostRange(new LostRange(new SessionIdRange(FIRST_ID, FIRST_ID + 12), 8));

        return importOtherSide(
                ORIGINAL.withKeys(first.withSessionIdLimit(FIRST_ID + 20)),
                RESTORED.withKeys(second.withSessionIdLimit(FIRST_ID + 13)),
                true);
    }

    private static List<PairDefinition> createPairs(String... symbols) {
        return IntStream.range(0, symbols.length)
                .mapToObj(index -> PairDefinition.createDefault(index + 1, symbols[index], 0, 0))
                .toList();
    }
}
