package io.beacon.cli;

import io.beacon.bench.run.JournalOutcomeReader;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.PairDefinition;
import io.beacon.matching.PairState;
import io.beacon.protocol.codec.OutcomeDecoder;
import java.util.function.Consumer;

/** Reads whole streams for {@code beacon bench} with a {@link JournalScanner}. */
final class ScannedOutcomeReader implements JournalOutcomeReader {
    private final JournalScanner scanner;

    ScannedOutcomeReader(ClusterFile file, Catalog catalog, int timeoutSeconds) {
        scanner = new JournalScanner(file, catalog.withClusterId(file.resolveClusterId()), timeoutSeconds);
    }

    @Override
    public void readOutcomes(PairDefinition pair, Consumer<OutcomeDecoder> listener) {
        scanner.scanPair(pair, new JournalScanner.Query() {
            @Override
            public long getMaxCheckpointSequence() {
                return 0;
            }

            @Override
            public boolean canStartFrom(PairState checkpoint) {
                return false;
            }

            @Override
            public boolean visitOutcome(OutcomeDecoder outcome) {
                listener.accept(outcome);
                return true;
            }
        });
    }

    @Override
    public void close() {
        scanner.close();
    }
}
