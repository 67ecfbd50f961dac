package io.beacon.matching;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.beacon.matching.EntryGenerator.Profile;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.reference.Outcomes;
import io.beacon.reference.ReferenceMatcher;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Compares every outcome with the reference matcher, under random slicing and random restores from snapshots. */
class ReferenceComparisonTest {
    private static final int PAIR_ID = 7;

    private final List<byte[]> expectedOutcomes = new ArrayList<>();
    private final Set<OutcomeType> observedTypes = EnumSet.noneOf(OutcomeType.class);
    private final Set<OutcomeReason> observedReasons = EnumSet.noneOf(OutcomeReason.class);
    private DirectBuffer journal;
    private int entryCount;
    private long maxOutcomesPerStep = 2;
    /** By entry sequence, from a state that has another hash seed and is never sliced or restored. */
    private long[] expectedHashes;

    private long[] expectedOrderCounts;

    @Property(tries = 600, shrinking = ShrinkingMode.OFF)
    void shouldMatchReferenceOnRandomProfile(@ForAll long seed) throws SnapshotException {
        SplittableRandom random = new SplittableRandom(seed);
        compareWithReference(random, Profile.createRandom(random), 4_000);
    }

    @Property(tries = 300, shrinking = ShrinkingMode.OFF)
    void shouldMatchReferenceOnMovingPriceBand(@ForAll long seed) throws SnapshotException {
        SplittableRandom random = new SplittableRandom(seed);
        Profile profile = new Profile(12, 6, 2_000, 1L << random.nextInt(2, 42), 2_000);
        journal = new EntryGenerator(random, profile).createEntriesWithBand(4_000);
        compareJournal(random);
    }

    /** The book is large enough for index splits, several tree heights and prefetching. */
    @Property(tries = 4, shrinking = ShrinkingMode.OFF)
    void shouldMatchReferenceOnLargeBook(@ForAll long seed) throws SnapshotException {
        SplittableRandom random = new SplittableRandom(seed);
        compareWithReference(random, new Profile(15_000, 5_000, 24, 1L << random.nextInt(6, 30), 30), 120_000);
    }

    /** The accounts are large enough for scans that continue in later entries, and the levels for segments. */
    @Property(tries = 40, shrinking = ShrinkingMode.OFF)
    void shouldMatchReferenceOnLargeAccounts(@ForAll long seed) throws SnapshotException {
        SplittableRandom random = new SplittableRandom(seed);
        Profile profile = new Profile(6, random.nextInt(1, 4), 20_000, 1L << random.nextInt(12), 8_000);
        journal = new EntryGenerator(random, profile).createEntriesWithRefills(51_000, 15_000, 2_000);
        compareJournal(random);
    }

    @Property(tries = 300, shrinking = ShrinkingMode.OFF)
    void shouldMatchReferenceWithFunds(@ForAll long seed) throws SnapshotException {
        SplittableRandom random = new SplittableRandom(seed);
        Profile profile = Profile.createRandom(random);
        journal = new EntryGenerator(random, profile).createEntries(4_000);
        FundsJournals.addFundsEntries(journal, random, profile);
        compareJournal(random);
    }

    /** Orders, recalls and queries need funds that pending cancellations reserve. */
    @Property(tries = 20, shrinking = ShrinkingMode.OFF)
    void shouldMatchReferenceWithFundsOnLargeAccounts(@ForAll long seed) throws SnapshotException {
        SplittableRandom random = new SplittableRandom(seed);
        Profile profile = new Profile(6, random.nextInt(2, 4), 20_000, 1L << random.nextInt(12), 8_000);
        journal = new EntryGenerator(random, profile).createEntriesWithRefills(51_000, 15_000, 2_000);
        FundsJournals.addFundsEntries(journal, random, profile);
        compareJournal(random);
    }

    @Property(tries = 30, shrinking = ShrinkingMode.OFF)
    void shouldMatchReferenceOnRegistry(@ForAll long seed) throws SnapshotException {
        SplittableRandom random = new SplittableRandom(seed);
        journal = RegistryJournals.createEntries(random, 3_000);
        compareJournal(random);
        assertThat(observedTypes).contains(OutcomeType.USED_PAIRS);
    }

    @Property(tries = 100, shrinking = ShrinkingMode.OFF)
    void shouldMatchReferenceWithGracePeriods(@ForAll long seed) throws SnapshotException {
        SplittableRandom random = new SplittableRandom(seed);
        journal = LoginJournals.createEntries(random, 2_000);
        compareJournal(random);
        assertThat(observedReasons).contains(OutcomeReason.DISCONNECTED);
    }

