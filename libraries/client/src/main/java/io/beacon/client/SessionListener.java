package io.beacon.client;

import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.LoginAcceptedDecoder;
import io.beacon.protocol.codec.PairListDecoder;
import io.beacon.protocol.codec.RefusalDecoder;

/**
 * The events of a {@link ClientSession}, on its environment's thread. A decoder is valid only during the call. Each
 * command gets one {@link #onAck} or {@link #onRefusal}, in submission order, with the tag that it was sent with.
 */
public interface SessionListener {
    /** A login has completed: every earlier command has its result, and the session can send. */
    default void onLogin(LoginAcceptedDecoder login) {}

    /** The matcher's result of a command: ACCEPTED or REJECTED. */
    void onAck(long tag, ExecutionReportDecoder report);

    /** A fill, cancellation or other report about an order; in a resume, also the ack of another login's command. */
    default void onOrderReport(ExecutionReportDecoder report) {}

    /** The command was not sequenced and never will be. */
    void onRefusal(long tag, RefusalDecoder refusal);

    /** The answer to {@link ClientSession#requestPairList}. */
    default void onPairList(PairListDecoder pairs) {}

    /** The connection has ended. The session reconnects and resumes by itself; it cannot send until onLogin. */
    default void onConnectionLost(String cause) {}

    /** The gateway broke the order of results or a chain. The frame is discarded, and the session resumes elsewhere. */
    default void onProtocolViolation(String description) {}

    /** The gateway ended the session permanently. The status of its unresolved commands stays unknown. */
    default void onTerminated(DisconnectReason reason, String text) {}
}
