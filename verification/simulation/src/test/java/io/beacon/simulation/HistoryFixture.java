package io.beacon.simulation;

import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Json;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.PairSettings;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.AccessSummary;
import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import io.beacon.coordinator.admin.AdminMessages.ConfirmAccessRequest;
import io.beacon.coordinator.api.AdminService;
import io.beacon.journal.client.JournalClient;
import io.beacon.journal.recovery.LostReplicaDeclaration;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.protocol.codec.EntryType;
import io.beacon.simulatedruntime.SimulatedDisk;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** A simulated cluster with two journal groups and one trading pair, and an operator's steps that discard a history. */
final class HistoryFixture {
    static final long HOUR = 3600 * SECOND;
    static final ApiKeys.Identity ISSUER = ApiKeys.Identity.createIssuer(998, 998);

    final ScriptedRun run;

    HistoryFixture(long seed, int pairGroup) {
        Catalog fixed = ClusterPlan.createFixed().catalog();
        List<Member> members = new ArrayList<>(fixed.members());
        for (int index = Catalog.JOURNAL_GROUP_SIZE; index < 2 * Catalog.JOURNAL_GROUP_SIZE; index++) {
            members.add(new Member(Role.JOURNAL, index, "journal-" + index, ClusterPlan.PORT, false));
        }
        List<PairDefinition> pairs = List.of(
                PairDefinition.createSessionRegistry(2), PairDefinition.createDefault(PAIR_ID, "PAIR-1", pairGroup, 0));
        run = new ScriptedRun(
                seed, TestPlans.createPlan(fixed.withMembers(members).withPairs(pairs), "{}"));
    }

    Map<Member, SimulatedDisk.Image> copyDisks(int... groups) {
        Map<Member, SimulatedDisk.Image> images = new LinkedHashMap<>();
        for (int group : groups) {
            for (Member replica : run.cluster.catalog.getJournalGroup(group)) {
                images.put(replica, run.cluster.getDisk(replica).copyImage());
            }
        }
        return images;
    }

    /** Stops the cluster for a second, and exchanges the disks. The other members keep their evidence of the lost entries. */
    void exchangeDisks(Map<Member, SimulatedDisk.Image> images) {
        stopMembers(member -> true, SECOND);
        images.forEach((replica, image) -> run.cluster.getDisk(replica).restoreImage(image));
    }

