package io.beacon.simulation;

import io.beacon.client.ClientContext;
import io.beacon.client.ClientSession;
import io.beacon.client.ClientSettings;
import io.beacon.client.Report;
import io.beacon.client.SessionListener;
import io.beacon.cluster.ApiKeys;
import io.beacon.history.HistoryWriter;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.LoginAcceptedDecoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.RefusalDecoder;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.Address;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client process with one {@link ClientSession}. It records everything that it sends and receives. */
final class Trader implements SessionListener {
    private static final Logger LOG = LoggerFactory.getLogger(Trader.class);

    /** The fields of any command; those that its message lacks have the encoded value 0. A text that is not empty is sent instead of its identifier. */
    record Command(
            int pairId,
            EntryType type,
            Side side,
            OrderType orderType,
            SelfTradePrevention selfTradePrevention,
            long clientOrderId,
            long price,
            long quantity,
            long newClientOrderId,
            String text,
            String newText) {

        Command(
                int pairId,
                EntryType type,
                Side side,
                OrderType orderType,
                SelfTradePrevention selfTradePrevention,
                long clientOrderId,
                long price,
                long quantity,
                long newClientOrderId) {
            this(
                    pairId,
                    type,
                    side,
                    orderType,
                    selfTradePrevention,
                    clientOrderId,
                    price,
                    quantity,
                    newClientOrderId,
                    "",
                    "");
        }

        static Command createCancelAllAfter(int pairId, int timeoutMillis) {
            return new Command(
                    pairId,
                    EntryType.CANCEL_ALL_AFTER,
                    Side.NONE,
                    OrderType.NONE,
                    SelfTradePrevention.CANCEL_TAKER,
                    0,
                    0,
                    timeoutMillis,
                    0);
        }

        static Command createWithoutOrder(int pairId, EntryType type, Side side, long clientOrderId) {
            return new Command(
                    pairId, type, side, OrderType.NONE, SelfTradePrevention.CANCEL_TAKER, clientOrderId, 0, 0, 0);
        }
    }

    final ApiKeys.Identity identity;
    final SimulatedProcess process;
    final ClientSession session;

    private final SimulatedWorld world;
    private final HistoryWriter history;
    private final int clientId;

    /** The entrySequence of the current login's first ack on each pair. An orderId is an entrySequence. */
    private final Map<Integer, Long> firstEntrySequencesByPairId = new HashMap<>();

    private Consumer<OutcomeDecoder> ackListener = ack -> {};
    private boolean keyShared;
    private boolean keyRevoked;
    private final Map<OutcomeReason, Long> rejectionCounts = new EnumMap<>(OutcomeReason.class);
    private long ackCount;
    private long acceptedCount;
    private long refusalCount;
    private long openOrderReportCount;
    private long longestResultNanos;
    private int connectionLossCount;

    Trader(
            SimulatedCluster cluster,
            HistoryWriter history,
            int clientId,
            ApiKeys.Identity identity,
            boolean cancelOnDisconnect,
            List<Address> gateways) {
        this(cluster, history, clientId, identity, cancelOnDisconnect, 0, gateways);
    }

    Trader(
            SimulatedCluster cluster,
            HistoryWriter history,
            int clientId,
            ApiKeys.Identity identity,
            boolean cancelOnDisconnect,
            int cancelGraceMillis,
            List<Address> gateways) {
        this.history = history;
        this.clientId = clientId;
        this.identity = identity;
        world = cluster.world;
        process = world.startProcess("trader-" + clientId, environment -> {});
        ClientContext context = new ClientContext(process.getEnvironment(), ClientSettings.createDefault());
        session = new ClientSession(
                context, gateways, cluster.apiKeys.createKey(identity), cancelOnDisconnect, cancelGraceMillis, this);
        process.execute(session::start);
    }

    /** Declares that another client uses or has used the key, whose login may supersede this one. */
    void markKeyShared() {
        keyShared = true;
    }

