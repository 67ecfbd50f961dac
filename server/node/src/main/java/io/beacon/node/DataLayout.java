package io.beacon.node;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.runtime.disk.Disk;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The file that names the member of a data directory. Release 0.1.0 also listed its file's pairs there. */
final class DataLayout {
    private static final String FILE_NAME = ".layout";
    private static final Pattern PAIR_LINE =
            Pattern.compile("pair_id=(\\d+) symbol=(\\S+) journal_group=(\\d+) tick_size=([\\d.]+) lot_size=([\\d.]+)");

    private DataLayout() {}

    static boolean hasRecordedPairs(Path directory) throws IOException {
        return readLines(directory).size() > 1;
    }

    /** Throws IllegalStateException if the directory belongs to another member. */
    static void verifyAndRecord(Path directory, Disk disk, Member member) throws IOException {
        String actual = "member=" + member.getName();
        List<String> lines = readLines(directory);
        if (lines.isEmpty()) {
            disk.replaceFile(FILE_NAME, actual + "\n");
        } else if (!lines.get(0).equals(actual)) {
            throw new IllegalStateException(
                    "the cluster file contradicts the stored data: " + directory.resolve(FILE_NAME)
                            + " records [" + lines.get(0) + "], the cluster file gives [" + actual
                            + "]; restore that value, or use another data_directory");
        }
    }

    /** Returns fileCatalog with the pairs that release 0.1.0 has recorded, if any, as {@link Catalog#LAYOUT_VERSION}. */
    static Catalog applyRecordedPairs(Path directory, Catalog fileCatalog) throws IOException {
        List<String> lines = readLines(directory);
        if (lines.size() < 2) {
            return fileCatalog;
        }
        List<PairDefinition> pairs = new ArrayList<>(List.of(PairDefinition.createSessionRegistry(0)));
        for (String line : lines.subList(1, lines.size())) {
            Matcher fields = PAIR_LINE.matcher(line);
            if (!fields.matches()) {
                throw new IOException("invalid line: path=" + directory.resolve(FILE_NAME) + ", line=" + line);
            }
            pairs.add(createPair(fields, fileCatalog));
        }
        return fileCatalog.withPairs(pairs).withVersion(Catalog.LAYOUT_VERSION);
    }

    /** The line has no limits, so they come from the cluster file. */
    private static PairDefinition createPair(Matcher fields, Catalog fileCatalog) {
        int pairId = Integer.parseInt(fields.group(1));
        String symbol = fields.group(2);
        PairDefinition limits = fileCatalog.pairs().stream()
                .filter(pair -> pair.symbol().equals(symbol))
                .findAny()
                .orElse(PairDefinition.createDefault(pairId, symbol, 0, 0));
        return new PairDefinition(
                pairId,
                symbol,
                Integer.parseInt(fields.group(3)),
                limits.homePartitionId(),
                new BigDecimal(fields.group(4)),
                new BigDecimal(fields.group(5)),
                limits.maxPrice(),
                limits.minQuantity(),
                limits.maxQuantity(),
                limits.maxAccountOrderCount(),
                limits.maxRestingOrderCount());
    }

    private static List<String> readLines(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        return Files.exists(file) ? Files.readAllLines(file) : List.of();
    }
}
