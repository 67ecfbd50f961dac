package io.beacon.history;

import java.util.List;
import java.util.Locale;

/** The verdict on a history. */
public record VerificationResult(long violationCount, List<PromiseResult> promises, Counts counts) {
    /** violations has the first few of each kind; violationCount counts all. */
    public record PromiseResult(Promise promise, String description, long violationCount, List<Violation> violations) {}

    /**
     * What was checked.
     *
     * @param unresolvedCommandCount commands without an ack or a refusal
     * @param abandonedCommandCount commands without a result because their client lost its state
     * @param foreignCommandCount commands in the stream from logins outside the history; 0 on a fresh cluster
     * @param reportCount acks and order reports that clients received
     * @param outcomeCount distinct outcomes in the streams
     * @param replayedOutcomeCount outcomes that equal those of the reference matcher
     * @param duplicateEntryCount journal entries without an outcome, which are filtered resends
     * @param journalOnlyOutcomeCount outcomes that no subscriber had received at the timeout
     * @param waitingChainCount chains whose last reports were still on their way to the client at the timeout
     */
    public record Counts(
            long sessionCount,
            long loginCount,
            long sentCommandCount,
            long acceptedCommandCount,
            long rejectedCommandCount,
            long refusedCommandCount,
            long unresolvedCommandCount,
            long abandonedCommandCount,
            long foreignCommandCount,
            long reportCount,
            long pairCount,
            long epochCount,
            long outcomeCount,
            long replayedOutcomeCount,
            long tradeCount,
            long duplicateEntryCount,
            long journalOnlyOutcomeCount,
            long waitingChainCount) {}

    public boolean isPassed() {
        return violationCount == 0 && counts.unresolvedCommandCount() == 0;
    }

    /** Returns false if a part of the recording is missing or damaged. No promise is verified then. */
    public boolean isComplete() {
        return promises.stream()
                .noneMatch(result -> result.promise() == Promise.COMPLETE_HISTORY && result.violationCount() > 0);
    }

    /** Returns a report of several lines, with each promise and its violations. */
    public String formatText() {
        StringBuilder text = new StringBuilder();
        text.append(String.format(
                Locale.ROOT,
                "Commands: %,d sent, %,d accepted, %,d rejected, %,d refused, %,d unresolved, %,d abandoned, %,d foreign%n",
                counts.sentCommandCount(),
                counts.acceptedCommandCount(),
                counts.rejectedCommandCount(),
                counts.refusedCommandCount(),
                counts.unresolvedCommandCount(),
                counts.abandonedCommandCount(),
                counts.foreignCommandCount()));
        text.append(String.format(
                Locale.ROOT,
                "Sessions: %,d with %,d logins and %,d reports%n",
                counts.sessionCount(),
                counts.loginCount(),
                counts.reportCount()));
        text.append(String.format(
                Locale.ROOT,
                "Pairs:    %,d with %,d epochs, %,d outcomes (%,d replayed) and %,d trades%n",
                counts.pairCount(),
                counts.epochCount(),
                counts.outcomeCount(),
                counts.replayedOutcomeCount(),
                counts.tradeCount()));
        if (counts.journalOnlyOutcomeCount() > 0) {
            text.append(String.format(
                    Locale.ROOT,
                    "WARNING: the feeds were behind; %,d outcomes came only from the journal%n",
                    counts.journalOnlyOutcomeCount()));
        }
        String labelWithoutViolation = isComplete() ? "pass" : "n/a ";
        for (PromiseResult promise : promises) {
            text.append(String.format(
                    "%s  %s%n", promise.violationCount() == 0 ? labelWithoutViolation : "FAIL", promise.description()));
            for (Violation violation : promise.violations()) {
                text.append(String.format("        %s: %s%n", violation.kind(), violation.message()));
            }
            long omittedCount = promise.violationCount() - promise.violations().size();
            if (omittedCount > 0) {
                text.append(String.format(Locale.ROOT, "        and %,d more%n", omittedCount));
            }
        }
        return text.append(String.format(
                        Locale.ROOT,
                        "%s: %,d violations, %,d unresolved commands%s%n",
                        isPassed() ? "PASSED" : "FAILED",
                        violationCount,
                        counts.unresolvedCommandCount(),
                        isComplete() ? "" : "; the recording is incomplete, so the promises are not verified"))
                .toString();
    }
}
