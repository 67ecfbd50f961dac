package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.ClientContext;
import io.beacon.client.ClientSettings;
import io.beacon.client.OutcomeSubscriber;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pair is added while a gateway or feed is cut off from a coordinator or a partition. */
class MissedPairTest {
    private static final long PERMANENT_NANOS = 100 * SECOND;
    private static final int ADDED_PAIR_ID = 2;

    private final ScriptedRun run = new ScriptedRun(1);
    private final List<Member> coordinators = run.cluster.catalog.getMembers(Role.COORDINATOR);

    /** After a pause, the login is in the gateway's socket before the gateway has heard of the pair. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldFenceTheAddedPairInALoginWithoutState(boolean paused) {
        Member gateway = run.cluster.getMember(Role.GATEWAY, 1);
        run.injectFault(gateway, NodeFault.CUT, PERMANENT_NANOS, coordinators);
        if (paused) {
            run.cluster.getProcess(gateway).pause();
        }
        Trader first = addPairAndSendCommand();
        long chainEnd = first.session.getCursor(ADDED_PAIR_ID);
        first.stopProcess(false);

        Trader second = startTrader(1);
        run.world.runFor(10 * MILLISECOND);
        run.cluster.getProcess(gateway).resume();
        run.simulation.waitUntil("the login", () -> second.canSend() ? null : "it is pending");

        assertThat(second.session.getCursor(ADDED_PAIR_ID)).isPositive().isEqualTo(chainEnd);
    }

    /** The workload's subscriber fails the test if its subscription ends with a final error. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldNotDenyTheAddedPairOnAFeed(boolean cutFromPartitions) {
        Member feed = run.cluster.getMember(Role.FEED, 0);
        run.injectFault(feed, NodeFault.CUT, PERMANENT_NANOS, coordinators);
        if (cutFromPartitions) {
            run.injectFault(feed, NodeFault.CUT, 6 * SECOND, run.cluster.catalog.getMembers(Role.PARTITION));
        }
        long chainEnd = addPairAndSendCommand().session.getCursor(ADDED_PAIR_ID);

        run.simulation.workload.startSubscriber(ADDED_PAIR_ID);
        run.world.runFor(15 * SECOND);

        assertThat(run.simulation.workload.findLaggingSubscriber(pairId -> chainEnd))
                .isNull();
    }

    @Test
    void shouldNotDenyTheAddedPairOnAFeedThatReachesOnlyAFormerRegistryOwner() {
        Member feed = run.cluster.getMember(Role.FEED, 0);
        List<Member> isolatedMembers = List.of(feed, run.cluster.findOwner(0));
        List<Member> otherMembers = run.cluster.catalog.members().stream()
                .filter(member -> !isolatedMembers.contains(member))
                .toList();
        isolatedMembers.forEach(member -> run.injectFault(member, NodeFault.CUT, PERMANENT_NANOS, otherMembers));
        run.world.runFor(3 * SECOND);
        addPairAndSendCommand();

        List<DisconnectReason> terminationReasons = new ArrayList<>();
        OutcomeSubscriber.Listener listener = new OutcomeSubscriber.Listener() {
            @Override
            public void onOutcome(int pairId, int partitionId, long epoch, OutcomeDecoder outcome) {}

            @Override
            public void onTerminated(DisconnectReason reason, String text) {
                terminationReasons.add(reason);
            }
        };
        run.world.startProcess("added-pair-subscriber", environment -> new OutcomeSubscriber(
                        new ClientContext(environment, ClientSettings.createDefault()),
                        List.of(feed.getClientAddress()),
                        run.simulation.workload.createPrivilegedKey(),
                        ADDED_PAIR_ID,
                        1,
                        listener)
                .start());
        run.world.runFor(15 * SECOND);

        assertThat(terminationReasons).isSubsetOf(DisconnectReason.UNKNOWN_PAIR);
        checkPromise(terminationReasons.isEmpty(), "terminationReasons=" + terminationReasons);
    }

    @Test
    void shouldNotSequenceASupersededLoginsCommandOnAnAddedPair() {
        Trader earlier = startTrader(0);
        earlier.markKeyShared();
        run.simulation.waitUntil("the first login", () -> earlier.canSend() ? null : "it is pending");
        int registryOwnerId = run.cluster
                .callAdmin(admin -> admin.getStatus().findPair(Records.SESSION_REGISTRY_PAIR_ID))
                .ownerPartitionId();
        run.injectFault(
                run.cluster.getMember(Role.GATEWAY, 0),
                NodeFault.CUT,
                PERMANENT_NANOS,
                List.of(run.cluster.getMember(Role.PARTITION, registryOwnerId)));
        Trader later = startTrader(1);
        run.simulation.waitUntil("the second login", () -> later.canSend() ? null : "it is pending");
        int partitionId = registryOwnerId == 0 ? 1 : 0;
        run.cluster.callAdmin(admin -> admin.addPair(new AddPairRequest("ADDED", null, partitionId, null, null)));
        run.world.runFor(500 * MILLISECOND);

        earlier.sendCommand(Trader.Command.createWithoutOrder(ADDED_PAIR_ID, EntryType.LIST_ORDERS, Side.NONE, 0));
        run.world.runFor(500 * MILLISECOND);

        checkPromise(earlier.getAckCount() == 0, "ackCount=" + earlier.getAckCount());
    }

    private Trader addPairAndSendCommand() {
        run.cluster.callAdmin(admin -> admin.addPair(new AddPairRequest("ADDED", null, null, null, null)));
        Trader trader = startTrader(0);
        run.world.runFor(500 * MILLISECOND);
        trader.sendCommand(Trader.Command.createWithoutOrder(ADDED_PAIR_ID, EntryType.LIST_ORDERS, Side.NONE, 0));
        run.simulation.waitUntil("an ack", () -> trader.getAckCount() == 1 ? null : "it is pending");
        return trader;
    }

    private Trader startTrader(int gatewayIndex) {
        return new Trader(
                run.cluster,
                run.simulation.workload.history.createWriter(),
                100 + gatewayIndex,
                new ApiKeys.Identity(100, 100, false),
                false,
                List.of(run.cluster.getMember(Role.GATEWAY, gatewayIndex).getClientAddress()));
    }
}
