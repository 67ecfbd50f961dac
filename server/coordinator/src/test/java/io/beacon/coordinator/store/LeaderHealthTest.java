package io.beacon.coordinator.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderHealthTest {
    private long nowNanos;
    private long lastZxid;
    private final LeaderHealth health = new LeaderHealth(SECONDS.toNanos(2), 3, () -> nowNanos);

    @Test
    void shouldReportACommittedProposalThatIsNotSyncedLocally() {
        health.recordProposal(1, false);
        health.recordCommit(1);

        nowNanos = SECONDS.toNanos(2);
        assertThat(health.findFault(2)).isNull();
        nowNanos++;
        assertThat(health.findFault(1)).contains("not synced");
    }

    @ParameterizedTest
    @CsvSource({"700, 2, 2, true", "700, 1, 2, false", "700, 2, 1, false", "250, 5, 2, false"})
    void shouldReportSlowCommitsOnlyWithClosedSessionsAndAMajorityOfFollowers(
            long latencyMillis, int closedSessionCount, int followerCount, boolean faultExpected) {
        commitForOneWindow(latencyMillis, closedSessionCount);

        assertThat(health.findFault(followerCount) != null).isEqualTo(faultExpected);
    }

    @Test
    void shouldNotCountTheClosedSessionsOfAnEarlierWindow() {
        commitForOneWindow(1, 5);
        assertThat(health.findFault(2)).isNull();

        commitForOneWindow(700, 1);
        assertThat(health.findFault(2)).isNull();
    }

    private void commitForOneWindow(long latencyMillis, int closedSessionCount) {
        for (int index = 0; index < 5; index++) {
            health.recordProposal(++lastZxid, index < closedSessionCount);
            health.recordLocalSync(lastZxid);
            nowNanos += MILLISECONDS.toNanos(latencyMillis);
            health.recordCommit(lastZxid);
            nowNanos += MILLISECONDS.toNanos(1_000 - latencyMillis);
        }
    }
}
