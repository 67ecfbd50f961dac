package io.beacon.history;

import io.beacon.protocol.Epochs;
import io.beacon.protocol.Records;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.ConfigurationEntryEncoder;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryEncoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.Side;
import io.beacon.reference.ReferenceMatcher;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A sequential model of a cluster and its clients that emits history events. Its steps are separate, so a test can
 * combine them correctly or as a faulty cluster would. Pairs and sessions are numbered from 1, a clientId equals its
 * sessionId, and sessions 2n and 2n+1 share an account.
 */
final class ModelVenue {
    static final int SUBSCRIBER_ID = 0;

    private static final class Pair {
        final ReferenceMatcher matcher = new ReferenceMatcher();
        long entrySequence;
        long epoch;
        int partitionId;
    }

    private static final class Session {
        final List<HistoryEvent> undeliveredEvents = new ArrayList<>();
        int generation;
        long nextRequestSequence;
    }

    private final Consumer<HistoryEvent> output;
    private final List<Pair> pairs = new ArrayList<>();
    private final Map<Integer, Session> sessions = new HashMap<>();
    private long timeNanos = 1_800_000_000_000_000_000L;

    ModelVenue(int pairCount, Consumer<HistoryEvent> output) {
        this.output = output;
        for (int pairId = 1; pairId <= pairCount; pairId++) {
            pairs.add(new Pair());
            takeOverPair(pairId, pairId);
            byte[] entry = new byte[Records.ENTRY_LENGTH];
            new ConfigurationEntryEncoder()
                    .wrap(new UnsafeBuffer(entry), 0)
                    .entryType(EntryType.PAIR_CONFIGURATION)
                    .rulesVersion(Records.RULES_VERSION)
                    .maxPrice(1_000_000)
                    .minQuantity(1)
                    .maxQuantity(1_000_000)
                    .maxAccountOrderCount(Integer.MAX_VALUE)
                    .maxRestingOrderCount(Integer.MAX_VALUE);
            appendEntry(pairId, entry);
        }
    }

    static EntryEncoder editEntry(byte[] entry) {
        return new EntryEncoder().wrap(new UnsafeBuffer(entry), 0);
    }

    long getEpoch(int pairId) {
        return pairs.get(pairId - 1).epoch;
    }

    void takeOverPair(int pairId, int partitionId) {
        startEpoch(pairId, Epochs.getNextTermEpoch(getEpoch(pairId)), partitionId);
    }

    void migratePair(int pairId, int partitionId) {
        sealEpoch(pairId, partitionId);
        startEpoch(pairId, getEpoch(pairId) + 1, partitionId);
    }

    void sealEpoch(int pairId, int targetPartitionId) {
        appendEpochEntry(pairId, EntryType.SEAL, getEpoch(pairId) + 1, targetPartitionId);
    }

    void startEpoch(int pairId, long epoch, int partitionId) {
        pairs.get(pairId - 1).epoch = epoch;
        pairs.get(pairId - 1).partitionId = partitionId;
        appendEpochEntry(pairId, EntryType.EPOCH_START, epoch, partitionId);
    }

    void appendEpochEntry(int pairId, EntryType entryType, long epoch, int partitionId) {
        byte[] entry = new byte[Records.ENTRY_LENGTH];
        new EpochEntryEncoder()
                .wrap(new UnsafeBuffer(entry), 0)
                .entryType(entryType)
                .epoch(epoch)
                .partitionId(partitionId)
                .incarnation(7);
        appendEntry(pairId, entry);
    }

    /** Logs in without state, or resumes. Only the first login of a session fences nothing. */
    void logIn(int sessionId, boolean hasState) {
        Session session = getSession(sessionId);
        HistoryEvent login = new HistoryEvent(RecordType.LOGIN, sessionId);
        login.generation = hasState ? session.generation : 0;
        emitEvent(login);
        if (!hasState) {
            session.undeliveredEvents.clear();
        }
        deliverEvents(sessionId);
        session.nextRequestSequence = RequestSequences.createRequestSequence(++session.generation, 0);
        long fenceRequestSequence = session.nextRequestSequence++;
        for (int pairId = 1; pairId <= pairs.size() && session.generation > 1; pairId++) {
            HistoryEvent cursor = new HistoryEvent(RecordType.LOGIN_CURSOR, sessionId);
            cursor.pairId = pairId;
            cursor.sequence = appendEntry(pairId, createEntry(sessionId, EntryType.SESSION_FENCE, fenceRequestSequence))
                    .get(0)
                    .getOutcome()
                    .previousSessionSequence();
            if (!hasState && cursor.sequence > 0) {
                emitEvent(cursor);
            }
        }
        HistoryEvent accepted = new HistoryEvent(RecordType.LOGIN_ACCEPTED, sessionId);
        accepted.sessionId = sessionId;
        accepted.accountId = sessionId / 2;
        accepted.generation = session.generation;
        accepted.sequence = session.nextRequestSequence;
        emitEvent(accepted);
    }

