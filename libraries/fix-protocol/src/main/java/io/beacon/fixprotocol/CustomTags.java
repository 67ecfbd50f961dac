package io.beacon.fixprotocol;

/** The user-defined fields of docs/fix.md. A client receives one only after it has sent {@link #INCLUDE_OUTCOMES}. */
public final class CustomTags {
    /** NewOrderSingle: T cancels the taker, M the maker and B both. */
    public static final int SELF_TRADE_PREVENTION = 7928;

    /** Logon: Y or N. */
    public static final int CANCEL_ON_DISCONNECT = 8013;

    /** Logon: Y adds {@link #OUTCOME} or {@link #REFUSAL} to each message that has one. */
    public static final int INCLUDE_OUTCOMES = 9001;

    /** The block of the binary protocol's ExecutionReport, in Base64. */
    public static final int OUTCOME = 9002;

    /** The request sequence of a command that the gateway refused. */
    public static final int REFUSAL = 9003;

    /** Logon: how long {@link #CANCEL_ON_DISCONNECT} waits for the next logon, in milliseconds. */
    public static final int CANCEL_GRACE_MILLIS = 9010;

    /** OrderMassCancelRequest: makes it a CANCEL_ALL_AFTER with this timeout. */
    public static final int CANCEL_ALL_AFTER_MILLIS = 9011;

    private CustomTags() {}
}
