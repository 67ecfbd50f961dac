package io.beacon.matching;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.matching.EntryGenerator.Profile;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.TradingStatus;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrderFieldTableTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void shouldChargeItsPagesAndFreeTheRecordOfEveryEndedOrder(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Profile profile = new Profile(12, 6, 2_000, 40, 2_000);
        DirectBuffer journal = new EntryGenerator(random, profile).createEntriesWithBand(10_000);
        AuctionJournals.addAuctions(journal, random, profile, 100, 250);
        journal = ContinuationJournals.addContinuations(journal, random);
        try (PairState state = new PairState(1, new PageAllocator())) {
            Journals.applyUntil(state, journal, journal.capacity() / Records.ENTRY_LENGTH);
            OrderFieldTable table = state.getBook().getFieldTable();
            assertThat(table.getSizeBytes()).isPositive().isLessThan(state.getLevelPageBytes());

            applyEntry(state, Entries.createUnlimitedConfiguration());
            applyEntry(state, Entries.createStatus(TradingStatus.DELISTED));
            while (state.getRestingOrderCount() > 0) {
                applyEntry(state, Entries.createEntry(EntryType.CONTINUE_SCANS));
            }

            assertThat(table.getStateHash()).isZero();
        }
    }

    private static void applyEntry(PairState state, EntryEncoder entry) {
        state.applyEntries(entry.buffer(), 0, 1, Integer.MAX_VALUE, Journals.createOutcomeQueue(state));
    }
}
