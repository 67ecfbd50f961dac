package io.beacon.history;

/** The statistics of {@link VerificationResult.Counts}. */
enum Counter {
    SESSIONS,
    LOGINS,
    SENT_COMMANDS,
    ACCEPTED_COMMANDS,
    REJECTED_COMMANDS,
    REFUSED_COMMANDS,
    UNRESOLVED_COMMANDS,
    ABANDONED_COMMANDS,
    FOREIGN_COMMANDS,
    REPORTS,
    PAIRS,
    EPOCHS,
    OUTCOMES,
    REPLAYED_OUTCOMES,
    TRADES,
    DUPLICATE_ENTRIES
}
