package io.beacon.fix;

import static java.util.Objects.requireNonNull;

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
 * Fences the pairs for a Logon without cancel-on-disconnect whose connection has closed after its answer. The answer precedes the
 * fences, which end a grace period of the key. The login ends at its fences, and the next logon replays any reports.
 */
final class DetachedLogin implements SessionTransport {
    private final Environment environment;
    private final GatewayShard node;
    private final String apiKey;
    private final LogonPosition position;

    private long nonce;
    private @Nullable Session core;

    DetachedLogin(Environment environment, GatewayShard node, String apiKey, LogonPosition position) {
        this.environment = environment;
        this.node = node;
        this.apiKey = apiKey;
        this.position = position;
    }

    /**
     * Takes over the connection's login, and closes it.
     *
     * @param started null if the connection has started no login
     * @param lastNonce the highest nonce of the Logon's logins
     */
    void finishLogin(@Nullable Session started, long lastNonce) {
        nonce = lastNonce;
        core = started;
        if (started == null) {
            startLogin();
        } else if (!started.tryReplaceTransport(this)) {
            started.close();
        } else {
            // Its registry entry may have no position, so a repeat after a fault could end a later login.
            environment.schedule(MAX_DELAY_NANOS, () -> {
                if (!started.isClosed() && started.getGeneration() == 0) {
                    started.close();
                    startLogin();
                }
            });
        }
    }

    private void startLogin() {
        core = node.openSession(this);
        core.startLogin(new LoginRequest(apiKey, false, 0, 0, 0, List.of(), 0));
    }

    @Override
    public boolean ordersLogins() {
        return true;
    }

    @Override
    public long getLoginPosition() {
        return position.getPosition();
    }

    @Override
    public long selectLoginNonce(long positiveRandomNonce) {
        return nonce;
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
        return true;
    }

    @Override
    public void onPairsFenced() {
        environment.schedule(0, requireNonNull(core)::close);
    }

    @Override
    public void sendLoginAccepted(Session session, List<PairCursor> cursors) {}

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
