package io.beacon.node.warmup;

import io.beacon.client.ClientContext;
import io.beacon.client.ClientSession;
import io.beacon.client.ClientSettings;
import io.beacon.client.SessionListener;
import io.beacon.cluster.ApiKeys;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.LoginAcceptedDecoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.RefusalDecoder;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.Address;
import io.beacon.runtime.Environment;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;

/** Plays one trader during a gateway's warm-up: keeps a few commands outstanding, and regularly logs in again. */
final class WarmUpSession implements SessionListener {
    private static final int SESSION_COUNT = 32;
    private static final int WINDOW_COMMAND_COUNT = 8;
    private static final int COMMANDS_PER_LOGIN = 100;
    private static final long MID_PRICE = 100_000;

    private record Context(ClientContext clients, Address gateway, RandomGenerator random, LongAdder ackCount) {}

    private final Context context;
    private final String apiKey;
    private final ClientSession session;
    private int sentCount;

    private WarmUpSession(Context context, String apiKey) {
        this.context = context;
        this.apiKey = apiKey;
        session = new ClientSession(
                context.clients(),
                List.of(context.gateway()),
                apiKey,
                context.random().nextBoolean(),
                this);
    }

    static void startSessions(Environment environment, Address gateway, ApiKeys apiKeys, LongAdder ackCount) {
        Context context = new Context(
                new ClientContext(environment, ClientSettings.createDefault()),
                gateway,
                environment.getRandom(),
                ackCount);
        for (int sessionId = 1; sessionId <= SESSION_COUNT + WarmUpResume.SESSION_COUNT; sessionId++) {
            String apiKey = apiKeys.createKey(new ApiKeys.Identity(sessionId, sessionId, false));
            if (sessionId <= SESSION_COUNT) {
                new WarmUpSession(context, apiKey).session.start();
            } else {
                WarmUpResume.startSession(context.clients(), gateway, apiKey);
            }
        }
    }

    @Override
    public void onLogin(LoginAcceptedDecoder login) {
        sendCommands();
    }

    @Override
    public void onAck(long tag, ExecutionReportDecoder report) {
        context.ackCount().increment();
        sendCommands();
    }

    @Override
    public void onRefusal(long tag, RefusalDecoder refusal) {
        sendCommands();
    }

    private void sendCommands() {
        if (sentCount == COMMANDS_PER_LOGIN && session.getUnresolvedCount() == 0) {
            // A resume would need a feed, so the next login has no state.
            session.close();
            new WarmUpSession(context, apiKey).session.start();
        }
        while (sentCount < COMMANDS_PER_LOGIN
                && session.canSend()
                && session.getUnresolvedCount() < WINDOW_COMMAND_COUNT) {
            sendCommand();
        }
    }

    private void sendCommand() {
        sentCount++;
        RandomGenerator random = context.random();
        int pairId = random.nextInt(1, 3);
        long clientOrderId = random.nextLong(1, COMMANDS_PER_LOGIN);
        long price = MID_PRICE + random.nextInt(100);
        long quantity = random.nextLong(1, 100);
        switch (random.nextInt(4)) {
            case 0 -> session.sendCancel(pairId, clientOrderId, 0);
            case 1 -> session.sendReplace(pairId, clientOrderId, 0, price, quantity, 0);
            default ->
                session.sendNewOrder(
                        pairId,
                        random.nextBoolean() ? Side.BUY : Side.SELL,
                        OrderType.GOOD_TILL_CANCELLED,
                        SelfTradePrevention.get((short) random.nextInt(3)),
                        clientOrderId,
                        price,
                        quantity,
                        0);
        }
    }
}
