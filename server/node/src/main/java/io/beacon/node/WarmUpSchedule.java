package io.beacon.node;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Staggers the warm-ups of members that start together on a machine whose other members already trade. Each warm-up uses
 * about three cores, so several at once would delay those members. See journal/zone-return.md.
 */
final class WarmUpSchedule {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUpSchedule.class);

    /** A process that started this much earlier belongs to an earlier start. */
    private static final Duration MIN_START_INTERVAL = Duration.ofSeconds(15);

    private static final int MAX_STEP_COUNT = 4;

    private final Member self;
    private final Instant selfStartTime;
    private final Function<Member, Optional<Instant>> findStartTime;

    /** The members of this machine that have a warm-up, in the order of their turns. */
    private final List<Member> members;

    /** findStartTime returns the start of a member's running process. */
    WarmUpSchedule(List<Member> allMembers, Member self, Function<Member, Optional<Instant>> findStartTime) {
        this.self = self;
        this.findStartTime = findStartTime;
        selfStartTime = findStartTime.apply(self).orElseGet(Instant::now);
        members = allMembers.stream()
                .filter(member -> member.host().equals(self.host())
                        && (member.role() == Role.GATEWAY || member.role() == Role.PARTITION))
                .sorted(Comparator.comparing((Member member) -> member.role() != Role.GATEWAY)
                        .thenComparing(Member::spare)
                        .thenComparingInt(Member::index))
                .toList();
    }

    /** Sleeps for half of warmUpMillis in each step, so that two warm-ups overlap. */
    static void awaitTurn(ClusterFile file, Member self, long warmUpMillis) {
        WarmUpSchedule schedule = new WarmUpSchedule(
                file.getCatalog().members(), self, member -> PidFile.findProcess(file.getDataDirectory(member))
                        .flatMap(process -> process.info().startInstant()));
        try {
            for (int stepCount = 0; warmUpMillis > 0 && !schedule.isDue(stepCount); stepCount++) {
                LOG.info("waiting for the warm-up of another member: delayMillis={}", warmUpMillis / 2);
                Thread.sleep(warmUpMillis / 2);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** A member without a process counts only before the first step, because it may be about to record one. */
    boolean isDue(int stepCount) {
        if (stepCount >= MAX_STEP_COUNT
                || members.stream().map(findStartTime).flatMap(Optional::stream).noneMatch(this::isEarlierStart)) {
            return true;
        }
        long precedingCount = members.stream()
                .takeWhile(member -> !member.equals(self))
                .filter(member -> findStartTime
                        .apply(member)
                        .map(startTime -> !isEarlierStart(startTime))
                        .orElse(stepCount == 0))
                .count();
        return stepCount >= precedingCount;
    }

    private boolean isEarlierStart(Instant startTime) {
        return startTime.isBefore(selfStartTime.minus(MIN_START_INTERVAL));
    }
}
