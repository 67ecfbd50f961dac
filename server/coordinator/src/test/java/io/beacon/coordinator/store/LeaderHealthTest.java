package io.beacon.coordinator.store;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class LeaderHealthTest {
    private long nowNanos;
    private long lastZxid;
    private final AtomicBoolean resignedForSlowLinks = new AtomicBoolean();
    private LeaderHealth health = startTerm();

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

    /** A follower's sync that waits for the previous one takes up to twice as long as the leader's. */
    @ParameterizedTest
    @CsvSource({"200, 400, false", "300, 300, false", "800, 1600, false", "400, 300, false", "200, 1000, true"})
    void shouldNotReportCommitsThatEquallySlowDisksExplain(long syncMillis, long commitMillis, boolean faultExpected) {
        for (int index = 0; index < 5; index++) {
            long proposalNanos = nowNanos;
            health.recordProposal(++lastZxid, true);
            for (long elapsedMillis = 0; elapsedMillis <= 2_000; elapsedMillis += 100) {
                nowNanos = proposalNanos + MILLISECONDS.toNanos(elapsedMillis);
                if (elapsedMillis == syncMillis) {
                    health.recordLocalSync(lastZxid);
                }
                if (elapsedMillis == commitMillis) {
                    health.recordCommit(lastZxid);
                }
            }
        }

        assertThat(health.findFault(2) != null).isEqualTo(faultExpected);
    }

    @Test
    void shouldReportSlowLinksAgainOnlyAfterAWindowOfFastCommits() {
        commitForOneWindow(700, 3);
        assertThat(health.findFault(2)).isNotNull();

        health = startTerm();
        nowNanos += SECONDS.toNanos(5);
        assertThat(health.findFault(2)).isNull();
        for (int index = 0; index < 3; index++) {
            commitForOneWindow(700, 3);
            assertThat(health.findFault(2)).isNull();
        }

        commitForOneWindow(1, 0);
        assertThat(health.findFault(2)).isNull();
        commitForOneWindow(700, 3);
        assertThat(health.findFault(2)).isNotNull();
    }

    @Test
    @ExpectedToFail(
            value = "a leader cannot tell its own slow links from slow links between all members",
            withExceptions = BrokenPromiseException.class)
    void shouldReportSlowLinksAfterALaterElection() {
        commitForOneWindow(700, 3);
        assertThat(health.findFault(2)).isNotNull();

        nowNanos += HOURS.toNanos(1);
        health = startTerm();
        commitForOneWindow(700, 3);

        checkPromise(health.findFault(2) != null, "the leader does not resign after its successor has led for 1 h");
    }

    private LeaderHealth startTerm() {
        return new LeaderHealth(SECONDS.toNanos(2), 3, resignedForSlowLinks, () -> nowNanos);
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