    void setAckListener(Consumer<OutcomeDecoder> listener) {
        ackListener = listener;
    }

    boolean isKeyRevoked() {
        return keyRevoked;
    }

    boolean canSend() {
        return process.isAlive() && !process.isPaused() && session.canSend();
    }

    /** Discards the command if the session cannot send. */
    void sendCommand(Command command) {
        process.execute(() -> {
            if (session.canSend()) {
                long nowNanos = getNanos();
                history.recordCommand(
                        clientId,
                        nowNanos,
                        nowNanos,
                        encodeCommand(command, nowNanos),
                        command.pairId(),
                        command.type(),
                        command.side(),
                        command.orderType(),
                        command.selfTradePrevention(),
                        command.clientOrderId(),
                        command.price(),
                        command.quantity(),
                        command.newClientOrderId());
            }
        });
    }

    /** Ends the process, with its unresolved commands and cursors. */
    void stopProcess(boolean losePower) {
        if (process.isAlive()) {
            history.recordStateLoss(clientId, getNanos());
            if (losePower) {
                process.getHost().losePower();
            }
            process.kill();
        }
    }

    String getName() {
        return process.getHost().getName();
    }

    long getAckCount() {
        return ackCount;
    }

    long getAcceptedCount() {
        return acceptedCount;
    }

    Map<OutcomeReason, Long> getRejectionCounts() {
        return rejectionCounts;
    }

    long getRefusalCount() {
        return refusalCount;
    }

    long getOpenOrderReportCount() {
        return openOrderReportCount;
    }

    long getLongestResultNanos() {
        return longestResultNanos;
    }

    int getConnectionLossCount() {
        return connectionLossCount;
    }

    @Override
    public void onLogin(LoginAcceptedDecoder login) {
        LOG.info("logged in: sessionId={}, generation={}", login.sessionId(), login.generation());
        firstEntrySequencesByPairId.clear();
        history.recordLoginMessage(clientId, getNanos(), login);
    }

    @Override
    public void onAck(long sentNanos, ExecutionReportDecoder report) {
        ackCount++;
        if (report.outcome().outcomeType() == OutcomeType.ACCEPTED) {
            acceptedCount++;
        } else {
            rejectionCounts.merge(report.outcome().reason(), 1L, Long::sum);
        }
        firstEntrySequencesByPairId.putIfAbsent(
                report.pairId(), report.outcome().entrySequence());
        longestResultNanos = Math.max(longestResultNanos, getNanos() - sentNanos);
        onOrderReport(report);
        ackListener.accept(report.outcome());
    }

    @Override
    public void onOrderReport(ExecutionReportDecoder report) {
        OutcomeDecoder outcome = report.outcome();
        TextIdentifiers.checkReport(Report.copyMessage(report));
        if (outcome.outcomeType() == OutcomeType.OPEN_ORDER) {
            openOrderReportCount++;
        }
        if (outcome.reason() == OutcomeReason.DISCONNECTED
                && session.isLoggedIn()
                && outcome.orderId() >= firstEntrySequencesByPairId.getOrDefault(report.pairId(), Long.MAX_VALUE)) {
            throw new Violation("an order of a running login was cancelled as disconnected: client=" + getName()
                    + ", pairId=" + report.pairId() + ", " + outcome);
        }
        history.recordReport(
                clientId,
                getNanos(),
                report.pairId(),
                report.partitionId(),
                report.epoch(),
                outcome.buffer(),
                outcome.offset());
    }

    @Override
    public void onRefusal(long sentNanos, RefusalDecoder refusal) {
        refusalCount++;
        longestResultNanos = Math.max(longestResultNanos, getNanos() - sentNanos);
        history.recordRefusal(clientId, getNanos(), refusal.requestSequence(), refusal.reason());
    }

