package io.beacon.history;

/** The violations and statistics of one verification task. Not thread safe. */
final class Findings {
    final ViolationLog violations = new ViolationLog();
    private final long[] counts = new long[Counter.values().length];

    @SuppressWarnings("EnumOrdinal") // An array, because this runs several times per record.
    void addCount(Counter counter, long count) {
        counts[counter.ordinal()] += count;
    }

    @SuppressWarnings("EnumOrdinal")
    long getCount(Counter counter) {
        return counts[counter.ordinal()];
    }

    void addAll(Findings other) {
        violations.addAll(other.violations);
        for (Counter counter : Counter.values()) {
            addCount(counter, other.getCount(counter));
        }
    }

    /** A replay may end early only at a gap, a damaged block or a difference, each of which is a violation already. */
    void checkReplayCoverage() {
        if (getCount(Counter.REPLAYED_OUTCOMES) != getCount(Counter.OUTCOMES)
                && createResult().violationCount() == 0) {
            violations.addViolation(
                    ViolationKind.INCOMPLETE_HISTORY,
                    "the reference replay ended early without a finding: replayedOutcomeCount=%s, outcomeCount=%s",
                    getCount(Counter.REPLAYED_OUTCOMES),
                    getCount(Counter.OUTCOMES));
        }
    }

    VerificationResult createResult() {
        var promises = violations.getPromiseResults();
        long violationCount = promises.stream()
                .mapToLong(VerificationResult.PromiseResult::violationCount)
                .sum();
        return new VerificationResult(
                violationCount,
                promises,
                new VerificationResult.Counts(
                        getCount(Counter.SESSIONS),
                        getCount(Counter.LOGINS),
                        getCount(Counter.SENT_COMMANDS),
                        getCount(Counter.ACCEPTED_COMMANDS),
                        getCount(Counter.REJECTED_COMMANDS),
                        getCount(Counter.REFUSED_COMMANDS),
                        getCount(Counter.UNRESOLVED_COMMANDS),
                        getCount(Counter.ABANDONED_COMMANDS),
                        getCount(Counter.FOREIGN_COMMANDS),
                        getCount(Counter.REPORTS),
                        getCount(Counter.PAIRS),
                        getCount(Counter.EPOCHS),
                        getCount(Counter.OUTCOMES),
                        getCount(Counter.REPLAYED_OUTCOMES),
                        getCount(Counter.TRADES),
                        getCount(Counter.DUPLICATE_ENTRIES),
                        getCount(Counter.JOURNAL_ONLY_OUTCOMES),
                        getCount(Counter.WAITING_CHAINS)));
    }
}
