package io.beacon.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.AccessLists;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.CommandVersions;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.KeyState.LostRange;
import io.beacon.cluster.KeyState.SessionIdRange;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.SkippedVersions;
import io.beacon.coordinator.catalog.KeyRegistry.IssuedKey;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.runtime.security.ClusterSecrets;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DivergedCatalogsTest {
    private static final int FIRST_ID = KeyRegistry.FIRST_SESSION_ID;
    private static final Catalog ANCESTOR =
            new Catalog(10, List.of(), createPairs("A"), 1, List.of(1), List.of(1, 2, 3));
    private static final Catalog ORIGINAL = ANCESTOR.withVersion(20);
    private static final Catalog RESTORED =
            ANCESTOR.withVersion(40).withSkippedVersions(SkippedVersions.EMPTY.withGap(10, 40));

    private final KeyRegistry registry = new KeyRegistry();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldKeepAccessChangesOfBothSides(boolean originalIsStored) {
        Catalog merged = mergeCatalogs(
                ORIGINAL.withRevokedSessions(List.of(1, 2)).withDisabledAccounts(List.of(1, 2, 4)),
                RESTORED.withRevokedSessions(List.of(1, 3)).withDisabledAccounts(List.of(1, 3, 5)),
                originalIsStored);

        assertThat(merged.revokedSessionIds()).containsExactly(1, 2, 3);
        assertThat(merged.disabledAccountIds()).containsExactly(1, 4, 5);
    }

    @Test
    void shouldDescendFromBothSidesButNotFromALaterLostVersion() {
        Catalog merged = mergeCatalogs(ORIGINAL, RESTORED, false);

        assertThat(RESTORED.descendsFrom(ORIGINAL)).isFalse();
        assertThat(List.of(ANCESTOR, ORIGINAL, RESTORED)).allMatch(merged::descendsFrom);
        assertThat(merged.descendsFrom(ORIGINAL.withVersion(21))).isFalse();
    }

    @Test
    void shouldKeepPairIdsOfTheJournalInUse() {
        Catalog original = ORIGINAL.withPairs(createPairs("A", "B", "C"));
        Catalog restored = RESTORED.withPairs(createPairs("A", "D"));

        assertThat(mergeCatalogs(original, restored, true).pairs()).isEqualTo(createPairs("A", "B", "C", "D"));
        assertThat(mergeCatalogs(original, restored, false).pairs()).isEqualTo(createPairs("A", "D", "C", "B"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldValidateOnlyTheLostKeysThatTheOtherSideHasIssued(boolean originalIsStored) {
        if (originalIsStored) {
            for (int sessionId = FIRST_ID; sessionId < FIRST_ID + 3; sessionId++) {
                registry.addKey(IssuedKey.describeKey(new ApiKeys.Identity(sessionId, 1, false), "key", 0));
            }
        }
        Catalog merged = mergeCatalogs(
                ORIGINAL.withKeys(KeyState.EMPTY.withSessionIdLimit(FIRST_ID + 3))
                        .withRevokedSessions(List.of(1, FIRST_ID + 1)),
                RESTORED.withKeys(
                        KeyState.EMPTY.withLostRange(new LostRange(new SessionIdRange(FIRST_ID, FIRST_ID + 10), 7))),
                originalIsStored);

        assertThat(IntStream.range(FIRST_ID, FIRST_ID + 10)
                        .filter(AccessLists.copyFromCatalog(merged)
                                .createRevocationPredicate()
                                .negate()))
                .containsExactly(FIRST_ID, FIRST_ID + 2);
        assertThat(merged.keys().unregisteredRanges())
                .isEqualTo(originalIsStored ? List.of() : List.of(new SessionIdRange(FIRST_ID, FIRST_ID + 3)));
        assertThat(merged.keys().sessionIdLimit()).isEqualTo(FIRST_ID + 10);
        assertThat(merged.keys().getKeyGeneration(FIRST_ID + 2)).isZero();
        assertThat(merged.keys().getKeyGeneration(FIRST_ID + 10)).isEqualTo(7);
    }

    @Test
    void shouldKeepARegisteredKeyWhoseSessionASecondRestoreHasIssuedAgain() {
        Catalog merged = mergeTwoRestores();

        assertThat(IntStream.range(FIRST_ID + 10, FIRST_ID + 20))
                .noneMatch(AccessLists.copyFromCatalog(merged)::isRevoked)
                .allMatch(sessionId -> isKeyValid(merged, sessionId, 7));
        assertThat(isKeyValid(merged, FIRST_ID + 12, 8)).isFalse();
        assertThat(merged.keys().getKeyGeneration(FIRST_ID + 19)).isEqualTo(7);
        assertThat(merged.keys().getKeyGeneration(FIRST_ID + 20)).isEqualTo(8);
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

        Catalog merged = mergeCatalogs(ORIGINAL, RESTORED.withKeys(revoked), true);

        assertThat(IntStream.range(FIRST_ID, FIRST_ID + 3).filter(AccessLists.copyFromCatalog(merged)::isRevoked))
                .containsExactly(FIRST_ID, FIRST_ID + 2);
    }

    @Test
    void shouldKeepAnAccountDisabledIfTheCopyHasEvictedThatCommand() {
        assertThat(mergeAfterEviction(Map.of(CommandVersions.formatAccountTarget(1), 25L))
                        .disabledAccountIds())
                .contains(1);
    }

    @Test
    @ExpectedToFail(withExceptions = BrokenPromiseException.class)
    void shouldKeepAnAccountEnabledIfTheCopyHasEvictedOtherCommands() {
        BrokenPromiseException.checkPromise(
                !mergeAfterEviction(Map.of()).disabledAccountIds().contains(1), "the merge has disabled accountId=1");
    }

    /** The log has enabled account 1. The copy has evictedVersions, and then MAX_TARGET_COUNT later commands. */
    private Catalog mergeAfterEviction(Map<String, Long> evictedVersions) {
        Map<String, Long> laterVersions = IntStream.range(0, CommandVersions.MAX_TARGET_COUNT)
                .boxed()
                .collect(Collectors.toMap(index -> CommandVersions.formatAccountTarget(100 + index), index -> 30L));
        return mergeCatalogs(
                ORIGINAL.withDisabledAccounts(List.of(2, 3))
                        .withCommandVersions(Map.of(CommandVersions.formatAccountTarget(1), 20L)),
                RESTORED.withCommandVersions(CommandVersions.mergeVersions(evictedVersions, laterVersions)),
                true);
    }

    @Test
    void shouldKeepAResumeWithoutARevision() {
        Map<Integer, TradingStatus> statuses = Map.of(1, TradingStatus.HALTED);

        Catalog merged = new DivergedCatalogs(
                        ANCESTOR.withTradingStatuses(statuses, Map.of()),
                        ORIGINAL,
                        RESTORED.withTradingStatuses(statuses, Map.of(1, 1L)))
                .mergeChanges(registry);

        assertThat(merged.getTradingStatus(1)).isEqualTo(TradingStatus.OPEN);
    }

    private static boolean isKeyValid(Catalog catalog, int sessionId, long keyGeneration) {
        ApiKeys apiKeys = new ApiKeys(new ClusterSecrets(new byte[] {1}), catalog::keys);
        String key = apiKeys.issueKey(new ApiKeys.Identity(sessionId, 1, false), keyGeneration, new Random(1));
        return apiKeys.authenticateKey(key) != null;
    }

    /** The log has registered FIRST_ID + 10 to FIRST_ID + 19, and the copy has issued FIRST_ID + 12. */
    private Catalog mergeTwoRestores() {
        for (int sessionId = FIRST_ID + 10; sessionId < FIRST_ID + 20; sessionId++) {
            registry.addKey(IssuedKey.describeKey(new ApiKeys.Identity(sessionId, 1, false), "key", 0));
        }
        KeyState first = KeyState.EMPTY.withLostRange(new LostRange(new SessionIdRange(FIRST_ID, FIRST_ID + 10), 7));
        KeyState second = KeyState.EMPTY.withLostRange(new LostRange(new SessionIdRange(FIRST_ID, FIRST_ID + 12), 8));

        return mergeCatalogs(
                ORIGINAL.withKeys(first.withSessionIdLimit(FIRST_ID + 20)),
                RESTORED.withKeys(second.withSessionIdLimit(FIRST_ID + 13)),
                true);
    }

    private Catalog mergeCatalogs(Catalog original, Catalog restored, boolean originalIsStored) {
        return new DivergedCatalogs(
                        ANCESTOR, originalIsStored ? original : restored, originalIsStored ? restored : original)
                .mergeChanges(registry);
    }

    private static List<PairDefinition> createPairs(String... symbols) {
        return IntStream.range(0, symbols.length)
                .mapToObj(index -> PairDefinition.createDefault(index + 1, symbols[index], 0, 0))
                .toList();
    }
}
