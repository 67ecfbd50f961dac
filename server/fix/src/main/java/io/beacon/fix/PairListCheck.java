package io.beacon.fix;

import io.beacon.cluster.PairIndex;
import io.beacon.fixprotocol.InboundMessage;
import io.beacon.gateway.Session;
import org.jspecify.annotations.Nullable;
import quickfix.field.MsgType;
import quickfix.field.Symbol;

/** Delays a message whose response depends on the absence of a pair, until the session core has tried to confirm its pairs. */
final class PairListCheck {
    private final PairIndex pairs;
    private final Runnable completionListener;
    private @Nullable InboundMessage checkedMessage;
    private boolean pending;
    private boolean unconfirmed;

    PairListCheck(PairIndex pairs, Runnable completionListener) {
        this.pairs = pairs;
        this.completionListener = completionListener;
    }

    /** Returns whether message can be parsed now. Otherwise the caller repeats the call with the same message. */
    @SuppressWarnings("ReferenceEquality") // An equal later message needs its own confirmation.
    boolean checkMessage(InboundMessage message, Session core) {
        if (message != checkedMessage) {
            unconfirmed = false;
            checkedMessage = needsEveryPair(message) ? message : null;
            if (checkedMessage != null) {
                pending = true;
                core.confirmPairs(confirmed -> {
                    pending = false;
                    unconfirmed = !confirmed;
                    completionListener.run();
                });
            }
        }
        return !pending;
    }

    /** Returns whether the last message needed a confirmation that failed. */
    boolean isUnconfirmed() {
        return unconfirmed;
    }

    /** A core that has closed completes no check. */
    void cancelCheck() {
        checkedMessage = null;
        pending = false;
    }

    private boolean needsEveryPair(InboundMessage message) {
        String symbol = message.getValue(Symbol.FIELD);
        return symbol.isEmpty()
                ? message.getType().equals(MsgType.ORDER_MASS_CANCEL_REQUEST)
                        || message.getType().equals(MsgType.SECURITY_LIST_REQUEST)
                : pairs.findPair(symbol) == null;
    }
}
