package io.beacon.gateway;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.beacon.protocol.ClientOrderTexts;
import io.beacon.protocol.Cursors;
import io.beacon.protocol.Messages;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.CancelAllAfterDecoder;
import io.beacon.protocol.codec.CancelOrderDecoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.FundsCommandDecoder;
import io.beacon.protocol.codec.GroupSizeEncodingDecoder;
import io.beacon.protocol.codec.HeartbeatDecoder;
import io.beacon.protocol.codec.ListOrdersDecoder;
import io.beacon.protocol.codec.ListPairsDecoder;
import io.beacon.protocol.codec.LoginDecoder;
import io.beacon.protocol.codec.MassCancelDecoder;
import io.beacon.protocol.codec.MessageHeaderDecoder;
import io.beacon.protocol.codec.NewOrderDecoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.QuoteMarketOrderDecoder;
import io.beacon.protocol.codec.ReadinessCheckDecoder;
import io.beacon.protocol.codec.ReplaceOrderDecoder;
import io.beacon.protocol.codec.ReplaySinceDecoder;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.StandbyDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.AsciiSequenceView;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the untrusted frames of the binary protocol. Generated codecs do not know where a frame ends, so every length
 * is checked here first. One instance serves all connections of a shard.
 */
final class BinaryDecoder {
    interface Listener {
        /** hasTimestamps is whether the elements of the cursors group have that field, even if the group is empty. */
        void onLogin(LoginRequest request, boolean hasTimestamps);

        /** The fields are valid only during the call. */
        void onCommand(CommandFields fields);

        void onHeartbeat();

        /** pairIds is null if the frame has no such group. */
        void onReadinessCheck(@Nullable List<Integer> pairIds);

        /** pairIds is null if the frame ends before that field. */
        void onStandby(String apiKey, @Nullable List<Integer> pairIds);

        /** Follows onLogin. */
        void onGatewayInfoRequest();

        void onListPairs();

        void onReplaySince(long timestampNanos);
    }

    /** A frame that violates the protocol. */
    static final class MalformedFrameException extends Exception {
        private static final long serialVersionUID = 1;

        MalformedFrameException(String message) {
            super(message, null, false, false);
        }
    }

    private static final int MAX_API_KEY_LENGTH = 256;

    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final NewOrderDecoder newOrder = new NewOrderDecoder();
    private final CancelOrderDecoder cancelOrder = new CancelOrderDecoder();
    private final ReplaceOrderDecoder replaceOrder = new ReplaceOrderDecoder();
    private final MassCancelDecoder massCancel = new MassCancelDecoder();
    private final CancelAllAfterDecoder cancelAllAfter = new CancelAllAfterDecoder();
    private final ListOrdersDecoder listOrders = new ListOrdersDecoder();
    private final QuoteMarketOrderDecoder quoteMarketOrder = new QuoteMarketOrderDecoder();
    private final FundsCommandDecoder fundsCommand = new FundsCommandDecoder();
    private final LoginDecoder login = new LoginDecoder();
    private final CommandFields fields = new CommandFields();
    private final AsciiSequenceView text = new AsciiSequenceView();

