package io.beacon.partition.publisher;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.Feature;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.journal.client.JournalClientSettings;
import io.beacon.partition.PartitionSettings;
import io.beacon.partition.admission.PairAdmission;
import io.beacon.partition.context.PartitionContext;
import io.beacon.protocol.Messages;
import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.protocol.ShortAcks;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeBatchDecoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeEncoder;
import io.beacon.protocol.codec.OutcomeRowDecoder;
import io.beacon.protocol.codec.OutcomeRowsDecoder;
import io.beacon.protocol.codec.OutcomeStatusDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.SubscriptionRejectedDecoder;
import io.beacon.protocol.codec.SubscriptionRejection;
import io.beacon.routing.rows.OutcomeRowReader;
import io.beacon.runtime.Connection;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A publisher with recording connections. The test plays the matcher. */
class PublisherTest {
    private final SimulatedWorld world = new SimulatedWorld(1);
    private final RecordQueue outcomes = new RecordQueue(new RecordQueue.ChunkPool(Records.OUTCOME_LENGTH, 4), 1);
    private final ConsumerLinks links = new ConsumerLinks(PartitionSettings.createDefault());
    private final PairAdmission admission = new PairAdmission();
    private Publisher publisher;

    @BeforeEach
    void createPublisher() {
        Member member = new Member(Role.PARTITION, 0, "partition-0", 9000, false);
        Catalog catalog = new Catalog(0, List.of(member), List.of(), 0, List.of(), List.of())
                .withMinFeatureLevel(Feature.NEWEST_LEVEL);
        world.startProcess(member.host(), environment -> {
            PartitionContext context = new PartitionContext(
                    environment,
                    catalog,
                    member,
                    PartitionSettings.createDefault(),
                    JournalClientSettings.createDefault(),
                    new CoordinatorClient.Listener() {});
            publisher = new Publisher(
                    context, new PublisherResources(context, new RouteAnnouncer(1000)), 1, outcomes, 1, admission);
        });
        world.runFor(TimeUnit.MILLISECONDS.toNanos(10));
    }

    @Test
    void shouldDoNoWorkForAGatewayWithoutOutcomes() {
        Subscriber idle = addSubscriber(1, 0);
        Subscriber active = addSubscriber(2, 0);
        int idleCallCount = idle.callCount;

        publishOutcomes(2, 2, 3, 2);

        assertThat(active.sequences).containsExactly(1L, 2L, 4L);
        assertThat(idle.callCount).isEqualTo(idleCallCount);
        runRound(true);
        assertThat(idle.cursor).isEqualTo(4);
    }

    @Test
    void shouldSendABatchOnlyAsTheFirstAnswerAndAStatusOnlyWhenALimitChanges() {
        Subscriber gateway = addSubscriber(1, 0);
        publishOutcomes(1, 2, 1);
        publishOutcomes(1);
        assertThat(gateway.statusCursors).isEmpty();

        admission.setRefusingOrders(true);
        publishOutcomes(1);
        publishOutcomes(1);

        assertThat(gateway.batchCount).isEqualTo(1);
        assertThat(gateway.statusCursors).as("precedes the next outcome").containsExactly(4L);
        assertThat(gateway.creditLimit).isZero();
        assertThat(gateway.sequences).containsExactly(1L, 3L, 4L, 5L, 6L);
    }

    @Test
    void shouldSendOpenRowsBeforeARejection() {
        Subscriber gateway = addSubscriber(1, 0);
        appendOutcomes(1);
        publisher.publishOutcomes(false);
        assertThat(gateway.sequences).isEmpty();

        publisher.rejectAllSubscriptions();

        assertThat(gateway.sequences).containsExactly(1L);
        assertThat(gateway.rejection).isEqualTo(SubscriptionRejection.WRONG_EPOCH);
    }

    @Test
    void shouldSendShortAcksToGatewaysAndWholeAcksToFeeds() {
        Subscriber gateway = addSubscriber(1, 0);
        Subscriber feed = addSubscriber(Records.NO_GATEWAY_ID, 0);

        publishOutcomes(1, 2, 1);

        assertThat(gateway.shortAckCount).isEqualTo(2);
        assertThat(feed.sequences).isEmpty();
        world.runFor(TimeUnit.MILLISECONDS.toNanos(10));
        assertThat(feed.sequences).containsExactly(1L, 2L, 3L);
        assertThat(feed.shortAckCount).isZero();
    }

