package io.beacon.bench.load;

import io.beacon.bench.scenario.CommandKind;
import io.beacon.bench.scenario.Flow;
import io.beacon.bench.scenario.LoadPlan;
import io.beacon.bench.scenario.PairPlan;
import io.beacon.bench.scenario.Population;
import io.beacon.bench.scenario.SessionPlan;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import java.util.random.RandomGenerator;

/** One session on one pair: decides the content of its commands from the flow and from its open orders. */
final class Trader {
    private static final SelfTradePrevention[] SELF_TRADE_PREVENTIONS = {
        SelfTradePrevention.CANCEL_TAKER, SelfTradePrevention.CANCEL_MAKER, SelfTradePrevention.CANCEL_BOTH
    };

    /** How far the order count may rise above its minimum, beyond a tenth of that minimum. */
    private static final int ORDER_COUNT_SLACK = 16;

    /** The index in {@link ShardContext#traders}. */
    final int index;

    /** The index of its session in {@link ShardContext#sessions}. */
    final int sessionSlot;

    final int pairIndex;
    final PairPlan pair;
    final Population population;
    final boolean measured;

    /** The fraction of the pair's commands that this trader sends. */
    final double share;

    final OpenOrders orders;
    final int preloadOrderCount;
    private final int minOrderCount;
    private final int maxOrderCount;

    Trader(int index, int sessionSlot, LoadPlan plan, SessionPlan session, int pairIndex) {
        this.index = index;
        this.sessionSlot = sessionSlot;
        this.pairIndex = pairIndex;
        pair = plan.getPairs().get(pairIndex);
        population = plan.getPopulation(session, pairIndex);
        measured = session.group().measured;
        share = plan.getShare(session, pairIndex);
        preloadOrderCount = plan.getPreloadOrderCount(session, pairIndex);
        boolean holdBookSize = pair.flow().holdBookSize;
        minOrderCount = holdBookSize ? preloadOrderCount + 1 : 0;
        int steadyOrderCount = preloadOrderCount + preloadOrderCount / 10 + ORDER_COUNT_SLACK;
        maxOrderCount = holdBookSize ? steadyOrderCount : Integer.MAX_VALUE;
        orders = new OpenOrders(session.index(), steadyOrderCount + ORDER_COUNT_SLACK);
    }

    /** Fills in command as the drawn kind, or as the kind that the number of open orders requires instead. */
    void prepareCommand(Command command, CommandKind drawnKind, double seconds, RandomGenerator random) {
        CommandKind kind = adjustKind(drawnKind);
        Flow flow = pair.flow();
        command.kind = kind;
        switch (kind) {
            case CANCEL -> {
                command.clientOrderId = chooseOrder(random);
                orders.removeOrder(command.clientOrderId);
            }
            case REPLACE -> prepareReplace(command, seconds, random);
            case LIST_ORDERS -> command.clientOrderId = chooseOrder(random);
            case MASS_CANCEL -> command.side = random.nextBoolean() ? Side.BUY : Side.SELL;
            case LIMIT, POST_ONLY ->
                prepareOrder(command, flow.prices.passiveOffset.drawSample(random), seconds, random);
            default -> prepareOrder(command, -flow.prices.aggressiveOffset.drawSample(random), seconds, random);
        }
    }

    void preparePreloadOrder(Command command, RandomGenerator random) {
        command.kind = CommandKind.LIMIT;
        command.preload = true;
        long offset = Math.max(1, pair.preloadOffset().drawSample(random));
        prepareOrder(command, pair.preloadCrossed() ? -offset : offset, 0, random);
    }

    void prepareMarketOrder(Command command, Side side, long quantity) {
        command.kind = CommandKind.MARKET;
        command.side = side;
        command.selfTradePrevention = SelfTradePrevention.CANCEL_MAKER;
        command.clientOrderId = orders.createTransientId(side);
        command.price = 0;
        command.quantity = quantity;
    }

    /** The limit is the highest price whose product with quantity is valid, so the matcher has to consider every sell order. */
    void prepareFillOrKillBuy(Command command, long quantity) {
        prepareMarketOrder(command, Side.BUY, quantity);
        command.kind = CommandKind.FILL_OR_KILL;
        command.price = Math.min(pair.definition().maxPrice(), Long.MAX_VALUE / Math.max(1, quantity));
    }

    private CommandKind adjustKind(CommandKind kind) {
        int count = orders.getCount();
        return switch (kind) {
            case CANCEL -> count <= minOrderCount ? CommandKind.LIMIT : kind;
            case REPLACE, LIST_ORDERS -> count == 0 ? CommandKind.LIMIT : kind;
            case LIMIT, POST_ONLY -> count >= maxOrderCount ? CommandKind.CANCEL : kind;
            default -> kind;
        };
    }

    private long chooseOrder(RandomGenerator random) {
        return random.nextDouble() < pair.flow().recentTargetFraction
                ? orders.chooseRecentOrder(random)
                : orders.chooseUniformOrder(random);
    }

    /** A positive offset is away from the other side of the book. */
    private void prepareOrder(Command command, long offset, double seconds, RandomGenerator random) {
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        command.side = side;
        command.selfTradePrevention = SELF_TRADE_PREVENTIONS[random.nextInt(SELF_TRADE_PREVENTIONS.length)];
        command.price = command.kind == CommandKind.MARKET ? 0 : computePrice(side, offset, seconds);
        command.quantity = pair.flow().quantity.drawSample(random);
        command.clientOrderId = command.kind.canRest()
                ? orders.addOrder(side, command.price, command.quantity)
                : orders.createTransientId(side);
    }

    /** Half of the replaces lower the quantity and keep priority. The others set a new price and quantity. */
    private void prepareReplace(Command command, double seconds, RandomGenerator random) {
        long clientOrderId = chooseOrder(random);
        long quantity = orders.getQuantity(clientOrderId);
        command.clientOrderId = clientOrderId;
        if (random.nextBoolean() && quantity > pair.definition().minQuantity()) {
            command.price = orders.getPrice(clientOrderId);
            command.quantity = Math.max(pair.definition().minQuantity(), quantity - 1 - quantity / 4);
        } else {
            long offset = pair.flow().prices.passiveOffset.drawSample(random);
            command.price = computePrice(OpenOrders.getSide(clientOrderId), offset, seconds);
            command.quantity = pair.flow().quantity.drawSample(random);
        }
        orders.updateOrder(clientOrderId, command.price, command.quantity);
    }

    private long computePrice(Side side, long offset, double seconds) {
        long mid = pair.flow().prices.getMidAt(seconds);
        long maxPrice = pair.definition().maxPrice();
        long signedOffset = side == Side.BUY ? -offset : offset;
        return Math.max(1, mid + Math.min(signedOffset, maxPrice - mid));
    }
}
