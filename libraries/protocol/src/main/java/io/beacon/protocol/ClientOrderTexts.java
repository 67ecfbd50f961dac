package io.beacon.protocol;

import io.beacon.protocol.codec.ContinuationType;

/**
 * A client order identifier that is text. Its order has the text as an optional field, and a number that is derived from the text as its
 * clientOrderId. docs/matching-rules.md specifies both encodings, which stored orders depend on.
 */
public final class ClientOrderTexts {
    public static final int MAX_LENGTH = 36;

    /**
     * Stands for a text in a client's message, and is the clientOrderId of an invalid text. The matcher rejects a new order with it, and
     * finds no order by it, so a gateway of release 0.5.0 cannot execute a command without its text.
     */
    public static final long NO_ID = -1;

    private static final int CHARACTER_BITS = 7;
    private static final int CHARACTERS_PER_WORD = 9;
    private static final long MIN_DERIVED_ID = 1L << 61;
    private static final int MAX_DIGIT_COUNT = 19;

    private ClientOrderTexts() {}

    /** Returns whether text has 1 to MAX_LENGTH ASCII letters, digits and characters of "._:/-". */
    public static boolean isValid(CharSequence text) {
        for (int index = 0; index < Math.min(text.length(), MAX_LENGTH); index++) {
            char character = text.charAt(index);
            boolean isLetter = (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z');
            // The range is "-./", the digits and ":".
            if (!isLetter && character != '_' && (character < '-' || character > ':')) {
                return false;
            }
        }
        return text.length() >= 1 && text.length() <= MAX_LENGTH;
    }

    /** Returns the clientOrderId of text. It sets the field of type, unless text is invalid or the decimal form of that result. */
    public static long encodeText(CharSequence text, ContinuationType type, OptionalFields fields) {
        if (!isValid(text)) {
            return NO_ID;
        }
        long number = parseNumber(text);
        if (number > 0) {
            return number;
        }
        long hash = 0;
        for (int wordIndex = 0; wordIndex < OptionalFields.WORD_COUNT; wordIndex++) {
            int firstIndex = wordIndex * CHARACTERS_PER_WORD;
            long word = 0;
            for (int index = Math.min(text.length(), firstIndex + CHARACTERS_PER_WORD) - 1;
                    index >= firstIndex;
                    index--) {
                word = word << CHARACTER_BITS | text.charAt(index);
            }
            fields.setWord(type.value(), wordIndex, word);
            hash = mixBits(hash ^ word);
        }
        return MIN_DERIVED_ID | (hash & (MIN_DERIVED_ID - 1));
    }

    /** Returns the clientOrderId of an order with text, or NO_ID. */
    public static long computeId(CharSequence text) {
        return encodeText(text, ContinuationType.CLIENT_ORDER_TEXT, new OptionalFields());
    }

    /** Writes the ASCII characters of the field of type to destination, and returns their count, which is 0 without the field. */
    public static int decodeText(OptionalFields fields, ContinuationType type, byte[] destination) {
        int length = 0;
        for (int wordIndex = 0; wordIndex < OptionalFields.WORD_COUNT && fields.hasField(type.value()); wordIndex++) {
            for (long word = fields.getWord(type.value(), wordIndex) & Long.MAX_VALUE;
                    word != 0;
                    word >>>= CHARACTER_BITS) {
                destination[length++] = (byte) (word & 0x7F);
            }
        }
        return length;
    }

    /** Returns a result below 1 unless text is the decimal form of a positive long, without a leading zero. */
    private static long parseNumber(CharSequence text) {
        if (text.length() > MAX_DIGIT_COUNT || text.charAt(0) == '0') {
            return 0;
        }
        long number = 0;
        for (int index = 0; index < text.length(); index++) {
            int digit = text.charAt(index) - '0';
            if (digit < 0 || digit > 9) {
                return 0;
            }
            number = number * 10 + digit; // With 19 digits, an overflow gives a negative result.
        }
        return number;
    }

    /** The finalizer of SplitMix64. */
    private static long mixBits(long value) {
        long bits = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
        return bits ^ (bits >>> 31);
    }
}
