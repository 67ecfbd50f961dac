package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import io.beacon.journal.ReceivedEntries;
import io.beacon.protocol.Messages;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.JournalAppendDecoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.simulatedruntime.BrokenPromiseException;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Journal group 1 loses entries. No login is suspended, so its pair serves directly after the acceptance. */
class TradesAfterAcceptedLossTest {
    private static final int PAIR_ID = 2;

    private ScriptedRun run = new ScriptedRun(1, TestPlans.createPlanWithTwoGroups());
    private final List<Member> replicas = run.cluster.catalog.getJournalGroup(1);

    @ParameterizedTest
    @EnumSource(names = {"AUCTION", "HALTED"})
    void shouldNotRepeatALostResume(TradingStatus status) {
        setTradingStatus(TradingStatus.AUCTION);
        Trader seller = placeOrder(77, Side.SELL, false);
        placeOrder(78, Side.BUY, false).stopProcess(false);
        setTradingStatus(status);
        List<SimulatedDisk.Image> images = copyDisks();
        seller.sendCommand(Trader.Command.createWithoutOrder(PAIR_ID, EntryType.MASS_CANCEL, Side.NONE, 0));
        run.world.runFor(SECOND);
        seller.stopProcess(false);
        setTradingStatus(TradingStatus.OPEN);

        restoreDisks(images);
        acceptLoss();

        assertThat(getRestingOrderCount()).isEqualTo(2);
        assertThat(run.cluster.callAdmin(AdminService::getCatalog).getTradingStatus(PAIR_ID))
                .isEqualTo(status);
        setTradingStatus(TradingStatus.OPEN);
        assertThat(getRestingOrderCount()).isZero();
    }