    @Test
    void shouldResumeBlockedSubscribersWithoutDelayingOthers() {
        Subscriber gateway = addSubscriber(1, 0);
        Subscriber feed = addSubscriber(Records.NO_GATEWAY_ID, 0);
        Subscriber other = addSubscriber(2, 0);
        publishOutcomes(1, 2);
        gateway.queuedBytes = Long.MAX_VALUE;
        feed.queuedBytes = Long.MAX_VALUE;
        for (int round = 0; round < 10_000; round++) {
            publishOutcomes(1, 2);
        }
        assertThat(gateway.sequences).containsExactly(1L);
        assertThat(other.sequences).hasSize(10_001);

        gateway.queuedBytes = 0;
        feed.queuedBytes = 0;
        for (int round = 0; round < 5; round++) {
            publishOutcomes(1, 2);
        }
        runRound(true);

        assertThat(feed.sequences)
                .isEqualTo(LongStream.rangeClosed(1, 20_012).boxed().toList());
        assertThat(gateway.sequences)
                .isEqualTo(feed.sequences.stream()
                        .filter(sequence -> sequence % 2 == 1)
                        .toList());
    }

    @Test
    void shouldRejectOnlyTheSubscriberWhoseOutcomesWereReleased() {
        Subscriber blocked = addSubscriber(1, 0);
        Subscriber idle = addSubscriber(2, 0);
        blocked.queuedBytes = Long.MAX_VALUE;
        publishOutcomes(1, 1, 1);
        outcomes.removeBefore(3);

        publishOutcomes(2);

        assertThat(blocked.rejection).isEqualTo(SubscriptionRejection.CURSOR_NOT_RETAINED);
        assertThat(idle.sequences).containsExactly(4L);
    }

    @Test
    void shouldSendNothingUpToACursorThatIsAheadOfTheOwner() {
        Subscriber ahead = addSubscriber(1, 3);

        publishOutcomes(1, 1);
        publishOutcomes(1, 1, 1);

        assertThat(ahead.sequences).containsExactly(4L, 5L);
    }

    @Test
    void shouldEncodeALargeBatchOnTheStageAndKeepTheOrder() {
        Subscriber gateway = addSubscriber(1, 0);
        Subscriber feed = addSubscriber(Records.NO_GATEWAY_ID, 0);
        publishOutcomes(1);
        publishLargeBatch();
        publishOutcomes(1);
        assertThat(gateway.sequences).containsExactly(1L);

        finishStage();
        runRound(true);

        assertThat(gateway.sequences)
                .isEqualTo(LongStream.rangeClosed(1, 4002).boxed().toList());
        assertThat(gateway.shortAckCount).isEqualTo(4002);
        assertThat(feed.sequences).isEqualTo(gateway.sequences);
        assertThat(feed.shortAckCount).isZero();
    }

    @Test
    void shouldFlushWithoutWaitingForTheStageAndSendNothingTwice() {
        Subscriber gateway = addSubscriber(1, 0);
        publishLargeBatch();

        runRound(true);

        assertThat(gateway.sequences).hasSize(4000);
        finishStage();
        publishOutcomes(1);
        assertThat(gateway.sequences).hasSize(4001);
    }

    @Test
    void shouldDiscardABatchWhoseOutcomesWereReleasedWhileTheStageRan() {
        Subscriber gateway = addSubscriber(1, 0);
        publishLargeBatch();
        outcomes.removeBefore(100);

        finishStage();

        assertThat(gateway.sequences).isEmpty();
        assertThat(gateway.rejection).isEqualTo(SubscriptionRejection.CURSOR_NOT_RETAINED);
    }

    private void runRound(boolean flush) {
        publisher.publishOutcomes(flush);
        links.finishRound();
    }

    private void publishLargeBatch() {
        publishOutcomes(IntStream.generate(() -> 1).limit(4000).toArray());
    }

    private void finishStage() {
        world.runFor(TimeUnit.MILLISECONDS.toNanos(100));
        runRound(false);
    }

