package io.beacon.gateway;

import static io.beacon.protocol.PairBitmaps.NO_HISTORY_ID;

import io.beacon.cluster.PairDefinition;
import io.beacon.protocol.Cursors;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Takes an authenticated session to LoginAccepted: obtains a generation from the session registry, fences earlier
 * logins on the pairs concerned, and replays what the client missed before the fences. Reports that follow a fence are
 * deferred until after LoginAccepted.
 */
final class SessionLogin {

    /** The connection position of a login that its nonce or its previous generation orders. */
    private static final long NEWEST_POSITION = Long.MAX_VALUE;

    /** A close that is already in the socket is reported in a later task than the login before it. */
    private static final long CLOSE_DELAY_NANOS = 1_000_000;

    /** An upper estimate of one message in any client protocol. */
    private static final int MESSAGE_BYTES = 512;

    private final SessionManager manager;
    private final ShardResources resources;
    private final Session session;
    private final LoginRequest request;
    private final RegistryHistory history;
    private final Int2ObjectHashMap<PairCursor> cursorsByPairId = new Int2ObjectHashMap<>();
    private final List<PairCursor> unnamedCursors = new ArrayList<>();
    private final List<MissedOutcomes.Range> missedRanges = new ArrayList<>();
    private final SlotQueue deferredReports = new SlotQueue();
    private final IntHashSet pendingFencePairIds = new IntHashSet();

    /** The history in which the set of used pairs is complete. */
    private long recordedHistoryId;

    private long missingBlockCount;

    /** The history for which the pending fences make that set complete, or NO_HISTORY_ID. */
    private int completedHistoryId = NO_HISTORY_ID;

    private @Nullable ResumeReplay replay;

    /** Whether the scheduler's list of replays contains this login. */
    boolean replayScheduled;

    SessionLogin(SessionManager manager, Session session, LoginRequest request) {
        this.manager = manager;
        this.session = session;
        this.request = request;
        resources = manager.getResources();
        history = manager.getRegistryHistory();
        for (PairCursor cursor : request.cursors()) {
            cursorsByPairId.put(cursor.pairId(), cursor);
        }
    }

    int getSlotCount() {
        return deferredReports.getSlotCount() + (replay == null ? 0 : replay.getSlotCount());
    }

    int getCursorCount() {
        return request.cursors().size() + unnamedCursors.size();
    }

    boolean hasStartedReplay() {
        return replay != null;
    }

    boolean isAbandoned() {
        return session.isClosed();
    }

    void requestGeneration(RegistryPositions.@Nullable Position position) {
        if (position == null) {
            submitLoginEntry(session.getTransport().getLoginPosition());
        } else if (request.instanceId() > 0 && request.previousGeneration() > 0) {
            submitLoginEntry(NEWEST_POSITION);
        } else {
            position.awaitSequence(sequence ->
                    resources.environment().schedule(CLOSE_DELAY_NANOS, () -> submitLoginEntry(sequence + 1)));
        }
    }

    private void submitLoginEntry(long connectionPosition) {
        if (isAbandoned()) {
            return;
        }
        PairChannel registry = manager.getRouter().getRegistryChannel();
        CommandFields fields = manager.getControlFields().reset(EntryType.SESSION_LOGIN, 0, registry.getPairId());
        long nonce = resources.environment().getRandom().nextLong(1, Long.MAX_VALUE);
        if (request.instanceId() > 0) {
            nonce = ((long) request.instanceId() << Integer.SIZE) | request.attemptNumber();
        }
        RegistryEntries.setLoginNonce(fields, session.getTransport().selectLoginNonce(nonce), request);
        RegistryEntries.setConnectionPosition(fields, connectionPosition, request);
        RegistryEntries.setHistory(fields, history, session.getSessionId());
        session.getPairs().startRecordingPairs();
        session.getPairs().submitRegistryEntry(fields);
    }

    void onRegistryOutcome(OutcomeDecoder outcome) {
        int generation = RequestSequences.getGeneration(outcome.requestSequence());
        if (RegistryEntries.isOvertakenLogin(outcome)) {
            session.disconnect(
                    DisconnectReason.UNAVAILABLE,
                    "the session may have logged in since this connection was opened; connect again");
        } else if (outcome.reason() == OutcomeReason.DISCONNECTED) {
            session.disconnect(DisconnectReason.SUPERSEDED, "the registry has a later login");
        } else if (outcome.reason() != OutcomeReason.NONE) {
            session.disconnect(
                    DisconnectReason.AUTHENTICATION_FAILED, "registry refused the login: reason=" + outcome.reason());
        } else if (request.previousGeneration() >= generation) {
            session.disconnect(
                    DisconnectReason.PROTOCOL_ERROR,
                    "previousGeneration=" + request.previousGeneration() + " is not below generation=" + generation);
        } else {
            session.assignGeneration(generation);
            session.getTransport().onGenerationAssigned(generation);
            recordedHistoryId = RegistryEntries.getHistoryId(outcome);
            awaitBlocks(RegistryEntries.getBlockCount(outcome));
        }
    }

