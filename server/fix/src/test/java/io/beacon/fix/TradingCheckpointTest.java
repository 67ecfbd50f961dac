package io.beacon.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeEncoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import java.util.Base64;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.field.OrdStatus;

class TradingCheckpointTest {
    /** Written by 0.1.0. Order a was replaced by b, order x was cancelled by y, and m was a mass cancel. */
    private static final String VERSION_1_CHECKPOINT = """
            AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAABAAAAAQAAAAAAAAABAAAAAAAAAAEAAAABAAAAYjAA
            AAAAAAAAAAMAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAABAAAAAAAAAAAAAAAAAQAAAAEAAABiAQAAAAAAAAAE
            AAAAAQAAAGEBAAAAAAAAAAEAAAB4AgAAAAAAAAACAAAAAAAAAAEAAAABAAAAeTQAAAAAAAAAAAQAAAAAAAAAAAAAAAAAAAAA
            AAAAAAAAAAAAAAAAAAAAAAABAAAAAAAAAAAAAAAAAQAAAHkCAAAAAAAAAAEAAABtAAAAAAAAAAAAAAAA
            """;

    @ParameterizedTest
    @ValueSource(ints = {10, 10_000})
    void shouldConvertAVersion1Checkpoint(int retainedIdCount) {
        RecordBuffer record = new RecordBuffer();
        record.bytes.putBytes(0, Base64.getMimeDecoder().decode(VERSION_1_CHECKPOINT));
        TradingState state = new TradingState(1, retainedIdCount, 100);
        state.applyRecord(RecordType.TRADING_CHECKPOINT_V1, record);

        OrderTable orders = copyState(state, retainedIdCount).orders;

        assertThat(orders.findById("a"))
                .isNotNull()
                .isSameAs(orders.findById("b"))
                .isSameAs(orders.findOpenOrder(1, 3));
        assertThat(orders.findById("x").clOrdId).isEqualTo("y");
        assertThat(orders.findById("y").status).isEqualTo(OrdStatus.CANCELED);
        assertThat(orders.containsId("m")).isTrue();
        assertThat(orders.containsId("z")).isFalse();
    }

    @Test
    void shouldRetainTheLastIdentifiersAcrossCheckpointsWithoutTheirDetails() {
        TradingState state = new TradingState(1, 10_000, 100);
        for (int index = 0; index < 100_000; index++) {
            state.orders.activateId("id-" + index, null);
            state.orders.retireId("id-" + index);
            if (state.orders.retiredIds.getDiscardableBytes() > 0) {
                state.orders.retiredIds.discardOldestDetails();
            }
            state = index % 777 == 0 ? copyState(state, 10_000) : state;
        }

        for (int index = 90_000; index < 100_000; index++) {
            assertThat(state.orders.containsId("id-" + index)).isTrue();
        }
        assertThat(state.orders.containsId("id-89000")).isFalse();
        assertThat(state.orders.retiredIds.hasForgottenIds()).isTrue();
        FixSettings defaults = FixSettings.createDefault();
        assertThat(state.getHeapBytes()).isLessThan(defaults.maxMemoryBytes() / defaults.maxConnectionCount() / 2);
    }

    @Test
    void shouldKeepTheDigestOfUnstoredOrdersWithoutItsOwnRecord() {
        assertThat(copyStateBeyondTheLimit(Placement.RESTING).unstoredOrders.mayHaveOpenOrder(1))
                .isTrue();
    }

    @Test
    void shouldKeepATradingOrderBeyondTheLimit() {
        assertThat(copyStateBeyondTheLimit(Placement.NONE).orders.findOpenOrder(1, 1))
                .isNotNull();
    }

    /** Release 0.4.0 stored the digest of unstored orders, but not the prices at which they had traded. */
    @ParameterizedTest
    @CsvSource({"true, 2", "false, 1"})
    void shouldInferEarlierFillsOnlyAfterACheckpointWithMixedOrderIds(boolean storesOrderIds, long expectedQuantity) {
        RecordBuffer record = encodeState(copyStateBeyondTheLimit(Placement.RESTING));
        record.recordEnd -= storesOrderIds ? 0 : Integer.BYTES;
        TradingState state = new TradingState(1, 10, 100);
        state.applyRecord(RecordType.TRADING_CHECKPOINT, record);
        UnsafeBuffer fill = new UnsafeBuffer(new byte[Records.OUTCOME_LENGTH]);
        new OutcomeEncoder()
                .wrap(fill, 0)
                .outcomeType(OutcomeType.FILL)
                .placement(Placement.RESTING)
                .orderId(1)
                .price(5)
                .quantity(1)
                .filledQuantity(2)
                .remainingQuantity(1);

        state.applyOutcome(1, new OutcomeDecoder().wrap(fill, 0), 0, new TradingState.Listener() {});

        assertThat(state.orders.findOpenOrder(1, 1).observedQuantity).isEqualTo(expectedQuantity);
    }

    /** Returns the checkpoint's copy of a state that has an order limit of 0 and the ack of another protocol's order. */
    private static TradingState copyStateBeyondTheLimit(Placement placement) {
        TradingState state = new TradingState(1, 10, 0);
        UnsafeBuffer ack = new UnsafeBuffer(new byte[Records.OUTCOME_LENGTH]);
        new OutcomeEncoder()
                .wrap(ack, 0)
                .outcomeType(OutcomeType.ACCEPTED)
                .entryType(EntryType.NEW_ORDER)
                .placement(placement)
                .sequence(1)
                .orderId(1)
                .remainingQuantity(1);
        state.applyOutcome(1, new OutcomeDecoder().wrap(ack, 0), 0, new TradingState.Listener() {});
        return copyState(state, 10);
    }

    /** A current checkpoint starts with the fields of version 2. */
    @Test
    void shouldLimitTheOrdersOfOtherProtocolsInAVersion2Checkpoint() {
        TradingState state = new TradingState(1, 10, 1000);
        for (int number = 1; number <= 1000; number++) {
            Order order = new Order(number, 1, "" + number);
            order.orderId = number;
            state.orders.updateOrder(order);
        }
        state.orders.activateId("1", state.orders.findOpenOrder(1, 1));
        RecordBuffer record = encodeState(state);
        TradingState copy = new TradingState(1, 10, 5);

        copy.applyRecord(RecordType.TRADING_CHECKPOINT_V2, record);

        assertThat(copy.orders.getOpenOrderCount()).isEqualTo(5);
        assertThat(copy.orders.findOpenOrder(1, 1)).isSameAs(copy.orders.findById("1"));
    }

    private static RecordBuffer encodeState(TradingState state) {
        RecordBuffer record = new RecordBuffer();
        StepQueue steps = new StepQueue();
        state.encodeState(record, steps);
        while (steps.tryRunStep()) {}
        record.recordEnd = record.position;
        record.position = 0;
        return record;
    }

    private static TradingState copyState(TradingState state, int retainedIdCount) {
        RecordBuffer record = encodeState(state);
        TradingState copy = new TradingState(1, retainedIdCount, 100);
        copy.applyRecord(RecordType.TRADING_CHECKPOINT, record);
        return copy;
    }
}