    /** Follows the restore runbook. A replica without an image starts empty, as one that the cluster file did not list. */
    void restoreBackup(Map<Member, SimulatedDisk.Image> images) {
        stopMembers(member -> true, SECOND);
        run.cluster.catalog.members().forEach(member -> run.cluster
                .getDisk(member)
                .wipe());
        run.cluster.ensemble.restoreRecords(Map.of());
        images.forEach((replica, image) -> {
            SimulatedDisk disk = run.cluster.getDisk(replica);
            disk.restoreImage(image);
            try {
                disk.openDisk().openFile(JournalFiles.RESTORED_MARKER_PATH).close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    void stopMembers(Predicate<Member> filter, long durationNanos) {
        run.simulation.monitor.recordEntryLoss();
        stopTraders();
        run.cluster.catalog.members().stream()
                .filter(filter)
                .forEach(member -> run.injectFault(member, NodeFault.KILL, durationNanos));
    }

    void acceptLoss() {
        run.world.runFor(10 * SECOND);
        CompletableFuture<?> result = run.cluster.callAdmin(AdminService::acceptJournalLoss);
        run.simulation.waitUntil("the acceptance", () -> result != null && result.isDone() ? null : "result=" + result);
        result.join();
    }

    /** Two replicas lose their disks, and the operator runs `declare-lost --accept-data-loss`. The other members keep running. */
    void declareLoss(int group) {
        List<Member> replicas = run.cluster.catalog.getJournalGroup(group);
        stopMembers(replicas.subList(0, 2)::contains, SECOND / 10);
        replicas.subList(0, 2).forEach(replica -> run.cluster.getDisk(replica).wipe());
        run.world.runFor(SECOND);
        LostReplicaDeclaration declaration = new LostReplicaDeclaration(replicas.get(1), true);
        run.world.startProcess(
                "operator", environment -> declaration.sendTo(environment, replicas.get(0), result -> {}));
        run.world.runFor(5 * SECOND);
    }

    PairDefinition addFundedPair(int group) {
        PairSettings settings = PairSettings.createFromMap(Map.of(PairSettings.FUNDS_CHECK_KEY, 1L));
        AddPairRequest request = Json.parseJson(
                Json.formatJson(Map.of("symbol", "ADDED", "journal_group", group, "settings", settings)),
                AddPairRequest.class);
        CompletableFuture<PairDefinition> result = run.cluster.callAdmin(admin -> admin.addPair(request));
        run.world.runFor(3 * SECOND);
        return result.getNow(null);
    }

    /** Waits for the suspension of logins, and ends it. */
    void confirmAccess() {
        run.simulation.waitUntil("suspended logins", () -> {
            AccessSummary summary = run.cluster.callAdmin(AdminService::getAccessSummary);
            return summary != null && summary.loginsSuspended() ? null : "summary=" + summary;
        });
        run.world.runFor(10 * SECOND);
        int unfundedPairCount = (int) run.cluster.callAdmin(AdminService::getCatalog).getTradingPairs().stream()
                .filter(pair -> !pair.rules().getFundsOrNone().fundsCheck())
                .count();
        CompletableFuture<?> result =
                run.cluster.callAdmin(admin -> admin.confirmAccess(new ConfirmAccessRequest(unfundedPairCount)));
        run.world.runFor(2 * SECOND);
        assertThat(result).as("problems=" + run.simulation.findClusterProblem()).isCompleted();
    }

    void setClockSkew(Role role, long skewNanos) {
        run.cluster.catalog.getMembers(role).forEach(member -> run.world
                .getHost(member.host())
                .setClockSkewNanos(skewNanos));
    }

    CompletableFuture<PairDefinition> startSettingChange(String key, long value) {
        return run.cluster.callAdmin(
                admin -> admin.changePairSettings(PAIR_ID, PairSettings.createFromMap(Map.of(key, value))));
    }

    void changeSetting(String key, long value) {
        CompletableFuture<?> result = startSettingChange(key, value);
        run.simulation.waitUntil("the setting", () -> result != null && result.isDone() ? null : "result=" + result);
        result.join();
    }

    void enableFundsCheck() {
        changeSetting(PairSettings.FUNDS_CHECK_KEY, 1);
    }

    long readHistoryGeneration(int group) {
        CompletableFuture<Long> result = new CompletableFuture<>();
        SimulatedProcess reader = run.world.startProcess(
                "reader", environment -> new JournalClient(environment, run.cluster.catalog, group)
                        .readHistoryGeneration(result::complete));
        run.simulation.waitUntil("the generation", () -> result.isDone() ? null : "no quorum has answered");
        reader.kill();
        return result.join();
    }

    void waitUntilOwned() {
        run.simulation.waitUntil("an owner", () -> run.cluster.findOwner(PAIR_ID) == null ? "there is none" : null);
        run.world.runFor(SECOND);
    }

    Trader sendTransfer(EntryType type, long number) {
        return sendCommand(ISSUER, FundsWorkload.createCommand(PAIR_ID, type, number, 1, 1_000, 0));
    }

    /** Returns the client that has received the ack. All clients are stopped then. */
    Trader sendCommand(ApiKeys.Identity identity, Trader.Command command) {
        Trader client = run.simulation.workload.startReservedTrader(identity);
        run.simulation.waitUntil("a login", () -> client.canSend() ? null : "it is pending");
        client.sendCommand(command);
        run.simulation.waitUntil("the ack", () -> client.getAckCount() == 1 ? null : "it is pending");
        run.world.runFor(2 * SECOND);
        stopTraders();
        return client;
    }

    void stopTraders() {
        run.simulation.workload.getLiveTraders().forEach(trader -> trader.stopProcess(false));
    }
}
