package io.beacon.systemtests;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.Allowance;
import io.beacon.client.BeaconClient;
import io.beacon.client.Order;
import io.beacon.client.Pair;
import io.beacon.client.Transfer;
import io.beacon.client.TransferResult;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Feature;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.CreateKeyRequest;
import io.beacon.protocol.codec.Side;
import io.beacon.systemtests.TestCommands.CommandResult;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import quickfix.Message;
import quickfix.field.MsgType;
import quickfix.field.Text;

/** Writes and verifies the state that a {@link StoredDataFixture} has from release 0.4.0 on. */
final class StoredFeatures {
    static final String FUNDED_SYMBOL = "DOT-USD";
    static final String AUCTION_SYMBOL = "ADA-USD";

    /** The fixture's value of max_open_order_count. */
    static final int MAX_FIX_ORDER_COUNT = 25;

    private static final String DEADLINE_SYMBOL = "BTC-USD";
    private static final int DEADLINE_TIMEOUT_MILLIS = 90_000;
    private static final int FIRST_ACCOUNT_ID = 100;

    /**
     * @param allowances those of the fee account and the trading accounts on FUNDED_SYMBOL, one line each
     * @param recall the last transfer of transferKey's account, which returned recalledQuoteAmount
     * @param ordersAfterAuction the open orders of the trading accounts on AUCTION_SYMBOL after its uncross
     * @param deadlineKey has an order on DEADLINE_SYMBOL and a running cancel_all_after
     * @param fixKey has more open orders than its FIX session stores
     */
    record Expected(
            int featureLevel,
            List<String> zoneNames,
            int keyCount,
            String transferKey,
            List<String> allowances,
            Transfer recall,
            long recalledQuoteAmount,
            List<String> ordersAfterAuction,
            String deadlineKey,
            String fixKey,
            int nextFixSequence) {}

    private final TestCluster cluster;
    private final List<String> apiKeys;

    /** The key at index i of apiKeys belongs to account i + 1. */
    StoredFeatures(TestCluster cluster, List<String> apiKeys) {
        this.cluster = cluster;
        this.apiKeys = apiKeys;
    }

    /** Adds the pairs, and grants each account funds. Returns the transfer key. */
    String addPairs() {
        runCommand(
                "pair add " + FUNDED_SYMBOL
                        + " --lot-size 1 --funds-check --maker-fee-ppm 50000 --taker-fee-ppm 100000 --min-notional-units 20000");
        runCommand("pair add " + AUCTION_SYMBOL + " --lot-size 1");
        String transferKey = cluster.admin
                .createKey(new CreateKeyRequest(FIRST_ACCOUNT_ID, false, false, true))
                .key();
        try (BeaconClient issuer = connectClient(transferKey)) {
            for (int accountId = 1; accountId <= apiKeys.size(); accountId++) {
                issuer.grantFunds(issuer.getPair(FUNDED_SYMBOL), new Transfer(accountId, accountId, 400, 4_000_000))
                        .join();
            }
        }
        return transferKey;
    }

    /** Returns the open orders that remain after the uncross of the auction that it leaves running. */
    List<String> startAuction() throws Exception {
        try (BeaconClient buyer = connectClient(apiKeys.get(0));
                BeaconClient seller = connectClient(apiKeys.get(1))) {
            placeOrder(buyer, AUCTION_SYMBOL, Order.createLimitOrder(1, Side.BUY, 90, 10));
            placeOrder(seller, AUCTION_SYMBOL, Order.createLimitOrder(1, Side.SELL, 90, 4));
        }
        List<String> remainingOrders = StoredDataFixture.readOpenOrders(cluster, apiKeys, AUCTION_SYMBOL);
        runCommand("pair auction " + AUCTION_SYMBOL + " --until 2200-01-01T00:00Z");
        try (BeaconClient buyer = connectClient(apiKeys.get(0));
                BeaconClient seller = connectClient(apiKeys.get(1))) {
            placeOrder(buyer, AUCTION_SYMBOL, Order.createLimitOrder(2, Side.BUY, 105, 10));
            placeOrder(seller, AUCTION_SYMBOL, Order.createLimitOrder(2, Side.SELL, 95, 10));
            // Enough entries for a checkpoint of the crossed book.
            for (int count = 0; count < 250; count++) {
                buyer.cancelOrder(buyer.getPair(AUCTION_SYMBOL), Long.MAX_VALUE).join();
            }
        }
        return remainingOrders;
    }

