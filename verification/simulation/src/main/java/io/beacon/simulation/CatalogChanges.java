package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.PairSettings;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import io.beacon.coordinator.admin.AdminMessages.AddPartitionRequest;
import io.beacon.coordinator.api.AdminService;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Changes the catalog while the cluster runs, and checks that no acknowledged change is lost and no identifier reused. */
final class CatalogChanges {
    private static final int MAX_ADDED_PAIR_COUNT = 3;

    private final Simulation simulation;
    private final List<PairDefinition> addedPairs = new ArrayList<>();
    private final List<Member> addedMembers = new ArrayList<>();
    private final List<Integer> createdSessionIds = new ArrayList<>();
    private final List<Integer> revokedSessionIds = new ArrayList<>();
    private final List<PairDefinition> changedPairs = new ArrayList<>();
    private int requestedPairCount;
    private boolean partitionRequested;
    private boolean addedPartitionSpare;

    CatalogChanges(Simulation simulation) {
        this.simulation = simulation;
    }

    void addPair() {
        if (addedPairs.size() < MAX_ADDED_PAIR_COUNT) {
            AddPairRequest request = new AddPairRequest("ADDED-" + ++requestedPairCount, null, null, null, null);
            sendRequest(admin -> admin.addPair(request), pair -> {
                addedPairs.add(pair);
                simulation.workload.addPair(pair);
            });
        }
    }

    /** Adds a pair while member reaches no coordinator, and then restarts a trader without its state. */
    void addPairWithoutMember(Member member) {
        Choices choices = simulation.choices;
        simulation.injector.injectFault(
                member,
                NodeFault.CUT,
                choices.drawNanos(500 * MILLISECOND, 3000 * MILLISECOND),
                simulation.cluster.catalog.getMembers(Role.COORDINATOR));
        addPair();
        ApiKeys.Identity identity = choices.pickElement(simulation.workload.identities);
        simulation.injector.scheduleAction(choices.drawNanos(100 * MILLISECOND, 1000 * MILLISECOND), () -> {
            simulation.workload.getLiveTraders().stream()
                    .filter(trader -> trader.identity.equals(identity))
                    .forEach(trader -> trader.stopProcess(false));
            simulation.workload.startTrader(identity);
        });
    }

    /** Adds at most one partition, because a repeated request has the same address. */
    void addPartition() {
        int index = simulation.cluster.catalog.getMembers(Role.PARTITION).size();
        if (!partitionRequested) {
            addedPartitionSpare = simulation.choices.drawPercent(50);
        }
        AddPartitionRequest request =
                new AddPartitionRequest("partition-" + index, ClusterPlan.PORT, addedPartitionSpare);
        sendRequest(admin -> admin.addPartition(request), addedMembers::add);
        if (!partitionRequested) {
            partitionRequested = true;
            simulation.cluster.startMember(
                    new Member(Role.PARTITION, index, "partition-" + index, request.port(), request.spare()));
        }
    }

    void changePairSettings(int pairId) {
        Choices choices = simulation.choices;
        PairSettings settings = new PairSettings(
                null,
                null,
                null,
                null,
                null,
                choices.pickElement(List.of(1L, 1L, 2L)),
                choices.pickElement(List.of(1L, 1L, 2L)),
                choices.pickElement(List.of(0, 10, 200)));
        boolean setsReference = !Objects.equals(settings.priceBandBasisPoints(), 0) && choices.drawPercent(50);
        PairSettings request = setsReference
                ? settings.withReferencePrice(CommandGenerator.MIDDLE_PRICE + (long) choices.drawInt(-20, 20))
                : settings;
        sendRequest(admin -> admin.changePairSettings(pairId, request), changedPairs::add);
    }

    void createKey() {
        sendRequest(admin -> admin.createKey(1, false), key -> createdSessionIds.add(key.sessionId()));
        if (!createdSessionIds.isEmpty() && simulation.choices.drawPercent(50)) {
            int sessionId = simulation.choices.pickElement(createdSessionIds);
            sendRequest(admin -> admin.revokeKey(sessionId), response -> revokedSessionIds.add(sessionId));
        }
    }

    /** Empties the coordinators' store, and restarts every node, so that only the journal's disks hold the catalog. */
    void eraseStoreAndRestartNodes() {
        simulation
                .cluster
                .catalog
                .members()
                .forEach(member -> simulation.injector.injectFault(
                        member, NodeFault.KILL, simulation.choices.drawNanos(MILLISECOND, 500 * MILLISECOND)));
        simulation.cluster.ensemble.restoreRecords(Map.of());
    }

    /** Requires that all faults have stopped. */
    void verifyChanges() {
        if (createdSessionIds.stream().distinct().count() != createdSessionIds.size()) {
            throw new Violation("two keys have the same session: sessionIds=" + createdSessionIds);
        }
        simulation.waitUntil("the acknowledged catalog changes on every gateway", this::findMissingChange);
    }

    private @Nullable String findMissingChange() {
        for (Catalog catalog : simulation.cluster.listGatewayCatalogs()) {
            if (!addedPairs.stream().allMatch(pair -> containsRevision(catalog, pair))
                    || !changedPairs.stream().allMatch(pair -> containsRevision(catalog, pair))
                    || !catalog.members().containsAll(addedMembers)
                    || !catalog.revokedSessionIds().containsAll(revokedSessionIds)
                    || createdSessionIds.stream()
                            .anyMatch(sessionId -> sessionId >= catalog.keys().sessionIdLimit())) {
                return "addedPairs=" + addedPairs + ", changedPairs=" + changedPairs + ", addedMembers=" + addedMembers
                        + ", createdSessionIds=" + createdSessionIds + ", revokedSessionIds=" + revokedSessionIds
                        + ", catalog=" + catalog;
            }
        }
        return null;
    }

    /** Returns whether catalog has expected, or a later revision of it. */
    private static boolean containsRevision(Catalog catalog, PairDefinition expected) {
        PairDefinition actual = catalog.findPair(expected.pairId());
        return expected.equals(actual)
                || (actual != null
                        && actual.symbol().equals(expected.symbol())
                        && actual.rules().revision() > expected.rules().revision());
    }

    private <T> void sendRequest(Function<AdminService, CompletableFuture<T>> request, Consumer<T> onAcknowledged) {
        simulation.cluster.callAdmin(admin -> request.apply(admin).thenAccept(onAcknowledged));
    }
}
