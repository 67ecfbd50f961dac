import io.beacon.client.BeaconClient;
import io.beacon.client.ClientOptions;
import io.beacon.client.FundsRejectedException;
import io.beacon.client.Pair;
import io.beacon.client.Transfer;
import io.beacon.client.TransferResult;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.runtime.Address;
import io.beacon.runtime.ClientTls;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Sends one pair's transfers from the outbox of schema.sql, and stores their results. A transfer that is itself invalid fails alone.
 * The relay exits at any other failure. It has no state of its own: after a restart, it repeats the transfers without a stored result,
 * which have no second effect.
 */
public final class FundsRelay {
    /** It must stay below the 4,096 results that a pair stores for each issuer. */
    private static final int BATCH_SIZE = 100;

    private static final long POLL_INTERVAL_MILLIS = 5;

    /** These rejections show that the transfer has never been applied, and do not concern the other transfers. */
    private static final Set<OutcomeReason> INVALID_TRANSFER_REASONS = Set.of(
            OutcomeReason.INVALID_ACCOUNT, OutcomeReason.INVALID_AMOUNT, OutcomeReason.PAIR_DELISTED, OutcomeReason.FUNDS_OVERFLOW);

    public static void main(String[] arguments) throws SQLException, InterruptedException {
        String apiKey = System.getenv("BEACON_API_KEY");
        String databaseUrl = System.getenv("JDBC_URL");
        if (arguments.length != 3 || apiKey == null || databaseUrl == null) {
            System.err.println("usage: BEACON_API_KEY=TRANSFER_KEY JDBC_URL=URL [BEACON_CA_FILE=PEM] java FundsRelay.java HOST PORT SYMBOL");
            System.exit(2);
        }
        String caFile = System.getenv("BEACON_CA_FILE");
        ClientOptions options = caFile == null
                ? ClientOptions.createDefault()
                : ClientOptions.createDefault().withTls(ClientTls.trustAuthorities(Path.of(caFile)));
        Address gateway = new Address(arguments[0], Integer.parseInt(arguments[1]));
        try (Connection database = DriverManager.getConnection(databaseUrl);
                BeaconClient client = BeaconClient.connect(List.of(gateway), apiKey, options, report -> {})) {
            Pair pair = client.getPair(arguments[2]);
            while (true) {
                Map<Long, CompletableFuture<TransferResult>> resultsByNumber = sendPendingTransfers(database, client, pair);
                storeResults(database, pair, resultsByNumber);
                if (resultsByNumber.isEmpty()) {
                    Thread.sleep(POLL_INTERVAL_MILLIS);
                }
            }
        }
    }

    private static Map<Long, CompletableFuture<TransferResult>> sendPendingTransfers(
            Connection database, BeaconClient client, Pair pair) throws SQLException {
        Map<Long, CompletableFuture<TransferResult>> resultsByNumber = new TreeMap<>();
        try (PreparedStatement query = database.prepareStatement(
                "SELECT *, get_transfer_number(symbol, number) AS transfer_number FROM transfer_outbox"
                        + " WHERE symbol = ? AND moved_base IS NULL ORDER BY number LIMIT ?")) {
            query.setString(1, pair.symbol());
            query.setInt(2, BATCH_SIZE);
            for (ResultSet row = query.executeQuery(); row.next(); ) {
                Transfer transfer;
                try {
                    transfer = new Transfer(
                            row.getLong("transfer_number"),
                            row.getInt("account_id"),
                            pair.convertToLots(row.getBigDecimal("base")),
                            pair.convertToQuoteUnits(row.getBigDecimal("quote")));
                } catch (IllegalArgumentException e) {
                    // The next row gets this transfer number, once the failure is stored.
                    resultsByNumber.put(row.getLong("number"), CompletableFuture.failedFuture(e));
                    break;
                }
                resultsByNumber.put(
                        row.getLong("number"),
                        row.getBoolean("is_grant") ? client.grantFunds(pair, transfer) : client.recallFunds(pair, transfer));
            }
        }
        return resultsByNumber;
    }

    /** Stops after an invalid transfer. The pair has rejected the later ones for the gap in their numbers, so they are sent again. */
    private static void storeResults(Connection database, Pair pair, Map<Long, CompletableFuture<TransferResult>> resultsByNumber) {
        // No transfer may be in flight when a failure changes its number.
        CompletableFuture.allOf(resultsByNumber.values().toArray(CompletableFuture[]::new)).exceptionally(failure -> null).join();
        for (var result : resultsByNumber.entrySet()) {
            try {
                Throwable failure = result.getValue().handle((unused, cause) -> cause).join();
                String cause = describeInvalidTransfer(failure instanceof CompletionException ? failure.getCause() : failure);
                if (cause != null) {
                    storeFailure(database, pair, result.getKey(), cause);
                    return;
                }
                storeResult(database, pair, result.getKey(), result.getValue().join());
            } catch (CompletionException | SQLException e) {
                throw new IllegalStateException("the transfer has no result: symbol=" + pair.symbol() + ", number=" + result.getKey(), e);
            }
        }
    }

    /** Returns null if failure is null, or leaves open whether the transfer is valid. */
    private static String describeInvalidTransfer(Throwable failure) {
        if (failure instanceof FundsRejectedException rejection && INVALID_TRANSFER_REASONS.contains(rejection.getReason())) {
            return rejection.getReason().name();
        }
        return failure instanceof IllegalArgumentException ? failure.getMessage() : null;
    }

    private static void storeFailure(Connection database, Pair pair, long number, String cause) throws SQLException {
        System.err.println("the transfer has failed: symbol=" + pair.symbol() + ", number=" + number + ", cause=" + cause);
        try (PreparedStatement call = database.prepareStatement("CALL fail_transfer(?, ?, ?)")) {
            call.setString(1, pair.symbol());
            call.setLong(2, number);
            call.setString(3, cause);
            call.execute();
        }
    }

    private static void storeResult(Connection database, Pair pair, long number, TransferResult result) throws SQLException {
        try (PreparedStatement call = database.prepareStatement("CALL complete_transfer(?, ?, ?, ?)")) {
            call.setString(1, pair.symbol());
            call.setLong(2, number);
            call.setBigDecimal(3, pair.convertToQuantity(result.baseAmount()));
            call.setBigDecimal(4, pair.convertToQuoteAmount(result.quoteAmount()));
            call.execute();
        }
    }
}
