package io.beacon.websocket;

import io.beacon.cluster.DecimalPair;
import io.beacon.cluster.PairIndex;
import io.beacon.protocol.Records;
import io.beacon.websocketprotocol.ErrorCode;
import io.beacon.websocketprotocol.Field;
import io.beacon.websocketprotocol.JsonInput;
import io.beacon.websocketprotocol.JsonOutput;
import io.beacon.websocketprotocol.MessageException;
import io.beacon.websocketprotocol.PairMessages;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A valid subscribe or unsubscribe request. pair is null for the ticker of all pairs. */
record SubscriptionRequest(Topic.Key key, @Nullable DecimalPair pair, long afterSequence, long historyId) {
    private static final List<String> CHANNELS = List.of("book", "trades", "status", "ticker", "candles", "auction");

    /** Few values, so that many subscribers share each encoding. */
    private static final List<Long> DEPTHS = List.of(1L, 5L, 10L, 20L, 50L, 100L);

    private static final Set<Field> FIELDS = EnumSet.of(
            Field.TYPE,
            Field.SYMBOL,
            Field.CHANNEL,
            Field.AFTER_SEQUENCE,
            Field.HISTORY_ID,
            Field.DEPTH,
            Field.INTERVAL);

    static SubscriptionRequest decodeRequest(JsonInput input, PairIndex pairs) throws MessageException {
        input.requireOnlyFields(FIELDS);
        boolean allPairs = !input.hasField(Field.SYMBOL) && "ticker".equals(input.findString(Field.CHANNEL));
        DecimalPair pair = allPairs ? null : PairMessages.decodePair(input, pairs);
        String channel = requireValue(Field.CHANNEL, input.getString(Field.CHANNEL), CHANNELS);
        rejectField(input, Field.DEPTH, !channel.equals("book"), "applies only to the channel book");
        rejectField(input, Field.INTERVAL, !channel.equals("candles"), "applies only to the channel candles");
        long depth = input.hasField(Field.DEPTH)
                ? requireValue(Field.DEPTH, input.getInteger(Field.DEPTH, JsonInput.MAX_SAFE_INTEGER), DEPTHS)
                : 0;
        String interval = channel.equals("candles")
                ? requireValue(Field.INTERVAL, input.getString(Field.INTERVAL), CandlesTopic.INTERVALS)
                : null;
        SubscriptionRequest request = new SubscriptionRequest(
                new Topic.Key(
                        channel, pair == null ? Records.SESSION_REGISTRY_PAIR_ID : pair.getPairId(), interval, (int)
                                depth),
                pair,
                input.hasField(Field.AFTER_SEQUENCE)
                        ? input.getInteger(Field.AFTER_SEQUENCE, JsonInput.MAX_SAFE_INTEGER)
                        : Subscription.NO_SEQUENCE,
                input.getOptionalIdentifier(Field.HISTORY_ID));
        rejectField(
                input, Field.AFTER_SEQUENCE, request.isTopic(), "applies only to trades, and to book without depth");
        return request;
    }

    /** Writes the fields that identify a subscription. */
    static JsonOutput beginAnswer(JsonOutput output, String type, Topic.Key key, @Nullable DecimalPair pair) {
        output.beginMessage(type);
        if (pair != null) {
            output.writeString(Field.SYMBOL, pair.getSymbol());
        }
        output.writeString(Field.CHANNEL, key.channel());
        if (key.interval() != null) {
            output.writeString(Field.INTERVAL, key.interval());
        }
        return key.depth() > 0 ? output.writeInteger(Field.DEPTH, key.depth()) : output;
    }

    boolean isTopic() {
        return key.depth() > 0
                || key.interval() != null
                || key.channel().equals("ticker")
                || key.channel().equals("auction");
    }

    private static <T> T requireValue(Field field, T value, List<T> allowedValues) throws MessageException {
        if (!allowedValues.contains(value)) {
            throw MessageException.createForField(
                    ErrorCode.INVALID_FIELD,
                    field,
                    "must be one of "
                            + String.join(
                                    ", ",
                                    allowedValues.stream().map(String::valueOf).toList()));
        }
        return value;
    }

    private static void rejectField(JsonInput input, Field field, boolean rejected, String description)
            throws MessageException {
        if (rejected && input.hasField(field)) {
            throw MessageException.createForField(ErrorCode.INVALID_FIELD, field, description);
        }
    }
}
