package io.beacon.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WarmUpScheduleTest {
    private static final Instant START_TIME = Instant.ofEpochSecond(1_000);

    private final Member tradingPartition = new Member(Role.PARTITION, 0, "host-a", 8000, false);
    private final Member spare = new Member(Role.PARTITION, 1, "host-a", 8010, true);
    private final Member partition = new Member(Role.PARTITION, 2, "host-a", 8020, false);
    private final Member gateway = new Member(Role.GATEWAY, 1, "host-a", 8030, false);
    private final Member remoteGateway = new Member(Role.GATEWAY, 0, "host-b", 8030, false);
    private final List<Member> members = List.of(tradingPartition, spare, partition, remoteGateway, gateway);
    private final Map<Member, Instant> startTimes = new HashMap<>();

    @Test
    void shouldDelayNoMemberWhenAllStartTogether() {
        members.forEach(member -> startTimes.put(member, START_TIME));

        assertThat(members).allMatch(member -> countSteps(member) == 0);
    }

    @Test
    void shouldStaggerTheMembersThatStartBesideATradingOne() {
        members.forEach(member -> startTimes.put(member, START_TIME));
        startTimes.put(tradingPartition, START_TIME.minusSeconds(60));

        assertThat(List.of(gateway, partition, spare)).map(this::countSteps).containsExactly(0, 1, 2);
    }

    @Test
    void shouldNotDelayASingleRestart() {
        members.forEach(member -> startTimes.put(member, START_TIME.minusSeconds(60)));
        startTimes.put(spare, START_TIME);

        assertThat(countSteps(spare)).isZero();
    }

    @Test
    void shouldWaitOneStepForMembersThatDoNotStart() {
        startTimes.put(tradingPartition, START_TIME.minusSeconds(60));
        startTimes.put(spare, START_TIME);

        assertThat(countSteps(spare)).isOne();
    }

    private int countSteps(Member member) {
        WarmUpSchedule schedule =
                new WarmUpSchedule(members, member, other -> Optional.ofNullable(startTimes.get(other)));
        return IntStream.range(0, 10).filter(schedule::isDue).findFirst().orElseThrow();
    }
}
