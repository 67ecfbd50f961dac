package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.SmallPartitionFixture.PAIR_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Member;
import io.beacon.protocol.Records;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** New keys log in while the partition of the session registry is full. */
class RegistryGrowthTest {
    private static final int FIRST_SESSION_ID = 20_000;
    private static final int KEY_COUNT = 2_000;

    private final SmallPartitionFixture fixture = new SmallPartitionFixture();
    private final ScriptedRun run = fixture.run;

    @Test
    @ExpectedToFail(value = "a key's first login cannot be refused", withExceptions = BrokenPromiseException.class)
    void shouldKeepEveryPairWhenNewKeysFillTheRegistry() {
        Member owner = run.cluster.findOwner(1);
        run.waitUntilFinished(run.cluster
                .callAdmin(admin -> admin.migratePair(Records.SESSION_REGISTRY_PAIR_ID, owner.index()))
                .migrationId());
        IntStream.range(1, PAIR_COUNT).forEach(fixture::fillBook);
        fixture.useHalfOfTheReserve();
        assertThat(ownsEveryPair(owner)).isTrue();

        for (int sessionId = FIRST_SESSION_ID; sessionId < FIRST_SESSION_ID + KEY_COUNT; sessionId++) {
            Trader trader =
                    run.simulation.workload.startReservedTrader(new ApiKeys.Identity(sessionId, sessionId, false));
            boolean loggedIn = run.world.runUntil(trader::canSend, TimeUnit.SECONDS.toNanos(2));
            checkPromise(ownsEveryPair(owner), "a pair has lost its owner: sessionId=" + sessionId);
            assertThat(loggedIn).isTrue();
            trader.stopProcess(false);
        }
    }

    private boolean ownsEveryPair(Member owner) {
        return IntStream.rangeClosed(0, PAIR_COUNT).allMatch(pairId -> owner.equals(run.cluster.findOwner(pairId)));
    }
}