    /** A key takes 3 entries, and a coordinator loads a checkpoint only if the catalog log has over 2,048. */
    void writeCatalogCheckpoint() {
        for (int count = 0; count < 900; count++) {
            cluster.admin.createKey(FIRST_ACCOUNT_ID + 1, false);
        }
    }

    /** Returns the key of an account whose order is cancelled after DEADLINE_TIMEOUT_MILLIS. */
    String startDeadline() {
        String apiKey = cluster.admin.createKey(FIRST_ACCOUNT_ID + 2, false).key();
        try (BeaconClient client = connectClient(apiKey)) {
            placeOrder(client, DEADLINE_SYMBOL, Order.createLimitOrder(1, Side.BUY, 1, 1));
            client.cancelAllAfter(client.getPair(DEADLINE_SYMBOL), DEADLINE_TIMEOUT_MILLIS)
                    .join();
        }
        return apiKey;
    }

    boolean isDeadlineRunning(String deadlineKey) throws Exception {
        return !StoredDataFixture.readOpenOrders(cluster, List.of(deadlineKey), DEADLINE_SYMBOL)
                .isEmpty();
    }

    /** Call it after the last order of the trading accounts. It adds a recall and a FIX session. */
    Expected completeState(String transferKey, List<String> ordersAfterAuction, String deadlineKey) throws Exception {
        Transfer recall = new Transfer(apiKeys.size() + 1, 1, 0, 1_000_000_000);
        long recalledQuoteAmount = sendRecall(transferKey, recall).quoteAmount();
        assertThat(recalledQuoteAmount).isPositive();
        String fixKey = cluster.admin.createKey(FIRST_ACCOUNT_ID + 3, false).key();
        int nextFixSequence = writeUnstoredOrders(fixKey);
        Catalog catalog = cluster.admin.getCatalog();
        return new Expected(
                catalog.featureLevel(),
                catalog.zones().listConfiguredNames(),
                cluster.admin.getAccessSummary().validKeyCount(),
                transferKey,
                readAllowances(transferKey),
                recall,
                recalledQuoteAmount,
                ordersAfterAuction,
                deadlineKey,
                fixKey,
                nextFixSequence);
    }

    /** Ends the auction, so call it after comparing the books. restored is whether the journal comes from the backup. */
    void verifyState(Expected expected, boolean restored) throws Exception {
        Catalog catalog = cluster.admin.getCatalog();
        assertThat(catalog.featureLevel()).isEqualTo(Math.max(expected.featureLevel(), Feature.OLDEST_RUNNING_LEVEL));
        assertThat(catalog.zones().listConfiguredNames()).isNotEmpty().isEqualTo(expected.zoneNames());
        assertThat(cluster.admin.getAccessSummary().validKeyCount()).isEqualTo(expected.keyCount());

        assertThat(readAllowances(expected.transferKey())).isEqualTo(expected.allowances());
        if (restored) {
            String summary = runCommand("funds show " + FUNDED_SYMBOL).strip();
            runCommand("pair halt " + FUNDED_SYMBOL);
            runCommand(summary.substring(summary.indexOf("funds reconcile")));
        }
        assertThat(sendRecall(expected.transferKey(), expected.recall()))
                .isEqualTo(new TransferResult(0, expected.recalledQuoteAmount(), true));

        try (FixConnection connection = restored
                ? FixConnection.logOnWithReset(
                        cluster.getMembers(Role.GATEWAY).get(0).getFixAddress(), expected.fixKey())
                : connectFixClient(expected.nextFixSequence())) {
            if (restored) {
                assertThat(connection.readRestatement()).hasSize(MAX_FIX_ORDER_COUNT);
            } else {
                connection.sendLogon(expected.fixKey());
            }
            requireIncompleteMassStatus(connection);
        }

        runCommand("pair resume " + AUCTION_SYMBOL);
        assertThat(StoredDataFixture.readOpenOrders(cluster, apiKeys, AUCTION_SYMBOL))
                .isEqualTo(expected.ordersAfterAuction());

        long deadlineNanos = System.nanoTime() + MINUTES.toNanos(2);
        while (isDeadlineRunning(expected.deadlineKey())) {
            assertThat(System.nanoTime() - deadlineNanos)
                    .as("nanoseconds past the timeout of cancel_all_after")
                    .isNegative();
            Thread.sleep(100);
        }
    }

