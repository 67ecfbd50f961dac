package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Json;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.PairSettings;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A partition visits only the pairs that a new catalog affects, so a series of changes does not stall its event loop. */
class CatalogChangeCostTest {
    private static final int PAIR_COUNT = 100;
    private static final int MAX_ACTIVE_PAIR_COUNT = 10;

    private final ScriptedRun run = startRun();

    @Test
    void shouldVisitNoOtherPairAfterADelisting() {
        assertThat(measureActivePairCount(admin -> admin.setTradingStatus(PAIR_COUNT, TradingStatus.DELISTED)))
                .isBetween(1, MAX_ACTIVE_PAIR_COUNT);
    }

    @Test
    void shouldVisitNoOtherPairAfterAChangeOfSettings() {
        PairSettings settings = Json.parseJson("{\"min_quantity_lots\": 2}", PairSettings.class);

        assertThat(measureActivePairCount(admin -> admin.changePairSettings(PAIR_COUNT, settings)))
                .isBetween(1, MAX_ACTIVE_PAIR_COUNT);
    }

    @Test
    @ExpectedToFail(
            value = "every pair journals each access revision immediately",
            withExceptions = BrokenPromiseException.class)
    void shouldNotVisitAllPairsAtOnceAfterADisabledAccount() {
        int activeCount = measureActivePairCount(admin -> admin.setAccountDisabled(1_000, true));

        checkPromise(activeCount < PAIR_COUNT, "activeCount=" + activeCount);
    }

    /** Returns the maximum number of active pairs in the second after request, which must succeed. */
    private int measureActivePairCount(Function<AdminService, CompletableFuture<?>> request) {
        CompletableFuture<?> response = run.cluster.callAdmin(request);
        int maxCount = 0;
        for (int millis = 0; millis < 1000; millis++) {
            run.world.runFor(MILLISECOND);
            maxCount = Math.max(maxCount, run.cluster.getActivePairCount());
        }
        assertThat(response).isCompleted();
        return maxCount;
    }

    private static ScriptedRun startRun() {
        Catalog catalog = FeedRelayTest.createPlan().catalog();
        List<PairDefinition> pairs = new ArrayList<>(catalog.pairs());
        for (int pairId = 2; pairId <= PAIR_COUNT; pairId++) {
            pairs.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, pairId % 3));
        }
        ScriptedRun run = new ScriptedRun(1, TestPlans.createPlan(catalog.withPairs(pairs), "{}"));
        run.world.runFor(5 * SECOND);
        return run;
    }
}
