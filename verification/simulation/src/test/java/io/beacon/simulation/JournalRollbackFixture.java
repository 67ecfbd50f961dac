package io.beacon.simulation;

import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.ClientContext;
import io.beacon.client.ClientSettings;
import io.beacon.client.OutcomeSubscriber;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.simulatedruntime.SimulatedDisk;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A simulated cluster whose three journal disks a test replaces by the copies in oldImages. */
abstract class JournalRollbackFixture {
    static final int PAIR_ID = ScriptedRun.PAIR_ID;
    private static final String LOSS_PROBLEM = "PAIR-1: journal group 0 has lost committed entries";
    static final long LOST_ORDER_ID = 2_000_000;
    static final long NEW_ORDER_ID = 3_000_000;
    static final long ABSENCE_NANOS = 90 * SECOND;

    final ScriptedRun run = new ScriptedRun(1);
    final Member feed = run.cluster.getMember(Role.FEED, 0);
    List<SimulatedDisk.Image> oldImages = copyJournals();

    /** Removes the coordinators' own evidence. */
    void removeNewestEntries() {
        Map<String, String> records = new TreeMap<>(run.cluster.ensemble.copyRecords());
        assertThat(records.remove("newest-entries")).isNotNull();
        run.cluster.ensemble.restoreRecords(records);
    }

    List<SimulatedDisk.Image> copyJournals() {
        return run.journals.stream()
                .map(member -> run.cluster.getDisk(member).copyImage())
                .toList();
    }

    void placeOrders(long firstClientOrderId, int orderCount) {
        sendCommands(orderCount, index -> ScriptedRun.createRestingOrder(firstClientOrderId + index));
    }

    /** Uses a new client without cursors, and waits until the feed has stored the outcomes. */
    void sendCommands(int commandCount, IntFunction<Trader.Command> createCommand) {
        stopTraders();
        Trader trader = run.simulation.workload.startTrader(run.trader.identity);
        run.simulation.waitUntil(
                "a login", () -> trader.canSend() ? null : String.valueOf(run.simulation.findClusterProblem()));
        IntStream.range(0, commandCount).mapToObj(createCommand).forEach(trader::sendCommand);
        run.simulation.waitUntil(
                "the acks", () -> trader.getAckCount() == commandCount ? null : "ackCount=" + trader.getAckCount());
        run.world.runFor(3 * SECOND);
    }

    void restoreJournal(Predicate<Member> keepsRunning) {
        run.simulation.monitor.recordEntryLoss();
        stopMembers(keepsRunning);
        for (int index = 0; index < oldImages.size(); index++) {
            run.cluster.getDisk(run.journals.get(index)).restoreImage(oldImages.get(index));
        }
    }

    void stopMembers(Predicate<Member> keepsRunning) {
        stopTraders();
        run.cluster.catalog.members().stream()
                .filter(keepsRunning.negate())
                .forEach(member -> run.injectFault(member, NodeFault.KILL, SECOND));
    }

    private void stopTraders() {
        run.simulation.workload.getLiveTraders().forEach(trader -> trader.stopProcess(false));
    }

    void assertStopped() {
        run.world.runFor(10 * SECOND);
        assertThat(run.simulation.findClusterProblem()).contains(LOSS_PROBLEM, "beacon journal accept-loss");
        assertThat(run.cluster.findOwner(PAIR_ID)).isNull();
    }

    void acceptLoss() {
        var result = run.cluster.callAdmin(AdminService::acceptJournalLoss);
        run.confirmRestore();
        run.simulation.waitUntilReady();
        assertThat(result.join().message()).contains("PAIR-1: lastLostSequence=");
    }

    void assertFeedServesOnlyNewOrders(int orderCount) {
        assertThat(readFeedOrderIds())
                .isEqualTo(LongStream.range(NEW_ORDER_ID, NEW_ORDER_ID + orderCount)
                        .boxed()
                        .toList());
        assertThat(run.simulation.findClusterProblem()).isNull();
    }

    /** Returns the clientOrderId of each outcome of this test's orders that the feed serves. */
    List<Long> readFeedOrderIds() {
        List<Long> clientOrderIds = new ArrayList<>();
        SimulatedProcess subscriber = startSubscriber(clientOrderIds, new ArrayList<>());
        run.world.runFor(3 * SECOND);
        subscriber.kill();
        return clientOrderIds;
    }

    SimulatedProcess startSubscriber(List<Long> clientOrderIds, List<String> terminations) {
        OutcomeSubscriber.Listener listener = new OutcomeSubscriber.Listener() {
            @Override
            public void onOutcome(int pairId, int partitionId, long epoch, OutcomeDecoder outcome) {
                if (outcome.entryType() == EntryType.NEW_ORDER && outcome.clientOrderId() >= LOST_ORDER_ID) {
                    clientOrderIds.add(outcome.clientOrderId());
                }
            }

            @Override
            public void onTerminated(DisconnectReason reason, String text) {
                terminations.add(text);
            }
        };
        return run.world.startProcess("subscriber", environment -> new OutcomeSubscriber(
                        new ClientContext(environment, ClientSettings.createDefault()),
                        List.of(feed.getClientAddress()),
                        run.simulation.workload.createPrivilegedKey(),
                        PAIR_ID,
                        1,
                        listener)
                .start());
    }
}
