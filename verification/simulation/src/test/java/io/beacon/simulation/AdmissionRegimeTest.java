package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.simulatedruntime.BrokenPromiseException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Below its capacity a partition refuses nothing. Above it, it serves its capacity with a short queue. */
class AdmissionRegimeTest {
    @ParameterizedTest
    @EnumSource(
            names = {
                "PAUSES",
                "STEAL_TIME",
                "RECORDED_STALLS",
                "PAUSE_NEAR_CAPACITY",
                "PAUSE_NEAR_LOOP_CAPACITY",
                "JOURNAL_PAUSES",
                "LONG_ROUND_TRIPS",
                "DISTANT_JOURNAL",
                "DISTANT_BURST",
                "DISTANT_SURGE",
                "BESIDE_LOOP_OVERLOAD",
                "BESIDE_JOURNAL_OVERLOAD",
                "INSIDE_JOURNAL_OVERLOAD"
            })
    void shouldRefuseNothingBelowTheCapacity(AdmissionRegime regime) {
        assertThat(regime.measureResult(1).refusalCount()).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "a delay that keeps rising looks like a queue",
            withExceptions = BrokenPromiseException.class)
    void shouldRefuseNothingWhileTheJournalGetsSlowerInSteps() {
        for (long seed = 1; seed <= 6; seed++) {
            long refusalCount =
                    AdmissionRegime.RECEDING_JOURNAL.measureResult(seed).refusalCount();
            checkPromise(refusalCount == 0, "refusalCount=" + refusalCount + ", seed=" + seed);
        }
    }

    @Test
    @ExpectedToFail(
            value = "an idle pair's credits grow only with each result, which takes most of the permitted wait",
            withExceptions = BrokenPromiseException.class)
    void shouldRefuseNoOrderOfABurstOnADistantIdlePair() {
        long refusalCount = AdmissionRegime.MORE_DISTANT_BURST.measureResult(1).refusalCount();

        checkPromise(refusalCount == 0, "refusalCount=" + refusalCount);
    }

    @Test
    @ExpectedToFail(
            value = "an idle pair's credits follow only its own results, not those of the owner's other pairs",
            withExceptions = BrokenPromiseException.class)
    void shouldRefuseNoOrderOfABurstThatTheOwnerServedOnAnotherPair() {
        long refusalCount =
                AdmissionRegime.DISTANT_BURST_AFTER_OTHER_PAIR.measureResult(1).refusalCount();

        checkPromise(refusalCount == 0, "refusalCount=" + refusalCount);
    }

    @ParameterizedTest
    @CsvSource({
        "MATCHER_OVERLOAD, 37, 25, 50",
        "LOOP_OVERLOAD, 36, 35, 90",
        "LONG_ROUND_OVERLOAD, 24, 100, 250",
        "JOURNAL_OVERLOAD, 90, 60, 120"
    })
    void shouldServeTheCapacityOfAnOverloadWithAShortQueue(
            AdmissionRegime regime, int minGoodput, int maxP50Millis, int maxP99Millis) {
        AdmissionLoad.Result result = regime.measureResult(1);

        assertThat(result.goodput()).isGreaterThan(minGoodput);
        assertThat(result.p50Millis()).isLessThan(maxP50Millis);
        assertThat(result.p99Millis()).isLessThan(maxP99Millis);
    }
}
