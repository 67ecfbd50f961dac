package io.beacon.history;

/** The checks, each with the promise that it belongs to. docs/history.md describes them. */
public enum ViolationKind {
    ACK_NOT_IN_STREAM(Promise.EXACTLY_ONCE),
    DUPLICATE_COMMAND(Promise.EXACTLY_ONCE),
    ALTERED_COMMAND(Promise.EXACTLY_ONCE),
    UNSENT_COMMAND(Promise.EXACTLY_ONCE),
    REFUSED_COMMAND_IN_STREAM(Promise.EXACTLY_ONCE),
    INVALID_LOGIN(Promise.EXACTLY_ONCE),
    STREAM_GAP(Promise.GAP_FREE_REPLAY),
    REPLAY_MISMATCH(Promise.GAP_FREE_REPLAY),
    CONFLICTING_DELIVERY(Promise.SINGLE_EMITTER),
    REPORT_NOT_IN_STREAM(Promise.SINGLE_EMITTER),
    WRONG_EMITTER(Promise.SINGLE_EMITTER),
    STALE_EMITTER(Promise.SINGLE_EMITTER),
    INVALID_EPOCH(Promise.SINGLE_EMITTER),
    ENTRY_AFTER_SEAL(Promise.SINGLE_EMITTER),
    COMMAND_OUT_OF_ORDER(Promise.ORDERED_RESULTS),
    RESULT_OUT_OF_ORDER(Promise.ORDERED_RESULTS),
    UNEXPECTED_RESULT(Promise.ORDERED_RESULTS),
    MISSING_RESULT(Promise.ORDERED_RESULTS),
    REPORT_BEFORE_ACK(Promise.ORDERED_RESULTS),
    BROKEN_CHAIN(Promise.ORDERED_RESULTS),
    INVALID_LOGIN_CURSOR(Promise.ORDERED_RESULTS),
    UNDELIVERED_REPORT(Promise.ORDERED_RESULTS),
    INVALID_FRAME(Promise.ORDERED_RESULTS),
    DAMAGED_HISTORY(Promise.COMPLETE_HISTORY),
    INCOMPLETE_HISTORY(Promise.COMPLETE_HISTORY);

    private final Promise promise;

    ViolationKind(Promise promise) {
        this.promise = promise;
    }

    public Promise getPromise() {
        return promise;
    }
}
