package io.beacon.fix;

import static java.util.Objects.requireNonNull;

import io.beacon.cluster.AccessLists;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.PairIndex;
import io.beacon.fixprotocol.CustomTags;
import io.beacon.fixprotocol.InboundMessage;
import io.beacon.fixprotocol.QuickFixSessions;
import io.beacon.gateway.Gateway;
import io.beacon.gateway.GatewaySettings;
import io.beacon.gateway.GatewayShard;
import io.beacon.journal.client.JournalClient;
import io.beacon.journal.client.JournalClientSettings;
import io.beacon.routing.OwnerConfirmations;
import io.beacon.runtime.Environment;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.field.Password;
import quickfix.field.TestMessageIndicator;

/**
 * One FIX thread of a gateway process. At its first valid Logon it starts a gateway shard of its own, so FIX sessions
 * call the session core directly and share no thread with the binary protocol. Its journal links are open from the start,
 * because connecting them would count toward the first Logon's journal timeout.
 */
public final class FixGateway {
    /**
     * What the FIX threads of one process share.
     *
     * @param shardSource returns a running shard of the binary port, for its thread-safe methods; any thread may call it
     * @param reopenNanos the monotonic time until which every thread keeps its {@link FixPort} closed
     */
    public record Context(
            Gateway gateway,

            Supplier<@Nullable GatewayShard> shardSource,
            ApiKeys apiKeys,
            FixSettings settings,
            Set<Integer> connectedSessionIds,
            AtomicLong reopenNanos) {
        public Context(
                Gateway gateway, Supplier<@Nullable GatewayShard> shardSource, ApiKeys apiKeys, FixSettings settings) {

            this(
                    gateway,
                    shardSource,
                    apiKeys,
                    settings,
                    ConcurrentHashMap.newKeySet(),
                    new AtomicLong(Long.MIN_VALUE));
        }
    }

    private record Backend(GatewayShard node, PairIndex pairs) {}

    /** Session logs never move, so their group must not depend on the number of groups. */
    private static final int JOURNAL_GROUP = 0;

    /** What each session's writer keeps for a lagging replica. A pair's default would take 4 MiB per session. */
    private static final int RETAINED_ENTRY_COUNT = 1024;

    /** The most that a replica sends at once. A load takes one round trip per read. */
    private static final int READ_ENTRY_COUNT = 16_384;

    private static final Logger LOG = LoggerFactory.getLogger(FixGateway.class);

    private final Environment environment;
    private final Context context;
    private final int threadIndex;
    private final FixAcceptor acceptor;
    private final JournalClient journal;
    private @Nullable Backend backend;

    public FixGateway(Environment environment, Context context, int threadIndex) {
        this.environment = environment;
        this.context = context;
        this.threadIndex = threadIndex;
        acceptor = new FixAcceptor(
                environment,
                context.settings(),
                new Logons(),
                context.gateway().getIncarnation(),
                context.connectedSessionIds());
        journal = new JournalClient(environment, context.gateway()::getCatalog, JOURNAL_GROUP, createJournalSettings());
    }

    public void start() {
        // The other shards report the gateway as ready without waiting for this thread, so the port opens first.
        new FixPort(environment, context, acceptor, journal, () -> backend == null ? null : backend.node()).start();
        // A gateway's first Logon often follows another gateway's failure, and must not wait for the dictionary.
        var unused = QuickFixSessions.getDictionary();
    }

    int getExceptionCount() {
        return acceptor.sessionCache.exceptionCount;
    }

    private Backend getOrStartBackend() {
        if (backend == null) {
            Catalog catalog = context.gateway().getCatalog();
            GatewayShard node = new GatewayShard(
                    environment,
                    catalog,
                    context.gateway(),
                    context.apiKeys(),
                    GatewaySettings.MAX_SHARD_COUNT + threadIndex);
            node.startWithoutBinaryPort();
            backend = new Backend(node, node.createPairIndex());
            acceptor.movePollerLast();
        }
        return backend;
    }

    private static JournalClientSettings createJournalSettings() {
        JournalClientSettings defaults = JournalClientSettings.createDefault();
        return new JournalClientSettings(
                RETAINED_ENTRY_COUNT, defaults.maxQueuedBytes(), READ_ENTRY_COUNT, defaults.memoryChunkShift());
    }

    private static void requireLoginAllowed(AccessLists access, int sessionId) throws LogonHandler.LogonException {
        if (access.isRevoked(sessionId)) {
            throw new LogonHandler.LogonException("KEY_REVOKED retryable=false: sessionId=" + sessionId, true);
        }
        if (access.loginsSuspended()) {
            throw new LogonHandler.LogonException(
                    "UNAVAILABLE retryable=true: " + AccessLists.SUSPENSION_REASON, false);
        }
    }