    /** Only a checkpoint of such a session has version 5 of the FIX session log. Returns the client's next sequence number. */
    private int writeUnstoredOrders(String fixKey) throws Exception {
        int nextSequence;
        try (FixConnection connection = connectFixClient(1)) {
            connection.sendLogon(fixKey);
            connection.sendMessage(
                    MsgType.ORDER_SINGLE, "11=first|55=BTC-USD|54=1|40=2|44=1|38=1|60=20270101-00:00:00");
            connection.readMessage();
            nextSequence = logOut(connection);
        }
        try (BeaconClient client = connectClient(fixKey)) {
            for (int index = 1; index <= MAX_FIX_ORDER_COUNT; index++) {
                placeOrder(client, "BTC-USD", Order.createLimitOrder(index, Side.BUY, 1, 1));
            }
        }
        try (FixConnection connection = connectFixClient(nextSequence)) {
            connection.sendLogon(fixKey);
            for (int count = 0; count < MAX_FIX_ORDER_COUNT; count++) {
                readMessageOfType(connection, MsgType.EXECUTION_REPORT);
            }
            for (int count = 0; count < 100; count++) {
                requireIncompleteMassStatus(connection);
            }
            return logOut(connection);
        }
    }

    private static void requireIncompleteMassStatus(FixConnection connection) throws Exception {
        connection.sendMessage(MsgType.ORDER_MASS_STATUS_REQUEST, "584=" + connection.getNextSequence() + "|585=7");
        assertThat(readMessageOfType(connection, MsgType.BUSINESS_MESSAGE_REJECT)
                        .getString(Text.FIELD))
                .startsWith("STATUS_INCOMPLETE");
    }

    private static int logOut(FixConnection connection) throws Exception {
        connection.sendMessage(MsgType.LOGOUT, "");
        readMessageOfType(connection, MsgType.LOGOUT);
        return connection.getNextSequence();
    }

    private static Message readMessageOfType(FixConnection connection, String expectedType) throws Exception {
        Message message = connection.readMessage();
        assertThat(message.getHeader().getString(MsgType.FIELD))
                .as(message.toString())
                .isEqualTo(expectedType);
        return message;
    }

    private TransferResult sendRecall(String transferKey, Transfer recall) {
        try (BeaconClient issuer = connectClient(transferKey)) {
            return issuer.recallFunds(issuer.getPair(FUNDED_SYMBOL), recall).join();
        }
    }

    private List<String> readAllowances(String transferKey) {
        try (BeaconClient issuer = connectClient(transferKey)) {
            Pair pair = issuer.getPair(FUNDED_SYMBOL);
            return IntStream.rangeClosed(0, apiKeys.size())
                    .mapToObj(accountId ->
                            formatAllowance(issuer.queryFunds(pair, accountId).join()))
                    .toList();
        }
    }

    private static String formatAllowance(Allowance allowance) {
        return allowance.accountId() + " " + allowance.freeBase() + " " + allowance.reservedBase() + " "
                + allowance.freeQuote() + " " + allowance.reservedQuote();
    }

    private static void placeOrder(BeaconClient client, String symbol, Order order) {
        assertThat(client.placeOrder(client.getPair(symbol), order).join().isAccepted())
                .isTrue();
    }

    private BeaconClient connectClient(String apiKey) {
        return BeaconClient.connect(cluster.getClientAddresses(Role.GATEWAY), apiKey, report -> {});
    }

    private FixConnection connectFixClient(int firstSequence) throws IOException {
        return new FixConnection(cluster.getMembers(Role.GATEWAY).get(0).getFixAddress(), firstSequence);
    }

    private String runCommand(String command) {
        CommandResult result = TestCommands.runCommand(cluster.file, command.split(" "));
        assertThat(result.exitCode()).as(result.output()).isZero();
        return result.output();
    }
}