    @Property(tries = 300, shrinking = ShrinkingMode.OFF)
    void shouldMatchReferenceWithAuctions(@ForAll long seed) throws SnapshotException {
        SplittableRandom random = new SplittableRandom(seed);
        Profile profile = Profile.createRandom(random);
        EntryGenerator generator = new EntryGenerator(random, profile);
        journal = random.nextBoolean() ? generator.createEntries(4_000) : generator.createEntriesWithBand(4_000);
        if (random.nextBoolean()) {
            FundsJournals.addFundsEntries(journal, random, profile);
        }
        AuctionJournals.addAuctions(journal, random, profile, random.nextInt(11, 200), 250);
        compareJournal(random);
    }

    /** Each uncross takes several entries, between which scans, cancellations and halts occur. */
    @Property(tries = 30, shrinking = ShrinkingMode.OFF)
    void shouldMatchReferenceWithLargeAuctions(@ForAll long seed) throws SnapshotException {
        SplittableRandom random = new SplittableRandom(seed);
        Profile profile = new Profile(8, random.nextInt(2, 6), 50_000, 1L << random.nextInt(12), 20_000);
        journal = new EntryGenerator(random, profile).createEntriesWithRefills(51_000, 15_000, 2_000);
        AuctionJournals.addAuctions(journal, random, profile, random.nextInt(15_000, 15_300), 17_000);
        compareJournal(random);
    }

    @Property(tries = 300, shrinking = ShrinkingMode.OFF)
    void shouldMatchReferenceWithContinuations(@ForAll long seed) throws SnapshotException {
        SplittableRandom random = new SplittableRandom(seed);
        Profile profile = Profile.createRandom(random);
        journal = new EntryGenerator(random, profile).createEntriesWithBand(3_000);
        if (random.nextBoolean()) {
            FundsJournals.addFundsEntries(journal, random, profile);
        }
        if (random.nextBoolean()) {
            AuctionJournals.addAuctions(journal, random, profile, random.nextInt(11, 200), 250);
        }
        compareWithContinuations(random);
    }

    /** The table of the optional fields has several pages, and its orders have pending reports. */
    @Property(tries = 4, shrinking = ShrinkingMode.OFF)
    void shouldMatchReferenceWithContinuationsOnLargeAccounts(@ForAll long seed) throws SnapshotException {
        SplittableRandom random = new SplittableRandom(seed);
        Profile profile = new Profile(6, random.nextInt(1, 4), 20_000, 1L << random.nextInt(12), 8_000);
        journal = new EntryGenerator(random, profile).createEntriesWithRefills(34_000, 15_000, 2_000);
        compareWithContinuations(random);
        assertThat(observedReasons).contains(OutcomeReason.INVALID_CONTINUATION);
    }

    private void compareWithContinuations(SplittableRandom random) throws SnapshotException {
        journal = ContinuationJournals.addContinuations(journal, random);
        maxOutcomesPerStep = 5;
        compareJournal(random);
    }

    @Example
    void shouldGenerateEveryAuctionReason() throws SnapshotException {
        for (int seed = 1; seed <= 3; seed++) {
            shouldMatchReferenceWithLargeAuctions(seed);
        }

        assertThat(observedReasons).containsAll(EnumSet.range(OutcomeReason.AUCTION, OutcomeReason.CANCEL_ALL_AFTER));
    }

    @Example
    void shouldGenerateEveryFundsReason() throws SnapshotException {
        for (int seed = 1; seed <= 20; seed++) {
            shouldMatchReferenceWithFunds(seed);
        }

        Set<OutcomeReason> expectedReasons = EnumSet.range(OutcomeReason.INSUFFICIENT_FUNDS, OutcomeReason.PAIR_OPEN);
        expectedReasons.remove(OutcomeReason.TRANSFER_EXPIRED); // It needs a longer journal; see FundsTest.
        assertThat(observedReasons).containsAll(expectedReasons);
    }

    @Example
    void shouldGenerateEveryOutcomeTypeAndReason() throws SnapshotException {
        compareWithReference(new SplittableRandom(1), new Profile(12, 4, 32, 5, 50_000), 50_000);
        for (int seed = 1; seed <= 4; seed++) {
            shouldMatchReferenceOnLargeAccounts(seed);
        }

        assertThat(observedTypes).isEqualTo(EnumSet.range(OutcomeType.ACCEPTED, OutcomeType.OPEN_ORDER));
        Set<OutcomeReason> expectedReasons = EnumSet.range(OutcomeReason.NONE, OutcomeReason.ACCOUNT_DISABLED);
        expectedReasons.add(OutcomeReason.INVALID_CONTINUATION);
        assertThat(observedReasons).isEqualTo(expectedReasons);
    }

