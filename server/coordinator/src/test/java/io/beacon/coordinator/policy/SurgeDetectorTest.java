package io.beacon.coordinator.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.coordinator.policy.SurgeDetector.State;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SurgeDetectorTest {
    private static final long INTERVAL_MILLIS = 25;

    private final SurgeDetector detector = new SurgeDetector(PolicySettings.createDefault(), true);
    private long nowMillis;
    private long firstHotMillis = -1;
    private double addedOrderFraction;
    private boolean overloadsOthers;
    private boolean saturatedWithoutDelay;
    private boolean marketActive;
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
    void shouldConfirmASurgeThatOverloadsOtherPairsAfterThreeReports() {
        addSamples(50_000, 2_000);
        overloadsOthers = true;
        for (int burst = 0; burst < 100; burst++) {
            addSamples(900_000, 50);
            overloadsOthers = false;
            addSamples(50_000, 100);
            overloadsOthers = true;
        }
        assertThat(firstHotMillis).isEqualTo(-1);

        addSamples(900_000, 1_000);
        assertThat(firstHotMillis).isEqualTo(17_075);
    }

    @Test
    void shouldConfirmASaturationWithoutAQueueDelayAfterThreeReports() {
        addSamples(50_000, 2_000);
        saturatedWithoutDelay = true;
        addSamples(900_000, 1_000);

        assertThat(firstHotMillis).isEqualTo(2_075);
    }

    @Test
    void shouldIgnoreAPreloadAndDetectTheSurgeAfterIt() {
        addedOrderFraction = 1;
        addSamples(500_000, 5_000);
        assertThat(detector.getState()).isEqualTo(State.BULK_LOADING);
        addedOrderFraction = 0;
        addSamples(0, 3_000);
        addSamples(3_000, 2_000);
        assertThat(firstHotMillis).isEqualTo(-1);

        addSamples(20_000, 200);
        assertThat(detector.getState()).isEqualTo(State.SURGING);
    }

    @Test
    void shouldTreatABulkLoadAsASurgeOnlyIfItKeepsOverloadingOthers() {
        addedOrderFraction = 1;
        overloadsOthers = true;
        addSamples(900_000, 1_000);
        assertThat(firstHotMillis).isEqualTo(-1);
        addSamples(900_000, 1_000);
        assertThat(detector.getState()).isEqualTo(State.SURGING);
    }

    @Test
    void shouldNotTreatAPopularPairsStartAsASurge() {
        addSamples(0, 5_300);
        marketActive = true;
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
        marketActive = true;
        addSamples(0, 5_000);
        addSamples(6_000, 200);
        assertThat(detector.getState()).isEqualTo(State.SURGING);
    }

    @Test
    void shouldDetectOverloadBelowTheRateThreshold() {
        addSamples(30_000, 5_000);
        overloadsOthers = true;
        addSamples(40_000, 200);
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

    private void addSamples(long commandsPerSecond, long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += INTERVAL_MILLIS) {
            nowMillis += INTERVAL_MILLIS;
            long commandCount = commandsPerSecond * INTERVAL_MILLIS / 1_000;
            double load = overloadsOthers ? 0.8 : commandsPerSecond / 1e6;
            detector.addSample(new SurgeDetector.Sample(
                    nowMillis * 1_000_000,
                    INTERVAL_MILLIS * 1_000_000,
                    commandCount,
                    (long) (commandCount * addedOrderFraction),
                    load,
                    load,
                    dominant,
                    overloadsOthers,
                    overloadsOthers || saturatedWithoutDelay,
                    marketActive));
            if (firstHotMillis < 0 && detector.getState().isHot()) {
                firstHotMillis = nowMillis;
            }
        }
    }
}