    /** An order of another gateway can follow the route at once, so the cancellation must not wait for a subscription. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldApplyCancelOnDisconnectWithTheFirstEntriesOfANewHistory(boolean restartsGateways) {
        Trader maker = placeOrder(77, Side.SELL, true);
        List<SimulatedDisk.Image> images = copyDisks();
        maker.stopProcess(false);
        run.world.runFor(3 * SECOND);
        assertThat(getRestingOrderCount()).isZero();
        restoreDisks(images);
        if (restartsGateways) {
            run.cluster
                    .catalog
                    .getMembers(Role.GATEWAY)
                    .forEach(gateway -> run.injectFault(gateway, NodeFault.KILL, SECOND));
            run.world.runFor(3 * SECOND);
        }
        List<Long> startNanos = recordTimestamps(EntryType.EPOCH_START);
        List<Long> lossNanos = recordTimestamps(EntryType.GATEWAY_LOST);

        acceptLoss();

        assertThat(getRestingOrderCount()).isZero();
        assertThat(lossNanos.get(0) - startNanos.get(0)).isLessThan(50 * MILLISECOND);
    }

    @Test
    void shouldApplyCancelOnDisconnectAtOnceIfTheFirstOwnerOfANewHistoryFails() {
        Trader maker = placeOrder(77, Side.SELL, true);
        List<SimulatedDisk.Image> images = copyDisks();
        maker.stopProcess(false);
        run.world.runFor(3 * SECOND);
        restoreDisks(images);
        run.cluster
                .catalog
                .getMembers(Role.GATEWAY)
                .forEach(gateway -> run.injectFault(gateway, NodeFault.KILL, SECOND));
        run.world.runFor(3 * SECOND);
        List<Long> startNanos = recordTimestamps(EntryType.EPOCH_START);
        List<Long> lossNanos = recordTimestamps(EntryType.GATEWAY_LOST);
        AtomicBoolean killed = new AtomicBoolean();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (!lossNanos.isEmpty() && !killed.getAndSet(true)) {
                run.cluster.catalog.getMembers(Role.PARTITION).stream()
                        .filter(partition ->
                                partition.host().equals(sender.getHost().getName()))
                        .forEach(owner -> run.injectFault(owner, NodeFault.KILL, 5 * SECOND));
            }
        });

        acceptLoss();

        assertThat(getRestingOrderCount()).isZero();
        long lastLossNanos = lossNanos.get(lossNanos.size() - 1);
        assertThat(lastLossNanos).as("the successor's GATEWAY_LOST").isGreaterThan(lossNanos.get(0));
        assertThat(startNanos)
                .anyMatch(nanos -> nanos > lossNanos.get(0) && Math.abs(lastLossNanos - nanos) < 50 * MILLISECOND);
    }

    @Test
    void shouldNotEndALoginOfTheNewHistoryAtATakeover() {
        Trader maker = placeOrder(77, Side.SELL, true);
        List<SimulatedDisk.Image> images = copyDisks();
        maker.stopProcess(false);
        run.world.runFor(3 * SECOND);
        restoreDisks(images);
        acceptLoss();
        placeOrder(78, Side.SELL, true);
        List<Long> startNanos = recordTimestamps(EntryType.EPOCH_START);

        for (Member partition : run.cluster.catalog.getMembers(Role.PARTITION)) {
            run.injectFault(partition, NodeFault.KILL, SECOND);
            run.world.runFor(5 * SECOND);
        }

        assertThat(startNanos).isNotEmpty();
        assertThat(getRestingOrderCount()).isOne();
    }

    @Test
    void shouldNotRestartAGracePeriodWhoseExpiryIsLost() {
        checkLostGracePeriodExpiry();
    }

    private void checkLostGracePeriodExpiry() {
        Trader maker = placeOrder(77, Side.SELL, true, 20_000);
        List<SimulatedDisk.Image> images = copyDisks();
        maker.stopProcess(false);
        run.world.runFor(24 * SECOND);
        assertThat(getRestingOrderCount()).isZero();
        restoreDisks(images);

        acceptLoss();

        long orderCount = getRestingOrderCount();
        BrokenPromiseException.checkPromise(
                orderCount == 0, "an order rests after its grace period has expired: orderCount=" + orderCount);
    }

    private Trader placeOrder(int accountId, Side side, boolean cancelOnDisconnect) {
        return placeOrder(accountId, side, cancelOnDisconnect, 0);
    }

    private Trader placeOrder(int accountId, Side side, boolean cancelOnDisconnect, int cancelGraceMillis) {
        Trader trader = new Trader(
                run.cluster,
                run.simulation.workload.history.createWriter(),
                accountId,
                new ApiKeys.Identity(accountId, accountId, false),
                cancelOnDisconnect,
                cancelGraceMillis,
                List.of(run.cluster.getMember(Role.GATEWAY, 0).getClientAddress()));
        run.simulation.waitUntil("a login", () -> trader.canSend() ? null : "it is pending");
        trader.sendCommand(new Trader.Command(
                PAIR_ID,
                EntryType.NEW_ORDER,
                side,
                OrderType.GOOD_TILL_CANCELLED,
                SelfTradePrevention.CANCEL_TAKER,
                1,
                100,
                1,
                0));
        run.world.runFor(SECOND);
        assertThat(trader.getAcceptedCount()).isOne();
        return trader;
    }

    private void setTradingStatus(TradingStatus status) {
        var result = run.cluster.callAdmin(admin -> admin.setTradingStatus(PAIR_ID, status));
        run.world.runFor(3 * SECOND);
        assertThat(result).isCompleted();
    }

    private List<SimulatedDisk.Image> copyDisks() {
        return replicas.stream()
                .map(replica -> run.cluster.getDisk(replica).copyImage())
                .toList();
    }

    private void restoreDisks(List<SimulatedDisk.Image> images) {
        run.simulation.monitor.recordEntryLoss();
        for (int index = 0; index < replicas.size(); index++) {
            run.injectFault(replicas.get(index), NodeFault.KILL, SECOND);
            run.cluster.getDisk(replicas.get(index)).restoreImage(images.get(index));
        }
        run.world.runFor(10 * SECOND);
        assertThat(run.simulation.findClusterProblem()).contains("journal group 1 has lost committed entries");
    }

    private void acceptLoss() {
        var result = run.cluster.callAdmin(AdminService::acceptJournalLoss);
        run.world.runFor(10 * SECOND);
        run.simulation.waitUntilReady();
        assertThat(result).isCompleted();
    }

    /** Returns a list that receives the timestamp of each entry of entryType that is appended to the pair's log. */
    private List<Long> recordTimestamps(EntryType entryType) {
        List<Long> timestampsNanos = new ArrayList<>();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) != JournalAppendDecoder.TEMPLATE_ID
                    || Messages.wrapMessage(new JournalAppendDecoder(), buffer, offset)
                                    .pairId()
                            != PAIR_ID) {
                return;
            }
            ReceivedEntries received = new ReceivedEntries().decodeFrame(buffer, offset, length);
            for (int index = 0; index < received.getEntryCount(); index++) {
                EntryDecoder entry = new EntryDecoder().wrap(received.getEntries(), index * Records.ENTRY_LENGTH);
                if (entry.entryType() == entryType) {
                    timestampsNanos.add(entry.timestampNanos());
                }
            }
        });
        return timestampsNanos;
    }

    private long getRestingOrderCount() {
        return run.cluster.callAdmin(AdminService::getStatus).findPair(PAIR_ID).restingOrderCount();
    }
}