    private final class Logons implements LogonHandler {
        @Override
        public int authenticateLogon(InboundMessage logon) throws LogonException {
            ApiKeys.Identity identity = context.apiKeys().authenticateKey(logon.getValue(Password.FIELD));
            String retryReason =
                    identity == null ? context.apiKeys().findRetryReason(logon.getValue(Password.FIELD)) : null;
            if (retryReason != null) {
                throw new LogonException("UNAVAILABLE retryable=true: " + retryReason, false);
            }
            if (identity == null || identity.readOnly() || identity.transfer()) {
                throw new LogonException(
                        "AUTHENTICATION_FAILED retryable=false: Password (554) is "
                                + (identity == null
                                        ? "not an API key of this cluster"
                                        : identity.transfer() ? "a transfer key" : "a read-only key"),
                        true);
            }
            // The session layer resends stored reports without the core, so it cannot rely on the core's check.
            GatewayShard shard = context.shardSource().get();
            AccessLists access = shard == null ? null : shard.findConfirmedAccessLists();
            if (access == null) {
                String text = "UNAVAILABLE retryable=true: the gateway has not reached a partition yet";
                LOG.info("refusing a Logon: sessionId={}: {}", identity.sessionId(), text);
                throw new LogonException(text, false);
            }
            requireLoginAllowed(access, identity.sessionId());
            for (int tag : new int[] {CustomTags.CANCEL_ON_DISCONNECT, CustomTags.INCLUDE_OUTCOMES}) {
                if (!logon.getValue(tag).matches("[YN]?")) {
                    throw new LogonException("PROTOCOL_ERROR retryable=false: tag " + tag + " must be Y or N", true);
                }
            }
            LogonChecks.checkCancelGrace(logon);
            if (logon.getValue(TestMessageIndicator.FIELD).equals("Y")) {
                throw new LogonException(
                        "PROTOCOL_ERROR retryable=false: TestMessageIndicator (464) must be N; every order is executed",
                        true);
            }
            return identity.sessionId();
        }

        /** The pause is that of another thread, so that this thread's own work for a Logon does not count as one. */
        @Override
        public OrderCheck startOrderCheck() {
            long cursor = requireNonNull(context.shardSource().get()).findRegistryCursorBeforePause();
            if (cursor == 0) {
                return OrderCheck.PASSED;
            }
            OwnerConfirmations registry = getOrStartBackend().node().getRegistryConfirmations();
            long requestId = registry.requestConfirmation();
            return () -> {
                OwnerConfirmations.Response response = registry.findResponse(requestId);
                if (response != null && response.lastSequence() > cursor) {
                    throw new LogonException(
                            "UNAVAILABLE retryable=true: the session may have logged in during a pause of the gateway",
                            false);
                }
                return response != null;
            };
        }

        @Override
        public boolean pollKeyConfirmation(int sessionId, long logonNanos) throws LogonException {
            AccessLists access = getOrStartBackend().node().pollCurrentAccessLists(logonNanos);
            if (access != null) {
                requireLoginAllowed(access, sessionId);
            }
            return access != null;
        }

        @Override
        public int countRestores(int sessionId) {
            return (int) getOrStartBackend().node().getCatalog().keys().lostRanges().stream()
                    .filter(range -> sessionId < range.sessionIds().limit())
                    .count();
        }

        /** Each restore denies a range of sessions. */
        @Override
        public void requireCurrentRestores(long logonNanos) throws LogonException {
            GatewayShard node = getOrStartBackend().node();
            AccessLists access = node.pollCurrentAccessLists(logonNanos);
            if (access == null || !node.getCatalog().keys().listDeniedRanges().containsAll(access.revokedRanges())) {
                throw new LogonException("UNAVAILABLE retryable=true: the gateway's catalog is outdated", false);
            }
        }

        @Override
        public void requireReportedGroups() throws LogonException {
            if (getOrStartBackend().node().getCatalog().keys().groupsUnreported()) {
                throw new LogonException(
                        "UNAVAILABLE retryable=true: after a restore, the list of open orders needs two running replicas of every journal group",
                        false);
            }
        }

        @Override
        public JournalClient getJournal() {
            return journal;
        }

        @Override
        public FixApplication createApplication(FixSession session, InboundMessage logon) {
            Backend started = getOrStartBackend();
            int accountId = requireNonNull(context.apiKeys().authenticateKey(logon.getValue(Password.FIELD)))
                    .accountId();
            FixConnection connection = session.getConnection();
            GatewayShard binaryShard = requireNonNull(context.shardSource().get());
            LongSupplier positionSource = LogonOrder.createPositionSource(logon, connection, binaryShard);
            LogonPosition position = null;
            FencingLogin fencingLogin = null;
            if (!logon.getValue(CustomTags.CANCEL_ON_DISCONNECT).equals("Y")) {
                position = new LogonPosition(started.node(), binaryShard, positionSource);
                positionSource = position::getPosition;
                fencingLogin = new FencingLogin(
                        environment, started.node(), session, logon.getValue(Password.FIELD), position);
            }
            return new TradingSession(
                    session,
                    accountId,
                    logon,
                    positionSource,
                    position,
                    fencingLogin,
                    started.node(),
                    started.pairs(),
                    context.settings());
        }
    }
}