    /** Returns an entry with the session's next request sequence. It is neither sent nor sequenced yet. */
    byte[] createCommand(int sessionId, EntryType entryType) {
        return createEntry(sessionId, entryType, getSession(sessionId).nextRequestSequence++);
    }

    /** Returns a resend with the last request sequence of the session's current login. */
    byte[] createEndedCommand(int sessionId) {
        return createEntry(sessionId, EntryType.MASS_CANCEL, getSession(sessionId).nextRequestSequence - 1);
    }

    byte[] createOrder(int sessionId, Side side, long price, long quantity) {
        long clientOrderId = getSession(sessionId).nextRequestSequence * 2 + sessionId % 2;
        byte[] entry = createCommand(sessionId, EntryType.NEW_ORDER);
        editEntry(entry)
                .side(side)
                .orderType(OrderType.GOOD_TILL_CANCELLED)
                .clientOrderId(clientOrderId)
                .price(price)
                .quantity(quantity);
        return entry;
    }

    void sendCommand(int sessionId, int pairId, byte[] entry) {
        HistoryEvent command = new HistoryEvent(RecordType.COMMAND, sessionId);
        command.pairId = pairId;
        command.bytes = entry.clone();
        emitEvent(command);
    }

    /** Refuses the command that the session created last. */
    void refuseCommand(int sessionId) {
        HistoryEvent refusal = new HistoryEvent(RecordType.REFUSAL, sessionId);
        refusal.sequence = getSession(sessionId).nextRequestSequence - 1;
        getSession(sessionId).undeliveredEvents.add(refusal);
    }

    /** Applies entry, emits and returns its stream events, and queues its reports. */
    List<HistoryEvent> appendEntry(int pairId, byte[] entry) {
        Pair pair = pairs.get(pairId - 1);
        editEntry(entry).timestampNanos(timeNanos);
        List<HistoryEvent> events = new ArrayList<>();
        for (byte[] outcomeBytes : pair.matcher.applyEntry(++pair.entrySequence, new UnsafeBuffer(entry), 0)) {
            HistoryEvent event = new HistoryEvent(RecordType.STREAM_OUTCOME, SUBSCRIBER_ID);
            event.pairId = pairId;
            event.partitionId = pair.partitionId;
            event.epoch = pair.epoch;
            event.bytes = outcomeBytes;
            OutcomeDecoder outcome = event.getOutcome();
            if (OutcomeTraits.isInChain(outcome)) {
                getSession(outcome.sessionId())
                        .undeliveredEvents
                        .add(event.copyDelivery(RecordType.REPORT, outcome.sessionId()));
            }
            emitEvent(event);
            events.add(event);
        }
        return events;
    }

    List<HistoryEvent> getUndeliveredEvents(int sessionId) {
        return getSession(sessionId).undeliveredEvents;
    }

    void deliverEvents(int sessionId) {
        getUndeliveredEvents(sessionId).forEach(this::emitEvent);
        getUndeliveredEvents(sessionId).clear();
    }

    void deliverAllEvents() {
        sessions.keySet().forEach(this::deliverEvents);
    }

    void emitEvent(HistoryEvent event) {
        timeNanos += 1 + ((timeNanos * 0x9E3779B97F4A7C15L) >>> 52);
        event.timeNanos = timeNanos;
        output.accept(event);
    }

    private static byte[] createEntry(int sessionId, EntryType entryType, long requestSequence) {
        byte[] entry = new byte[Records.ENTRY_LENGTH];
        editEntry(entry)
                .entryType(entryType)
                .sessionId(sessionId)
                .accountId(sessionId / 2)
                .gatewayId(1 + sessionId % 3)
                .cancelOnDisconnect(sessionId % 4 == 3 ? BooleanType.TRUE : BooleanType.FALSE)
                .requestSequence(requestSequence);
        return entry;
    }

    private Session getSession(int sessionId) {
        return sessions.computeIfAbsent(sessionId, key -> new Session());
    }
}
