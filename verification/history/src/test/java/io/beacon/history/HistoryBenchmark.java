package io.beacon.history;

import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.Side;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Produces the figures in docs/history.md. Arguments: "generate DIRECTORY COMMANDS PAIRS RESTING_ORDERS CANCEL_WINDOW", "record
 * DIRECTORY" or "verify DIRECTORY".
 */
public final class HistoryBenchmark {
    private static final int SESSION_COUNT = 6_000;
    private static final int WRITER_COUNT = 4;
    private static final long MIDDLE_PRICE = 100_000;

    private record OpenOrder(int sessionId, int pairId, long clientOrderId) {}

    private final SplittableRandom random = new SplittableRandom();
    private final List<OpenOrder> openOrders = new ArrayList<>();
    private final ModelVenue venue;

    private HistoryBenchmark(int pairCount, Consumer<HistoryEvent> output) {
        venue = new ModelVenue(pairCount, output);
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[1]);
        switch (arguments[0]) {
            case "generate" ->
                generateHistory(
                        directory,
                        Long.parseLong(arguments[2]),
                        Integer.parseInt(arguments[3]),
                        Integer.parseInt(arguments[4]),
                        Integer.parseInt(arguments[5]));
            case "record" -> measureRecording(directory);
            case "verify" -> {
                long startNanos = System.nanoTime();
                System.out.print(HistoryVerifier.verifyDirectory(directory).formatText());
                System.out.printf("verified in %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
            }
            default -> throw new IllegalArgumentException("unknown mode: " + arguments[0]);
        }
    }

    private static void generateHistory(
            Path directory, long commandCount, int pairCount, int restingOrderCount, int cancelWindow)
            throws IOException {
        try (HistoryFile file = HistoryFile.create(directory, 0, 1)) {
            List<HistoryWriter> writers =
                    Stream.generate(file::createWriter).limit(WRITER_COUNT).toList();
            new HistoryBenchmark(pairCount, event -> event.writeTo(writers))
                    .runWorkload(commandCount, pairCount, restingOrderCount, cancelWindow);
        }
        System.out.printf(
                "%.1f bytes/command%n",
                (double) Files.size(directory.resolve(FileFormat.getFileName(0))) / commandCount);
    }

    /** Records the same events repeatedly through one writer, including the time to close the file. */
    private static void measureRecording(Path directory) throws IOException {
        List<HistoryEvent> events = new ArrayList<>();
        new HistoryBenchmark(1, events::add).runWorkload(50_000, 1, 10_000, 10_000);
        int repeatCount = 200;
        long startNanos = System.nanoTime();
        try (HistoryFile file = HistoryFile.create(directory, 0, 1)) {
            List<HistoryWriter> writers = List.of(file.createWriter());
            for (int index = 0; index < repeatCount; index++) {
                events.forEach(event -> event.writeTo(writers));
            }
        }
        System.out.printf(
                "%.1fM records/s%n", 1e3 * repeatCount * events.size() / (double) (System.nanoTime() - startNanos));
    }

    /** Fills the books, then adds orders and cancels random ones of the last cancelWindow. One order in ten crosses the book. */
    private void runWorkload(long commandCount, int pairCount, int restingOrderCount, int cancelWindow) {
        for (int sessionId = 1; sessionId <= SESSION_COUNT; sessionId++) {
            venue.logIn(sessionId, false);
        }
        for (long index = 0; index < commandCount; index++) {
            if (openOrders.size() < restingOrderCount) {
                addOrder(random.nextInt(1, SESSION_COUNT + 1), random.nextInt(1, pairCount + 1));
            } else {
                cancelOrder(openOrders.size() - 1 - random.nextInt(cancelWindow));
            }
        }
        venue.deliverAllEvents();
    }

    private void addOrder(int sessionId, int pairId) {
        boolean crossesBook = random.nextInt(10) == 0;
        boolean isBid = random.nextBoolean();
        long distance = crossesBook ? -1_000 : random.nextLong(1, 1_000);
        byte[] entry = venue.createOrder(
                sessionId,
                isBid ? Side.BUY : Side.SELL,
                MIDDLE_PRICE + (isBid ? -distance : distance),
                random.nextLong(1, 100));
        if (crossesBook) {
            ModelVenue.editEntry(entry).orderType(OrderType.IMMEDIATE_OR_CANCEL);
        } else {
            openOrders.add(new OpenOrder(
                    sessionId,
                    pairId,
                    new EntryDecoder().wrap(new UnsafeBuffer(entry), 0).clientOrderId()));
        }
        submitCommand(sessionId, pairId, entry);
    }

    private void cancelOrder(int orderIndex) {
        OpenOrder order = openOrders.set(orderIndex, openOrders.get(openOrders.size() - 1));
        openOrders.remove(openOrders.size() - 1);
        byte[] entry = venue.createCommand(order.sessionId(), EntryType.CANCEL);
        ModelVenue.editEntry(entry).clientOrderId(order.clientOrderId());
        submitCommand(order.sessionId(), order.pairId(), entry);
    }

    private void submitCommand(int sessionId, int pairId, byte[] entry) {
        venue.sendCommand(sessionId, pairId, entry);
        venue.appendEntry(pairId, entry);
        venue.deliverEvents(sessionId);
    }
}