    void decodeFrame(DirectBuffer buffer, int offset, int length, Listener listener) throws MalformedFrameException {
        requireBytes("header", Messages.HEADER_LENGTH, length);
        header.wrap(buffer, offset);
        if (header.schemaId() != LoginDecoder.SCHEMA_ID) {
            throw new MalformedFrameException(
                    "expectedSchemaId=" + LoginDecoder.SCHEMA_ID + ", actualSchemaId=" + header.schemaId());
        }
        requireBytes("block", header.blockLength(), length - Messages.HEADER_LENGTH);
        switch (header.templateId()) {
            case NewOrderDecoder.TEMPLATE_ID -> listener.onCommand(addTexts(decodeNewOrder(), offset + length));
            case CancelOrderDecoder.TEMPLATE_ID -> listener.onCommand(addTexts(decodeCancelOrder(), offset + length));
            case ReplaceOrderDecoder.TEMPLATE_ID -> listener.onCommand(addTexts(decodeReplaceOrder(), offset + length));
            case MassCancelDecoder.TEMPLATE_ID -> listener.onCommand(decodeMassCancel());
            case CancelAllAfterDecoder.TEMPLATE_ID -> listener.onCommand(decodeCancelAllAfter());
            case ListOrdersDecoder.TEMPLATE_ID -> listener.onCommand(addTexts(decodeListOrders(), offset + length));
            case QuoteMarketOrderDecoder.TEMPLATE_ID ->
                listener.onCommand(addTexts(decodeQuoteMarketOrder(), offset + length));
            case FundsCommandDecoder.TEMPLATE_ID -> listener.onCommand(decodeFundsCommand());
            case LoginDecoder.TEMPLATE_ID -> decodeLogin(buffer, offset + length, listener);
            case HeartbeatDecoder.TEMPLATE_ID -> listener.onHeartbeat();
            case ReadinessCheckDecoder.TEMPLATE_ID ->
                listener.onReadinessCheck(decodeCheckedPairIds(buffer, offset + length));
            case ReplaySinceDecoder.TEMPLATE_ID -> {
                ReplaySinceDecoder replay = new ReplaySinceDecoder();
                wrapBlock(replay, ReplaySinceDecoder.BLOCK_LENGTH);
                listener.onReplaySince(replay.timestampNanos());
            }
            case StandbyDecoder.TEMPLATE_ID -> {
                StandbyDecoder standby = new StandbyDecoder();
                wrapBlock(standby, StandbyDecoder.BLOCK_LENGTH);
                requireApiKey(buffer, standby.limit(), offset + length);
                String apiKey = standby.apiKey();
                listener.onStandby(apiKey, decodeStandbyPairIds(buffer, standby.limit(), offset + length));
            }
            case ListPairsDecoder.TEMPLATE_ID -> listener.onListPairs();
            default -> throw new MalformedFrameException("unexpected templateId=" + header.templateId());
        }
    }

    /** The texts follow the block of the current frame, which ends at endOffset. Each replaces an identifier of NO_ID. */
    private CommandFields addTexts(CommandFields command, int endOffset) throws MalformedFrameException {
        int offset = header.offset() + Messages.HEADER_LENGTH + header.blockLength();
        boolean hasText = command.clientOrderId == ClientOrderTexts.NO_ID;
        boolean hasNewText = command.entryType == EntryType.REPLACE && command.relatedId == ClientOrderTexts.NO_ID;
        if (offset == endOffset || !(hasText || hasNewText)) {
            return command;
        }
        offset = wrapText(offset, endOffset);
        if (hasText) {
            command.setClientOrderText(text);
        }
        if (hasNewText && offset < endOffset) {
            wrapText(offset, endOffset);
            command.setNewClientOrderText(text);
        }
        return command;
    }

    /** Points text at the string at offset, and returns the offset after it. */
    private int wrapText(int offset, int endOffset) throws MalformedFrameException {
        int startOffset = offset + NewOrderDecoder.clientOrderTextHeaderLength();
        requireBytes("clientOrderText length", startOffset - offset, endOffset - offset);
        long byteCount = Integer.toUnsignedLong(header.buffer().getInt(offset, LITTLE_ENDIAN));
        requireBytes("clientOrderText", byteCount, endOffset - startOffset);
        text.wrap(header.buffer(), startOffset, (int) byteCount);
        return startOffset + (int) byteCount;
    }

    private CommandFields decodeNewOrder() throws MalformedFrameException {
        wrapBlock(newOrder, NewOrderDecoder.BLOCK_LENGTH);
        fields.reset(EntryType.NEW_ORDER, newOrder.requestSequence(), newOrder.pairId());
        fields.side = newOrder.sideRaw();
        fields.orderType = newOrder.orderTypeRaw();
        fields.selfTradePrevention = newOrder.selfTradePreventionRaw();
        fields.clientOrderId = newOrder.clientOrderId();
        fields.price = newOrder.price();
        fields.quantity = newOrder.quantity();
        return fields;
    }

    private CommandFields decodeCancelOrder() throws MalformedFrameException {
        wrapBlock(cancelOrder, CancelOrderDecoder.BLOCK_LENGTH);
        fields.reset(EntryType.CANCEL, cancelOrder.requestSequence(), cancelOrder.pairId());
        fields.clientOrderId = cancelOrder.clientOrderId();
        return fields;
    }

