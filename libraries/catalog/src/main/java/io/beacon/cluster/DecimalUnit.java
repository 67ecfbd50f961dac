package io.beacon.cluster;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/** Converts exactly between decimal text and a whole number of ticks or lots. Immutable. */
public final class DecimalUnit {
    /** The message is a predicate, such as "is not a multiple of 0.01"; the caller prefixes the field's name. */
    public static final class InvalidDecimalException extends Exception {
        private static final long serialVersionUID = 1;

        InvalidDecimalException(String message) {
            super(message, null, false, false);
        }
    }

    public static final int MAX_TEXT_LENGTH = 64;

    private static final int AVERAGE_EXTRA_DIGIT_COUNT = 6;
    private static final int MAX_LONG_DIGIT_COUNT = 18;

    private final BigDecimal size;
    private final BigInteger unscaledSize;

    /** size is a pair's tickSize or lotSize. */
    public DecimalUnit(BigDecimal size) {
        if (size.signum() <= 0) {
            throw new IllegalArgumentException("size=" + size + " must be positive");
        }
        this.size = size.stripTrailingZeros();
        unscaledSize = this.size.unscaledValue();
    }

    /** Returns text / size. text has ASCII digits and at most one decimal point; it has no sign and no exponent. */
    public long parseCount(String text) throws InvalidDecimalException {
        if (!isPlainDecimal(text)) {
            throw new InvalidDecimalException(
                    "is not an unsigned decimal of at most " + MAX_TEXT_LENGTH + " characters without an exponent");
        }
        long shortCount = parseShortCount(text);
        if (shortCount >= 0) {
            return shortCount;
        }
        BigDecimal shifted = new BigDecimal(text).scaleByPowerOfTen(size.scale());
        BigDecimal whole = shifted.setScale(0, RoundingMode.DOWN);
        BigInteger[] countAndRemainder = whole.unscaledValue().divideAndRemainder(unscaledSize);
        if (whole.compareTo(shifted) != 0 || countAndRemainder[1].signum() != 0) {
            throw new InvalidDecimalException("is not a multiple of " + size.toPlainString());
        }
        if (countAndRemainder[0].bitLength() >= Long.SIZE) {
            throw new InvalidDecimalException("is above " + formatCount(Long.MAX_VALUE));
        }
        return countAndRemainder[0].longValue();
    }

    /** Returns count * size, with as many decimal digits as size has. */
    public String formatCount(long count) {
        return formatValue(BigDecimal.valueOf(count).multiply(size));
    }

    /** As {@link #formatCount(long)}, for a sum of counts. */
    public String formatCount(BigInteger count) {
        return formatValue(new BigDecimal(count).multiply(size));
    }

    /**
     * Returns totalCount / divisor * size, or "0" if divisor is 0. This is the only inexact conversion: the quotient is
     * rounded half to even, to a millionth of size.
     */
    public String formatAverage(BigInteger totalCount, long divisor) {
        if (divisor == 0) {
            return "0";
        }
        BigDecimal count = new BigDecimal(totalCount)
                .divide(BigDecimal.valueOf(divisor), AVERAGE_EXTRA_DIGIT_COUNT, RoundingMode.HALF_EVEN);
        return formatValue(count.multiply(size).stripTrailingZeros());
    }

    /** Converts the usual plain decimal without allocating. Returns -1 if it is too long or not a multiple of size. */
    private long parseShortCount(String text) {
        int pointIndex = text.indexOf('.');
        int paddingCount = size.scale() - (pointIndex < 0 ? 0 : text.length() - pointIndex - 1);
        if (paddingCount < 0
                || text.length() + paddingCount > MAX_LONG_DIGIT_COUNT
                || unscaledSize.bitLength() >= Long.SIZE) {
            return -1;
        }
        long value = 0;
        for (int index = 0; index < text.length() + paddingCount; index++) {
            if (index != pointIndex) {
                value = value * 10 + (index < text.length() ? text.charAt(index) - '0' : 0);
            }
        }
        long divisor = unscaledSize.longValue();
        return value % divisor == 0 ? value / divisor : -1;
    }

    private static String formatValue(BigDecimal value) {
        return value.signum() == 0 ? "0" : value.toPlainString();
    }

    private static boolean isPlainDecimal(String text) {
        if (text.length() > MAX_TEXT_LENGTH) {
            return false;
        }
        int pointCount = 0;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character == '.') {
                pointCount++;
            } else if (character < '0' || character > '9') {
                return false;
            }
        }
        return pointCount <= 1 && text.length() > pointCount;
    }
}
