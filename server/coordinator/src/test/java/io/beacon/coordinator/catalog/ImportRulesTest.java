package io.beacon.coordinator.catalog;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.KeyDigests;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.KeyState.DuplicateRange;
import io.beacon.cluster.KeyState.LostRange;
import io.beacon.cluster.KeyState.SessionIdRange;
import io.beacon.cluster.Member;
import io.beacon.cluster.MemberChanges;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.cluster.SkippedVersions;
import io.beacon.cluster.Zones;
import io.beacon.protocol.codec.TradingStatus;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A new component of the catalog fails these tests until it has a rule here, and a row in docs/formats/catalog.md. */
class ImportRulesTest {
    private static final int FIRST_ID = KeyRegistry.FIRST_SESSION_ID;
    private static final Member GATEWAY = new Member(Role.GATEWAY, 0, "first", 7_000, false);
    private static final Member REMOVED_GATEWAY = new Member(Role.GATEWAY, 1, "removed", 7_000, false);
    private static final Member ADDED_GATEWAY = new Member(Role.GATEWAY, 2, "added", 7_000, false);
    private static final PairDefinition PAIR = PairDefinition.createDefault(1, "A", 0, 0);
    private static final Set<Class<?>> NESTED_TYPES = Set.of(KeyState.class, MemberChanges.class, Zones.class);

    private static final Catalog STORED =
            new Catalog(10, List.of(GATEWAY, REMOVED_GATEWAY), List.of(PAIR), 1, List.of(), List.of());

    /** Differs from STORED in every component. */
    private static final Catalog COPY = new Catalog(
            30,
            List.of(GATEWAY, ADDED_GATEWAY),
            List.of(PAIR, PairDefinition.createDefault(2, "B", 0, 0)),
            2,
            Map.of(2, List.of(0)),
            List.of(5),
            List.of(7),
            new KeyState(
                    FIRST_ID + 20,
                    List.of(new SessionIdRange(FIRST_ID + 10, FIRST_ID + 20)),
                    List.of(new SessionIdRange(FIRST_ID, FIRST_ID + 5)),
                    "fingerprint",
                    KeyDigests.EMPTY.addDigests(Stream.of(KeyDigests.computeDigest("key"))),
                    Map.of("fingerprint", "ciphertext"),
                    25,
                    List.of(new LostRange(new SessionIdRange(FIRST_ID, FIRST_ID + 10), 3)),
                    true,
                    List.of(new DuplicateRange(new SessionIdRange(FIRST_ID + 10, FIRST_ID + 12), 2)),
                    true,
                    true),
            new MemberChanges(List.of(ADDED_GATEWAY), List.of(REMOVED_GATEWAY), List.of(0), List.of(1L)),
            Map.of(1, TradingStatus.HALTED),
            "other-cluster",
            SkippedVersions.EMPTY.withGap(10, 20),
            Map.of(1, 26L),
            List.of(25L),
            10_001,
            2,
            1,
            new Zones(3, Map.of("first", "a"), Map.of("added:7000", "b"), List.of("a")));

    private enum Rule {
        /** The result has the copy's value, because STORED has nothing that conflicts with it. */
        IMPORT,
        /** The result has the elements of both. */
        UNION,
        /** The result has the log's value. */
        KEEP
    }

    private static final Map<String, Rule> RULES_BY_COMPONENT = Map.ofEntries(
            entry("version", Rule.IMPORT),
            entry("members", Rule.UNION),
            entry("pairs", Rule.IMPORT),
            entry("feedCopyCount", Rule.KEEP), // The cluster file decides it.
            entry("feedIndexesByPairId", Rule.IMPORT),
            entry("revokedSessionIds", Rule.IMPORT),
            entry("disabledAccountIds", Rule.IMPORT),
            entry("disableVersions", Rule.IMPORT),
            entry("keys.sessionIdLimit", Rule.IMPORT),
            entry("keys.unregisteredRanges", Rule.IMPORT),
            entry("keys.revokedRanges", Rule.IMPORT),
            entry("keys.secretFingerprint", Rule.KEEP), // It follows the leader's secret.
            entry("keys.wrappedSecrets", Rule.KEEP), // ApiKeys.importRangeSecrets imports it with the leader's secret.
            entry("keys.earlierSecretDigests", Rule.IMPORT),
            entry("keys.accessRevision", Rule.IMPORT),
            entry("keys.lostRanges", Rule.IMPORT),
            entry("keys.legacyKeysListed", Rule.KEEP), // It describes the log's registry.
            entry("keys.duplicateRanges", Rule.IMPORT),
            entry("keys.loginsSuspended", Rule.KEEP), // It belongs to the review of the log's own restore.
            entry("keys.groupsUnreported", Rule.KEEP),
            entry("memberChanges.added", Rule.IMPORT),
            entry("memberChanges.removed", Rule.KEEP), // An operator repeats removals and drains.
            entry("memberChanges.drainingGatewayIndexes", Rule.KEEP),
            entry("memberChanges.fileDigests", Rule.KEEP),
            entry("tradingStatusesByPairId", Rule.IMPORT),
            entry("statusRevisionsByPairId", Rule.IMPORT),
            entry("clusterId", Rule.KEEP),
            entry("skippedVersions", Rule.IMPORT),
            entry("minNewPairId", Rule.KEEP), // The copy's history may have assigned more identifiers from its own.
            entry("featureLevel", Rule.IMPORT),
            entry("creationMillis", Rule.KEEP),
            entry("zones.count", Rule.KEEP), // The cluster file decides these two.
            entry("zones.namesByHost", Rule.KEEP),
            entry("zones.namesByAddedMember", Rule.IMPORT),
            entry("zones.drainingNames", Rule.KEEP));

