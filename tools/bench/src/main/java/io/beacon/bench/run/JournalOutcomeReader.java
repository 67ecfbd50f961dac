package io.beacon.bench.run;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.PairDefinition;
import io.beacon.protocol.codec.OutcomeDecoder;
import java.util.function.Consumer;

/** Recomputes outcomes from the journal of a running cluster, without a feed. Not thread safe. */
public interface JournalOutcomeReader extends AutoCloseable {
    interface Factory {
        /** timeoutSeconds is the time without progress after which a read fails. */
        JournalOutcomeReader openReader(ClusterFile file, Catalog catalog, int timeoutSeconds);
    }

    /**
     * Passes the outcomes of every entry that was committed before this call to listener, from sequence 1.
     *
     * @throws java.util.concurrent.CompletionException if no quorum confirms the end of the log
     */
    void readOutcomes(PairDefinition pair, Consumer<OutcomeDecoder> listener);

    @Override
    void close();
}
