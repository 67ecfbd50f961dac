package io.beacon.cli;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.PairDefinition;
import io.beacon.protocol.codec.OutcomeDecoder;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The back office's commands, which docs/export.md specifies. */
@Command(name = "export", description = "Print trades, an order's history or a book, as CSV or JSON Lines.")
final class ExportCommand {
    private static final String PAIR_HELP = "The pair's symbol or identifier.";

    private interface PairExport {
        void exportPairs(JournalScanner scanner, List<PairDefinition> pairs, RowWriter rows);
    }

    static final class ExportOptions {
        @Mixin
        ClusterFileOption cluster = new ClusterFileOption();

        @Option(names = "--format", paramLabel = "FORMAT", description = "csv or jsonl. Default: csv.")
        RowWriter.Format format = RowWriter.Format.CSV;

        @Option(
                names = "--timeout-seconds",
                paramLabel = "N",
                description = "Fail after this long without progress. Default: ${DEFAULT-VALUE}.")
        int timeoutSeconds = 30;

        @Spec(Spec.Target.MIXEE)
        @SuppressWarnings("NullAway.Init") // Injected by picocli.
        CommandSpec spec;

        private void requireUsage(boolean condition, String message) {
            if (!condition) {
                throw new ParameterException(spec.commandLine(), message);
            }
        }

        /** Exports every trading pair if pairNames is empty. */
        private void exportPairs(List<String> pairNames, List<String> columns, PairExport export) throws IOException {
            requireUsage(timeoutSeconds >= 1, "--timeout-seconds must be at least 1: timeoutSeconds=" + timeoutSeconds);
            ClusterFile file = cluster.readFile();
            Catalog catalog = PairLookup.readCatalog(file, pairNames, timeoutSeconds);
            List<PairDefinition> pairs = pairNames.isEmpty()
                    ? catalog.pairs().stream()
                            .filter(PairDefinition::isTradingPair)
                            .toList()
                    : pairNames.stream()
                            .map(name -> PairLookup.getPair(catalog, name))
                            .distinct()
                            .toList();
            try (RowWriter rows = new RowWriter(spec.commandLine().getOut(), format, columns);
                    JournalScanner scanner = new JournalScanner(file, catalog, timeoutSeconds)) {
                export.exportPairs(scanner, pairs, rows);
            }
            // The list of all pairs depends on the catalog's journal group, which also holds the session registry.
            new CompletenessCheck(file, catalog, timeoutSeconds)
                    .confirmPairs(pairNames.isEmpty() ? catalog.pairs() : pairs);
        }
    }

    static final class RangeOptions {
        @Parameters(paramLabel = "PAIR", arity = "0..*", description = "Symbols or identifiers. Default: all pairs.")
        List<String> pairNames = new ArrayList<>();

        @Option(
                names = "--from",
                paramLabel = "TIME",
                converter = Timestamps.class,
                description = "The start, such as 2027-01-31 or 2027-01-31T09:30, in UTC unless it has an offset.")
        Instant startTime = Instant.MIN;

        @Option(
                names = "--to",
                paramLabel = "TIME",
                converter = Timestamps.class,
                description = "The end, which is excluded.")
        Instant endTime = Instant.MAX;

        void exportRange(
                ExportOptions options,
                List<String> columns,
                BiFunction<PairDefinition, RowWriter, Consumer<OutcomeDecoder>> createVisitor)
                throws IOException {
            options.requireUsage(
                    startTime.isBefore(endTime),
                    "--from must be before --to, which is excluded: from=" + startTime + ", to=" + endTime);
            options.exportPairs(pairNames, columns, (scanner, pairs, rows) -> {
                Map<Integer, Long> decreaseNanosByPairId =
                        endTime.equals(Instant.MAX) ? Map.of() : TimeRangeQuery.findMaxDecreaseNanos(scanner, pairs);
                scanner.scanPairs(
                        pairs,
                        pair -> new TimeRangeQuery(
                                startTime,
                                endTime,
                                decreaseNanosByPairId.getOrDefault(pair.pairId(), 0L),
                                createVisitor.apply(pair, rows)));
            });
        }
    }