    @Test
    void shouldHaveARuleForEveryComponent() throws ReflectiveOperationException {
        assertThat(readComponents(STORED).keySet()).containsExactlyInAnyOrderElementsOf(RULES_BY_COMPONENT.keySet());
    }

    @Test
    void shouldImportEachComponentByItsRule() throws ReflectiveOperationException {
        Map<String, Object> storedValues = readComponents(STORED);
        Map<String, Object> copyValues = readComponents(COPY);

        Map<String, Object> resultValues = readComponents(importCopy(STORED, COPY));

        RULES_BY_COMPONENT.forEach((name, rule) -> {
            Object storedValue = storedValues.get(name);
            Object copyValue = copyValues.get(name);
            assertThat(copyValue).as(name).isNotEqualTo(storedValue);
            Object expectedValue =
                    switch (rule) {
                        case IMPORT -> copyValue;
                        case KEEP -> storedValue;
                        case UNION ->
                            Stream.concat(((List<?>) storedValue).stream(), ((List<?>) copyValue).stream())
                                    .distinct()
                                    .toList();
                    };
            assertThat(resultValues.get(name)).as(name).isEqualTo(expectedValue);
        });
    }

    @Test
    void shouldKeepTheZoneOfAMemberThatGetsAnotherIndex() {
        Catalog ancestor = STORED.withZones(Zones.createModulo(3));
        Member rival = new Member(Role.GATEWAY, ADDED_GATEWAY.index(), "rival", 7_000, false);

        Catalog result = importCopy(
                ancestor.changeMembers(List.of(), List.of(rival)),
                ancestor.changeMembers(List.of(), List.of(ADDED_GATEWAY)));

        assertThat(result.members()).contains(ADDED_GATEWAY.withIndex(3));
        assertThat(result.zones().getZone(ADDED_GATEWAY.withIndex(3))).isEqualTo("2");
    }

    @Test
    void shouldImportTheZoneOfAReplacedReplica() {
        Member replica = new Member(Role.JOURNAL, 0, "old", 7_000, false);
        Member replacement = new Member(Role.JOURNAL, 0, "new", 7_000, false);
        Catalog stored = STORED.withMembers(List.of(replica));

        Catalog result = importCopy(
                stored,
                stored.changeMembers(List.of(replica), List.of(replacement))
                        .withZones(Zones.NONE.withAddedMember(replacement, "c"))
                        .withVersion(20));

        assertThat(result.members()).containsExactly(replacement);
        assertThat(result.zones().getZone(replacement)).isEqualTo("c");
    }

    private static Catalog importCopy(Catalog stored, Catalog copy) {
        return CatalogImport.importCopy(
                stored,
                copy,
                new KeyRegistry(),
                CommandHistory.createEmpty(),
                new RunStart(stored.version(), FIRST_ID));
    }

    private static Map<String, Object> readComponents(Object value) throws ReflectiveOperationException {
        Map<String, Object> valuesByName = new TreeMap<>();
        for (RecordComponent component : value.getClass().getRecordComponents()) {
            Object componentValue = component.getAccessor().invoke(value);
            if (NESTED_TYPES.contains(component.getType())) {
                readComponents(componentValue)
                        .forEach((name, nested) -> valuesByName.put(component.getName() + "." + name, nested));
            } else {
                valuesByName.put(component.getName(), componentValue);
            }
        }
        return valuesByName;
    }
}