    @Override
    public void onConnectionLost(String cause) {
        LOG.info("connection lost: {}", cause);
        connectionLossCount++;
        history.recordDisconnect(clientId, getNanos(), null);
    }

    @Override
    public void onProtocolViolation(String description) {
        throw new Violation("protocol violation: " + description + ", client=" + getName());
    }

    @Override
    public void onTerminated(DisconnectReason reason, String text) {
        keyRevoked = RevokedKeys.isRevocable(identity) && reason == DisconnectReason.KEY_REVOKED;
        if (!keyRevoked && (reason != DisconnectReason.SUPERSEDED || !keyShared)) {
            throw new Violation("session terminated: client=" + getName() + ", reason=" + reason + ", text=" + text);
        }
        LOG.info("terminated: sessionId={}, reason={}", identity.sessionId(), reason);
        stopProcess(false);
    }

    private long encodeCommand(Command command, long tag) {
        int pairId = command.pairId();
        long clientOrderId = command.clientOrderId();
        if (!command.text().isEmpty() || !command.newText().isEmpty()) {
            return encodeCommandWithTexts(command, tag);
        }
        return switch (command.type()) {
            case NEW_ORDER ->
                command.orderType() == OrderType.QUOTE_MARKET
                        ? session.sendQuoteMarketOrder(
                                pairId,
                                command.selfTradePrevention(),
                                clientOrderId,
                                command.quantity(),
                                command.newClientOrderId(),
                                tag)
                        : session.sendNewOrder(
                                pairId,
                                command.side(),
                                command.orderType(),
                                command.selfTradePrevention(),
                                clientOrderId,
                                command.price(),
                                command.quantity(),
                                tag);
            case CANCEL -> session.sendCancel(pairId, clientOrderId, tag);
            case REPLACE ->
                session.sendReplace(
                        pairId, clientOrderId, command.newClientOrderId(), command.price(), command.quantity(), tag);
            case MASS_CANCEL -> session.sendMassCancel(pairId, command.side(), tag);
            case CANCEL_ALL_AFTER -> session.sendCancelAllAfter(pairId, (int) command.quantity(), tag);
            case LIST_ORDERS -> session.sendListOrders(pairId, clientOrderId, tag);
            case GRANT_FUNDS, RECALL_FUNDS, QUERY_FUNDS, RECONCILE_FUNDS ->
                session.sendFundsCommand(
                        pairId,
                        command.type(),
                        clientOrderId,
                        command.newClientOrderId(),
                        command.quantity(),
                        command.price(),
                        tag);
            default -> throw new IllegalArgumentException("not a client command: type=" + command.type());
        };
    }

    /** An identifier without a text is sent as its decimal form. */
    private long encodeCommandWithTexts(Command command, long tag) {
        int pairId = command.pairId();
        String text = command.text().isEmpty() ? Long.toString(command.clientOrderId()) : command.text();
        String newText = command.newText().isEmpty() && command.newClientOrderId() != 0
                ? Long.toString(command.newClientOrderId())
                : command.newText();
        return switch (command.type()) {
            case NEW_ORDER ->
                command.orderType() == OrderType.QUOTE_MARKET
                        ? session.sendQuoteMarketOrder(
                                pairId,
                                command.selfTradePrevention(),
                                text,
                                command.quantity(),
                                command.newClientOrderId(),
                                tag)
                        : session.sendNewOrder(
                                pairId,
                                command.side(),
                                command.orderType(),
                                command.selfTradePrevention(),
                                text,
                                command.price(),
                                command.quantity(),
                                tag);
            case CANCEL -> session.sendCancel(pairId, text, tag);
            case REPLACE -> session.sendReplace(pairId, text, newText, command.price(), command.quantity(), tag);
            case LIST_ORDERS -> session.sendListOrders(pairId, text, tag);
            default -> throw new IllegalArgumentException("the command has no text: type=" + command.type());
        };
    }

    private long getNanos() {
        return world.getMonotonicNanos();
    }
}
