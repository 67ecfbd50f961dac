package io.beacon.coordinator;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Kills end the first partitions that load a healthy pair. Two further partitions stay ready. */
class KilledRetryTest {
    @Test
    @ExpectedToFail(
            value = "a kill during a load looks like a crash that the pair has caused",
            withExceptions = BrokenPromiseException.class)
    void shouldFindAnOwnerWithinAMinuteAfterFourKills() {
        checkPromise(hasOwnerAfterKills(4), "the pair has no owner after 60 s");
    }

    @Test
    void shouldFindAnOwnerWithinAMinuteAfterThreeKills() {
        assertThat(hasOwnerAfterKills(3)).isTrue();
    }

    private static boolean hasOwnerAfterKills(int killCount) {
        ScriptedCluster cluster = ZoneStandbyTest.startZonedCluster(12);
        Set<ScriptedPartition> killed = new HashSet<>();
        cluster.getLog(1).onApply = partition -> {
            if (killed.size() < killCount && killed.add(partition)) {
                partition.crashProcess();
            }
        };

        cluster.runMillis(60_000);

        assertThat(killed).hasSize(killCount);
        return cluster.getOwnerId(1) >= 0;
    }
}