    private Subscriber addSubscriber(int gatewayId, long cursor) {
        Subscriber subscriber = new Subscriber();
        subscriber.cursor = cursor;
        publisher.addSubscription(links.addLink(subscriber), 1, gatewayId, cursor);
        runRound(false);
        return subscriber;
    }

    /** Appends one ack for each of gatewayIds, and runs one round. */
    private void publishOutcomes(int... gatewayIds) {
        appendOutcomes(gatewayIds);
        runRound(false);
    }

    private void appendOutcomes(int... gatewayIds) {
        UnsafeBuffer outcome = new UnsafeBuffer(new byte[Records.OUTCOME_LENGTH]);
        for (int gatewayId : gatewayIds) {
            new OutcomeEncoder()
                    .wrap(outcome, 0)
                    .entryType(EntryType.NEW_ORDER)
                    .outcomeType(OutcomeType.ACCEPTED)
                    .gatewayId(gatewayId)
                    .clientOrderId(77)
                    .sequence(outcomes.getNextSequence());
            outcomes.appendRecords(outcome, 0, 1);
        }
    }

    private static final class Subscriber implements Connection, OutcomeRowReader.Handler {
        private final OutcomeCodec.Decoder decoder = new OutcomeCodec.Decoder();
        private final List<Long> sequences = new ArrayList<>();
        private long cursor;
        private long queuedBytes;
        private int callCount;
        private int batchCount;
        private final List<Long> statusCursors = new ArrayList<>();
        private int creditLimit;
        private int shortAckCount;
        private SubscriptionRejection rejection;

        @Override
        public void send(DirectBuffer message, int length) {
            send(message, length, message, 0, 0);
        }

        @Override
        public void send(DirectBuffer message, int length, DirectBuffer payload, int payloadOffset, int payloadLength) {
            callCount++;
            if (Messages.getTemplateId(message, 0) == SubscriptionRejectedDecoder.TEMPLATE_ID) {
                rejection = Messages.wrapMessage(new SubscriptionRejectedDecoder(), message, 0)
                        .reason();
                return;
            }
            if (Messages.getTemplateId(message, 0) == OutcomeRowsDecoder.TEMPLATE_ID) {
                UnsafeBuffer frame = new UnsafeBuffer(new byte[length + payloadLength]);
                frame.putBytes(0, message, 0, length);
                frame.putBytes(length, payload, payloadOffset, payloadLength);
                assertThat(rejection).isNull();
                new OutcomeRowReader().readFrame(frame, 0, frame.capacity(), this);
                return;
            }
            OutcomeBatchDecoder batch = Messages.wrapMessage(new OutcomeBatchDecoder(), message, 0);
            assertThat(batch.previousCursor()).isEqualTo(cursor);
            cursor = batch.cursor();
            creditLimit = batch.creditLimit();
            batchCount++;
            int outcomeCount = decoder.decodePayload(payload, payloadOffset, payloadLength);
            recordOutcomes(decoder.getOutcomes(), 0, outcomeCount);
        }

        @Override
        public void onRow(OutcomeRowDecoder row, DirectBuffer buffer, int offset) {
            assertThat(row.previousCursor()).isEqualTo(cursor);
            recordOutcomes(buffer, offset, row.outcomeCount());
            cursor = sequences.get(sequences.size() - 1);
        }

        @Override
        public void onStatus(OutcomeRowDecoder row, OutcomeStatusDecoder status) {
            assertThat(row.previousCursor()).isEqualTo(cursor);
            cursor = status.cursor();
            creditLimit = status.creditLimit();
            statusCursors.add(cursor);
        }

        private void recordOutcomes(DirectBuffer buffer, int firstOffset, int outcomeCount) {
            for (int index = 0; index < outcomeCount; index++) {
                int offset = firstOffset + index * Records.OUTCOME_LENGTH;
                sequences.add(new OutcomeDecoder().wrap(buffer, offset).sequence());
                shortAckCount += ShortAcks.isShortAck(buffer, offset) ? 1 : 0;
            }
        }

        @Override
        public long getQueuedBytes() {
            callCount++;
            return queuedBytes;
        }

        @Override
        public boolean isOpen() {
            return true;
        }

        @Override
        public void flush() {}

        @Override
        public void setReadPaused(boolean paused) {}

        @Override
        public void close() {}
    }
}
