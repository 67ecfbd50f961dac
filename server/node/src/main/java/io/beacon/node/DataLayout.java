package io.beacon.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.runtime.Disk;
import io.beacon.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Records in a data directory the values of the cluster file that give its data their meaning. Without this check,
 * reordering pairs would attach a book to another symbol, and adding a journal group would give a pair an empty log.
 */
final class DataLayout {
    private static final String FILE_NAME = ".layout";

    private DataLayout() {}

    /** Throws IllegalStateException unless the catalog equals the recorded one or only adds pairs to it. */
    static void verifyAndRecord(Path directory, Disk disk, Catalog catalog, Member member) throws IOException {
        List<String> actual = new ArrayList<>(List.of("member=" + member.getName()));
        catalog.getTradingPairs().forEach(pair -> actual.add(describePair(pair)));
        Path file = directory.resolve(FILE_NAME);
        List<String> expected = Files.exists(file)
                ? new String(Files.readAllBytes(file), UTF_8).lines().toList()
                : List.of();
        for (int index = 0; index < expected.size(); index++) {
            String actualLine = index < actual.size() ? actual.get(index) : "no such pair";
            if (!expected.get(index).equals(actualLine)) {
                throw new IllegalStateException("the cluster file contradicts the stored data: " + file + " records ["
                        + expected.get(index) + "], the cluster file gives [" + actualLine
                        + "]; restore that value, or use another data_directory");
            }
        }
        if (actual.size() > expected.size()) {
            replaceFile(disk, FILE_NAME, String.join("\n", actual) + "\n");
        }
    }

    /** Atomically and durably replaces a file in the root of disk. */
    static void replaceFile(Disk disk, String fileName, String content) throws IOException {
        String temporaryName = fileName + ".tmp";
        try (DiskFile temporary = disk.openFile(temporaryName)) {
            temporary.truncate(0);
            temporary.write(ByteBuffer.wrap(content.getBytes(UTF_8)), 0);
            temporary.sync();
        }
        disk.renameFile(temporaryName, fileName);
        disk.syncDirectory("");
    }

    private static String describePair(PairDefinition pair) {
        return "pair_id=" + pair.pairId() + " symbol=" + pair.symbol() + " journal_group=" + pair.journalGroup()
                + " tick_size=" + pair.tickSize().stripTrailingZeros().toPlainString() + " lot_size="
                + pair.lotSize().stripTrailingZeros().toPlainString();
    }
}
