package io.beacon.history;

import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Generates a valid history with every command type, refusals, resends, resumes, state losses and changes of owner. */
final class RandomWorkload {
    static final int PAIR_COUNT = 3;
    static final int WRITER_COUNT = 3;

    private final List<HistoryEvent> events = new ArrayList<>();
    private final ModelVenue venue = new ModelVenue(PAIR_COUNT, events::add);
    private final SplittableRandom random;

    private RandomWorkload(long seed) {
        random = new SplittableRandom(seed);
    }

    static List<HistoryEvent> generateEvents(long seed, int sessionCount, int commandCount) {
        RandomWorkload workload = new RandomWorkload(seed);
        for (int sessionId = 1; sessionId <= sessionCount; sessionId++) {
            workload.venue.logIn(sessionId, false);
        }
        for (int index = 0; index < commandCount; index++) {
            workload.runStep(workload.random.nextInt(1, sessionCount + 1), workload.random.nextInt(1, PAIR_COUNT + 1));
        }
        workload.venue.deliverAllEvents();
        return workload.events;
    }

    static VerificationResult verifyEvents(List<HistoryEvent> events) {
        MemoryHistory history = new MemoryHistory();
        List<HistoryWriter> writers =
                Stream.generate(history::createWriter).limit(WRITER_COUNT).toList();
        events.forEach(event -> event.writeTo(writers));
        return HistoryVerifier.verifyHistory(history);
    }

    private void runStep(int sessionId, int pairId) {
        byte[] entry = createCommand(sessionId);
        venue.sendCommand(sessionId, pairId, entry);
        if (random.nextInt(20) == 0) {
            venue.refuseCommand(sessionId);
            return;
        }
        venue.appendEntry(pairId, entry);
        switch (random.nextInt(200)) {
            case 0 -> venue.migratePair(pairId, random.nextInt(8));
            case 1 -> venue.takeOverPair(pairId, random.nextInt(8));
            case 2 -> {
                venue.sealEpoch(pairId, random.nextInt(8));
                venue.takeOverPair(pairId, random.nextInt(8));
            }
            case 3, 4 -> venue.appendEntry(pairId, entry); // A resend, which is a duplicate.
            case 5, 6 -> {
                venue.emitEvent(new HistoryEvent(RecordType.DISCONNECT, sessionId));
                venue.logIn(sessionId, true);
                venue.appendEntry(pairId, entry); // A late resend, which is superseded.
            }
            case 7 -> {
                venue.emitEvent(new HistoryEvent(RecordType.STATE_LOSS, sessionId));
                venue.logIn(sessionId, false);
            }
            case 8 -> {
                byte[] gatewayLost = new byte[Records.ENTRY_LENGTH];
                ModelVenue.editEntry(gatewayLost)
                        .entryType(EntryType.GATEWAY_LOST)
                        .gatewayId(random.nextInt(1, 4));
                for (HistoryEvent event : venue.appendEntry(pairId, gatewayLost)) {
                    if (event.getOutcome().outcomeType() == OutcomeType.SESSION_SUPERSEDED) {
                        int endedSessionId = event.getOutcome().sessionId();
                        venue.appendEntry(pairId, venue.createEndedCommand(endedSessionId));
                        venue.emitEvent(new HistoryEvent(RecordType.DISCONNECT, endedSessionId));
                        venue.logIn(endedSessionId, true);
                    }
                }
            }
            default -> {
                if (random.nextInt(3) == 0) {
                    venue.deliverEvents(sessionId);
                }
            }
        }
    }

    private byte[] createCommand(int sessionId) {
        EntryType entryType = EntryType.get((short)
                (random.nextInt(3) > 0 ? random.nextInt(1, 4) : random.nextInt(10) > 0 ? 1 : random.nextInt(4, 6)));
        byte[] entry = venue.createCommand(sessionId, entryType);
        var command = ModelVenue.editEntry(entry);
        long clientOrderId = random.nextLong(12);
        switch (entryType) {
            case NEW_ORDER -> {
                OrderType orderType = OrderType.get((short) (random.nextBoolean() ? 1 : random.nextInt(6)));
                command.clientOrderId(clientOrderId)
                        .orderType(orderType)
                        .side(random.nextBoolean() ? Side.BUY : Side.SELL)
                        .selfTradePrevention(SelfTradePrevention.get((short) random.nextInt(3)))
                        .price(orderType == OrderType.MARKET ? 0 : random.nextLong(95, 105))
                        .quantity(random.nextLong(20));
            }
            case REPLACE ->
                command.clientOrderId(clientOrderId)
                        .relatedId(random.nextLong(12))
                        .price(random.nextLong(95, 105))
                        .quantity(random.nextLong(20));
            case MASS_CANCEL -> command.side(Side.get((short) random.nextInt(3)));
            default -> command.clientOrderId(clientOrderId);
        }
        return entry;
    }
}