    void onUsedPairs(OutcomeDecoder block) {
        session.getPairs().getUsedPairs().addBlock(block);
        awaitBlocks(missingBlockCount - 1);
    }

    private void awaitBlocks(long blockCount) {
        missingBlockCount = blockCount;
        if (missingBlockCount == 0) {
            manager.getLoginScheduler().scheduleFences(this);
        }
    }

    /**
     * Fences the named pairs, and those that the registry has recorded, or every pair if that record is incomplete. The named pairs
     * suffice only if the gateway itself keeps the cursors, and no other login has intervened.
     */
    void sendFences() {
        Router router = manager.getRouter();
        // A restored registry can repeat generations if it has skipped too few. Only a fence of every pair excludes
        // that.
        boolean mayRepeatGeneration =
                recordedHistoryId != history.historyId() && history.countRestores(session.getSessionId()) > 0;
        boolean continuesLastLogin =
                !mayRepeatGeneration && request.previousGeneration() == session.getGeneration() - 1;
        boolean everyUsedPair = !continuesLastLogin || replaysUnnamedPairs();
        int historyId = history.historyId();
        boolean everyPair = everyUsedPair && recordedHistoryId != historyId;
        boolean needsEveryPair = !continuesLastLogin
                || everyPair
                || session.getTransport().needsEveryPair()
                || (everyUsedPair
                        && !session.getPairs().getUsedPairs().streamPairIds().allMatch(router::hasTradingPair));
        if (router.isCatalogOutdated() || (needsEveryPair && !session.hasEveryPair())) {
            session.runWithEveryPair(() -> manager.getLoginScheduler().scheduleFences(this));
            return;
        }
        if (!history.equals(manager.getRegistryHistory())) {
            session.disconnect(DisconnectReason.UNAVAILABLE, "a restore has changed the catalog during the login");
            return;
        }
        completedHistoryId = everyPair ? historyId : NO_HISTORY_ID;
        IntStream pairIds = request.cursors().stream().mapToInt(PairCursor::pairId);
        if (everyUsedPair) {
            IntStream usedPairIds = everyPair
                    ? router.getTradingPairs().stream().mapToInt(PairDefinition::pairId)
                    : session.getPairs()
                            .getUsedPairs()
                            .streamPairIds()
                            .filter(router::hasTradingPair)
                            .sorted();
            pairIds = IntStream.concat(pairIds, usedPairIds.filter(pairId -> !cursorsByPairId.containsKey(pairId)));
        }
        List<PairChannel> channels = pairIds.mapToObj(router::getTradingChannel).toList();
        if (!manager.getLoginScheduler().tryReserveFences(this, channels)) {
            return;
        }
        for (PairChannel channel : channels) {
            pendingFencePairIds.add(channel.getPairId());
            session.getPairs().submitFence(channel);
        }
        if (channels.isEmpty()) {
            startReplay();
        }
    }

    /** A client has no cursor for a pair if it has received no outcome there, so its resume replays that whole chain. */
    private boolean replaysUnnamedPairs() {
        return request.previousGeneration() > 0 && !session.getTransport().hasCompleteCursors();
    }

    void onFenceOutcome(SessionPair sessionPair, OutcomeDecoder fence) {
        int pairId = sessionPair.channel.getPairId();
        PairCursor chainEnd = new PairCursor(pairId, fence.previousSessionSequence(), fence.orderId());
        PairCursor cursor = cursorsByPairId.get(pairId);
        if (cursor != null
                && !tryAddMissedRange(
                        cursor, chainEnd, sessionPair.channel.getFirstAmbiguousSequence(), fence.remainingQuantity())) {
            return;
        }
        sessionPair.recordFence(fence);
        if (chainEnd.sequence() == 0) {
            session.getPairs().removeUnusedPair(pairId);
        } else if (cursor == null && replaysUnnamedPairs()) {
            missedRanges.add(
                    MissedOutcomes.Range.createUnnamedRange(chainEnd, request.getFirstUnseenRequestSequence()));
        } else if (cursor == null) {
            unnamedCursors.add(chainEnd);
            if (request.replaySinceNanos() > 0) {
                missedRanges.add(MissedOutcomes.Range.createReplayRange(pairId, fence, request.replaySinceNanos()));
            }
        }
        pendingFencePairIds.remove(pairId);
        manager.getLoginScheduler().releaseFence(pairId);
        if (pendingFencePairIds.isEmpty()) {
            startReplay();
        } else if (session.getTransport().isLoginAnswered()) {
            session.getPairs().stopDeadlines();
        }
    }

