package io.beacon.websocketprotocol;

import org.jspecify.annotations.Nullable;

/** A message that cannot be used. It has no stack trace, because clients cause it. */
public final class MessageException extends Exception {
    private static final long serialVersionUID = 1;

    public final ErrorCode code;
    public final @Nullable String fieldName;

    public MessageException(ErrorCode code, @Nullable String fieldName, String message) {
        super(message, null, false, false);
        this.code = code;
        this.fieldName = fieldName;
    }

    /** predicate completes a sentence whose subject is the field, such as "must be a string". */
    public static MessageException createForField(ErrorCode code, Field field, String predicate) {
        return new MessageException(code, field.label, field.label + " " + predicate);
    }

    public String getDescription() {
        return String.valueOf(getMessage());
    }
}
