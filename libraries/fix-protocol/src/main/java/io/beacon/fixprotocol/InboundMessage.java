package io.beacon.fixprotocol;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quickfix.DataDictionary;
import quickfix.FieldException;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.MessageUtils;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.Password;
import quickfix.field.SessionRejectReason;

/**
 * A parsed message. The password and the custom fields are moved out of its field map, so that QuickFIX/J never
 * holds the API key and validates the rest against the standard dictionary.
 */
@SuppressWarnings("serial") // Never serialized.
public final class InboundMessage extends Message {
    private static final Set<Integer> REPORT_TAGS = Set.of(CustomTags.OUTCOME, CustomTags.REFUSAL);
    private static final Map<String, Set<Integer>> EXTRACTED_TAGS_BY_TYPE = Map.of(
            MsgType.LOGON,
            Set.of(
                    Password.FIELD,
                    CustomTags.CANCEL_ON_DISCONNECT,
                    CustomTags.CANCEL_GRACE_MILLIS,
                    CustomTags.INCLUDE_OUTCOMES),
            MsgType.ORDER_SINGLE,
            Set.of(CustomTags.SELF_TRADE_PREVENTION),
            MsgType.ORDER_MASS_CANCEL_REQUEST,
            Set.of(CustomTags.CANCEL_ALL_AFTER_MILLIS),
            MsgType.EXECUTION_REPORT,
            REPORT_TAGS,
            MsgType.ORDER_CANCEL_REJECT,
            REPORT_TAGS,
            MsgType.ORDER_MASS_CANCEL_REPORT,
            REPORT_TAGS);

    /** The parser ends a repeating group only at a tag that its dictionary has. */
    private static final DataDictionary PARSER_DICTIONARY = new DataDictionary(QuickFixSessions.getDictionary()) {
        @Override
        public boolean isField(int tag) {
            return super.isField(tag)
                    || EXTRACTED_TAGS_BY_TYPE.values().stream().anyMatch(tags -> tags.contains(tag));
        }

        @Override
        public boolean isMsgField(String messageType, int tag) {
            return super.isMsgField(messageType, tag)
                    || getExtractedTags(messageType).contains(tag);
        }
    };

    /** A field's map entry and objects, and those of a repeating group that has only this field. */
    private static final int FIELD_BYTES = 320;

    private final Map<Integer, String> extractedValues = new HashMap<>();
    private String type = "";
    private int sequenceNumber;
    private int heapBytes;
    private @Nullable FieldException violation;

    /** text is a result of {@link FixFramer}. Returns null if it is garbled: its CheckSum is wrong, or MsgType is not third. */
    public static @Nullable InboundMessage parseText(String text) {
        int typeStart = text.indexOf('\001', text.indexOf('\001') + 1) + 1;
        if (!text.startsWith("35=", typeStart) || !hasValidChecksum(text)) {
            return null;
        }
        InboundMessage message = new InboundMessage();
        message.type = text.substring(typeStart + "35=".length(), text.indexOf('\001', typeStart));
        try {
            message.fromString(text, PARSER_DICTIONARY, true, false);
        } catch (InvalidMessage | RuntimeException e) {
            // The exception quotes the message, which may contain the API key.
            message.violation = new FieldException(
                    SessionRejectReason.INCORRECT_DATA_FORMAT_FOR_VALUE,
                    "a tag, a group count or the length of a data field is missing or malformed",
                    -1);
        }
        message.parseSequenceNumber(text);
        message.heapBytes = 2 * text.length();
        for (int index = text.indexOf('\001'); index >= 0; index = text.indexOf('\001', index + 1)) {
            message.heapBytes += FIELD_BYTES;
        }
        getExtractedTags(message.type).forEach(message::extractField);
        return message;
    }

    public String getType() {
        return type;
    }

    /** Returns a reason for a Reject that QuickFIX/J's validation does not find. */
    public @Nullable FieldException findViolation() {
        return violation;
    }

    public void setViolation(FieldException newViolation) {
        violation = newViolation;
    }

    /** Returns 0 if MsgSeqNum is absent or malformed. */
    public int getSequenceNumber() {
        return sequenceNumber;
    }

    /** Returns an upper estimate. */
    public int getHeapBytes() {
        return heapBytes;
    }

    /** Returns the value of a body field, or "" if it is absent. */
    public String getValue(int tag) {
        return getOptionalString(tag).orElseGet(() -> extractedValues.getOrDefault(tag, ""));
    }

    /** Unlike isSetField, it covers the custom fields. */
    public boolean hasTag(int tag) {
        return isSetField(tag) || extractedValues.containsKey(tag);
    }

    /** Returns the value of a header field, or "" if it is absent. */
    public String getHeaderValue(int tag) {
        return getHeader().getOptionalString(tag).orElse("");
    }

    /** Puts the extracted fields back, after validation. */
    public void restoreFields() {
        extractedValues.forEach(this::setString);
    }

    private static Set<Integer> getExtractedTags(String messageType) {
        return EXTRACTED_TAGS_BY_TYPE.getOrDefault(messageType, Set.of());
    }

    private static boolean hasValidChecksum(String text) {
        String digits = Integer.toString(MessageUtils.checksum(text));
        return text.endsWith("=" + "0".repeat(3 - digits.length()) + digits + '\001');
    }

    /** Reads text, because the parser stops at the first invalid field. */
    private void parseSequenceNumber(String text) {
        try {
            sequenceNumber = Integer.parseInt(MessageUtils.getStringField(text, MsgSeqNum.FIELD));
            getHeader().setInt(MsgSeqNum.FIELD, sequenceNumber);
        } catch (NumberFormatException e) {
            getHeader().removeField(MsgSeqNum.FIELD); // QuickFIX/J answers its absence with a Logout.
        }
    }

    private void extractField(int tag) {
        getOptionalString(tag).ifPresent(value -> extractedValues.put(tag, value));
        removeField(tag);
    }
}
