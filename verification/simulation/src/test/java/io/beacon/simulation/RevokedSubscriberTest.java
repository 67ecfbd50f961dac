package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.ClientContext;
import io.beacon.client.ClientSettings;
import io.beacon.client.OutcomeSubscriber;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.CreateKeyRequest;
import io.beacon.coordinator.admin.AdminMessages.CreatedKey;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.OutcomeDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A privileged key reads a pair's outcomes from one feed while the operator revokes it. Times are simulated. */
class RevokedSubscriberTest implements OutcomeSubscriber.Listener {
    private final ScriptedRun run = new ScriptedRun(1, createPlanWithTwoFeeds());
    private final Member feed = run.cluster.catalog.getFeeds(PAIR_ID).get(0);
    private CreatedKey key;
    private long outcomeCount;

    @BeforeEach
    void startSubscriber() {
        key = waitForResult(
                run.cluster.callAdmin(admin -> admin.createKey(new CreateKeyRequest(900, true, false, false))), SECOND);
        run.world.startProcess("subscriber", environment -> new OutcomeSubscriber(
                        new ClientContext(environment, ClientSettings.createDefault()),
                        List.of(feed.getClientAddress()),
                        key.key(),
                        PAIR_ID,
                        1,
                        this)
                .start());
        run.simulation.workload.startSending(200);
        run.world.runFor(SECOND);
        assertThat(outcomeCount).isPositive();
    }

    @Test
    void shouldDeliverNoOutcomeAfterTheRevocationSucceedsWhileTheFeedIsCutOff() {
        List<Member> otherMembers = run.cluster.catalog.members().stream()
                .filter(member -> member.role() != Role.JOURNAL && !member.equals(feed))
                .toList();
        run.injectFault(feed, NodeFault.CUT, 20 * SECOND, otherMembers);

        waitForResult(run.cluster.callAdmin(admin -> admin.revokeKey(key.sessionId())), 4 * SECOND);
        long confirmedCount = outcomeCount;
        run.world.runFor(5 * SECOND);

        assertThat(outcomeCount).isEqualTo(confirmedCount);
    }

    /** That owner keeps confirming its outdated lists to the feed until it is replaced. */
    @Test
    void shouldDeliverNoOutcomeAfterTheRevocationSucceedsWhileTheFeedReachesOnlyTheRegistrysOwner() {
        Member registryOwner = run.cluster.catalog.findMember(Role.PARTITION, 2);
        var unused = run.cluster.callAdmin(admin -> admin.migratePair(Records.SESSION_REGISTRY_PAIR_ID, 2));
        run.world.runFor(2 * SECOND);
        assertThat(run.cluster.findOwner(Records.SESSION_REGISTRY_PAIR_ID)).isEqualTo(registryOwner);
        List<Member> otherMembers = run.cluster.catalog.members().stream()
                .filter(member -> member.role() != Role.JOURNAL && member.role() != Role.GATEWAY)
                .filter(member -> !member.equals(feed) && !member.equals(registryOwner))
                .toList();
        run.injectFault(feed, NodeFault.CUT, 20 * SECOND, otherMembers);
        run.injectFault(registryOwner, NodeFault.CUT, 20 * SECOND, otherMembers);

        waitForResult(run.cluster.callAdmin(admin -> admin.revokeKey(key.sessionId())), 6 * SECOND);
        long confirmedCount = outcomeCount;
        run.world.runFor(5 * SECOND);

        assertThat(outcomeCount).isEqualTo(confirmedCount);
    }

    @Test
    void shouldDeliverNoOutcomeAfterTheRevocationSucceedsIfTheCutOffFeedWasRemoved() {
        List<Member> otherMembers = run.cluster.catalog.members().stream()
                .filter(member -> member.role() != Role.JOURNAL && !member.equals(feed))
                .toList();
        run.injectFault(feed, NodeFault.CUT, 20 * SECOND, otherMembers);
        waitForResult(run.cluster.callAdmin(admin -> admin.removeMember(feed.getName())), SECOND);

        waitForResult(run.cluster.callAdmin(admin -> admin.revokeKey(key.sessionId())), 4 * SECOND);
        long confirmedCount = outcomeCount;
        run.world.runFor(5 * SECOND);

        assertThat(outcomeCount).isEqualTo(confirmedCount);
        // That wait has outlasted the removed feed's last confirmation.
        waitForResult(run.cluster.callAdmin(admin -> admin.revokeKey(key.sessionId())), 300 * MILLISECOND);
    }

    @Test
    void shouldNotWaitForTheFeedsConfirmationToExpireWhileEveryFeedReports() {
        waitForResult(run.cluster.callAdmin(admin -> admin.revokeKey(key.sessionId())), 300 * MILLISECOND);
    }

    @Override
    public void onOutcome(int pairId, int partitionId, long epoch, OutcomeDecoder outcome) {
        outcomeCount++;
    }

    @Override
    public void onProtocolViolation(String description) {
        throw new AssertionError(description);
    }

    @Override
    public void onTerminated(DisconnectReason reason, String text) {}

    private static ClusterPlan createPlanWithTwoFeeds() {
        Member secondFeed = new Member(Role.FEED, 1, "feed-1", ClusterPlan.PORT, false);
        Catalog catalog = ClusterPlan.createFixed().catalog();
        List<Member> members = new ArrayList<>(catalog.members());
        members.add(secondFeed);
        return TestPlans.createPlan(catalog.withMembers(members), "{}");
    }

    private <T> T waitForResult(CompletableFuture<T> result, long timeoutNanos) {
        assertThat(run.world.runUntil(result::isDone, timeoutNanos)).isTrue();
        return result.join();
    }
}
