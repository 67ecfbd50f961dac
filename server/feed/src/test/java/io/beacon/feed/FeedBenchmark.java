package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.protocol.Cursors;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.codec.OutcomeEncoder;
import io.beacon.protocol.codec.RouteEncoder;
import io.beacon.protocol.codec.SubscribeDecoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.disk.FileDisk;
import io.beacon.runtime.network.FreePorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Compares block encodings, then offers a real feed a fixed rate and counts what reaches its disk.
 * Arguments: an empty directory, outcomes per second, and optionally the number of pairs (400).
 */
public final class FeedBenchmark {

    private static final int SAMPLE_COUNT = 1 << 18;

    private static final int SECONDS = 8;

    private final UnsafeBuffer samples = new OrderFlow(1, 6000).createOutcomes(SAMPLE_COUNT);
    private final MessageBuffer message = new MessageBuffer();
    private final BatchSender sender = new BatchSender();
    private final OutcomeCodec.Encoder payload = new OutcomeCodec.Encoder();
    private final OutcomeEncoder outcome = new OutcomeEncoder();
    private final int pairCount;
    private final int batchOutcomeCount;
    private final int[] subscriptionIds;
    private Connection feed;
    private int subscriptionCount;
    private long startNanos;
    private long batchIndex;

    private FeedBenchmark(int pairCount) {
        this.pairCount = pairCount;
        batchOutcomeCount = pairCount == 1 ? 512 : 16;
        subscriptionIds = new int[pairCount];
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        FeedBenchmark benchmark = new FeedBenchmark(arguments.length > 2 ? Integer.parseInt(arguments[2]) : 400);
        benchmark.compareEncodings();
        benchmark.runFeed(Path.of(arguments[0]), Long.parseLong(arguments[1]));
    }

    private void compareEncodings() {
        Block block = new Block(FeedSettings.createDefault().blockOutcomeCount());
        block.outcomeCount = FeedSettings.createDefault().blockOutcomeCount();
        ExpandableArrayBuffer encoded = new ExpandableArrayBuffer(1 << 20);
        LZ4Compressor lz4 = LZ4Factory.fastestInstance().fastCompressor();
        BlockCodec blocks = new BlockCodec();
        OutcomeCodec.Decoder decoder = new OutcomeCodec.Decoder();
        IntSupplier encodePayload = () -> {
            payload.reset();
            payload.appendOutcomes(block.outcomes, 0, block.outcomeCount);
            return payload.getLength();
        };
        measureEncoding("link", block, encodePayload);
        measureEncoding("link, also decoded", block, () -> {
            decoder.decodePayload(payload.getBuffer(), 0, encodePayload.getAsInt());
            return payload.getLength();
        });
        measureEncoding("copy", block, block.outcomes::capacity);
        measureEncoding("lz4", block, () -> lz4.compress(block.outcomes.byteArray(), encoded.byteArray()));
        measureEncoding("records", block, () -> blocks.encodeBlock(block, encoded, 0));
    }

    private void measureEncoding(String name, Block block, IntSupplier encoder) {
        long bytes = 0;
        long nanos = 0;
        for (int pass = 0; pass < 8; pass++) {
            bytes = 0;
            nanos = System.nanoTime();
            for (int offset = 0; offset < samples.capacity(); offset += block.outcomes.capacity()) {
                block.outcomes.putBytes(0, samples, offset, block.outcomes.capacity());
                bytes += encoder.getAsInt();
            }
            nanos = System.nanoTime() - nanos;
        }
        System.out.printf(
                "%s: %.1f bytes and %d ns per outcome%n", name, (double) bytes / SAMPLE_COUNT, nanos / SAMPLE_COUNT);
    }

