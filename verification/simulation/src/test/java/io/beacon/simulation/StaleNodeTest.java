package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.ClientContext;
import io.beacon.client.ClientSettings;
import io.beacon.client.OutcomeSubscriber;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.routing.PairSubscription;
import io.beacon.routing.PartitionLinks;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway or feed that has missed something does not act as if it had not. All times are simulated. */
class StaleNodeTest {
    private static final long PERMANENT_NANOS = 100 * SECOND;
    private static final int PRIVILEGED_SESSION_ID = 999;

    private final ScriptedRun run = new ScriptedRun(1);
    private final Member feed = run.cluster.getMember(Role.FEED, 0);
    private final List<Member> coordinators = run.cluster.catalog.getMembers(Role.COORDINATOR);
    private final StreamRecorder stream = new StreamRecorder();
    private int cursorAdvanceCount;

    @Test
    void shouldKeepSubscriberOfIdlePair() {
        startSubscriber();
        run.world.runFor(10 * SECOND);

        assertThat(stream.outcomes).isNotEmpty();
        assertThat(stream.lossCauses).isEmpty();
    }

    /** In the second case the feed still hears an owner, which has been replaced without knowing it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldDisconnectSubscriberOfFeedThatHearsNoCurrentOwner(boolean withOwner) {
        startSubscriber();
        run.world.runFor(SECOND);
        List<Member> isolated = withOwner ? List.of(feed, run.source) : List.of(feed);
        List<Member> others = new ArrayList<>(run.cluster.catalog.members());
        others.removeAll(isolated);
        isolated.forEach(member -> run.injectFault(member, NodeFault.CUT, PERMANENT_NANOS, others));

        run.world.runFor(4 * SECOND);

        assertThat(stream.lossCauses).anyMatch(cause -> cause.contains("may be stale"));
        run.verifyRecovery();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldEnforceRevocationOnFeedThatReachesNoCoordinator(boolean restarts) {
        run.injectFault(feed, NodeFault.CUT, PERMANENT_NANOS, coordinators);
        if (restarts) {
            run.injectFault(feed, NodeFault.KILL, SECOND);
            run.injectFault(feed, NodeFault.CUT, 2 * SECOND, run.cluster.catalog.getMembers(Role.PARTITION));
        }
        run.cluster.callAdmin(admin -> admin.revokeKey(PRIVILEGED_SESSION_ID));
        run.world.runFor(500 * MILLISECOND);

        startSubscriber();
        run.world.runFor(5 * SECOND);

        assertThat(stream.outcomes).isEmpty();
        assertThat(stream.terminations).containsExactly(DisconnectReason.KEY_REVOKED);
    }

    @Test
    void shouldRefuseDisabledAccountOnGatewayThatReachesNoCoordinator() {
        for (Member gateway : run.cluster.catalog.getMembers(Role.GATEWAY)) {
            run.injectFault(gateway, NodeFault.CUT, PERMANENT_NANOS, coordinators);
        }
        run.cluster.callAdmin(admin -> admin.setAccountDisabled(run.trader.identity.accountId(), true));
        run.world.runFor(3 * SECOND);
        long refusalCount = run.trader.getRefusalCount();

        run.sendOrders(1);
        run.world.runFor(SECOND);

        assertThat(run.trader.getRefusalCount()).isEqualTo(refusalCount + 1);
    }

    @Test
    void shouldCancelOnDisconnectWhenRestartedShardRepeatsItsIdentifier() {
        assertCancellationAfterShardRestart(2 * SECOND);

        assertThat(cursorAdvanceCount).isZero();
    }

    /** A shard also subscribes without a cursor after it has skipped a gap or lost its cursor, and has dropped its SESSION_END entries. */
    @Test
    void shouldCancelOnDisconnectWithoutATimeoutWhenAShardSubscribesWithoutACursor() {
        assertCancellationAfterShardRestart(200 * MILLISECOND);
    }

    /** The replaced owner lacks the predecessor's login, and its route reaches the restarted shard first. */
    @Test
    void shouldCancelOnDisconnectWhenShardWithRepeatedIdentifierFirstReachesReplacedOwner() {
        List<Member> others = new ArrayList<>(run.cluster.catalog.members());
        others.remove(run.source);
        run.injectFault(run.source, NodeFault.CUT, PERMANENT_NANOS, others);
        run.world.runFor(3 * SECOND);
        run.world.startProcess("restarted-shard", environment -> {}).kill();
        others.forEach(
                member -> run.world.getNetwork().setLinkDelayNanos("restarted-shard", member.host(), 20 * MILLISECOND));
        assertCancellationAfterShardRestart(2 * SECOND);
    }

    private void assertCancellationAfterShardRestart(long maxDelayNanos) {
        Member gateway = run.cluster.getMember(Role.GATEWAY, 0);
        Trader trader = new Trader(
                run.cluster,
                run.simulation.workload.history.createWriter(),
                100,
                new ApiKeys.Identity(100, 100, false),
                true,
                List.of(gateway.getClientAddress()));
        run.world.runFor(100 * MILLISECOND);
        trader.sendCommand(ScriptedRun.createRestingOrder(1));
        startSubscriber();
        run.world.runFor(SECOND);
        int gatewayId = stream.lastGatewayId;
        trader.stopProcess(true);
        run.injectFault(gateway, NodeFault.POWER_LOSS, PERMANENT_NANOS);
        AtomicInteger batchCount = new AtomicInteger();

        AtomicReference<PairSubscription> subscription = new AtomicReference<>();
        run.world.startProcess(
                "restarted-shard",
                environment -> subscription.set(new PartitionLinks(environment, run.cluster.catalog, gatewayId)
                        .subscribe(PAIR_ID, Records.NEWEST_CURSOR, new PairSubscription.Listener() {
                            @Override
                            public void onOutcomes(
                                    int partitionId, long epoch, DirectBuffer buffer, int offset, int count) {
                                batchCount.incrementAndGet();
                            }

                            @Override
                            public void onCursorNotRetained(long firstRetainedSequence) {
                                cursorAdvanceCount++;
                                subscription.get().advanceCursor(firstRetainedSequence - 1);
                            }
                        })));
        run.world.runFor(maxDelayNanos);

        assertThat(batchCount).hasPositiveValue();
        BrokenPromiseException.checkPromise(
                stream.outcomes.contains("CANCELLED DISCONNECTED sessionId=100"), "outcomes=" + stream.outcomes);
    }

    private void startSubscriber() {
        run.world.startProcess("reader", environment -> new OutcomeSubscriber(
                        new ClientContext(environment, ClientSettings.createDefault()),
                        List.of(feed.getClientAddress()),
                        run.simulation.workload.createPrivilegedKey(),
                        PAIR_ID,
                        1,
                        stream)
                .start());
    }

    private static final class StreamRecorder implements OutcomeSubscriber.Listener {
        final List<String> outcomes = new ArrayList<>();
        final List<String> lossCauses = new ArrayList<>();
        final List<DisconnectReason> terminations = new ArrayList<>();
        int lastGatewayId;

        @Override
        public void onOutcome(int pairId, int partitionId, long epoch, OutcomeDecoder outcome) {
            outcomes.add(outcome.outcomeType() + " " + outcome.reason() + " sessionId=" + outcome.sessionId());
            lastGatewayId = outcome.gatewayId();
        }

        @Override
        public void onConnectionLost(String cause) {
            lossCauses.add(cause);
        }

        @Override
        public void onTerminated(DisconnectReason reason, String text) {
            terminations.add(reason);
        }
    }
}
