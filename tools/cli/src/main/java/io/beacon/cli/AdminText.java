package io.beacon.cli;

import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.admin.ClusterStatus.PairStatus;
import io.beacon.coordinator.admin.ClusterStatus.PartitionStatus;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.codec.MigrationPhase;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** Formats the admin API's records for a terminal. */
final class AdminText {
    private static final int BUSIEST_PAIR_COUNT = 5;

    private AdminText() {}

    static String formatStatus(ClusterStatus status) {
        List<String> sections = new ArrayList<>();
        StringBuilder summary = new StringBuilder(status.ready() ? "Ready. " : "Not ready. ");
        summary.append(
                status.leader()
                        ? "Leader: " + status.coordinator() + ". Automatic migration is "
                                + (status.policyEnabled() ? "on." : "off.")
                        : "No leader; this is the view of " + status.coordinator() + ".");
        status.problems().forEach(problem -> summary.append("\n  ").append(problem));
        if (!status.ready()) {
            summary.append(status.trading() ? "\nEvery pair is available." : "\nSome or all trading has stopped.");
        }
        status.warnings().forEach(warning -> summary.append("\nWarning: ").append(warning));
        sections.add(summary.toString());
        if (!status.zones().isEmpty()) {
            sections.add(formatTable(
                    "ZONE READY PAIRS CONNECTIONS SURVIVABLE",
                    status.zones(),
                    zone -> List.of(
                            zone.name(),
                            zone.readyMemberCount() + " of " + zone.members().size()
                                    + (zone.draining() ? ", draining" : ""),
                            formatCount(zone.ownedPairCount()),
                            formatCount(zone.connectionCount()),
                            zone.survivable() ? "yes" : "no")));
        }
        sections.add(formatTable(
                "PARTITION KIND STATE PAIRS STANDBYS COMMANDS/S UTILIZATION QUEUE_DELAY",
                status.partitions(),
                AdminText::getPartitionCells));
        sections.add("Busiest pairs:\n"
                + formatPairs(status.pairs().stream()
                        .sorted(Comparator.comparingLong(PairStatus::commandsPerSecond)
                                .reversed())
                        .limit(BUSIEST_PAIR_COUNT)
                        .toList()));
        if (!status.activeMigrations().isEmpty()) {
            sections.add("Active migrations:\n" + formatMigrations(status.activeMigrations()));
        }
        return String.join("\n\n", sections);
    }

    static String formatPairs(List<PairStatus> pairs) {
        return formatTable(
                "ID SYMBOL OWNER HOME STANDBY EPOCH TRADING COMMANDS/S RESTING STATE",
                pairs,
                pair -> List.of(
                        pair.pairId(),
                        pair.symbol(),
                        formatPartitionId(pair.ownerPartitionId()),
                        pair.homePartitionId(),
                        formatPartitionId(pair.standbyPartitionId()),
                        Epochs.formatEpoch(pair.epoch()),
                        formatName(pair.tradingStatus()),
                        formatCount(pair.commandsPerSecond()),
                        formatCount(pair.restingOrderCount()),
                        describePair(pair)));
    }

    static String formatMigrations(List<MigrationRecord> migrations) {
        return formatTable(
                "REQUESTED PAIR SOURCE TARGET TRIGGER DURATION RESTING COMMANDS/S PHASE",
                migrations,
                migration -> List.of(
                        migration.requestEpochNanos() == 0
                                ? "-"
                                : Instant.ofEpochSecond(0, migration.requestEpochNanos())
                                        .truncatedTo(ChronoUnit.SECONDS),
                        migration.symbol(),
                        migration.sourcePartitionId(),
                        migration.targetPartitionId(),
                        formatName(migration.trigger()),
                        migration.isFinished() ? formatDuration(migration.getDurationNanos()) : "-",
                        formatCount(migration.progress().restingOrderCount()),
                        formatCount(migration.progress().intakePerSecond()),
                        describePhase(migration)));
    }