    private void runFeed(Path directory, long outcomesPerSecond) throws IOException, InterruptedException {
        int port = FreePorts.findRange(5 * Member.PORT_COUNT);
        Member partitionMember = new Member(Role.PARTITION, 0, "127.0.0.1", port, false);
        Member feedMember = new Member(Role.FEED, 0, "127.0.0.1", port + Member.PORT_COUNT, false);
        List<PairDefinition> pairs = IntStream.range(0, pairCount)
                .mapToObj(pairId -> PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, 0))
                .toList();
        List<Member> members = new ArrayList<>(List.of(partitionMember, feedMember));
        for (int index = 0; index < Catalog.JOURNAL_GROUP_SIZE; index++) { // They are never started.
            members.add(new Member(Role.JOURNAL, index, "127.0.0.1", port + (2 + index) * Member.PORT_COUNT, false));
        }
        Catalog catalog = new Catalog(0, members, pairs, 1, List.of(), List.of());
        try (FileDisk disk = FileDisk.open(directory)) {
            try (NettyEnvironment partition = NettyEnvironment.start("partition");
                    NettyEnvironment node = NettyEnvironment.start("feed", disk)) {
                partition.execute(() -> {
                    partition.listen(
                            partitionMember.getInternalAddress(), ConnectionKind.INTERNAL, () -> this::onFrame);
                    partition.scheduleRepeating(1_000_000, () -> sendDueBatches(outcomesPerSecond));
                });
                node.execute(() -> new FeedNode(
                                node, catalog, feedMember, FeedFixture.API_KEYS, FeedSettings.createDefault())
                        .start());
                Thread.sleep((SECONDS + 3) * 1000L);
                System.out.printf(
                        "event loop busy: %d%% of %d s%n",
                        node.call(node::getBusyNanos).join() / SECONDS / 10_000_000, SECONDS);
            }
            long storedCount = 0;
            long storedBytes = 0;
            for (long segmentNumber : SegmentFiles.listSegments(disk)) {
                for (BlockLocation location : SegmentFiles.readLocations(disk, segmentNumber)) {
                    storedCount += location.outcomeCount();
                    storedBytes += location.length();
                }
                SegmentFiles.deleteSegment(disk, segmentNumber);
            }
            System.out.printf(
                    "offered=%d sent=%d stored=%d storedMB=%d%n",
                    outcomesPerSecond * SECONDS, batchIndex * batchOutcomeCount, storedCount, storedBytes / 1_000_000);
        }
    }

    private void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
        feed = connection;
        if (Messages.getTemplateId(buffer, offset) == SubscribeDecoder.TEMPLATE_ID) {
            SubscribeDecoder request = Messages.wrapMessage(new SubscribeDecoder(), buffer, offset);
            subscriptionIds[request.pairId()] = request.subscriptionId();
            subscriptionCount++;
            startNanos = System.nanoTime();
            return;
        }
        for (int pairId = 0; pairId < pairCount; pairId++) {
            message.beginMessage(new RouteEncoder())
                    .pairId(pairId)
                    .partitionId(0)
                    .epoch(1)
                    .historyGeneration(0);
            connection.send(message.getBuffer(), message.getLength());
        }
    }

    private void sendDueBatches(long outcomesPerSecond) {
        double seconds = Math.min(SECONDS, (System.nanoTime() - startNanos) / 1e9);
        while (subscriptionCount == pairCount
                && batchIndex * batchOutcomeCount < seconds * outcomesPerSecond
                && feed.getQueuedBytes() < 8 << 20) {
            int pairId = (int) (batchIndex % pairCount);
            long cursor = batchIndex++ / pairCount * batchOutcomeCount;
            int offset = (int) (cursor % SAMPLE_COUNT) * OUTCOME_LENGTH;
            for (int i = 0; i < batchOutcomeCount; i++) {
                outcome.wrap(samples, offset + i * OUTCOME_LENGTH).sequence(cursor + i + 1);
            }
            sender.sendBatch(
                    feed,
                    subscriptionIds[pairId],
                    new StreamBatch(
                            pairId,
                            0,
                            1,
                            cursor,
                            cursor + batchOutcomeCount,
                            EntryMark.NONE,
                            samples,
                            offset,
                            batchOutcomeCount,
                            false,
                            Cursors.NO_AMBIGUOUS_SEQUENCE));
        }
    }
}
