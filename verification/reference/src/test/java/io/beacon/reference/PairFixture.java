package io.beacon.reference;

import io.beacon.protocol.Records;
import io.beacon.protocol.codec.ConfigurationEntryEncoder;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.Placement;
import io.beacon.protocol.codec.Side;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;

/** Applies entries to a reference matcher. Session 12 has the account 1 and the gateway 112, and so on. */
final class PairFixture {
    final ReferenceMatcher matcher = new ReferenceMatcher();
    private final short rulesVersion;
    private long entrySequence;

    PairFixture() {
        this(1);
    }

    PairFixture(int rulesVersion) {
        this.rulesVersion = (short) rulesVersion;
    }

    void configurePair(long maxPrice, int maxAccountOrderCount, int maxRestingOrderCount) {
        applyEntry(EntryType.PAIR_CONFIGURATION, 0, entry -> new ConfigurationEntryEncoder()
                .wrap(entry.buffer(), 0)
                .rulesVersion(rulesVersion)
                .maxPrice(maxPrice)
                .minQuantity(2)
                .maxQuantity(1_000)
                .maxAccountOrderCount(maxAccountOrderCount)
                .maxRestingOrderCount(maxRestingOrderCount));
    }

    List<OutcomeDecoder> applyEntry(EntryType entryType, int sessionId, Consumer<EntryEncoder> setFields) {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]);
        entrySequence++;
        setFields.accept(new EntryEncoder()
                .wrap(buffer, 0)
                .entryType(entryType)
                .sessionId(sessionId)
                .accountId(sessionId / 10)
                .gatewayId(100 + sessionId)
                .requestSequence(entrySequence)
                .timestampNanos(1_000 + entrySequence));
        return matcher.applyEntry(entrySequence, buffer, 0).stream()
                .map(bytes -> new OutcomeDecoder().wrap(new UnsafeBuffer(bytes), 0))
                .toList();
    }

    /** Returns each outcome as "TYPE [REASON] sessionId #clientOrderId quantity@price remaining=N [RESTING]". */
    List<String> describeOutcomes(EntryType entryType, int sessionId, Consumer<EntryEncoder> setFields) {
        return applyEntry(entryType, sessionId, setFields).stream()
                .map(outcome ->
                        outcome.outcomeType() + (outcome.reason() == OutcomeReason.NONE ? "" : " " + outcome.reason())
                                + " " + outcome.sessionId() + " #" + outcome.clientOrderId() + " " + outcome.quantity()
                                + "@" + outcome.price()
                                + " remaining=" + outcome.remainingQuantity()
                                + (outcome.placement() == Placement.RESTING ? " RESTING" : ""))
                .toList();
    }

    List<String> submitOrder(int sessionId, Consumer<EntryEncoder> order) {
        return describeOutcomes(EntryType.NEW_ORDER, sessionId, order);
    }

    OutcomeReason getReason(EntryType entryType, int sessionId, Consumer<EntryEncoder> setFields) {
        return applyEntry(entryType, sessionId, setFields).get(0).reason();
    }

    /** Returns the client order identifiers of the open orders of the session's account. */
    List<Long> listOrders(int sessionId) {
        return applyEntry(EntryType.LIST_ORDERS, sessionId, entry -> {}).stream()
                .skip(1)
                .map(OutcomeDecoder::clientOrderId)
                .toList();
    }

    static Consumer<EntryEncoder> createOrder(long clientOrderId, Side side, long quantity, long price) {
        return entry -> entry.clientOrderId(clientOrderId)
                .side(side)
                .orderType(OrderType.GOOD_TILL_CANCELLED)
                .quantity(quantity)
                .price(price);
    }
}
