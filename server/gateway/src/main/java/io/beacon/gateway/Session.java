package io.beacon.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.cluster.AccessLists;
import io.beacon.cluster.ApiKeys;
import io.beacon.protocol.Continuations;
import io.beacon.protocol.Cursors;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.RefusalReason;
import java.util.Comparator;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * One client connection and its login, independent of the client protocol. An adapter calls {@link #recordInput}, {@link
 * #startLogin}, {@link #submitCommand}, {@link #disconnect} and {@link #close}, and receives the results through its
 * {@link SessionTransport}. Every method may be called after the session has closed.
 */
public final class Session {
    private enum State {
        AWAITING_LOGIN,
        LOGGING_IN,
        ACTIVE,
        CLOSED
    }

    private static final Logger LOG = LoggerFactory.getLogger(Session.class);
    /** Asking a transport for its queued bytes costs an extra round of pollers, so not every message does it. */
    private static final int BUFFER_CHECK_MESSAGE_COUNT = 16;

    private final SessionManager manager;
    private final ShardResources resources;

    /** Null if the transport orders its logins. */
    private final RegistryPositions.@Nullable Position registryPosition;

    private final ReorderBuffer reorderBuffer;
    private final RateLimiter rateLimiter;
    private final SessionMonitor monitor;
    private final EveryPairTasks everyPairTasks;
    private final SessionPairs pairs;

    private final ReportAssembler reports = new ReportAssembler(this::getTransport);
    private final SessionTransport transport;
    private State state = State.AWAITING_LOGIN;
    private @Nullable SessionLogin login;
    private int sessionId;
    private int accountId;
    private int generation;
    private boolean cancelOnDisconnect;
    private int cancelGraceMillis;

    private boolean accountDisabled;
    private boolean transferKey;
    private long nextRequestSequence;
    private int uncheckedMessageCount;

    Session(SessionManager manager, SessionTransport transport, RegistryPositions.@Nullable Position registryPosition) {
        this.manager = manager;
        this.registryPosition = registryPosition;
        this.transport = transport;
        resources = manager.getResources();
        reorderBuffer = new ReorderBuffer(resources.slotPool(), transport, reports, resources.traffic());
        rateLimiter = new RateLimiter(
                resources.settings().maxOrdersPerSecond(), resources.clock().getNanos());
        monitor = new SessionMonitor(manager, this);
        everyPairTasks = new EveryPairTasks(manager, this);
        pairs = new SessionPairs(manager, this);
    }

    ReportAssembler getReports() {
        return reports;
    }

    SessionTransport getTransport() {
        return transport;
    }

    /** Returns whether a pair's last answer to this open login shows the running deadline of an earlier one. */
    public boolean hasRunningDeadline() {
        return pairs.hasRunningDeadline();
    }

    public int getSessionId() {
        return sessionId;
    }

    public int getAccountId() {
        return accountId;
    }

    public int getGeneration() {
        return generation;
    }

    public long getNextRequestSequence() {
        return nextRequestSequence;
    }

    public int getMaxUnresolvedCount() {
        return resources.settings().maxUnresolvedCount();
    }

    boolean hasCancelOnDisconnect() {
        return cancelOnDisconnect;
    }

    public boolean isAuthenticated() {
        return state == State.LOGGING_IN || state == State.ACTIVE;
    }

    boolean isActive() {
        return state == State.ACTIVE;
    }

    /** Returns whether the session is logged in, and has received the result of each command. */
    boolean isIdle() {
        return isActive() && reorderBuffer.getCommandCount() == 0;
    }

    boolean keepsOrdersInResume() {
        return !cancelOnDisconnect || cancelGraceMillis > 0;
    }

    public boolean isClosed() {
        return state == State.CLOSED;
    }

    boolean isWaitingForRegistry() {
        return login != null || pairs.isWaitingForRegistry();
    }

    boolean isAccountDisabled() {
        return accountDisabled;
    }

    boolean hasTransferKey() {
        return transferKey;
    }

    SessionPairs getPairs() {
        return pairs;
    }

    ReorderBuffer getReorderBuffer() {
        return reorderBuffer;
    }

    RateLimiter getRateLimiter() {
        return rateLimiter;
    }

    long getBufferedBytes() {
        if (isClosed()) {
            return 0;
        }
        long slotCount = (long) reorderBuffer.getSlotCount() + (login == null ? 0 : login.getSlotCount());
        long cursorCount = login == null ? 0 : login.getCursorCount();
        return slotCount * Slot.SIZE_BYTES
                + cursorCount * SessionPair.SIZE_BYTES
                + everyPairTasks.getHeapBytes()
                + pairs.getHeapBytes()
                + transport.getQueuedBytes();
    }

    /** Records one message from the client, of any type. */
    public void recordInput() {
        if (state == State.ACTIVE) {
            monitor.restartTimeout();
        }
    }

    public void startLogin(LoginRequest request) {
        String error = state == State.AWAITING_LOGIN ? request.findError() : "a connection has only one login";
        if (error != null) {
            disconnect(DisconnectReason.PROTOCOL_ERROR, error);
            return;
        }
        ApiKeys.Identity identity = manager.getAccessControl().authenticateKey(request.apiKey());
        String retryReason = identity == null ? manager.getAccessControl().findRetryReason(request.apiKey()) : null;
        if (retryReason != null) {
            disconnect(DisconnectReason.UNAVAILABLE, retryReason);
            return;
        }
        if (identity == null || identity.readOnly()) {
            disconnect(
                    DisconnectReason.AUTHENTICATION_FAILED,
                    identity == null ? "apiKey is not valid for this cluster" : "apiKey is read-only");
            return;
        }
        if (!transport.tryAdmit(manager.getBudget().getOutputBudgetBytes())) {
            disconnect(DisconnectReason.UNAVAILABLE, "the gateway has its maximum number of connections");
            return;
        }
        state = State.LOGGING_IN;
        sessionId = identity.sessionId();
        accountId = identity.accountId();
        transferKey = identity.transfer();
        cancelOnDisconnect = request.cancelOnDisconnect();
        cancelGraceMillis = request.cancelGraceMillis();
        pairs.setCancelGraceMillis(cancelGraceMillis);
        checkAccess();
        PairCursor unknownCursor = request.cursors().stream()
                .filter(cursor -> manager.getRouter().findTradingChannel(cursor.pairId()) == null)
                .max(Comparator.comparingLong(PairCursor::sequence))
                .orElse(null);
        if (unknownCursor != null) {
            UnknownPairCheck.refuseLogin(manager, this, request, unknownCursor);
        } else if (!isClosed()) {
            recordLoginProgress();
            login = new SessionLogin(manager, this, request);
            login.requestGeneration(registryPosition);
            manager.getBudget().recordGrowth((long) request.cursors().size() * SessionPair.SIZE_BYTES);
            manager.getBudget().checkHeapUsage();
        }
    }

    /**
     * Returns the latest time for submitting an order that arrives now. An adapter that stores an order first needs it, because the
     * same outage may delay that until the pair can commit again.
     */
    public long computeOrderDeadlineNanos(int pairId) {
        PairChannel channel = manager.getRouter().findTradingChannel(pairId);
        return channel == null || channel.canCommit()
                ? Long.MAX_VALUE
                : resources.clock().getNanos()
                        + MILLISECONDS.toNanos(resources.settings().maxQueueDelayMillis());
    }

    /** Returns the lowest outcome sequence that a discarded history of the pair may have used, or {@link Cursors#UNKNOWN_SEQUENCE}. */
    public long getFirstAmbiguousSequence(int pairId) {
        PairChannel channel = manager.getRouter().findTradingChannel(pairId);
        return channel == null ? Cursors.UNKNOWN_SEQUENCE : channel.getFirstAmbiguousSequence();
    }

    public void submitCommand(CommandFields fields) {
        submitCommand(fields, null);
    }

    /** The command runs at once, but its result follows everyPairTask, which runs as in {@link #runWithEveryPair}. */
    public void submitCommand(CommandFields fields, @Nullable Runnable everyPairTask) {
        if (!checkCommand(fields.requestSequence)) {
            return;
        }
        nextRequestSequence++;
        SessionPair sessionPair = pairs.findOrAddPair(fields.pairId);
        Slot command = pairs.createSlot(sessionPair, fields);
        reorderBuffer.addCommand(command);
        command.resultHeld = everyPairTask != null && sessionPair != null;
        manager.getAdmission().admitCommand(this, command, fields);
        if (everyPairTask != null) {
            runWithEveryPair(() -> {
                everyPairTask.run();
                if (sessionPair != null && !isClosed()) {
                    reorderBuffer.releaseResult(command);
                }
            });
        }
        manager.getBudget().checkHeapUsage();
    }

    /** Returns false while the gateway's catalog lacks a pair that a partition has announced. An announcement may be in flight. */
    public boolean hasEveryPair() {
        return manager.getRouter().hasEveryPair();
    }

    /** See {@link io.beacon.routing.PartitionLinks#confirmPairs}, for the current catalog. A closed session does not call listener. */
    public void confirmPairs(Consumer<Boolean> listener) {
        manager.getRouter().confirmPairs(confirmed -> {
            if (!isClosed()) {
                listener.accept(confirmed);
            }
        });
    }

    /**
     * Runs task once the gateway's catalog has every pair that was open at this call. Like a cancel, it waits while the registry has
     * no owner. If an announced catalog does not arrive within the login timeout, the session ends instead.
     */
    public void runWithEveryPair(Runnable task) {
        if (!isClosed()) {
            everyPairTasks.addTask(task);
            recordOutput();
        }
    }

    /** Records one message that was sent or held. Disconnects a client whose undelivered data is above its limit. */
    public void recordOutput() {
        monitor.requestTick();
        if (++uncheckedMessageCount < BUFFER_CHECK_MESSAGE_COUNT) {
            return;
        }
        uncheckedMessageCount = 0;
        long bufferedBytes = getBufferedBytes();
        if (bufferedBytes > resources.settings().maxSessionBufferBytes()) {
            disconnect(
                    DisconnectReason.SLOW_CONSUMER,
                    "bufferedBytes=" + bufferedBytes + " is above maxSessionBufferBytes="
                            + resources.settings().maxSessionBufferBytes());
        }
    }

    public void disconnect(DisconnectReason reason, String text) {
        if (isClosed()) {
            return;
        }
        // Anyone can open a connection, so only authenticated clients can add to the log.
        LOG.atLevel(isAuthenticated() ? Level.INFO : Level.DEBUG)
                .log("disconnecting sessionId={}, generation={}: {}: {}", sessionId, generation, reason, text);
        close();
        boolean retryable =
                switch (reason) {
                    case AUTHENTICATION_FAILED, PROTOCOL_ERROR, SUPERSEDED, KEY_REVOKED -> false;
                    default -> true;
                };
        transport.disconnect(reason, retryable, text);
    }

    /** Drops queued commands and undelivered reports. The client learns the result of each command when it resumes. */
    public void close() {
        if (isClosed()) {
            return;
        }
        boolean accepted = state == State.ACTIVE || transport.isLoginAnswered();
        state = State.CLOSED;
        resources.sessionTable().removeSession(this);
        monitor.close();
        everyPairTasks.close();
        if (login != null) {
            login.close();
            login = null;
        }
        reorderBuffer.discardResults();
        pairs.close(accepted);
    }

    void supersede(int newGeneration) {
        disconnect(DisconnectReason.SUPERSEDED, "the session has a later login: generation=" + newGeneration);
    }

    /** Ends a cancel-on-disconnect login, because the owner of pairId may have cancelled its orders. */
    void onOwnerLost(int pairId) {
        if (state != State.ACTIVE || !cancelOnDisconnect) {
            return;
        }
        SessionPair sessionPair = Objects.requireNonNull(pairs.findPair(pairId));
        // After a pause of this gateway, an order waits for commit evidence on a stream that is still open.
        if (sessionPair.forwarded || (sessionPair.hasQueuedCommands() && sessionPair.channel.hasOwner())) {
            endLostLogin(pairId);
        }
    }

    void endLostLogin(int pairId) {
        disconnect(
                DisconnectReason.UNAVAILABLE,
                "the gateway lost contact with the owner of pairId=" + pairId + ", so cancel-on-disconnect applies");
    }

    /** Applies the current revocations and disabled accounts. */
    void checkAccess() {
        accountDisabled = manager.getAccessControl().isAccountDisabled(accountId);
        if (isAuthenticated() && manager.getAccessControl().isSessionRevoked(sessionId)) {
            disconnect(DisconnectReason.KEY_REVOKED, "apiKey is revoked: sessionId=" + sessionId);
        } else if (isAuthenticated() && manager.getAccessControl().areLoginsSuspended()) {
            disconnect(DisconnectReason.UNAVAILABLE, AccessLists.SUSPENSION_REASON);
        }
    }

    /** Returns whether the session needs the next tick even without input or output. */
    boolean onTick() {
        if (login != null && transport.isLoginAnswered()) {
            pairs.stopDeadlines(); // The answer can follow the fences.
        }
        return everyPairTasks.onTick()
                || login != null
                || reorderBuffer.getSlotCount() > 0
                || transport.getQueuedBytes() > 0;
    }

    /** Restarts the login timeout. */
    public void recordLoginProgress() {
        monitor.restartTimeout();
    }

    void assignGeneration(int newGeneration) {
        generation = newGeneration;
        nextRequestSequence = RequestSequences.createRequestSequence(generation, 1);
        recordLoginProgress();
        resources.sessionTable().registerLogin(this);
    }

    void activate() {
        state = State.ACTIVE;
        login = null;
        pairs.compact();
        pairs.stopDeadlines();
    }

    void onControlOutcome(SessionPair sessionPair, OutcomeDecoder outcome) {
        if (outcome.entryType() == EntryType.SESSION_USE && !isClosed()) {
            pairs.getUsedPairs().onUseOutcome(outcome);
            return;
        }
        if (outcome.entryType() == EntryType.SESSION_FENCE && sessionPair.attached) {
            sessionPair.deadlineRunning = false; // A second outcome is that of the accepted fence.
        }
        if (login == null) {
            return;
        }
        if (outcome.entryType() == EntryType.SESSION_LOGIN) {
            login.onRegistryOutcome(outcome);
        } else if (!sessionPair.attached) {
            sessionPair.attached = true;
            pairs.recordDeadline(sessionPair, outcome);
            login.onFenceOutcome(sessionPair, outcome);
        }
    }

    void onUsedPairs(OutcomeDecoder block) {
        if (login != null && RequestSequences.getGeneration(block.requestSequence()) == generation) {
            login.onUsedPairs(block);
        }
    }

    /** Takes over the command's slot from its channel. */
    void onAck(Slot command, int partitionId, long epoch, DirectBuffer buffer, int offset) {
        if (isClosed()) {
            resources.slotPool().releaseSlot(command);
            return;
        }
        command.getSessionPair().attached = true;
        reorderBuffer.acknowledgeCommand(command, partitionId, epoch, buffer, offset);
        recordOutput();
    }

    void onOrderReport(int pairId, int partitionId, long epoch, OutcomeDecoder report) {
        SessionPair sessionPair = pairs.findPair(pairId);
        // The continuations of the first ack precede it.
        if (sessionPair == null
                || !(sessionPair.attached || (login == null && Continuations.isContinuationOutcome(report)))) {
            return;
        }
        if (report.outcomeType() == OutcomeType.OPEN_ORDER) {
            sessionPair.recordListReport();
        }
        if (login == null) {
            reorderBuffer.addReport(sessionPair, partitionId, epoch, report.buffer(), report.offset());
        } else {
            login.deferReport(pairId, partitionId, epoch, report.buffer(), report.offset());
        }
        recordOutput();
        manager.getBudget().checkHeapUsage();
    }

    void refuseCommand(Slot command, RefusalReason reason) {
        SessionPair sessionPair = command.sessionPair;
        reorderBuffer.refuseCommand(command, reason);
        recordOutput();
        if (sessionPair != null && (reason == RefusalReason.PAIR_UNAVAILABLE || reason == RefusalReason.OVERLOADED)) {
            sessionPair.channel.disconnectIfCutOff(this);
        }
    }

    private boolean checkCommand(long requestSequence) {
        if (state != State.ACTIVE) {
            disconnect(DisconnectReason.PROTOCOL_ERROR, "command before LoginAccepted");
        } else if (requestSequence != nextRequestSequence) {
            disconnect(
                    DisconnectReason.PROTOCOL_ERROR,
                    "expectedRequestSequence=" + nextRequestSequence + ", actualRequestSequence=" + requestSequence);
        } else if (reorderBuffer.getCommandCount() >= getMaxUnresolvedCount()) {
            disconnect(DisconnectReason.TOO_MANY_UNRESOLVED, "maxUnresolvedCount=" + getMaxUnresolvedCount());
        } else if (RequestSequences.getCounter(requestSequence)
                >= RequestSequences.MAX_COUNTER - LoginRequest.MAX_UNRESOLVED_COUNT) {
            disconnect(DisconnectReason.UNAVAILABLE, "request sequences of generation=" + generation + " are used up");
        }
        return state == State.ACTIVE;
    }
}
