package io.beacon.node;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.beacon.cluster.ClusterFile;
import io.beacon.runtime.FileDisk;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DataLayoutTest {
    @TempDir
    Path directory;

    @Test
    void shouldAcceptAndRecordAddedPairs() throws IOException {
        verifyLayout("journal-0", "pairs: 2");
        verifyLayout("journal-0", "{pairs: 3, partitions: 5}");
        assertThatIllegalStateException()
                .isThrownBy(() -> verifyLayout("journal-0", "pairs: 2"))
                .withMessageContainingAll("pair_id=3", "no such pair");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            journal-1 | pairs: 2                                    | member=journal-1
            journal-0 | {pairs: 2, journals: 6}                     | journal_group=1
            journal-0 | pairs: [{symbol: PAIR-2}, {symbol: PAIR-1}] | pair_id=1 symbol=PAIR-2
            journal-0 | pairs: [{count: 2, tick_size: 0.1}]         | tick_size=0.1
            """)
    void shouldRejectChangeThatReinterpretsStoredData(String memberName, String yaml, String expectedMessage)
            throws IOException {
        verifyLayout("journal-0", "pairs: 2");
        assertThatIllegalStateException()
                .isThrownBy(() -> verifyLayout(memberName, yaml))
                .withMessageContaining(expectedMessage);
    }

    private void verifyLayout(String memberName, String yaml) throws IOException {
        ClusterFile file = ClusterFile.createTemporary(yaml, directory);
        try (FileDisk disk = FileDisk.open(directory)) {
            DataLayout.verifyAndRecord(directory, disk, file.getCatalog(), file.getMember(memberName));
        }
    }
}