    private void compareWithReference(SplittableRandom random, Profile profile, int journalLength)
            throws SnapshotException {
        journal = new EntryGenerator(random, profile).createEntries(journalLength);
        compareJournal(random);
    }

    private void compareJournal(SplittableRandom random) throws SnapshotException {
        Journals.addClockSteps(journal, random);
        entryCount = journal.capacity() / Records.ENTRY_LENGTH;
        computeExpectedResults();
        PageAllocator allocator = new PageAllocator(random.nextLong());
        PairState state = new PairState(PAIR_ID, allocator);
        for (int restoreCount = 0; restoreCount < 4; restoreCount++) {
            applyUntil(
                    state,
                    random.nextInt(
                            (int) state.getAppliedSequence(), (entryCount + (int) state.getAppliedSequence()) / 2 + 1),
                    random);
            state = restoreDuringMutation(state, allocator, random);
        }
        applyUntil(state, entryCount, random);
        assertThat(state.getOutcomeSequence()).isEqualTo(expectedOutcomes.size());
        state.close();
        assertThat(allocator.getUsedBytes()).isZero();
    }

    private void computeExpectedResults() {
        expectedOutcomes.clear();
        expectedHashes = new long[entryCount + 1];
        expectedOrderCounts = new long[entryCount + 1];
        ReferenceMatcher reference = new ReferenceMatcher();
        try (PairState state = new PairState(PAIR_ID, new PageAllocator())) {
            expectedHashes[0] = state.getStateHash();
            for (int sequence = 1; sequence <= entryCount; sequence++) {
                expectedOutcomes.addAll(reference.applyEntry(sequence, journal, (sequence - 1) * Records.ENTRY_LENGTH));
                expectedOrderCounts[sequence] = reference.getRestingOrderCount();
                Journals.applyUntil(state, journal, sequence);
                expectedHashes[sequence] = state.getStateHash();
            }
        }
    }

    /** Closes state and returns a copy of it as it is now, encoded while it applies later entries. */
    private PairState restoreDuringMutation(PairState state, PageAllocator allocator, SplittableRandom random)
            throws SnapshotException {
        List<byte[]> chunks = new ArrayList<>();
        try (Snapshot snapshot = state.freeze()) {
            while (chunks.size() < snapshot.getChunkCount()) {
                applyUntil(state, Math.min(entryCount, (int) state.getAppliedSequence() + random.nextInt(500)), random);
                chunks.add(Snapshots.encodeChunk(snapshot, chunks.size()));
            }
            state.close();
        }
        return Snapshots.loadState(PAIR_ID, allocator, chunks);
    }

    private void applyUntil(PairState state, int lastSequence, SplittableRandom random) {
        RecordQueue outcomes = Journals.createOutcomeQueue(state);
        while (state.getAppliedSequence() < lastSequence) {
            int previousSequence = (int) state.getAppliedSequence();
            int workBudget = 1 + random.nextInt(1 << random.nextInt(9));
            int batchEnd = Math.min(lastSequence, previousSequence + 1 + random.nextInt(150));
            int sequence = previousSequence + Journals.applySlice(state, journal, batchEnd, workBudget, outcomes);

            assertThat(state.getAppliedSequence()).isEqualTo(sequence);
            assertThat(outcomes.getRecordCount()).isLessThanOrEqualTo(maxOutcomesPerStep * workBudget);
            compareOutcomes(outcomes);
            if (state.isBetweenEntries()) {
                assertThat(state.getStateHash()).isEqualTo(expectedHashes[sequence]);
                assertThat(state.getRestingOrderCount()).isEqualTo(expectedOrderCounts[sequence]);
            }
        }
    }

    private void compareOutcomes(RecordQueue outcomes) {
        OutcomeDecoder decoder = new OutcomeDecoder();
        for (long sequence = outcomes.getFirstSequence(); sequence < outcomes.getNextSequence(); sequence++) {
            UnsafeBuffer expected = new UnsafeBuffer(expectedOutcomes.get((int) sequence - 1));
            UnsafeBuffer actual = outcomes.getBuffer(sequence);
            int offset = outcomes.getOffset(sequence);
            if (!Outcomes.areEqual(expected, 0, actual, offset)) {
                fail(Outcomes.describeDifference(expected, 0, actual, offset) + " in "
                        + Outcomes.getFields(expected, 0));
            }
            observedTypes.add(decoder.wrap(actual, offset).outcomeType());
            observedReasons.add(decoder.reason());
        }
        outcomes.reset(outcomes.getNextSequence());
    }
}
