package io.beacon.node.warmup;

import io.beacon.client.ClientContext;
import io.beacon.client.ClientSession;
import io.beacon.client.SessionListener;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.LoginAcceptedDecoder;
import io.beacon.protocol.codec.RefusalDecoder;
import io.beacon.runtime.Address;
import java.util.List;

/**
 * Plays a session that resumes again and again during a gateway's warm-up, because thousands of resumes arrive at once when another
 * gateway fails. It sends only cancels, so that it misses no fill: without a feed, an owner has to regenerate each missed outcome.
 */
final class WarmUpResume implements SessionListener {
    static final int SESSION_COUNT = 48;

    /** For all sessions together, that is above the threshold of the optimizing compiler, and far below the number of ephemeral ports. */
    private static final int RESUME_COUNT = 150;

    private final ClientSession session;

    private WarmUpResume(ClientContext context, Address gateway, String apiKey) {
        session = new ClientSession(context, List.of(gateway), apiKey, false, this);
    }

    static void startSession(ClientContext context, Address gateway, String apiKey) {
        new WarmUpResume(context, gateway, apiKey).session.start();
    }

    @Override
    public void onLogin(LoginAcceptedDecoder login) {
        if (login.generation() > RESUME_COUNT) {
            session.close();
            return;
        }
        session.sendCancel(1, 1, 0);
        session.sendCancel(2, 1, 0);
        if (login.generation() == 2) {
            session.reconnect(); // This one resume replays missed acks.
        }
    }

    @Override
    public void onAck(long tag, ExecutionReportDecoder report) {
        reconnectIfResolved();
    }

    @Override
    public void onRefusal(long tag, RefusalDecoder refusal) {
        reconnectIfResolved();
    }

    private void reconnectIfResolved() {
        if (session.isLoggedIn() && session.getUnresolvedCount() == 0) {
            session.reconnect();
        }
    }
}
