package io.beacon.fix;

import io.beacon.fixprotocol.InboundMessage;
import quickfix.FieldNotFound;
import quickfix.UnsupportedMessageType;

/** What a {@link FixSession} carries. Its durable state is in the session's log. */
interface FixApplication {
    /** If true, {@link #close} does not wait for the commit of a Logout. */
    default boolean hasCancelOnDisconnect() {
        return false;
    }

    /** Excludes the durable state. */
    default long getHeapBytes() {
        return 0;
    }

    /** The answer to the Logon is suspended until this returns true. See {@link LogonPosition}. */
    default boolean pollLoginPosition(boolean keyConfirmed) {
        return true;
    }

    /** The Logon is valid, and the stored state is loaded. The client receives nothing until the application calls {@link LogonAnswer#releaseAnswer}. */
    void start();

    /** While this is false, the next application message and all input after it wait. */
    boolean canAcceptMessage(InboundMessage message);

    /** Receives each application message once, in sequence. Its records commit together with its sequence number. */
    void onMessage(InboundMessage message) throws FieldNotFound, UnsupportedMessageType;

    /** Runs after each round of events that concerned the session. Returns true if other pollers now have work. */
    boolean poll();

    /** Returns whether {@link #poll} has messages to send once the connection's output has drained. */
    default boolean isSending() {
        return false;
    }

    /** Returns whether the response to a mass status or security list request is incomplete. */
    default boolean isSendingList() {
        return false;
    }

    /** Returns how many messages of such responses were sent on this connection. */
    default long getListMessageCount() {
        return 0;
    }

    /** Returns how many reports a resume has replayed on this connection. */
    default long getReplayedReportCount() {
        return 0;
    }

    /** Returns whether input or events wait for a read of the session's log. */
    default boolean isReadingLog() {
        return false;
    }

    void onTick();

    /** May be called more than once. */
    void close();
}
