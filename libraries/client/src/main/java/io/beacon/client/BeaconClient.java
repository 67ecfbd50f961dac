package io.beacon.client;

import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.Address;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.NetworkSecurity;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * One trading session (docs/java-client.md). It reconnects and resumes by itself, and never sends a command twice.
 * Thread safe; commands on one pair are sequenced in the order of the calls.
 *
 * <p>A command method never blocks. Its future completes with the ack, accepted or rejected. It fails with {@link
 * CommandRefusedException} if the command was not sequenced, or with {@link ClientException} if the client ended before
 * the result. The listener and the futures' callbacks run on the client's I/O thread and must not block.
 */
public final class BeaconClient implements AutoCloseable {
    private final NettyEnvironment environment;
    private final List<Address> gateways;
    private final ClientOptions options;
    private final CommandQueue queue;
    private final SessionDriver driver;
    private final KnownPairs knownPairs;
    private volatile List<Pair> pairs = List.of();

    @SuppressWarnings("FutureReturnValueIgnored") // failRemainingCommands reports through the driver's futures.
    private BeaconClient(
            List<Address> gateways,
            String apiKey,
            ClientOptions options,
            long replaySinceNanos,
            Consumer<Report> listener) {
        this.gateways = gateways;
        this.options = options;
        environment = NettyEnvironment.start("beacon-client");
        environment.setSecurity(new NetworkSecurity(null, null, options.tls(), false));
        // Any task makes the environment run its pollers.
        queue = new CommandQueue(options, () -> environment.execute(() -> {}));
        knownPairs = new KnownPairs(queue);
        driver = new SessionDriver(environment, gateways, apiKey, options, queue, listener);
        environment.getTermination().whenComplete((unused, failure) -> driver.failRemainingCommands(failure));
        environment.execute(() -> driver.start(replaySinceNanos));
    }

    /** Connects with the default options. */
    public static BeaconClient connect(List<Address> gateways, String apiKey, Consumer<Report> listener) {
        return connect(gateways, apiKey, ClientOptions.createDefault(), listener);
    }

    /**
     * Logs in at the first gateway that answers, and waits for that.
     *
     * @param listener receives each ack and order report of the session once, an ack before its future completes
     * @throws ClientException if the key is refused, or at the connect timeout
     */
    public static BeaconClient connect(
            List<Address> gateways, String apiKey, ClientOptions options, Consumer<Report> listener) {
        return openSession(gateways, apiKey, options, 0, listener);
    }

    /** Connects as above. Before it returns, the listener has received the key's earlier acks and reports since replaySince. */
    public static BeaconClient connect(
            List<Address> gateways,
            String apiKey,
            ClientOptions options,
            Instant replaySince,
            Consumer<Report> listener) {
        return openSession(
                gateways,
                apiKey,
                options,
                Math.max(1, TimeUnit.NANOSECONDS.convert(Duration.between(Instant.EPOCH, replaySince))),
                listener);
    }

    private static BeaconClient openSession(
            List<Address> gateways,
            String apiKey,
            ClientOptions options,
            long replaySinceNanos,
            Consumer<Report> listener) {
        if (gateways.isEmpty()) {
            throw new IllegalArgumentException("gateways is empty");
        }
        BeaconClient client = new BeaconClient(
                List.copyOf(gateways),
                Objects.requireNonNull(apiKey, "apiKey"),
                Objects.requireNonNull(options, "options"),
                replaySinceNanos,
                Objects.requireNonNull(listener, "listener"));
        try {
            client.refreshPairs();
        } catch (ClientException e) {
            client.close();
            throw e;
        }
        return client;
    }

    /** Returns the pairs as of the first login or the last {@link #refreshPairs}. */
    public List<Pair> getPairs() {
        return pairs;
    }

