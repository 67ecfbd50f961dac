package io.beacon.coordinator.catalog;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.PairDefinition;
import io.beacon.journal.client.JournalClient;
import io.beacon.protocol.ConfigurationFields;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.ConfigurationEntryDecoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.replay.LogReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the logs of pairs beyond the end of a catalog. Release 0.1.0 could lose an added pair with ZooKeeper, and a new
 * pair with the same identifier would inherit its book. A log has no symbol, so the pair is named RECOVERED-ID.
 */
public final class UnlistedPairScan {
    private final List<JournalClient> journals;
    private final List<PairDefinition> foundPairs = new ArrayList<>();
    private List<Probe> probes;
    private int pairId;

    public UnlistedPairScan(Catalog catalog, IntFunction<JournalClient> journalSource) {
        journals = IntStream.range(0, catalog.getJournalGroupCount())
                .mapToObj(journalSource)
                .toList();
        pairId = catalog.pairs().stream().mapToInt(PairDefinition::pairId).max().orElse(0) + 1;
        probes = journals.stream().map(Probe::new).toList();
    }

    static String formatRecoveredSymbol(int pairId) {
        return "RECOVERED-" + pairId;
    }

    /** Call repeatedly. Returns the pairs once no journal group has a log with the next identifier, and null until then. */
    public @Nullable List<PairDefinition> pollPairs() {
        for (Probe probe : probes) {
            if (probe.pair != null) {
                foundPairs.add(probe.pair);
                close();
                pairId++;
                probes = journals.stream().map(Probe::new).toList();
                return null;
            }
        }
        return probes.stream().allMatch(Probe::hasReadWholeLog) ? List.copyOf(foundPairs) : null;
    }

    public void close() {
        probes.forEach(probe -> probe.reader.close());
    }

    private final class Probe implements LogReader.Listener {
        private final LogReader reader;
        private long lastSequence;
        private @Nullable PairDefinition pair;
        private final int group;

        Probe(JournalClient journal) {
            group = journals.indexOf(journal);
            reader = journal.read(pairId, 1, this);
        }

        boolean hasReadWholeLog() {
            return reader.computeStalenessNanos(lastSequence) != Long.MAX_VALUE;
        }

        @Override
        public void onEntries(long firstSequence, DirectBuffer entries, int offset, int entryCount) {
            lastSequence = firstSequence + entryCount - 1;
            for (int index = 0; index < entryCount && pair == null; index++) {
                ConfigurationEntryDecoder entry =
                        new ConfigurationEntryDecoder().wrap(entries, offset + index * Records.ENTRY_LENGTH);
                if (entry.entryType() == EntryType.PAIR_CONFIGURATION) {
                    ConfigurationFields fields = ConfigurationFields.decodeEntry(entries, entry.offset());
                    pair = new PairDefinition(
                            pairId,
                            formatRecoveredSymbol(pairId),
                            group,
                            0,
                            fields.tickSize(),
                            fields.lotSize(),
                            fields.maxPriceTicks(),
                            fields.minQuantityLots(),
                            fields.maxQuantityLots(),
                            fields.maxAccountOrderCount(),
                            fields.maxRestingOrderCount());
                    reader.setPaused(true);
                }
            }
        }
    }
}
