package io.beacon.coordinator.policy;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.coordinator.policy.OverloadDetector.Pressure;
import io.beacon.coordinator.policy.SurgeDetector.State;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SurgeDetectorTest {
    private static final long INTERVAL_MILLIS = 25;

    private final SurgeDetector detector = new SurgeDetector(PolicySettings.createDefault(), true);
    private long nowMillis;
    private long firstHotMillis = -1;
    private Pressure pressure = Pressure.NONE;
    private boolean saturated;
    private double marketBaselineRate = -1;
    private long maxSequencedPerSecond = Long.MAX_VALUE;
    private boolean dominant = true;

    @ParameterizedTest
    @CsvSource({"3000, 200000", "3000, 20000", "300, 6000", "60000, 110000"})
    void shouldConfirmASurgeAfterSevenReports(int baselinePerSecond, int surgePerSecond) {
        addSamples(baselinePerSecond, 2_000);
        addSamples(surgePerSecond, 1_000);

        assertThat(detector.getThresholdEpochNanos()).isEqualTo(2_000_000_000L);
        assertThat(firstHotMillis).isEqualTo(2_175);
    }

    @Test
    void shouldIgnoreMicrobursts() {
        addSamples(3_000, 2_000);
        for (int burst = 0; burst < 100; burst++) {
            addSamples(400_000, 125);
            addSamples(3_000, 125);
        }
        assertThat(firstHotMillis).isEqualTo(-1);
    }

    @Test
    void shouldConfirmASurgeThatSaturatesItsPartitionAtOnce() {
        addSamples(50_000, 2_000);
        addSamples(900_000, 25);
        saturated = true;
        addSamples(900_000, 1_000);

        assertThat(firstHotMillis).isEqualTo(2_050);
    }

    @ParameterizedTest
    @CsvSource({"500000, 3000", "500000, 50000", "60000, 3000"})
    void shouldLearnTheBaselineAfterTheFillingOfABook(int fillingPerSecond, int usualPerSecond) {
        addSamples(fillingPerSecond, 30_000);
        addSamples(usualPerSecond, 3_000);
        assertThat(detector.getState()).isEqualTo(State.COOL);
        addSamples(usualPerSecond, 500);

        assertThat(detector.getBaselineRate()).isEqualTo(usualPerSecond);
        addSamples(200_000, 200);
        assertThat(detector.getState()).isEqualTo(State.SURGING);
    }

    @Test
    void shouldNotTreatTheBacklogOfAStalledGatewayAsASurge() {
        addSamples(3_000, 5_000);
        addSamples(0, 1_200);
        addSamples(15_000, 300);
        addSamples(3_000, 1_000);

        assertThat(firstHotMillis).isEqualTo(-1);
    }

    @Test
    void shouldConfirmASurgeWhoseCommandsArriveInEverySecondReport() {
        addSamples(3_000, 2_000);
        for (int batch = 0; batch < 7; batch++) {
            addSamples(400_000, INTERVAL_MILLIS);
            addSamples(0, INTERVAL_MILLIS);
        }
        assertThat(detector.getState()).isEqualTo(State.SURGING);
    }

    @Test
    void shouldConfirmASurgeAfterTwoReportsWithALongDelay() {
        addSamples(3_000, 2_000);
        pressure = Pressure.STALLING;
        for (int burst = 0; burst < 100; burst++) {
            addSamples(400_000, 25);
            addSamples(3_000, 75);
        }
        addSamples(400_000, 1_000);

        assertThat(firstHotMillis).isEqualTo(12_050);
    }

    @ParameterizedTest
    @CsvSource({"200000, 75", "24000, 100", "12000, 175"})
    void shouldConfirmASteeperSurgeSoonerOnABusyPartition(int surgePerSecond, int expectedMillis) {
        pressure = Pressure.BUSY;
        addSamples(3_000, 2_000);
        addSamples(250_000, 50);
        addSamples(3_000, 950);
        addSamples(surgePerSecond, 1_000);

        assertThat(firstHotMillis).isEqualTo(3_000 + expectedMillis);
    }

    @Test
    void shouldIgnoreABurstOf50MillisecondsOnABusyPartition() {
        verifyBurstIsIgnored(Pressure.BUSY);
    }

    @Test
    void shouldIgnoreABurstOf50MillisecondsThatDelaysCommands() {
        verifyBurstIsIgnored(Pressure.DELAYED);
    }

    private void verifyBurstIsIgnored(Pressure partitionPressure) {
        pressure = partitionPressure;
        addSamples(3_000, 2_000);
        addSamples(400_000, 50);
        addSamples(3_000, 950);

        checkPromise(firstHotMillis < 0, "firstHotMillis=" + firstHotMillis);
    }

    @Test
    void shouldStayHotWhileFewOfTheOfferedCommandsAreSequenced() {
        addSamples(3_000, 2_000);
        addSamples(50_000, 1_000);
        maxSequencedPerSecond = 400;
        addSamples(50_000, 20_000);

        assertThat(detector.getState()).isEqualTo(State.SURGING);
        assertThat(Math.round(detector.getRate(nowMillis * 1_000_000))).isEqualTo(400);
    }

    @Test
    void shouldExpectARampToContinueUntilItLevelsOff() {
        addSamples(3_000, 2_000);
        for (int step = 1; step <= 12; step++) {
            addSamples(3_000 + 2_500 * step, INTERVAL_MILLIS);
        }
        assertThat(detector.getExpectedDemand()).isGreaterThan(80_000);

        addSamples(33_000, 3_000);
        assertThat(detector.getExpectedDemand()).isLessThan(34_000);
    }

    @Test
    void shouldNotTreatAPopularPairsStartAsASurge() {
        addSamples(0, 5_300);
        marketBaselineRate = 3_000;
        addSamples(40_000, 60_000);

        assertThat(firstHotMillis).isEqualTo(-1);
        assertThat(detector.getBaselineRate()).isEqualTo(40_000);
    }

    @Test
    void shouldNotSingleOutOneOfSeveralBusyPairsUntilItSurges() {
        dominant = false;
        addSamples(110_000, 5_000);
        addSamples(210_000, 500);
        assertThat(firstHotMillis).isEqualTo(-1);

        addSamples(450_000, 200);
        assertThat(detector.getState()).isEqualTo(State.SURGING);
    }

    @Test
    void shouldDetectASurgeOfAPairThatWasIdleInAnActiveMarket() {
        marketBaselineRate = 1_000;
        addSamples(0, 5_000);
        addSamples(6_000, 200);
        assertThat(detector.getState()).isEqualTo(State.SURGING);
    }

    @Test
    void shouldStayHotUntilTheRateIsBelowHalfOfTheThreshold() {
        addSamples(3_000, 2_000);
        addSamples(200_000, 60_000);
        addSamples(8_000, 60_000);
        assertThat(detector.getState()).isEqualTo(State.SURGING);
        addSamples(3_000, 200);
        assertThat(detector.getState()).isEqualTo(State.SUBSIDING);
        addSamples(3_000, 1_000);
        assertThat(detector.getState()).isEqualTo(State.COOL);
    }

    @Test
    void shouldDetectASurgeOfAnIdlePairWhoseSamplesWereOmitted() {
        addSamples(0, INTERVAL_MILLIS);
        assertThat(detector.trySuspendSampling(0)).isTrue();
        assertThat(detector.getStateNanos(5_000_000_000L)).isEqualTo(5_025_000_000L);

        detector.resumeSampling(5_000_000_000L, 1_000);
        addSamples(6_000, 200);

        assertThat(detector.getState()).isEqualTo(State.SURGING);
        assertThat(detector.trySuspendSampling(5_200_000_000L)).isFalse();
    }

    @Test
    void shouldNeedNoFurtherSamplesAfterASingleCommand() {
        addSamples(1_000 / INTERVAL_MILLIS, INTERVAL_MILLIS);
        addSamples(0, INTERVAL_MILLIS);

        assertThat(detector.trySuspendSampling(0)).isTrue();
        assertThat(detector.getDemand()).isZero();
        assertThat(detector.getRate(0)).isBetween(6.0, 7.0);
        assertThat(detector.getRate(100_000_000)).isBetween(2.0, 3.0);
        assertThat(detector.getRate(1_000_000_000)).isZero();
    }

    @Test
    void shouldContinueSamplingAPairWithASteadyDemand() {
        addSamples(40, 500);
        addSamples(0, 2 * INTERVAL_MILLIS);

        assertThat(detector.trySuspendSampling(0)).isFalse();
    }

    private void addSamples(long commandsPerSecond, long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += INTERVAL_MILLIS) {
            nowMillis += INTERVAL_MILLIS;
            detector.addSample(new SurgeDetector.Sample(
                    nowMillis * 1_000_000,
                    INTERVAL_MILLIS * 1_000_000,
                    Math.min(commandsPerSecond, maxSequencedPerSecond) * INTERVAL_MILLIS / 1_000,
                    commandsPerSecond * INTERVAL_MILLIS / 1_000,
                    dominant,
                    pressure,
                    saturated,
                    marketBaselineRate));
            if (firstHotMillis < 0 && detector.getState().isHot()) {
                firstHotMillis = nowMillis;
            }
        }
    }
}
