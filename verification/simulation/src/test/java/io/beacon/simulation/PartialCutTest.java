package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.PingDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** L is the leader, and C1 and C2 follow it. Partition P0 owns the pair, P2 the session registry, and P1 nothing. */
class PartialCutTest {
    private static final Map<Character, Role> ROLES = Map.of('P', Role.PARTITION, 'J', Role.JOURNAL, 'G', Role.GATEWAY);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            L P1 | P0 P2 J1 J2 | false
            L P1 | P0 P2 G0 G1 | false
            L    | P0 P2       | false
            L P0 | G0 G1       | true
            L P0 | J1 J2       | true
            L P0 | C1 C2 P1 P2 | true
            """)
    void shouldTradeWithinThreeSecondsAndKeepTheOwner(String firstSide, String secondSide, boolean takeoverAllowed) {
        for (long seed = 1; seed <= 5; seed++) {
            ScriptedRun run = new ScriptedRun(seed);
            LivenessCheck check = new LivenessCheck(run.simulation);
            run.world.runFor(3 * SECOND);

            long maxWaitNanos = check.verifyLiveness(
                    new LivenessCheck.Faults(parseSide(run, firstSide), parseSide(run, secondSide), List.of()));

            assertThat(maxWaitNanos).isLessThan(3 * SECOND);
            assertThat(check.getFenceCount()).isLessThanOrEqualTo(takeoverAllowed ? Long.MAX_VALUE : 0);
            run.verifyRecovery();
        }
    }

    /** Only the partitions can report which of them the gateway reaches. */
    @Test
    void shouldReplaceAnOwnerThatHearsOnlyFeeds() {
        ScriptedRun run = new ScriptedRun(1);
        LivenessCheck check = new LivenessCheck(run.simulation);
        run.world.runFor(3 * SECOND);

        check.verifyLiveness(
                new LivenessCheck.Faults(parseSide(run, "G0"), parseSide(run, "L C1 C2 P0 P2"), parseSide(run, "G1")));

        assertThat(run.simulation.monitor.getOwnerHost(ScriptedRun.PAIR_ID))
                .isEqualTo(parseSide(run, "P1").get(0).host());
    }

    /** A partition of release 0.4.0 counts each Ping as one of a gateway. */
    @Test
    void shouldSendNoPingFromAFeedToAPartition() {
        ScriptedRun run = new ScriptedRun(1);
        Set<String> senderNames = new TreeSet<>();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == PingDecoder.TEMPLATE_ID
                    && receiver.getHost().getName().equals(run.source.host())) {
                senderNames.add(sender.getHost().getName());
            }
        });

        run.world.runFor(SECOND);

        assertThat(senderNames).contains("gateway-0").noneMatch(name -> name.startsWith(Role.FEED.getLabel()));
    }

    /** The paused replica still accepts connections. */
    @Test
    void shouldNotCountAPausedReplicaInAPreVote() {
        ScriptedRun run = new ScriptedRun(1);
        LivenessCheck check = new LivenessCheck(run.simulation);
        run.injectFault(run.journals.get(2), NodeFault.PAUSE, 60 * SECOND);
        for (Member member : parseSide(run, "L C1 C2 P1")) {
            run.injectFault(member, NodeFault.CUT, 60 * SECOND, parseSide(run, "P0 P2 J1"));
        }

        run.world.runFor(30 * SECOND);

        assertThat(check.getFenceCount()).isZero();
    }

    /** The successor's heartbeat intervals exceed half of heartbeat_timeout_millis, and the coordinators hear no other partition. */
    @Test
    void shouldReplaceAnOwnerIfTheOnlyOtherRunningPartitionIsSlow() {
        ScriptedRun run = new ScriptedRun(1);
        run.cluster.getProcess(run.target).setRoundDelayNanos(220 * MILLISECOND);
        for (Member partition : run.cluster.catalog.getMembers(Role.PARTITION)) {
            if (!partition.equals(run.target)) {
                run.injectFault(partition, NodeFault.PAUSE, 100 * SECOND);
            }
        }

        run.simulation.waitUntil(
                "the takeover",
                () -> run.target.host().equals(run.simulation.monitor.getOwnerHost(ScriptedRun.PAIR_ID))
                        ? null
                        : "the pair has its paused owner");

        run.cluster.getProcess(run.target).setRoundDelayNanos(0);
        run.verifyRecovery();
    }

    @Test
    void shouldOrderTakeoversWhileTheNewLeaderCannotReadTheCatalog() {
        ScriptedRun run = new ScriptedRun(1);
        LivenessCheck check = new LivenessCheck(run.simulation);
        run.injectFault(parseSide(run, "C1").get(0), NodeFault.CUT, 60 * SECOND, parseSide(run, "C2"));

        long maxWaitNanos = check.verifyLiveness(
                new LivenessCheck.Faults(parseSide(run, "C1 C2"), parseSide(run, "J1 J2"), parseSide(run, "L P0")));

        assertThat(maxWaitNanos).isLessThan(3 * SECOND);
    }

    @Test
    void shouldTradeOnAMinorityOfTheGatewaysIfOnlyTheirPartitionReachesAQuorum() {
        ScriptedRun run = startRunWithThreeGateways();
        LivenessCheck check = new LivenessCheck(run.simulation);
        run.injectFault(parseSide(run, "P1").get(0), NodeFault.CUT, 60 * SECOND, parseSide(run, "G0 G1"));
        run.world.runFor(5 * SECOND);

        long maxWaitNanos = check.verifyLiveness(
                new LivenessCheck.Faults(parseSide(run, "J1 J2 P1 G2"), parseSide(run, "P0 P2 G0 G1"), List.of()));

        assertThat(maxWaitNanos).isLessThan(3 * SECOND);
        run.verifyRecovery();
    }

    @ParameterizedTest
    @CsvSource({"L C1, C2 P1 P2 J1 J2", "L C2, C1 P1 P2 J1 J2"})
    void shouldPassTheElectionToTheOnlyCoordinatorThatReachesASuccessor(String isolatedSide, String otherSide) {
        ScriptedRun run = new ScriptedRun(1);
        LivenessCheck check = new LivenessCheck(run.simulation);

        long maxWaitNanos = check.verifyLiveness(new LivenessCheck.Faults(
                parseSide(run, isolatedSide), parseSide(run, otherSide), parseSide(run, "P0")));

        assertThat(maxWaitNanos).isLessThan(3 * SECOND);
    }

    @Test
    void shouldReplaceAnOwnerThatMostGatewaysCannotReach() {
        verifyTakeoverAfterGatewayCut("P0");
    }

    @Test
    void shouldReplaceAnOwnerIfMostGatewaysReachNeitherItNorTheLeader() {
        verifyTakeoverAfterGatewayCut("L P0");
    }

    @Test
    void shouldReplaceAnOwnerIfMostGatewaysReachNeitherItNorAnyCoordinator() {
        verifyTakeoverAfterGatewayCut("L C1 C2 P0");
    }

    @Test
    void shouldReplaceAnOwnerIfTheLeaderReachesNeitherMostGatewaysNorTheirPartition() {
        ScriptedRun run = startRunWithThreeGateways();
        run.world.runFor(3 * SECOND);
        List<Member> majoritySide = parseSide(run, "P1 G1 G2");
        for (Member member : parseSide(run, "L P0 P2 G0")) {
            run.injectFault(member, NodeFault.CUT, 60 * SECOND, majoritySide);
        }

        run.world.runFor(3 * SECOND);

        assertThat(run.simulation.monitor.getOwnerHost(ScriptedRun.PAIR_ID)).isEqualTo(run.target.host());
    }

    @Test
    void shouldReplaceAnOwnerIfTheCutResetsTheLeadersConnections() {
        ScriptedRun run = startRunWithThreeGateways();
        run.world.runFor(3 * SECOND);
        List<Member> majoritySide = parseSide(run, "P1 G1 G2");
        for (Member member : parseSide(run, "L P0 P2 G0")) {
            majoritySide.forEach(peer -> run.world.getNetwork().resetConnections(member.host(), peer.host(), 1));
            run.injectFault(member, NodeFault.CUT, 60 * SECOND, majoritySide);
        }

        run.world.runFor(3 * SECOND);

        assertThat(run.simulation.monitor.getOwnerHost(ScriptedRun.PAIR_ID)).isEqualTo(run.target.host());
    }

    @ParameterizedTest
    @ValueSource(strings = {"P1 G1 G2", "C2 P1 G1 G2"})
    void shouldKeepTheMajoritysOwnerIfACutOffCoordinatorIsElectedAgain(String majorityNames) {
        ScriptedRun run = startRunWithThreeGateways();
        run.world.runFor(3 * SECOND);
        List<Member> majoritySide = parseSide(run, majorityNames);
        for (Member member : parseSide(run, "L C1 P0 P2 G0")) {
            run.injectFault(member, NodeFault.CUT, 90 * SECOND, majoritySide);
        }
        run.world.runFor(10 * SECOND);
        assertThat(run.simulation.monitor.getOwnerHost(ScriptedRun.PAIR_ID)).isEqualTo(run.target.host());

        run.injectFault(run.cluster.findLeader(), NodeFault.PAUSE, 5 * SECOND);
        run.world.runFor(30 * SECOND);

        String ownerHost = run.simulation.monitor.getOwnerHost(ScriptedRun.PAIR_ID);
        checkPromise(run.target.host().equals(ownerHost), "ownerHost=" + ownerHost);
    }

    @Test
    void shouldStopChangingTheLeaderWhileMostGatewaysAndAPartitionAreUnreachable() {
        ScriptedRun run = startRunWithThreeGateways();
        run.world.runFor(3 * SECOND);
        parseSide(run, "P1 G1 G2").forEach(member -> run.injectFault(member, NodeFault.CUT, 60 * SECOND));
        run.world.runFor(6 * SECOND);
        Member leader = run.cluster.findLeader();

        for (int elapsedSeconds = 0; elapsedSeconds < 40; elapsedSeconds++) {
            run.world.runFor(SECOND);
            assertThat(run.cluster.findLeader()).isNotNull().isEqualTo(leader);
        }
    }

    @Test
    void shouldStopChangingTheLeaderWhileACutDividesTheCoordinatorsAndTheGateways() {
        ScriptedRun run = startRunWithThreeGateways();
        run.world.runFor(3 * SECOND);
        List<Member> otherSide = parseSide(run, "C2 P1 G1");
        parseSide(run, "L C1 P0 P2 G0")
                .forEach(member -> run.injectFault(member, NodeFault.CUT, 60 * SECOND, otherSide));
        run.injectFault(parseSide(run, "G2").get(0), NodeFault.PAUSE, 60 * SECOND);
        run.world.runFor(6 * SECOND);
        Member leader = run.cluster.findLeader();
        assertThat(leader).isNotNull();

        checkPromise(
                !run.world.runUntil(() -> !leader.equals(run.cluster.findLeader()), 40 * SECOND),
                "the leader has resigned: coordinator=" + leader.getName());
    }

    @Test
    void shouldPassTheElectionAcrossACutOnlyOnceTheOtherSideHearsMostGateways() {
        ScriptedRun run = startRunWithThreeGateways();
        run.world.runFor(3 * SECOND);
        LivenessCheck check = new LivenessCheck(run.simulation);
        List<Member> otherSide = parseSide(run, "C2 P1 G1 G2");
        run.injectFault(parseSide(run, "G2").get(0), NodeFault.PAUSE, 10 * SECOND);
        parseSide(run, "L C1 P0 P2 G0")
                .forEach(member -> run.injectFault(member, NodeFault.CUT, 60 * SECOND, otherSide));

        run.world.runFor(10 * SECOND);
        assertThat(check.getFenceCount()).isZero();

        run.world.runFor(6 * SECOND);
        assertThat(run.simulation.monitor.getOwnerHost(ScriptedRun.PAIR_ID)).isEqualTo(run.target.host());
    }

    @Test
    void shouldKeepTheLeaderWhileACoordinatorAPartitionAndMostGatewaysAreDown() {
        ScriptedRun run = startRunWithThreeGateways();
        run.world.runFor(3 * SECOND);
        parseSide(run, "C1 P1 G1 G2").forEach(member -> run.injectFault(member, NodeFault.KILL, 60 * SECOND));
        run.world.runFor(3 * SECOND); // The store keeps the killed coordinator's session for 1.5 s.
        Member leader = run.cluster.findLeader();
        assertThat(leader).isNotNull();

        assertThat(run.world.runUntil(() -> !leader.equals(run.cluster.findLeader()), 40 * SECOND))
                .isFalse();
    }

    @ParameterizedTest
    @EnumSource(names = {"KILL", "PAUSE", "POWER_LOSS"})
    void shouldKeepOwnersWhileGatewaysThatMissTheLeaderStopAndReturn(NodeFault fault) {
        ScriptedRun run = startRunWithThreeGateways();
        LivenessCheck check = new LivenessCheck(run.simulation);
        List<Member> gateways = parseSide(run, "G0 G1");
        run.injectFault(run.cluster.findLeader(), NodeFault.CUT, 60 * SECOND, gateways);
        run.world.runFor(5 * SECOND);

        gateways.forEach(gateway -> run.injectFault(gateway, fault, 4 * SECOND));
        run.world.runFor(10 * SECOND);

        assertThat(check.getFenceCount()).isZero();
    }

    private static void verifyTakeoverAfterGatewayCut(String unreachableSide) {
        ScriptedRun run = startRunWithThreeGateways();
        run.world.runFor(3 * SECOND);
        for (Member gateway : parseSide(run, "G0 G1")) {
            run.injectFault(gateway, NodeFault.CUT, 60 * SECOND, parseSide(run, unreachableSide));
        }

        run.world.runFor(3 * SECOND / 2);
        assertThat(run.cluster.findOwner(ScriptedRun.PAIR_ID)).isNotEqualTo(run.source);
        run.world.runFor(30 * SECOND);

        Member owner = run.cluster.findOwner(ScriptedRun.PAIR_ID);
        assertThat(owner).isNotNull();
        checkPromise(!run.source.equals(owner), "no takeover: owner=" + run.source.getName());
    }

    private static ScriptedRun startRunWithThreeGateways() {
        Catalog catalog = ClusterPlan.createFixed().catalog();
        List<Member> members = new ArrayList<>(catalog.members());
        members.add(new Member(Role.GATEWAY, 2, "gateway-2", ClusterPlan.PORT, false));
        return new ScriptedRun(1, TestPlans.createPlan(catalog.withMembers(members), "{}"));
    }

    private static List<Member> parseSide(ScriptedRun run, String names) {
        Member leader = run.cluster.findLeader();
        return Stream.of(names.split(" "))
                .map(name -> {
                    int index = name.equals("L") ? 0 : Integer.parseInt(name.substring(1));
                    Role role = ROLES.get(name.charAt(0));
                    return role == null
                            ? run.cluster.getMember(Role.COORDINATOR, (leader.index() + index) % 3)
                            : run.cluster.getMember(role, index);
                })
                .toList();
    }
}