    /** Returns one migration with its explanation and the start of each phase that it reached. */
    static String formatMigration(MigrationRecord migration) {
        MigrationRecord.Progress progress = migration.progress();
        StringBuilder text = new StringBuilder(String.format(
                Locale.ROOT,
                "%s from partition %d to %d: %s\n  %s",
                migration.symbol(),
                migration.sourcePartitionId(),
                migration.targetPartitionId(),
                describePhase(migration),
                migration.explanation()));
        String[] names = {"threshold", "prepare", "snapshot", "catch_up", "cutover", "end"};
        long[] epochNanos = {
            migration.thresholdEpochNanos(),
            progress.prepareEpochNanos(),
            progress.snapshotEpochNanos(),
            progress.catchUpEpochNanos(),
            progress.cutoverEpochNanos(),
            progress.endEpochNanos()
        };
        for (int index = 0; index < names.length; index++) {
            if (epochNanos[index] != 0 && progress.prepareEpochNanos() != 0) {
                String offset = formatDuration(epochNanos[index] - progress.prepareEpochNanos());
                text.append(String.format(Locale.ROOT, "\n  %-10s %12s", names[index], offset));
            }
        }
        return text.toString();
    }

    private static List<Object> getPartitionCells(PartitionStatus partition) {
        return List.of(
                partition.partitionId(),
                partition.spare() ? "spare" : "shared",
                (partition.ready() ? "ready" : "unavailable") + (partition.draining() ? ", draining" : ""),
                partition.ownedPairIds().size(),
                partition.standbyPairIds().size(),
                formatCount(partition.commandsPerSecond()),
                Math.round(partition.utilization() * 100) + "%",
                formatDuration(partition.queueDelayNanos()));
    }

    private static String describePair(PairStatus pair) {
        if (pair.unavailableReason() != null) {
            return "unavailable: " + pair.unavailableReason();
        }
        return (pair.hot() ? "hot" : "available") + (pair.migrationId() != 0 ? ", migrating" : "");
    }

    private static String describePhase(MigrationRecord migration) {
        MigrationRecord.Progress progress = migration.progress();
        return (progress.phase() == MigrationPhase.NONE ? "requested" : formatName(progress.phase()))
                + (progress.phase() == MigrationPhase.ABORTED ? " (" + formatName(progress.abortReason()) + ")" : "")
                + (progress.throttled() ? ", throttled" : "");
    }

    /** header has the column names, separated by spaces. */
    static <T> String formatTable(String header, List<T> items, Function<T, List<Object>> getCells) {
        List<List<?>> rows = new ArrayList<>();
        rows.add(List.of(header.split(" ", -1)));
        items.forEach(item -> rows.add(getCells.apply(item)));
        int[] widths = new int[rows.get(0).size()];
        for (List<?> row : rows) {
            for (int column = 0; column < widths.length; column++) {
                widths[column] =
                        Math.max(widths[column], row.get(column).toString().length());
            }
        }
        List<String> lines = new ArrayList<>();
        for (List<?> row : rows) {
            StringBuilder line = new StringBuilder();
            for (int column = 0; column < widths.length; column++) {
                String cell = row.get(column).toString();
                line.append(cell).append(" ".repeat(widths[column] - cell.length() + 2));
            }
            lines.add(line.toString().stripTrailing());
        }
        return String.join("\n", lines);
    }

    private static String formatPartitionId(int partitionId) {
        return partitionId < 0 ? "-" : Integer.toString(partitionId);
    }

    private static String formatName(Object constant) {
        return constant.toString().toLowerCase(Locale.ROOT);
    }

    private static String formatCount(long count) {
        return String.format(Locale.ROOT, "%,d", count);
    }

    private static String formatDuration(long nanos) {
        return String.format(Locale.ROOT, "%.1f ms", nanos / 1e6);
    }
}
