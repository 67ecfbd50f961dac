package io.beacon.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.history.VerificationResult;
import io.beacon.history.Violation;
import io.beacon.history.ViolationKind;
import java.util.List;
import org.junit.jupiter.api.Test;

class DrainTimeoutTest {
    private static final List<Report.EventResult> TIMEOUT_EVENTS =
            List.of(new Report.EventResult(40, "check", "drain", "drain timeout after 30 s"));

    @Test
    void shouldNameTheTimeoutInsteadOfTheFindingsThatItCauses() {
        assertThat(DrainTimeout.formatVerification(createResult(ViolationKind.ACK_NOT_IN_STREAM), TIMEOUT_EVENTS))
                .startsWith("FAILED: drain timeout after 30 s")
                .doesNotContain("ACK_NOT_IN_STREAM");
    }

    @Test
    void shouldListAFindingThatNoTimeoutExplains() {
        assertThat(DrainTimeout.formatVerification(createResult(ViolationKind.DUPLICATE_COMMAND), TIMEOUT_EVENTS))
                .contains("DUPLICATE_COMMAND");
        assertThat(DrainTimeout.formatVerification(createResult(ViolationKind.ACK_NOT_IN_STREAM), List.of()))
                .contains("ACK_NOT_IN_STREAM");
    }

    private static VerificationResult createResult(ViolationKind kind) {
        return new VerificationResult(
                1,
                List.of(new VerificationResult.PromiseResult(
                        kind.getPromise(), "", 1, List.of(new Violation(kind, "")))),
                new VerificationResult.Counts(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0));
    }
}
