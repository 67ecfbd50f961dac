package io.beacon.fix;

/**
 * Why a request had no effect.
 *
 * @param code a stable name: an OutcomeReason, a RefusalReason, or one of the adapter's in docs/fix.md
 */
record Failure(String code, boolean retryable, String detail) {
    static final String DUPLICATE_CL_ORD_ID = "DUPLICATE_CL_ORD_ID";
    static final String MEMORY_LIMIT = "SESSION_MEMORY_LIMIT";
    static final String ORDER_MISMATCH = "ORDER_MISMATCH";
    static final String UNKNOWN_ORDER = "UNKNOWN_ORDER";
    static final String UNKNOWN_SYMBOL = "UNKNOWN_SYMBOL";
    static final String UNSUPPORTED_VALUE = "UNSUPPORTED_VALUE";
    static final String INVALID_PRICE = "INVALID_PRICE";
    static final String INVALID_QUANTITY = "INVALID_QUANTITY";

    /** Returns the value of Text (58). */
    String formatText() {
        return code + " retryable=" + retryable + (detail.isEmpty() ? "" : ": " + detail);
    }
}
