package io.beacon.fix;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.beacon.cluster.Role;
import io.beacon.gateway.GatewayShard;
import io.beacon.journal.client.JournalClient;
import io.beacon.runtime.Address;
import io.beacon.runtime.Environment;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One FIX thread's share of the listening port. QuickFIX/J uses its next address only if the TCP connection fails, so the port closes
 * while clients should use another gateway. Open connections are not affected.
 */
final class FixPort {
    /** Longer than a reconnect interval of 1 s, so that an engine's next attempt fails. */
    private static final long CLOSE_NANOS = SECONDS.toNanos(3);

    private static final int QUORUM_TIMEOUT_TICKS = 1000 / FixAcceptor.TICK_MILLIS;

    /** A starting gateway needs time to connect to the journal. */
    private static final int START_TIMEOUT_TICKS = 30 * QUORUM_TIMEOUT_TICKS;

    private static final Logger LOG = LoggerFactory.getLogger(FixPort.class);

    private final Environment environment;
    private final FixGateway.Context context;
    private final FixAcceptor acceptor;
    private final JournalClient journal;
    private final Supplier<@Nullable GatewayShard> ownShardSource;
    private final Address address;
    private int remainingQuorumTicks = START_TIMEOUT_TICKS;
    private boolean listening;
    private boolean bindFailed;

    /** ownShardSource returns the shard of this thread's sessions, or null before the first Logon. */
    FixPort(
            Environment environment,
            FixGateway.Context context,
            FixAcceptor acceptor,
            JournalClient journal,
            Supplier<@Nullable GatewayShard> ownShardSource) {
        this.environment = environment;
        this.context = context;
        this.acceptor = acceptor;
        this.journal = journal;
        this.ownShardSource = ownShardSource;
        address = context.gateway().getMember().getFixAddress();
    }

    void start() {
        acceptor.listenAt(address);
        listening = true;
        environment.scheduleRepeating(MILLISECONDS.toNanos(FixAcceptor.TICK_MILLIS), this::onTick);
    }

    private void onTick() {
        remainingQuorumTicks =
                journal.isQuorumReachable() ? QUORUM_TIMEOUT_TICKS : Math.max(0, remainingQuorumTicks - 1);
        String closeReason = findCloseReason();
        if (closeReason == null
                || context.gateway().getCatalog().getMembers(Role.GATEWAY).size() == 1) {
            reopenPort();
        } else if (listening) {
            LOG.info("closing the FIX port, so that clients use another gateway: address={}: {}", address, closeReason);
            environment.stopListening(address);
            listening = false;
        }
    }

    private @Nullable String findCloseReason() {
        long nowNanos = environment.getMonotonicNanos();
        GatewayShard ownShard = ownShardSource.get();
        GatewayShard binaryShard = context.shardSource().get();
        if (ownShard != null && ownShard.isHandingOverSessions()) {
            context.reopenNanos().set(nowNanos + CLOSE_NANOS);
        } else if (ownShard != null
                && ownShard.isCutOffFromOwner()
                && nowNanos >= context.reopenNanos().get() + CLOSE_NANOS) {
            // The port stays open for half of the time, because this gateway still serves the sessions of the other
            // pairs.
            context.reopenNanos().set(nowNanos + CLOSE_NANOS);
        }
        if (remainingQuorumTicks == 0) {
            return "the gateway reaches no quorum of journal group 0";
        }
        if (binaryShard != null && binaryShard.isIsolated()) {
            return "the gateway reaches no partition that can serve a session";
        }
        return nowNanos < context.reopenNanos().get() ? "the gateway is draining, or is cut off from an owner" : null;
    }

    private void reopenPort() {
        if (listening) {
            return;
        }
        try {
            acceptor.listenAt(address);
            listening = true;
            LOG.info("the FIX port is open again: address={}", address);
        } catch (UncheckedIOException e) {
            if (!bindFailed) {
                LOG.error("cannot open the FIX port again; retrying: {}", e.getMessage());
            }
        }
        bindFailed = !listening;
    }
}
