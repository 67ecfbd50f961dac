package io.beacon.bench.report;

import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The verdict on the latency bound of promise 4: at each cutover, 99% of the commands get an ack or a refusal in under
 * boundMs. worstCutoverP99Ms also includes the retries of refused commands.
 */
public record CutoverBound(
        double boundMs,
        long measuredCount,
        long missedCount,
        @Nullable Double worstCutoverAnswerP99Ms,
        @Nullable Double worstCutoverP99Ms) {

    private static final double BOUND_MILLIS = 50;

    /** takeovers are those that moved a pair from a running owner, in place of a migration. */
    static CutoverBound evaluateCutovers(List<Report.Migration> migrations, List<Report.Takeover> takeovers) {
        List<Double> responseMillis = Stream.concat(
                        streamValues(migrations, Report.Migration::cutoverAnswerP99Ms),
                        streamValues(takeovers, Report.Takeover::cutoverAnswerP99Ms))
                .toList();
        return new CutoverBound(
                BOUND_MILLIS,
                responseMillis.size(),
                responseMillis.stream().filter(millis -> millis >= BOUND_MILLIS).count(),
                responseMillis.stream().max(Double::compare).orElse(null),
                Stream.concat(
                                streamValues(migrations, Report.Migration::cutoverP99Ms),
                                streamValues(takeovers, Report.Takeover::cutoverP99Ms))
                        .max(Double::compare)
                        .orElse(null));
    }

    /** Returns null if no command was sent during a cutover. */
    public @Nullable Boolean getMet() {
        return measuredCount == 0 ? null : missedCount == 0;
    }

    private static <T> Stream<Double> streamValues(List<T> cutovers, Function<T, @Nullable Double> getValue) {
        return cutovers.stream().map(getValue).filter(Objects::nonNull);
    }
}
