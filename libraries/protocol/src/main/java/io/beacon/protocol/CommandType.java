package io.beacon.protocol;

import io.beacon.protocol.codec.EntryType;
import org.jspecify.annotations.Nullable;

/** The entry types that a client sends. The gateway, the owner and the matcher take each property of a command from here. */
public enum CommandType {
    NEW_ORDER,
    CANCEL,
    REPLACE,
    MASS_CANCEL,
    LIST_ORDERS,
    CANCEL_ALL_AFTER,
    GRANT_FUNDS,
    RECALL_FUNDS,
    QUERY_FUNDS,
    RECONCILE_FUNDS;

    /** Returns null for an entry that only a node creates, and for an unknown one. */
    public static @Nullable CommandType findForEntry(EntryType entryType) {
        return switch (entryType) {
            case NEW_ORDER -> NEW_ORDER;
            case CANCEL -> CANCEL;
            case REPLACE -> REPLACE;
            case MASS_CANCEL -> MASS_CANCEL;
            case LIST_ORDERS -> LIST_ORDERS;
            case CANCEL_ALL_AFTER -> CANCEL_ALL_AFTER;
            case GRANT_FUNDS -> GRANT_FUNDS;
            case RECALL_FUNDS -> RECALL_FUNDS;
            case QUERY_FUNDS -> QUERY_FUNDS;
            case RECONCILE_FUNDS -> RECONCILE_FUNDS;
            case SESSION_LOGIN,
                    SESSION_USE,
                    SESSION_FENCE,
                    SESSION_END,
                    SESSION_TIMEOUT,
                    GATEWAY_LOST,
                    EPOCH_START,
                    SEAL,
                    PAIR_CONFIGURATION,
                    TRADING_STATUS,
                    TRADING_RULES,
                    FUNDS_RULES,
                    UNCROSS,
                    CONTINUE_SCANS,
                    CANCEL_ACCOUNT,
                    REVOKE_SESSION,
                    DISABLE_SESSION,
                    ENABLE_SESSION,
                    ACCESS_REVISION,
                    CONTINUATION,
                    SBE_UNKNOWN,
                    NULL_VAL -> null;
        };
    }

    /** Returns whether entryType is a command that a disabled account must not execute. The result is a matching rule. */
    public static boolean needsEnabledAccount(EntryType entryType) {
        CommandType type = findForEntry(entryType);
        return type != null && !type.isPermittedWhileDisabled();
    }

    public boolean isPermittedWhileDisabled() {
        return switch (this) {
            case CANCEL, MASS_CANCEL, CANCEL_ALL_AFTER, LIST_ORDERS, QUERY_FUNDS -> true;
            case NEW_ORDER, REPLACE, GRANT_FUNDS, RECALL_FUNDS, RECONCILE_FUNDS -> false;
        };
    }

    /** Returns whether a gateway may refuse the command for load or rate. */
    public boolean isRefusable() {
        return switch (this) {
            case NEW_ORDER, REPLACE, LIST_ORDERS, GRANT_FUNDS, RECALL_FUNDS, QUERY_FUNDS, RECONCILE_FUNDS -> true;
            case CANCEL, MASS_CANCEL, CANCEL_ALL_AFTER -> false;
        };
    }

    /** Returns whether the command needs memory as an order does, so that a full book refuses it. */
    public boolean isAllocating() {
        return switch (this) {
            case NEW_ORDER, REPLACE, GRANT_FUNDS -> true;
            case CANCEL, MASS_CANCEL, CANCEL_ALL_AFTER, LIST_ORDERS, RECALL_FUNDS, QUERY_FUNDS, RECONCILE_FUNDS ->
                false;
        };
    }

    /** Returns whether the command's clientOrderId identifies an order. */
    public boolean namesOrder() {
        return switch (this) {
            case NEW_ORDER, CANCEL, REPLACE, LIST_ORDERS -> true;
            case MASS_CANCEL, CANCEL_ALL_AFTER, GRANT_FUNDS, RECALL_FUNDS, QUERY_FUNDS, RECONCILE_FUNDS -> false;
        };
    }

    /** Returns whether the command can add an account or a transfer record. A pair frees neither. */
    public boolean canAddFundsRecord(long transferNumber) {
        return switch (this) {
            case GRANT_FUNDS -> true;
            case RECALL_FUNDS -> transferNumber <= Records.RETAINED_TRANSFER_COUNT;
            case NEW_ORDER, CANCEL, REPLACE, MASS_CANCEL, LIST_ORDERS, CANCEL_ALL_AFTER, QUERY_FUNDS, RECONCILE_FUNDS ->
                false;
        };
    }

    /** Returns whether it is one of the commands of docs/funds.md, which are the only ones that a transfer key may send. */
    public boolean isFundsCommand() {
        return switch (this) {
            case GRANT_FUNDS, RECALL_FUNDS, QUERY_FUNDS, RECONCILE_FUNDS -> true;
            case NEW_ORDER, CANCEL, REPLACE, MASS_CANCEL, LIST_ORDERS, CANCEL_ALL_AFTER -> false;
        };
    }
}
