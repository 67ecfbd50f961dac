package io.beacon.cli;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.PairDefinition;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.admin.ClusterStatus.PairStatus;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.protocol.codec.TradingStatus;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(name = "pair", description = "List, add, change, migrate, halt and delist pairs.")
final class PairCommand {
    private static final String PAIR_HELP = "The pair's symbol or identifier.";
    private static final Duration ABORT_TIMEOUT = Duration.ofSeconds(30);

    static final class StatusConverter implements ITypeConverter<TradingStatus> {
        @Override
        public TradingStatus convert(String text) {
            return switch (text.toLowerCase(Locale.ROOT).replace('_', '-')) {
                case "open" -> TradingStatus.OPEN;
                case "cancel-only" -> TradingStatus.CANCEL_ONLY;
                case "auction" -> TradingStatus.AUCTION;
                case "halted" -> TradingStatus.HALTED;
                default -> throw new TypeConversionException("expected open, auction, cancel-only or halted: " + text);
            };
        }
    }

    static final class EndTimeConverter implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            try {
                return Instant.EPOCH.until(Timestamps.parseTimeWithOffset(text), ChronoUnit.NANOS);
            } catch (ArithmeticException e) {
                throw new TypeConversionException("expected a future time before the year 2262: " + text);
            }
        }
    }

    @Command(name = "list", description = "List every pair with its placement and load.")
    int listPairs(@Mixin AdminOptions options) {
        return options.runRequest(PairCommand::readPairs, AdminText::formatPairs);
    }

    @Command(name = "migrate", description = "Move a pair and wait for the end. Exits with 1 if it was aborted.")
    int migratePair(
            @Mixin AdminOptions options,
            @Parameters(paramLabel = "PAIR", description = PAIR_HELP) String pair,
            @Option(
                            names = "--to",
                            paramLabel = "PARTITION",
                            description = "The target's index. Default: a free spare, else the least loaded partition.")
                    @Nullable
                    Integer targetPartitionId,
            @Mixin WaitOptions wait) {
        return options.runCommand(client -> {
            MigrationRecord migration = client.migratePair(findPairId(client, pair), targetPartitionId);
            if (!wait.noWait) {
                migration = client.waitUntilFinished(migration.migrationId(), wait.getTimeout());
            }
            options.printResult(migration, AdminText::formatMigration);
            return wait.noWait || migration.isCompleted() ? ExitCode.OK : ExitCode.SOFTWARE;
        });
    }

    @Command(name = "abort", description = "Abort a pair's migration. Exits with 1 if it completed first.")
    int abortMigration(
            @Mixin AdminOptions options, @Parameters(paramLabel = "PAIR", description = PAIR_HELP) String pair) {
        return options.runCommand(client -> {
            long migrationId = client.abortMigration(findPairId(client, pair)).migrationId();
            MigrationRecord migration = client.waitUntilFinished(migrationId, ABORT_TIMEOUT);
            options.printResult(migration, AdminText::formatMigration);
            return migration.isCompleted() ? ExitCode.SOFTWARE : ExitCode.OK;
        });
    }

    @Command(name = "history", description = "List migrations, oldest first. For one pair, show reasons and timelines.")
    int printHistory(
            @Mixin AdminOptions options,
            @Parameters(paramLabel = "PAIR", arity = "0..1", description = PAIR_HELP) @Nullable String pair) {
        if (pair == null) {
            return options.runRequest(AdminClient::getMigrations, AdminText::formatMigrations);
        }
        return options.runRequest(
                client -> {
                    int pairId = findPairId(client, pair);
                    return client.getMigrations().stream()
                            .filter(migration -> migration.pairId() == pairId)
                            .toList();
                },
                PairCommand::formatTimelines);
    }

    @Command(name = "add", description = "Add a pair to the running cluster.")
    int addPair(
            @Mixin AdminOptions options,
            @Parameters(paramLabel = "SYMBOL", description = "The new pair's symbol.") String symbol,
            @Option(names = "--tick-size", paramLabel = "DECIMAL", description = "Default: 0.01.") @Nullable
                    BigDecimal tickSize,
            @Option(names = "--lot-size", paramLabel = "DECIMAL", description = "Default: 0.00000001.") @Nullable
                    BigDecimal lotSize,
            @Option(
                            names = "--partition",
                            paramLabel = "N",
                            description = "The home partition. Default: the one with the fewest pairs.")
                    @Nullable
                    Integer homePartitionId,
            @Option(
                            names = "--journal-group",
                            paramLabel = "N",
                            description = "Default: the one with the fewest pairs.")
                    @Nullable
                    Integer journalGroup,
            @Option(
                            names = "--status",
                            paramLabel = "STATUS",
                            converter = StatusConverter.class,
                            description = "open, auction, cancel-only or halted. Default: open.")
                    @Nullable
                    TradingStatus status,
            @Mixin PairSettingsOptions settings) {
        return options.runRequest(
                client -> client.addPair(new AddPairRequest(
                        symbol, journalGroup, homePartitionId, tickSize, lotSize, status, settings.createSettings())),
                added -> "added " + added.symbol() + " as pair " + added.pairId() + ", on partition "
                        + added.homePartitionId() + " and journal group " + added.journalGroup());
    }

    @Command(name = "halt", description = "Reject new orders, replaces and cancels. Resting orders stay.")
    int haltPair(@Mixin AdminOptions options, @Parameters(paramLabel = "PAIR", description = PAIR_HELP) String pair) {
        return setTradingStatus(options, pair, TradingStatus.HALTED);
    }

    @Command(name = "cancel-only", description = "Reject new orders and replaces, and accept cancels.")
    int restrictPair(
            @Mixin AdminOptions options, @Parameters(paramLabel = "PAIR", description = PAIR_HELP) String pair) {
        return setTradingStatus(options, pair, TradingStatus.CANCEL_ONLY);
    }

    @Command(name = "auction", description = "Collect orders without trading, until `pair resume` or a given time.")
    int startAuction(
            @Mixin AdminOptions options,
            @Parameters(paramLabel = "PAIR", description = PAIR_HELP) String pair,
            @Option(
                            names = "--until",
                            paramLabel = "TIME",
                            converter = EndTimeConverter.class,
                            description = "When the pair opens, with an offset or Z, such as 2027-01-31T09:30:00Z.")
                    @Nullable
                    Long endEpochNanos) {
        return options.runRequest(
                client -> client.setTradingStatus(findPairId(client, pair), TradingStatus.AUCTION, endEpochNanos));
    }

    @Command(name = "resume", description = "Accept all commands again. A crossed book is uncrossed first.")
    int resumePair(@Mixin AdminOptions options, @Parameters(paramLabel = "PAIR", description = PAIR_HELP) String pair) {
        return setTradingStatus(options, pair, TradingStatus.OPEN);
    }

    @Command(name = "delist", description = "End trading for good, and cancel all orders. This cannot be undone.")
    int delistPair(@Mixin AdminOptions options, @Parameters(paramLabel = "PAIR", description = PAIR_HELP) String pair) {
        return setTradingStatus(options, pair, TradingStatus.DELISTED);
    }

    @Command(name = "set", description = "Change and print limits, increments, the price band and the funds settings.")
    int changeSettings(
            @Mixin AdminOptions options,
            @Parameters(paramLabel = "PAIR", description = PAIR_HELP) String pair,
            @Mixin PairSettingsOptions settings) {
        return options.runRequest(
                client -> settings.applySettings(client, findPairId(client, pair)),
                PairSettingsOptions::formatSettings);
    }

    private static int setTradingStatus(AdminOptions options, String pair, TradingStatus status) {
        return options.runRequest(client -> client.setTradingStatus(findPairId(client, pair), status));
    }

    private static String formatTimelines(List<MigrationRecord> migrations) {
        return migrations.isEmpty()
                ? "no migrations"
                : migrations.stream().map(AdminText::formatMigration).collect(Collectors.joining("\n\n"));
    }

    private static List<PairStatus> readPairs(AdminClient client) {
        ClusterStatus status = client.getStatus();
        if (status.catalogVersion() < Catalog.MIN_COMMITTED_VERSION) {
            throw new AdminException(
                    AdminException.Kind.UNAVAILABLE, status.coordinator() + " has not read the catalog yet");
        }
        return status.pairs();
    }

    /** Only the leader's catalog is known to have every pair. */
    private static int findPairId(AdminClient client, String symbolOrId) {
        return getPair(client.getCatalog(), symbolOrId).pairId();
    }

    static PairDefinition getPair(Catalog catalog, String symbolOrId) {
        return PairLookup.findPair(catalog, symbolOrId)
                .orElseThrow(() -> new AdminException(AdminException.Kind.NOT_FOUND, "unknown pair: " + symbolOrId));
    }
}
