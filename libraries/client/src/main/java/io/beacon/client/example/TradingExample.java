package io.beacon.client.example;

import io.beacon.client.BeaconClient;
import io.beacon.client.ClientOptions;
import io.beacon.client.Order;
import io.beacon.client.Pair;
import io.beacon.client.Report;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.Address;
import io.beacon.runtime.ClientTls;
import java.io.PrintStream;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;

/** Places a bid, lowers its quantity and cancels it, and prints each report. */
public final class TradingExample {
    private TradingExample() {}

    public static void main(String[] arguments) {
        // Other users of this machine can read a command line, but not the environment.
        String apiKey = System.getenv("BEACON_API_KEY");
        if (arguments.length != 3 || apiKey == null) {
            System.err.println(
                    "usage: BEACON_API_KEY=KEY [BEACON_CA_FILE=PEM] TradingExample GATEWAY_HOST GATEWAY_PORT SYMBOL");
            System.exit(2);
        }
        runExample(new Address(arguments[0], Integer.parseInt(arguments[1])), apiKey, arguments[2], System.out);
    }

    public static void runExample(Address gateway, String apiKey, String symbol, PrintStream out) {
        String caFile = System.getenv("BEACON_CA_FILE");
        ClientOptions options = caFile == null
                ? ClientOptions.createDefault()
                : ClientOptions.createDefault().withTls(ClientTls.trustAuthorities(Path.of(caFile)));
        try (BeaconClient client =
                BeaconClient.connect(List.of(gateway), apiKey, options, report -> out.println(formatReport(report)))) {
            Pair pair = client.getPair(symbol);
            long price = pair.convertToTicks(new BigDecimal("100"));
            long quantity = pair.convertToLots(new BigDecimal("2"));

            Report ack = client.placeOrder(pair, Order.createLimitOrder(1, Side.BUY, price, quantity))
                    .join();
            if (ack.isAccepted()) {
                client.replaceOrder(pair, 1, 0, price, quantity / 2).join();
                client.cancelOrder(pair, 1).join();
            }
        }
    }

    private static String formatReport(Report report) {
        return report.entryType() + " " + report.outcomeType() + " reason=" + report.reason() + " remainingQuantity="
                + report.remainingQuantity();
    }
}
