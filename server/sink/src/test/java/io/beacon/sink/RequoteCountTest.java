package io.beacon.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.Report;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import io.beacon.protocol.codec.Side;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequoteCountTest {
    private long lastSequence;

    /** Another session's cancel yields an ack and a CANCELLED. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldKeepTheFirstTenCancelledOrders(boolean cancelledByOtherSession) {
        BatchBuffer buffer = new BatchBuffer(false);
        Consumer<Report> listener = buffer.createListener(new Cursor(0, 0, false, 0, 0));
        for (long orderId = 1; orderId <= 12; orderId++) {
            listener.accept(createReport(OutcomeType.ACCEPTED, EntryType.NEW_ORDER, orderId));
            listener.accept(createReport(OutcomeType.ACCEPTED, EntryType.CANCEL, orderId));
            if (cancelledByOtherSession) {
                listener.accept(createReport(OutcomeType.CANCELLED, EntryType.CANCEL, orderId));
            }
        }

        Batch batch = buffer.takeBatch();
        assertThat(batch.orders.values())
                .hasSize(10)
                .allMatch(order -> order.isCancelled() && order.lastOutcome().orderId() <= 10);
        assertThat(batch.cursorsByPairId.get(1).cursor().sequence()).isEqualTo(lastSequence);
    }

    private Report createReport(OutcomeType type, EntryType entryType, long orderId) {
        OutcomeReason reason = type == OutcomeType.CANCELLED ? OutcomeReason.REQUESTED : OutcomeReason.NONE;
        lastSequence++;
        return new Report(
                1,
                0,
                1,
                lastSequence,
                lastSequence,
                1,
                type,
                reason,
                entryType,
                1,
                1,
                0,
                orderId,
                orderId,
                0,
                Side.BUY,
                OrderType.GOOD_TILL_CANCELLED,
                Placement.RESTING,
                100,
                1,
                0,
                0,
                null);
    }
}
