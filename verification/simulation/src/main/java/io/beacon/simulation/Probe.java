package io.beacon.simulation;

import io.beacon.cluster.Member;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import java.util.List;

/** A session that stays on one gateway, and needs an ack of a cancel and of a new order on one pair in each round. */
final class Probe {
    final Member gateway;
    final int pairId;

    private final Workload workload;
    private final List<Trader.Command> commands;
    private Trader trader;
    private long initialAckCount;

    Probe(Workload workload, Member gateway, int pairId) {
        this.workload = workload;
        this.gateway = gateway;
        this.pairId = pairId;
        commands =
                List.of(Trader.Command.createWithoutOrder(pairId, EntryType.CANCEL, Side.NONE, 1), createOrder(pairId));
        trader = workload.startProbeTrader(List.of(gateway));
    }

    /** Returns an order that never rests, and is valid with every tick size and lot size of the random plans. */
    static Trader.Command createOrder(int pairId) {
        return new Trader.Command(
                pairId,
                EntryType.NEW_ORDER,
                Side.BUY,
                OrderType.IMMEDIATE_OR_CANCEL,
                SelfTradePrevention.CANCEL_TAKER,
                1,
                2,
                2,
                0);
    }

    boolean isLoggedIn() {
        return trader.session.isLoggedIn();
    }

    boolean needsRegistry() {
        return !isLoggedIn() || trader.getAckCount() == 0;
    }

    boolean isResuming() {
        return !isLoggedIn() && trader.getConnectionLossCount() > 0;
    }

    void startRound() {
        initialAckCount = trader.getAckCount();
    }

    boolean isRoundComplete() {
        return trader.getAckCount() - initialAckCount >= commands.size();
    }

    /** Repeats a refused command. */
    void sendNextCommand() {
        if (!isRoundComplete() && trader.canSend() && trader.session.getUnresolvedCount() == 0) {
            trader.sendCommand(commands.get((int) (trader.getAckCount() % commands.size())));
        }
    }

    void restartWithNewKey() {
        trader.stopProcess(false);
        trader = workload.startProbeTrader(List.of(gateway));
        startRound();
    }

    @Override
    public String toString() {
        return trader.getName() + " on " + gateway.getName() + ", pairId=" + pairId + ", loggedIn=" + isLoggedIn()
                + ", unresolvedCount=" + trader.session.getUnresolvedCount() + ", refusalCount="
                + trader.getRefusalCount();
    }
}