    /** Disconnects and returns false if cursor is not a position in the session's chain, as far as the fence shows. */
    private boolean tryAddMissedRange(
            PairCursor cursor, PairCursor chainEnd, long firstAmbiguousSequence, long maxTimestampDecreaseNanos) {
        OptionalLong selected = session.getTransport()
                .selectReplayCursor(cursor, chainEnd, firstAmbiguousSequence, maxTimestampDecreaseNanos);
        String error = selected.isPresent() ? null : cursor.findError(chainEnd, firstAmbiguousSequence);
        if (error != null) {
            session.disconnect(DisconnectReason.PROTOCOL_ERROR, error);
            return false;
        }
        long sequence = selected.orElse(cursor.sequence());
        if (sequence < chainEnd.sequence()) {
            // A login without state may name any sequence. The outcome at an old cursor may need a regeneration, so it
            // is read only if
            // the pair has discarded a history.
            boolean exactCursor = selected.isEmpty() && request.previousGeneration() > 0;
            boolean readsCursor =
                    selected.isEmpty() && sequence > 0 && firstAmbiguousSequence != Cursors.NO_AMBIGUOUS_SEQUENCE;
            missedRanges.add(new MissedOutcomes.Range(
                    cursor.pairId(),
                    sequence,
                    chainEnd.sequence(),
                    0,
                    0,
                    exactCursor,
                    readsCursor ? cursor.timestampNanos() : Cursors.NO_TIMESTAMP,
                    0));
        }
        return true;
    }

    void deferReport(int pairId, int partitionId, long epoch, DirectBuffer buffer, int offset) {
        Slot report = resources.slotPool().acquireSlot();
        report.storeOutcome(pairId, partitionId, epoch, buffer, offset);
        deferredReports.addLast(report);
    }

    /** Returns whether the client reads fast enough for another step of the replay. */
    boolean canSendMessages() {
        return session.getTransport().getQueuedBytes() <= getReplayOutputBytes();
    }

    /** Sends the next messages of the replay. Returns true if more may be ready without further input. */
    boolean continueReplay(int maxMessageCount) {
        if (replay == null) {
            return false;
        }
        String cursorError = replay.findCursorError().orElse(null);
        if (cursorError != null) {
            session.disconnect(DisconnectReason.PROTOCOL_ERROR, cursorError);
            return false;
        }
        if (!canSendMessages()) {
            return true;
        }
        session.recordLoginProgress();
        int messageCount = (int) Math.max(1, Math.min(maxMessageCount, getReplayOutputBytes() / MESSAGE_BYTES));
        ResumeReplay.Result result = replay.sendMessages(messageCount);
        if (result == ResumeReplay.Result.COMPLETE) {
            acceptLogin();
        } else if (result == ResumeReplay.Result.WAITING_FOR_CATALOG) {
            session.runWithEveryPair(() -> manager.getLoginScheduler().scheduleReplay(this));
        }
        return result == ResumeReplay.Result.BUDGET_EXHAUSTED;
    }

    void close() {
        pendingFencePairIds.forEachInt(manager.getLoginScheduler()::releaseFence);
        pendingFencePairIds.clear();
        resources.slotPool().releaseSlots(deferredReports);
        if (replay != null) {
            replay.close();
            replay = null;
        }
    }

    private long getReplayOutputBytes() {
        return resources.settings().maxSessionBufferBytes() / 32;
    }

    private void startReplay() {
        if (completedHistoryId != NO_HISTORY_ID) {
            session.getPairs()
                    .getUsedPairs()
                    .completeSet(
                            session.getPairs().copyPairs().stream().mapToInt(pair -> pair.channel.getPairId()),
                            completedHistoryId);
            completedHistoryId = NO_HISTORY_ID;
        }
        session.getTransport().onPairsFenced();
        if (session.getTransport().isLoginAnswered()) {
            session.getPairs().stopDeadlines();
        }
        replay = new ResumeReplay(resources, session, request, missedRanges, this::onFeedProgress);
        manager.getLoginScheduler().scheduleReplay(this);
    }

    private void onFeedProgress() {
        manager.getLoginScheduler().scheduleReplay(this);
    }

    private void acceptLogin() {
        SessionTransport transport = session.getTransport();
        transport.sendLoginAccepted(session, unnamedCursors);
        for (Slot report = deferredReports.peekFirst(); report != null; report = report.next) {
            session.getReports().sendReport(report.pairId, report.partitionId, report.epoch, report.record, 0);
        }
        close();
        session.activate();
    }
}
