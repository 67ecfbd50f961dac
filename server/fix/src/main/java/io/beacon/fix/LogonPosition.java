package io.beacon.fix;

import io.beacon.gateway.GatewayShard;
import io.beacon.routing.OwnerConfirmations;
import java.util.function.LongSupplier;

/**
 * The session registry's position for a Logon whose answer can precede its login. It is read between the Logon and the answer, so
 * the login supersedes each one that was complete before the Logon, and none that starts after the answer.
 */
final class LogonPosition {
    private final GatewayShard node;
    private final GatewayShard binaryShard;
    private final LongSupplier maxPositionSource;
    private final long requestId;
    private boolean waitStarted;
    private boolean waitFinished;

    /** 0 until it is known. */
    private long position;

    /** Call it when the Logon arrives. maxPositionSource is the result of {@link LogonOrder#createPositionSource}. */
    LogonPosition(GatewayShard node, GatewayShard binaryShard, LongSupplier maxPositionSource) {
        this.node = node;
        this.binaryShard = binaryShard;
        this.maxPositionSource = maxPositionSource;
        requestId = node.getRegistryConfirmations().requestConfirmation();
    }

    /**
     * Returns whether the position is known, which must precede the answer. If the registry's owner is overdue or not connected, it is
     * binaryShard's cursor, which can lack a recent login. The registry then refuses this login as retryable.
     *
     * @param keyConfirmed false while the links of a new shard may still be connecting, so that the cursor must not be used
     */
    boolean pollPosition(boolean keyConfirmed) {
        if (isKnown()) {
            return true;
        }
        OwnerConfirmations registry = node.getRegistryConfirmations();
        OwnerConfirmations.Response response = registry.findResponse(requestId);
        if (response == null && !keyConfirmed) {
            return false;
        }
        if (response == null) {
            if (registry.isFirstRequestPending()) {
                // A nearer owner can confirm the key before a new shard has its route to the registry.
                return false;
            }
            if (!waitStarted) {
                waitStarted = true;
                registry.awaitResponse(() -> waitFinished = true);
            }
            if (!waitFinished) {
                return false;
            }
        }
        long sequence = response == null ? binaryShard.findRegistryCursor(0) : Math.max(0, response.lastSequence());
        position = Math.min(maxPositionSource.getAsLong(), sequence + 1);
        return true;
    }

    boolean isKnown() {
        return position > 0;
    }

    /** Returns the registry's first outcome sequence that may be newer than the Logon. Requires {@link #isKnown}. */
    long getPosition() {
        return position;
    }
}
