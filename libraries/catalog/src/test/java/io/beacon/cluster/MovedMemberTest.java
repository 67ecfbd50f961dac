package io.beacon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.NodeHeartbeatDecoder;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The leader's cluster file has moved a member, and another node still has the old file. */
class MovedMemberTest {
    private static final Member MOVED_COORDINATOR = new Member(Role.COORDINATOR, 1, "new-host", 1000, false);

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final Catalog file = createFileCatalog();

    @ParameterizedTest
    @EnumSource(names = {"FEED", "PARTITION", "GATEWAY"})
    void shouldUseTheCommittedAddress(Role role) {
        Member moved = new Member(role, 1, "new-host", 1000, false);

        assertThat(runGateway(moved).getCatalog().findMember(role, 1)).isEqualTo(moved);
    }

    @Test
    void shouldSendHeartbeatsToAMovedCoordinator() {
        AtomicInteger heartbeatCount = countFramesAtMovedCoordinator(NodeHeartbeatDecoder.TEMPLATE_ID);

        runGateway(MOVED_COORDINATOR);

        assertThat(heartbeatCount).hasPositiveValue();
    }

    private static Catalog createFileCatalog() {
        List<Member> members = new ArrayList<>();
        for (Role role : List.of(Role.COORDINATOR, Role.FEED, Role.PARTITION, Role.GATEWAY)) {
            for (int index = 0; index < 2; index++) {
                members.add(new Member(role, index, role.getLabel() + "-" + index, 1000, false));
            }
        }
        return new Catalog(0, members, List.of(), 1, List.of(), List.of());
    }

    private AtomicInteger countFramesAtMovedCoordinator(int templateId) {
        AtomicInteger frameCount = new AtomicInteger();
        world.startProcess(
                MOVED_COORDINATOR.host(),
                environment -> environment.listen(
                        MOVED_COORDINATOR.getInternalAddress(),
                        ConnectionKind.INTERNAL,
                        () -> (connection, buffer, offset, length) -> {
                            if (Messages.getTemplateId(buffer, offset) == templateId) {
                                frameCount.incrementAndGet();
                            }
                        }));
        return frameCount;
    }

    /** The leader sends the committed catalog in response to each frame. */
    private void startLeader(Member moved) {
        List<Member> members = new ArrayList<>(file.members());
        members.replaceAll(member -> member.getId().equals(moved.getId()) ? moved : member);
        Catalog committed = new Catalog(2, members, List.of(), 1, List.of(), List.of());
        CatalogFrames frames = new CatalogFrames(committed);
        Member leader = file.getMembers(Role.COORDINATOR).get(0);
        world.startProcess(
                leader.host(),
                environment -> environment.listen(
                        leader.getInternalAddress(),
                        ConnectionKind.INTERNAL,
                        () -> (connection, buffer, offset, length) -> frames.sendTo(connection)));
    }

    private Environment startProcess(Member member) {
        return world.startProcess(member.host(), environment -> {}).getEnvironment();
    }

    private CoordinatorClient runGateway(Member moved) {
        startLeader(moved);
        Member gateway = file.getMembers(Role.GATEWAY).get(0);
        return runClient(startProcess(gateway), file, gateway);
    }

    private CoordinatorClient runClient(Environment environment, Catalog initialCatalog, Member self) {
        CoordinatorClient client =
                new CoordinatorClient(environment, initialCatalog, self, 1, new CoordinatorClient.Listener() {});
        world.runFor(TimeUnit.MILLISECONDS.toNanos(500));
        assertThat(client.getCatalog().version()).isEqualTo(2);
        return client;
    }
}
