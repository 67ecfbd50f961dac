package io.beacon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.ConnectionKind;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The leader's cluster file has moved a member, and a running gateway still has the old file. */
class MovedMemberTest {
    private final SimulatedWorld world = new SimulatedWorld(1);

    @ParameterizedTest
    @EnumSource(names = {"FEED", "PARTITION", "GATEWAY"})
    void shouldUseTheCommittedAddress(Role role) {
        Member moved = new Member(role, 1, "new-host", 1000, false);

        assertThat(runGateway(moved).getCatalog().findMember(role, 1)).isEqualTo(moved);
    }

    @Test
    void shouldSendHeartbeatsToAMovedCoordinator() {
        Member moved = new Member(Role.COORDINATOR, 1, "new-host", 1000, false);
        AtomicInteger frameCount = new AtomicInteger();
        world.startProcess(
                moved.host(),
                environment -> environment.listen(
                        moved.getInternalAddress(),
                        ConnectionKind.INTERNAL,
                        () -> (connection, buffer, offset, length) -> frameCount.incrementAndGet()));

        runGateway(moved);

        assertThat(frameCount).hasPositiveValue();
    }

    private CoordinatorClient runGateway(Member moved) {
        List<Member> members = new ArrayList<>();
        for (Role role : List.of(Role.COORDINATOR, Role.FEED, Role.PARTITION, Role.GATEWAY)) {
            for (int index = 0; index < 2; index++) {
                members.add(new Member(role, index, role.getLabel() + "-" + index, 1000, false));
            }
        }
        Catalog file = new Catalog(0, List.copyOf(members), List.of(), 1, List.of(), List.of());
        members.replaceAll(member -> member.getId().equals(moved.getId()) ? moved : member);
        CatalogFrames committed = new CatalogFrames(new Catalog(2, members, List.of(), 1, List.of(), List.of()));
        Member leader = file.getMembers(Role.COORDINATOR).get(0);
        world.startProcess(
                leader.host(),
                environment -> environment.listen(
                        leader.getInternalAddress(),
                        ConnectionKind.INTERNAL,
                        () -> (connection, buffer, offset, length) -> committed.sendTo(connection)));
        Member gateway = file.getMembers(Role.GATEWAY).get(0);
        CoordinatorClient client = new CoordinatorClient(
                world.startProcess(gateway.host(), environment -> {}).getEnvironment(),
                file,
                gateway,
                1,
                new CoordinatorClient.Listener() {});
        world.runFor(TimeUnit.MILLISECONDS.toNanos(500));
        assertThat(client.getCatalog().version()).isEqualTo(2);
        return client;
    }
}
