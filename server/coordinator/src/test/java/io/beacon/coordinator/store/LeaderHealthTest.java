package io.beacon.coordinator.store;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.simulatedruntime.BrokenPromiseException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class LeaderHealthTest {
    private long nowNanos;
    private long lastZxid;
    private boolean linksImpaired;
    private final LeaderHealth.Resignation lastResignation = new LeaderHealth.Resignation();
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
        commitWithSlowSyncs(syncMillis, commitMillis);

        assertThat(health.findFault(2) != null).isEqualTo(faultExpected);
    }

    @ParameterizedTest
    @CsvSource({"300, 700", "700, 700", "900, 700"})
    void shouldReportSlowLinksOfALeaderWithASlowDiskOnce(long syncMillis, long commitMillis) {
        linksImpaired = true;
        commitWithSlowSyncs(syncMillis, commitMillis);
        assertThat(health.findFault(2)).isNotNull();

        health = startTerm();
        for (int index = 0; index < 3; index++) {
            commitWithSlowSyncs(syncMillis, commitMillis);
            assertThat(health.findFault(2)).isNull();
        }
    }

    /** Packet loss delays a minority of the commits. A follower that has left during the window may have failed. */
    @ParameterizedTest
    @CsvSource({"true, 2, 2, true", "false, 2, 2, false", "true, 1, 2, false", "true, 2, 1, false"})
    void shouldReportPacketLossOnlyWithClosedSessionsAndAMajorityOfFollowers(
            boolean hasPacketLoss, int closedSessionCount, int lastFollowerCount, boolean faultExpected) {
        linksImpaired = hasPacketLoss;
        assertThat(health.findFault(2)).isNull();
        commitWithOneRetransmission(closedSessionCount);

        assertThat(health.findFault(lastFollowerCount) != null).isEqualTo(faultExpected);
    }

    @Test
    void shouldNotReportImpairedLinksWithoutASlowCommit() {
        linksImpaired = true;
        commitForOneWindow(1, 2);

        assertThat(health.findFault(2)).isNull();
    }

    @Test
    @ExpectedToFail(
            value = "a leader measures only its own links, which are as impaired as those between its followers",
            withExceptions = BrokenPromiseException.class)
    void shouldNotReportPacketLossBetweenAllMembers() {
        linksImpaired = true;
        commitWithOneRetransmission(2);

        checkPromise(health.findFault(2) == null, "the leader resigns although no member has better links");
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
    void shouldReportSlowLinksAfterALaterElection() {
        commitForOneWindow(700, 3);
        assertThat(health.findFault(2)).isNotNull();

        nowNanos += HOURS.toNanos(1);
        health = startTerm();
        commitForOneWindow(700, 3);

        assertThat(health.findFault(2)).isNotNull();
    }

    @Test
    void shouldNotContinueASeriesOfResignationsDuringALongTerm() {
        commitForOneWindow(700, 3);
        assertThat(health.findFault(2)).isNotNull();

        nowNanos += SECONDS.toNanos(60);
        health = startTerm();
        for (int index = 0; index < 100; index++) {
            commitForOneWindow(700, 3);
            assertThat(health.findFault(2)).isNull();
        }
    }

    @Test
    @ExpectedToFail(
            value = "a leader cannot tell its own slow links from slow links between all members",
            withExceptions = BrokenPromiseException.class)
    void shouldReportSlowLinksAfterItsSuccessorRestarts() {
        commitForOneWindow(700, 3);
        assertThat(health.findFault(2)).isNotNull();

        nowNanos += SECONDS.toNanos(60);
        health = startTerm();
        commitForOneWindow(700, 3);

        checkPromise(health.findFault(2) != null, "the leader does not resign after its successor has led for 60 s");
    }

    @Test
    @ExpectedToFail(
            value = "only a complete window of one term leads to a resignation",
            withExceptions = BrokenPromiseException.class)
    void shouldReportPacketLossThatEndsEachTermEarly() {
        linksImpaired = true;
        boolean hasFault = false;
        for (int termIndex = 0; termIndex < 10; termIndex++) {
            health = startTerm();
            for (int index = 0; index < 4; index++) {
                health.recordProposal(++lastZxid, true);
                health.recordLocalSync(lastZxid);
                nowNanos += SECONDS.toNanos(1);
                health.recordCommit(lastZxid);
                hasFault |= health.findFault(2) != null;
            }
        }

        checkPromise(hasFault, "the member does not resign in 10 terms of 4 s with packet loss");
    }

    private LeaderHealth startTerm() {
        return new LeaderHealth(SECONDS.toNanos(2), 3, lastResignation, () -> linksImpaired, () -> nowNanos);
    }

    private void commitWithSlowSyncs(long syncMillis, long commitMillis) {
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
    }

    private void commitWithOneRetransmission(int closedSessionCount) {
        health.recordProposal(++lastZxid, false);
        health.recordLocalSync(lastZxid);
        nowNanos += MILLISECONDS.toNanos(700);
        health.recordCommit(lastZxid);
        commitForOneWindow(1, closedSessionCount);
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
