package io.beacon.fixprotocol;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quickfix.FieldNotFound;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.Password;

/**
 * A parsed message. The password and the custom fields are moved out of its field map, so that QuickFIX/J never
 * holds the API key and validates the rest against the standard dictionary.
 */
@SuppressWarnings("serial") // Never serialized.
public final class InboundMessage extends Message {
    private static final int[] LOGON_TAGS = {
        Password.FIELD, CustomTags.CANCEL_ON_DISCONNECT, CustomTags.INCLUDE_OUTCOMES
    };

    private static final Set<String> REPORT_TYPES =
            Set.of(MsgType.EXECUTION_REPORT, MsgType.ORDER_CANCEL_REJECT, MsgType.ORDER_MASS_CANCEL_REPORT);

    /** A field's map entry and objects, and those of a repeating group that has only this field. */
    private static final int FIELD_BYTES = 320;

    private final Map<Integer, String> extractedValues = new HashMap<>();
    private String type = "";
    private int sequenceNumber;
    private int heapBytes;

    /** Returns null for a garbled message. */
    public static @Nullable InboundMessage parseText(String text) {
        InboundMessage message = new InboundMessage();
        try {
            message.fromString(text, QuickFixSessions.getDictionary(), true);
            message.type = message.getHeader().getString(MsgType.FIELD);
            // QuickFIX/J answers a missing MsgSeqNum with a Logout.
            if (message.getHeader().isSetField(MsgSeqNum.FIELD)) {
                message.sequenceNumber = message.getHeader().getInt(MsgSeqNum.FIELD);
            }
        } catch (InvalidMessage | FieldNotFound | RuntimeException e) {
            return null; // The exception quotes the message, which may contain the API key.
        }
        message.heapBytes = 2 * text.length();
        for (int index = text.indexOf('\001'); index >= 0; index = text.indexOf('\001', index + 1)) {
            message.heapBytes += FIELD_BYTES;
        }
        if (message.type.equals(MsgType.LOGON)) {
            Arrays.stream(LOGON_TAGS).forEach(message::extractField);
        } else if (message.type.equals(MsgType.ORDER_SINGLE)) {
            message.extractField(CustomTags.SELF_TRADE_PREVENTION);
        } else if (REPORT_TYPES.contains(message.type)) {
            message.extractField(CustomTags.OUTCOME);
            message.extractField(CustomTags.REFUSAL);
        }
        return message;
    }

    public String getType() {
        return type;
    }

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

    /** Returns the value of a header field, or "" if it is absent. */
    public String getHeaderValue(int tag) {
        return getHeader().getOptionalString(tag).orElse("");
    }

    /** Puts the extracted fields back, after validation. */
    public void restoreFields() {
        extractedValues.forEach(this::setString);
    }

    private void extractField(int tag) {
        getOptionalString(tag).ifPresent(value -> extractedValues.put(tag, value));
        removeField(tag);
    }
}
