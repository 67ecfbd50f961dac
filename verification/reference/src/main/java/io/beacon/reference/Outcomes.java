package io.beacon.reference;

import io.beacon.protocol.Records;
import io.beacon.protocol.codec.OutcomeDecoder;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.StringJoiner;
import org.agrona.DirectBuffer;

/** Compares and describes outcome records. */
public final class Outcomes {
    private Outcomes() {}

    public static boolean areEqual(DirectBuffer first, int firstOffset, DirectBuffer second, int secondOffset) {
        int lastWordIndex = Records.OUTCOME_LENGTH - Long.BYTES;
        long difference = first.getLong(firstOffset + lastWordIndex) ^ second.getLong(secondOffset + lastWordIndex);
        for (int index = 0; index < lastWordIndex; index += Long.BYTES) {
            difference |= first.getLong(firstOffset + index) ^ second.getLong(secondOffset + index);
        }
        return difference == 0;
    }

    /** Returns each field that differs, as in "price: expected=7, actual=8", or an empty string. */
    public static String describeDifference(
            DirectBuffer expected, int expectedOffset, DirectBuffer actual, int actualOffset) {
        return describeDifference(getFields(expected, expectedOffset), getFields(actual, actualOffset));
    }

    /** Compares the fields that expectedFields has. */
    public static String describeDifference(Map<String, Object> expectedFields, Map<String, Object> actualFields) {
        StringJoiner text = new StringJoiner("; ");
        expectedFields.forEach((name, expectedValue) -> {
            if (!expectedValue.equals(actualFields.get(name))) {
                text.add(name + ": expected=" + expectedValue + ", actual=" + actualFields.get(name));
            }
        });
        return text.toString();
    }

    /** Returns all fields in schema order. */
    public static Map<String, Object> getFields(DirectBuffer buffer, int offset) {
        OutcomeDecoder outcome = new OutcomeDecoder().wrap(buffer, offset);
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("entryType", formatEnum(outcome.entryType(), outcome.entryTypeRaw()));
        fields.put("side", formatEnum(outcome.side(), outcome.sideRaw()));
        fields.put("orderType", formatEnum(outcome.orderType(), outcome.orderTypeRaw()));
        fields.put("selfTradePrevention", formatEnum(outcome.selfTradePrevention(), outcome.selfTradePreventionRaw()));
        fields.put("cancelOnDisconnect", formatEnum(outcome.cancelOnDisconnect(), outcome.cancelOnDisconnectRaw()));
        fields.put("outcomeType", formatEnum(outcome.outcomeType(), outcome.outcomeTypeRaw()));
        fields.put("reason", formatEnum(outcome.reason(), outcome.reasonRaw()));
        fields.put("placement", formatEnum(outcome.placement(), outcome.placementRaw()));
        fields.put("gatewayId", outcome.gatewayId());
        fields.put("sessionId", outcome.sessionId());
        fields.put("accountId", outcome.accountId());
        fields.put("requestSequence", outcome.requestSequence());
        fields.put("clientOrderId", outcome.clientOrderId());
        fields.put("price", outcome.price());
        fields.put("quantity", outcome.quantity());
        fields.put("relatedId", outcome.relatedId());
        fields.put("timestampNanos", outcome.timestampNanos());
        fields.put("sequence", outcome.sequence());
        fields.put("entrySequence", outcome.entrySequence());
        fields.put("previousSessionSequence", outcome.previousSessionSequence());
        fields.put("orderId", outcome.orderId());
        fields.put("remainingQuantity", outcome.remainingQuantity());
        fields.put("filledQuantity", outcome.filledQuantity());
        return fields;
    }

    /** Returns the name of an SBE enum value, or rawValue in decimal if the schema has no name for it. */
    public static String formatEnum(Enum<?> value, short rawValue) {
        boolean isUnknown = value.name().equals("SBE_UNKNOWN") || value.name().equals("NULL_VAL");
        return isUnknown ? Short.toString(rawValue) : value.name();
    }
}