    @Command(name = "trades", description = "Print the trades of a time range, pair by pair.")
    void exportTrades(
            @Mixin ExportOptions options,
            @Mixin RangeOptions range,
            @Option(names = "--fees", description = "Add the columns maker_fee, taker_fee and reason.")
                    boolean withFees)
            throws IOException {
        List<String> columns = withFees ? TradeQuery.COLUMNS_WITH_FEES : TradeQuery.COLUMNS;
        range.exportRange(options, columns, (pair, rows) -> new TradeQuery(pair, columns.size(), rows));
    }

    @Command(name = "transfers", description = "Print the grants and recalls of a time range, pair by pair.")
    void exportTransfers(@Mixin ExportOptions options, @Mixin RangeOptions range) throws IOException {
        range.exportRange(options, TransferQuery.COLUMNS, TransferQuery::new);
    }

    @Command(name = "order", description = "Print every outcome of one order. Exits with 1 if there is none.")
    void exportOrder(
            @Mixin ExportOptions options,
            @Parameters(paramLabel = "PAIR", description = PAIR_HELP) String pairName,
            @Option(names = "--order-id", paramLabel = "N", description = "The identifier that the order's ack gave.")
                    long orderId,
            @Option(names = "--account", paramLabel = "N", description = "The account, with --client-order-id.")
                    int accountId,
            @Option(
                            names = "--client-order-id",
                            paramLabel = "N",
                            description = "The client's identifier. This reads the pair's whole journal.")
                    long clientOrderId)
            throws IOException {
        options.requireUsage(
                orderId == 0 ? accountId > 0 && clientOrderId > 0 : orderId > 0 && accountId == 0 && clientOrderId == 0,
                "pass either --order-id, or both --account and --client-order-id, as positive numbers");
        options.exportPairs(List.of(pairName), OrderQuery.COLUMNS, (scanner, pairs, rows) -> {
            PairDefinition pair = pairs.get(0);
            OrderQuery query = new OrderQuery(pair, new OrderQuery.Selector(orderId, accountId, clientOrderId), rows);
            scanner.scanPair(pair, query);
            if (!query.hasFoundOrder()) {
                throw new IllegalArgumentException(pair.symbol() + " has no order with "
                        + (orderId == 0
                                ? "accountId=" + accountId + ", clientOrderId=" + clientOrderId
                                : "orderId=" + orderId));
            }
        });
    }

    @Command(name = "book", description = "Print the resting orders: bids and then asks, in priority order.")
    void exportBook(
            @Mixin ExportOptions options,
            @Parameters(paramLabel = "PAIR", description = PAIR_HELP) String pairName,
            @Option(
                            names = "--sequence",
                            paramLabel = "N",
                            description =
                                    "Print the book after the command that caused this outcome. Default: the current book.")
                    @Nullable
                    Long sequence,
            @Option(
                            names = "--time",
                            paramLabel = "TIME",
                            converter = Timestamps.class,
                            description =
                                    "The exact time of that outcome. Required for a sequence that a restore may have reused.")
                    @Nullable
                    Instant time)
            throws IOException {
        options.requireUsage(time == null || sequence != null, "--time needs --sequence");
        options.requireUsage(sequence == null || sequence >= 1, "--sequence must be at least 1: sequence=" + sequence);
        options.exportPairs(List.of(pairName), BookQuery.COLUMNS, (scanner, pairs, rows) -> {
            PairDefinition pair = pairs.get(0);
            long entrySequence =
                    sequence == null ? Long.MAX_VALUE : BookQuery.findEntrySequence(scanner, pair, sequence, time);
            scanner.scanPair(pair, new BookQuery(pair, entrySequence, rows));
        });
    }
}
