package io.beacon.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.PairDefinition;
import io.beacon.runtime.disk.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataLayoutTest {
    @TempDir
    Path directory;

    @Test
    void shouldRejectDirectoryOfAnotherMember() throws IOException {
        verifyLayout("journal-0");
        verifyLayout("journal-0");
        assertThatIllegalStateException()
                .isThrownBy(() -> verifyLayout("journal-1"))
                .withMessageContaining("member=journal-1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "pairs: 1",
                "{pairs: 2, journals: 6}",
                "pairs: [{symbol: PAIR-2}, {symbol: PAIR-1}]",
                "pairs: [{count: 2, tick_size: 0.1}]"
            })
    void shouldPreferRecordedPairsToTheClusterFile(String yaml) throws IOException {
        Files.writeString(directory.resolve(".layout"), """
                member=journal-0
                pair_id=1 symbol=PAIR-1 journal_group=0 tick_size=0.01 lot_size=0.00000001
                pair_id=2 symbol=PAIR-2 journal_group=0 tick_size=0.01 lot_size=0.00000001
                """);
        Catalog catalog = DataLayout.applyRecordedPairs(
                directory, ClusterFile.createTemporary(yaml, directory).getCatalog());
        assertThat(catalog.getTradingPairs())
                .map(pair -> pair.withPlacement(pair.pairId(), 0))
                .containsExactly(
                        PairDefinition.createDefault(1, "PAIR-1", 0, 0),
                        PairDefinition.createDefault(2, "PAIR-2", 0, 0));
    }

    private void verifyLayout(String memberName) throws IOException {
        try (FileDisk disk = FileDisk.open(directory)) {
            DataLayout.verifyAndRecord(
                    directory,
                    disk,
                    ClusterFile.createTemporary("pairs: 2", directory).getMember(memberName));
        }
    }
}
