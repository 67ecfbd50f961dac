package io.beacon.bench.report;

import io.beacon.history.VerificationResult;
import io.beacon.history.ViolationKind;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** After a drain timeout, the recordings of the sessions and of the streams end at different sequences. */
public final class DrainTimeout {
    /** The subject of the event whose error describes the timeout. */
    public static final String EVENT_SUBJECT = "drain";

    /** What the verifier finds in a correct history that ends in that way. */
    private static final Set<ViolationKind> TRUNCATION_KINDS = Set.of(
            ViolationKind.ACK_NOT_IN_STREAM,
            ViolationKind.REPORT_NOT_IN_STREAM,
            ViolationKind.MISSING_RESULT,
            ViolationKind.UNDELIVERED_REPORT,
            ViolationKind.INCOMPLETE_HISTORY);

    private DrainTimeout() {}

    /** Names the timeout instead of the findings, if it explains all of them. The run fails in both cases. */
    static String formatVerification(VerificationResult verification, List<Report.EventResult> events) {
        boolean explained = !verification.isPassed()
                && verification.promises().stream()
                        .flatMap(promise -> promise.violations().stream())
                        .allMatch(violation -> TRUNCATION_KINDS.contains(violation.kind()));
        return events.stream()
                .filter(event -> explained
                        && event.action().equals("check")
                        && event.subject().equals(EVENT_SUBJECT))
                .findFirst()
                .map(event -> String.format(
                        Locale.ROOT,
                        "FAILED: %s%nThe recordings are incomplete, so the promises are not verified. Raise"
                                + " drain_timeout_seconds or lower --scale. 'beacon verify' lists what is missing.%n",
                        event.error()))
                .orElseGet(verification::formatText);
    }
}