    private CommandFields decodeReplaceOrder() throws MalformedFrameException {
        wrapBlock(replaceOrder, ReplaceOrderDecoder.BLOCK_LENGTH);
        fields.reset(EntryType.REPLACE, replaceOrder.requestSequence(), replaceOrder.pairId());
        fields.clientOrderId = replaceOrder.clientOrderId();
        fields.relatedId = replaceOrder.newClientOrderId();
        fields.price = replaceOrder.price();
        fields.quantity = replaceOrder.quantity();
        return fields;
    }

    private CommandFields decodeMassCancel() throws MalformedFrameException {
        wrapBlock(massCancel, MassCancelDecoder.BLOCK_LENGTH);
        fields.reset(EntryType.MASS_CANCEL, massCancel.requestSequence(), massCancel.pairId());
        fields.side = massCancel.sideRaw();
        return fields;
    }

    private CommandFields decodeCancelAllAfter() throws MalformedFrameException {
        wrapBlock(cancelAllAfter, CancelAllAfterDecoder.BLOCK_LENGTH);
        fields.reset(EntryType.CANCEL_ALL_AFTER, cancelAllAfter.requestSequence(), cancelAllAfter.pairId());
        fields.quantity = cancelAllAfter.timeoutMillis();
        return fields;
    }

    private CommandFields decodeListOrders() throws MalformedFrameException {
        wrapBlock(listOrders, ListOrdersDecoder.BLOCK_LENGTH);
        fields.reset(EntryType.LIST_ORDERS, listOrders.requestSequence(), listOrders.pairId());
        fields.clientOrderId = listOrders.clientOrderId();
        return fields;
    }

    private CommandFields decodeQuoteMarketOrder() throws MalformedFrameException {
        wrapBlock(quoteMarketOrder, QuoteMarketOrderDecoder.BLOCK_LENGTH);
        fields.reset(EntryType.NEW_ORDER, quoteMarketOrder.requestSequence(), quoteMarketOrder.pairId());
        fields.side = Side.BUY.value();
        fields.orderType = OrderType.QUOTE_MARKET.value();
        fields.selfTradePrevention = quoteMarketOrder.selfTradePreventionRaw();
        fields.clientOrderId = quoteMarketOrder.clientOrderId();
        fields.quantity = quoteMarketOrder.quantity();
        fields.relatedId = quoteMarketOrder.quoteAmount();
        return fields;
    }

    private CommandFields decodeFundsCommand() throws MalformedFrameException {
        wrapBlock(fundsCommand, FundsCommandDecoder.BLOCK_LENGTH);
        if (!Records.isFundsCommand(fundsCommand.entryTypeRaw())) {
            throw new MalformedFrameException("entryType=" + fundsCommand.entryTypeRaw() + " is not a funds command");
        }
        fields.reset(fundsCommand.entryType(), fundsCommand.requestSequence(), fundsCommand.pairId());
        fields.clientOrderId = fundsCommand.number();
        fields.relatedId = fundsCommand.targetId();
        fields.quantity = fundsCommand.baseAmount();
        fields.price = fundsCommand.quoteAmount();
        return fields;
    }

    private void decodeLogin(DirectBuffer buffer, int endOffset, Listener listener) throws MalformedFrameException {
        wrapBlock(login, LoginDecoder.instanceIdEncodingOffset());
        boolean hasInstanceId = header.blockLength() >= LoginDecoder.completeCursorsEncodingOffset();
        if (login.cancelOnDisconnectRaw() > 1) {
            throw new MalformedFrameException("cancelOnDisconnect=" + login.cancelOnDisconnectRaw() + " is not 0 or 1");
        }
        GroupSizeEncodingDecoder group = requireGroup(
                "cursor", LoginDecoder.CursorsDecoder.timestampNanosEncodingOffset(), buffer, login.limit(), endOffset);
        boolean hasTimestamps = group.blockLength() >= LoginDecoder.CursorsDecoder.sbeBlockLength();
        List<PairCursor> cursors = new ArrayList<>();
        for (LoginDecoder.CursorsDecoder cursor : login.cursors()) {
            cursors.add(new PairCursor(
                    cursor.pairId(),
                    cursor.sequence(),
                    hasTimestamps ? cursor.timestampNanos() : Cursors.NO_TIMESTAMP));
        }
        requireApiKey(buffer, login.limit(), endOffset);
        LoginRequest request = new LoginRequest(
                login.apiKey(),
                login.cancelOnDisconnectRaw() == 1,
                login.previousGeneration(),
                login.firstUnresolvedRequestSequence(),
                login.unresolvedCount(),
                cursors,
                0,
                hasInstanceId ? login.instanceId() : 0,
                hasInstanceId ? login.attemptNumber() : 0,
                header.blockLength() >= LoginDecoder.cancelGraceMillisEncodingOffset() + Integer.BYTES
                        ? login.cancelGraceMillis()
                        : 0);
        listener.onLogin(request, hasTimestamps);
        if (header.blockLength() > LoginDecoder.requestsGatewayInfoEncodingOffset()
                && login.requestsGatewayInfoRaw() == 1) {
            listener.onGatewayInfoRequest();
        }
    }

