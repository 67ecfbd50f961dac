package io.beacon.coordinator.policy;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.coordinator.policy.MoveBudget.Priority;
import org.junit.jupiter.api.Test;

class MoveBudgetTest {
    private long nowNanos;
    private final MoveBudget budget = new MoveBudget(() -> nowNanos, () -> 6);

    @Test
    void shouldLeaveAShareToEachHigherPriority() {
        assertThat(acquireAllMoves(Priority.REBALANCE)).isEqualTo(6);
        assertThat(acquireAllMoves(Priority.RELIEF)).isEqualTo(6);
        assertThat(acquireAllMoves(Priority.SURGE)).isEqualTo(6);
    }

    @Test
    void shouldRefillInTwoMinutesUpToTheCapacity() {
        assertThat(acquireAllMoves(Priority.SURGE)).isEqualTo(18);
        nowNanos += SECONDS.toNanos(60);
        assertThat(acquireAllMoves(Priority.SURGE)).isEqualTo(9);
        nowNanos += SECONDS.toNanos(3_600);
        assertThat(acquireAllMoves(Priority.SURGE)).isEqualTo(18);
    }

    @Test
    void shouldRefundOnlyMovesThatWereSpent() {
        budget.refundMove();
        assertThat(acquireAllMoves(Priority.RELIEF)).isEqualTo(12);
        budget.refundMove();
        assertThat(acquireAllMoves(Priority.RELIEF)).isEqualTo(1);
    }

    private int acquireAllMoves(Priority priority) {
        int moveCount = 0;
        while (budget.tryAcquireMove(priority)) {
            moveCount++;
        }
        return moveCount;
    }
}