    /** Throws IllegalArgumentException if {@link #getPairs} has no such pair. */
    public Pair getPair(String symbol) {
        return pairs.stream()
                .filter(pair -> pair.symbol().equals(symbol))
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException("unknown pair: symbol=" + symbol));
    }

    /** Reads the list of pairs again, and waits for it. Not for use in a callback. */
    public void refreshPairs() {
        CompletableFuture<List<Pair>> result = new CompletableFuture<>();
        environment.execute(() -> driver.requestPairs(result));
        try {
            CompletableFuture.anyOf(result, driver.getTermination())
                    .get(options.connectTimeout().toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException e) {
            throw new ClientException(
                    Objects.requireNonNullElse(e.getCause(), e).getMessage() + "; gateways=" + gateways);
        } catch (TimeoutException e) {
            throw new ClientException("no answer within connectTimeout=" + options.connectTimeout() + ": gateways="
                    + gateways + driver.describeHandshakeFailure());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ClientException("interrupted while waiting for gateways=" + gateways);
        }
        if (!result.isDone()) {
            throw new ClientException("the client is closed");
        }
        knownPairs.addPairs(result.join());
        pairs = result.join();
    }

    public CompletableFuture<Report> placeOrder(Pair pair, Order order) {
        Objects.requireNonNull(order, "order");
        return submitCommand(
                pair,
                order.clientOrderText().isEmpty()
                        ? session -> session.sendNewOrder(
                                pair.pairId(),
                                order.side(),
                                order.orderType(),
                                order.selfTradePrevention(),
                                order.clientOrderId(),
                                order.price(),
                                order.quantity(),
                                0)
                        : session -> session.sendNewOrder(
                                pair.pairId(),
                                order.side(),
                                order.orderType(),
                                order.selfTradePrevention(),
                                order.clientOrderText(),
                                order.price(),
                                order.quantity(),
                                0));
    }

    public CompletableFuture<Report> cancelOrder(Pair pair, long clientOrderId) {
        return submitCommand(pair, session -> session.sendCancel(pair.pairId(), clientOrderId, 0));
    }

    public CompletableFuture<Report> cancelOrder(Pair pair, String clientOrderText) {
        Order.requireValidText(clientOrderText);
        return submitCommand(pair, session -> session.sendCancel(pair.pairId(), clientOrderText, 0));
    }

    /** quantity is the new total, including what has been filled. newClientOrderId 0 keeps the identifier. */
    public CompletableFuture<Report> replaceOrder(
            Pair pair, long clientOrderId, long newClientOrderId, long price, long quantity) {
        return submitCommand(
                pair,
                session -> session.sendReplace(pair.pairId(), clientOrderId, newClientOrderId, price, quantity, 0));
    }

    /** An empty newClientOrderText keeps the identifier. */
    public CompletableFuture<Report> replaceOrder(
            Pair pair, String clientOrderText, String newClientOrderText, long price, long quantity) {
        Order.requireValidText(clientOrderText);
        if (!newClientOrderText.isEmpty()) {
            Order.requireValidText(newClientOrderText);
        }
        return submitCommand(
                pair,
                session -> session.sendReplace(pair.pairId(), clientOrderText, newClientOrderText, price, quantity, 0));
    }

    /** Cancels the account's orders on one side, or on both for Side.NONE. */
    public CompletableFuture<Report> cancelAllOrders(Pair pair, Side side) {
        Objects.requireNonNull(side, "side");
        return submitCommand(pair, session -> session.sendMassCancel(pair.pairId(), side, 0));
    }

    /** After the ack, the listener receives as many OPEN_ORDER reports as the ack's remainingQuantity. */
    public CompletableFuture<Report> listOrders(Pair pair) {
        return submitCommand(pair, session -> session.sendListOrders(pair.pairId(), 0, 0));
    }

    /** Cancels the account's orders on every pair, and completes with one ack per pair. A halted pair's ack is a rejection. */
    public CompletableFuture<List<Report>> cancelAllOrders(Side side) {
        Objects.requireNonNull(side, "side");
        return submitForEveryPair((session, pairId) -> session.sendMassCancel(pairId, side, 0));
    }

    /** As {@link #listOrders(Pair)} for every pair, with one ack per pair. */
    public CompletableFuture<List<Report>> listOrders() {
        return submitForEveryPair((session, pairId) -> session.sendListOrders(pairId, 0, 0));
    }

    /** Cancels the account's orders on pair unless a session of the account repeats this within timeoutMillis. 0 stops the timeout. */
    public CompletableFuture<Report> cancelAllAfter(Pair pair, int timeoutMillis) {
        return submitCommand(pair, session -> session.sendCancelAllAfter(pair.pairId(), timeoutMillis, 0));
    }

    /** As {@link #cancelAllAfter(Pair, int)} for every pair, with one ack per pair. */
    public CompletableFuture<List<Report>> cancelAllAfter(int timeoutMillis) {
        return submitForEveryPair((session, pairId) -> session.sendCancelAllAfter(pairId, timeoutMillis, 0));
    }

    /** Places marketBuy so that it spends at most quoteAmount, in quote units. */
    public CompletableFuture<Report> placeMarketBuy(Pair pair, Order marketBuy, long quoteAmount) {
        if (marketBuy.side() != Side.BUY || marketBuy.orderType() != OrderType.MARKET) {
            throw new IllegalArgumentException("only a market buy has a quoteAmount: marketBuy=" + marketBuy);
        }
        return submitCommand(
                pair,
                marketBuy.clientOrderText().isEmpty()
                        ? session -> session.sendQuoteMarketOrder(
                                pair.pairId(),
                                marketBuy.selfTradePrevention(),
                                marketBuy.clientOrderId(),
                                marketBuy.quantity(),
                                quoteAmount,
                                0)
                        : session -> session.sendQuoteMarketOrder(
                                pair.pairId(),
                                marketBuy.selfTradePrevention(),
                                marketBuy.clientOrderText(),
                                marketBuy.quantity(),
                                quoteAmount,
                                0));
    }

    /** Reads the funds of the key's account. This and the next five methods fail with {@link FundsRejectedException} for a rejection. */
    public CompletableFuture<Allowance> queryFunds(Pair pair) {
        return submitCommand(
                        pair,
                        session -> session.sendFundsCommand(
                                pair.pairId(), EntryType.QUERY_FUNDS, 0, session.getAccountId(), 0, 0, 0))
                .thenApply(BeaconClient::requireAccepted)
                .thenApply(Allowance::copyAck);
    }

    /** Reads the funds of any account, or the fees for 0. This and the next four methods need a transfer key. */
    public CompletableFuture<Allowance> queryFunds(Pair pair, int accountId) {
        return submitFundsCommand(pair, EntryType.QUERY_FUNDS, 0, accountId, 0, 0)
                .thenApply(Allowance::copyAck);
    }

    /** Reads the account at position in the pair's list, from 1. Past the end, the reason is INVALID_ACCOUNT. */
    public CompletableFuture<Allowance> queryFundsAt(Pair pair, int position) {
        return submitFundsCommand(pair, EntryType.QUERY_FUNDS, position, -1, 0, 0)
                .thenApply(Allowance::copyAck);
    }

    /** Adds to an allowance. If the result is unknown, send the same transfer again. */
    public CompletableFuture<TransferResult> grantFunds(Pair pair, Transfer transfer) {
        return submitTransfer(pair, EntryType.GRANT_FUNDS, transfer);
    }

    /** Takes from the free part of an allowance. If the result is unknown, send the same transfer again. */
    public CompletableFuture<TransferResult> recallFunds(Pair pair, Transfer transfer) {
        return submitTransfer(pair, EntryType.RECALL_FUNDS, transfer);
    }

    /** Allows transfers again after a restore or an accepted loss. The pair must not be open. */
    public CompletableFuture<Report> reconcileFunds(Pair pair, long historyGeneration) {
        return submitFundsCommand(pair, EntryType.RECONCILE_FUNDS, 0, historyGeneration, 0, 0);
    }

    /** Completes after {@link #close}, or fails with ClientException when a gateway ends the session permanently. */
    public CompletableFuture<Void> getTermination() {
        return driver.getTermination().copy();
    }

    /** Ends the session without waiting for results. */
    @Override
    public void close() {
        environment.close();
    }

    private CompletableFuture<TransferResult> submitTransfer(Pair pair, EntryType type, Transfer transfer) {
        return submitFundsCommand(
                        pair,
                        type,
                        transfer.number(),
                        transfer.accountId(),
                        transfer.baseAmount(),
                        transfer.quoteAmount())
                .thenApply(TransferResult::copyAck);
    }

    private CompletableFuture<Report> submitFundsCommand(
            Pair pair, EntryType type, long number, long targetId, long baseAmount, long quoteAmount) {
        return submitCommand(
                        pair,
                        session -> session.sendFundsCommand(
                                pair.pairId(), type, number, targetId, baseAmount, quoteAmount, 0))
                .thenApply(BeaconClient::requireAccepted);
    }

    private static Report requireAccepted(Report ack) {
        if (!ack.isAccepted()) {
            throw new FundsRejectedException(ack);
        }
        return ack;
    }

    private CompletableFuture<List<Report>> submitForEveryPair(ObjIntConsumer<ClientSession> sender) {
        CompletableFuture<List<Pair>> currentPairs = new CompletableFuture<>();
        CompletableFuture<List<Report>> acks = knownPairs.submitForEveryPair(sender, currentPairs);
        environment.execute(() -> driver.requestPairs(currentPairs));
        return acks;
    }

    /** A gateway cannot resume a session that has an unresolved command on an unknown pair, so none is sent. */
    private CompletableFuture<Report> submitCommand(Pair pair, Consumer<ClientSession> sender) {
        if (!knownPairs.containsPair(pair.pairId())) {
            throw new IllegalArgumentException("unknown pair: pairId=" + pair.pairId());
        }
        return queue.addCommand(sender);
    }
}