    private @Nullable List<Integer> decodeCheckedPairIds(DirectBuffer buffer, int endOffset)
            throws MalformedFrameException {
        ReadinessCheckDecoder check = new ReadinessCheckDecoder();
        wrapBlock(check, ReadinessCheckDecoder.BLOCK_LENGTH);
        if (check.limit() == endOffset) {
            return null;
        }
        requireGroup("pair", ReadinessCheckDecoder.PairsDecoder.sbeBlockLength(), buffer, check.limit(), endOffset);
        List<Integer> pairIds = new ArrayList<>();
        check.pairs().forEach(pair -> pairIds.add(pair.pairId()));
        return pairIds;
    }

    private static @Nullable List<Integer> decodeStandbyPairIds(DirectBuffer buffer, int offset, int endOffset)
            throws MalformedFrameException {
        if (offset == endOffset) {
            return null;
        }
        int startOffset = offset + StandbyDecoder.pairIdsHeaderLength();
        requireBytes("pairIds length", StandbyDecoder.pairIdsHeaderLength(), endOffset - offset);
        long byteCount = Integer.toUnsignedLong(buffer.getInt(offset, LITTLE_ENDIAN));
        requireBytes("pairIds", byteCount, endOffset - startOffset);
        if (byteCount % Integer.BYTES != 0) {
            throw new MalformedFrameException("pairIds has length=" + byteCount + ", which is not a multiple of 4");
        }
        return IntStream.range(0, (int) byteCount / Integer.BYTES)
                .mapToObj(index -> buffer.getInt(startOffset + index * Integer.BYTES, LITTLE_ENDIAN))
                .toList();
    }

    /** Returns the header of the group at offset. */
    private static GroupSizeEncodingDecoder requireGroup(
            String elementName, int minElementLength, DirectBuffer buffer, int offset, int endOffset)
            throws MalformedFrameException {
        requireBytes(elementName + "s header", GroupSizeEncodingDecoder.ENCODED_LENGTH, endOffset - offset);
        GroupSizeEncodingDecoder group = new GroupSizeEncodingDecoder().wrap(buffer, offset);
        if (group.numInGroup() > 0) {
            requireBytes(elementName, minElementLength, group.blockLength());
        }
        long groupLength = group.encodedLength() + (long) group.blockLength() * group.numInGroup();
        requireBytes(elementName + "s", groupLength, endOffset - offset);
        return group;
    }

    private static void requireApiKey(DirectBuffer buffer, int offset, int endOffset) throws MalformedFrameException {
        requireBytes("apiKey length", LoginDecoder.apiKeyHeaderLength(), endOffset - offset);
        int availableBytes = endOffset - offset - LoginDecoder.apiKeyHeaderLength();
        long keyLength = Integer.toUnsignedLong(buffer.getInt(offset, LITTLE_ENDIAN));
        requireBytes("apiKey", keyLength, Math.min(availableBytes, MAX_API_KEY_LENGTH));
    }

    private void wrapBlock(MessageDecoderFlyweight decoder, int blockLength) throws MalformedFrameException {
        requireBytes("fields", blockLength, header.blockLength());
        decoder.wrap(header.buffer(), header.offset() + Messages.HEADER_LENGTH, header.blockLength(), header.version());
    }

    private static void requireBytes(String part, long requiredBytes, int availableBytes)
            throws MalformedFrameException {
        if (requiredBytes > availableBytes) {
            throw new MalformedFrameException("invalid length of " + part + ": requiredBytes=" + requiredBytes
                    + ", availableBytes=" + availableBytes);
        }
    }
}
