package io.beacon.fix;

import io.beacon.gateway.GatewayShard;
import io.beacon.gateway.LoginRequest;
import io.beacon.gateway.PairCursor;
import io.beacon.gateway.Session;
import io.beacon.gateway.SessionTransport;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.RefusalReason;
import io.beacon.runtime.Environment;
import java.util.List;
import java.util.OptionalLong;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A login without state for a Logon whose log takes long to load. It fences the key's pairs, which ends another protocol's grace period,
 * so that the Logon can be answered before its real login starts. It ends at its fences, and ignores a refusal, which that login meets again.
 */
final class FencingLogin implements SessionTransport {
    private final Environment environment;
    private final GatewayShard node;
    private final FixSession session;
    private final String apiKey;
    private final LogonPosition position;

    private int waitedTickCount;
    private @Nullable Session core;

    FencingLogin(
            Environment environment, GatewayShard node, FixSession session, String apiKey, LogonPosition position) {
        this.environment = environment;
        this.node = node;
        this.session = session;
        this.apiKey = apiKey;
        this.position = position;
    }

    /** Call it on each tick until the real login starts. A load that ends within a tick needs no second login. */
    void onTick() {
        LogonAnswer answer = session.getLogonAnswer();
        if (answer.isCreated()
                && !session.isClosing()
                && !session.getHistory().gracePeriodPossible()
                && ++waitedTickCount > 1
                && answer.isKeyConfirmed()
                && core == null) {
            core = node.openSession(this);
            core.startLogin(new LoginRequest(apiKey, false, 0, 0, 0, List.of(), 0));
        }
    }

    void close() {
        if (core != null) {
            core.close();
        }
    }

    @Override
    public boolean ordersLogins() {
        return true;
    }

    @Override
    public long getLoginPosition() {
        return position.getPosition();
    }

    /** Precedes the nonce of the Logon's real login. */
    @Override
    public long selectLoginNonce(long positiveRandomNonce) {
        return LogonOrder.createLoginNonce(session.getLog().getWriterEpoch(), 0);
    }

    @Override
    public OptionalLong selectReplayCursor(
            PairCursor requested, PairCursor chainEnd, long firstAmbiguousSequence, long maxTimestampDecreaseNanos) {
        return OptionalLong.of(chainEnd.sequence());
    }

    @Override
    public boolean hasCompleteCursors() {
        return true;
    }

    @Override
    public boolean isLoginAnswered() {
        return session.getLogonAnswer().isReleased();
    }

    @Override
    public void onPairsFenced() {
        session.runUnlessClosing(session.getLogonAnswer()::releaseAnswer);
        environment.schedule(0, this::close);
    }

    @Override
    public void sendLoginAccepted(Session accepted, List<PairCursor> cursors) {}

    @Override
    public void sendReport(int pairId, int partitionId, long epoch, DirectBuffer outcome, int offset) {}

    @Override
    public void sendRefusal(long requestSequence, RefusalReason reason, boolean retryable) {}

    @Override
    public void disconnect(DisconnectReason reason, boolean retryable, String text) {}

    @Override
    public long getQueuedBytes() {
        return 0;
    }
}
