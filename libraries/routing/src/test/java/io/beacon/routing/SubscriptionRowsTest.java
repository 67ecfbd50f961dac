package io.beacon.routing;

import static io.beacon.protocol.Records.ENTRY_LENGTH;
import static io.beacon.protocol.Records.OUTCOME_LENGTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Feature;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.OutcomeBatchEncoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeEncoder;
import io.beacon.protocol.codec.RefusedGrowth;
import io.beacon.protocol.codec.RouteEncoder;
import io.beacon.protocol.codec.SubscribeDecoder;
import io.beacon.protocol.codec.UnsubscribeDecoder;
import io.beacon.routing.rows.CommandRow;
import io.beacon.routing.rows.CommandRowReader;
import io.beacon.routing.rows.OpenFrames;
import io.beacon.routing.rows.OutcomeRowWriter;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway's subscriptions to two pairs, against a scripted owner of both. */
class SubscriptionRowsTest implements ConnectionHandler {
    private static final int PARTITION_ID = 3;
    private static final long EPOCH = 7;
    private static final int MAX_FRAME_OUTCOME_COUNT = 4;

    /** The low 32 bits of the cursors overflow during a test. */
    private static final long CURSOR = (1L << Integer.SIZE) + Integer.MAX_VALUE - 1;

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final MessageBuffer message = new MessageBuffer();
    private final OpenFrames openFrames = new OpenFrames();
    private final Map<Integer, Integer> subscriptionIdsByPairId = new HashMap<>();
    private final List<String> receivedFrames = new ArrayList<>();
    private final Subscriber first = new Subscriber();
    private final Subscriber second = new Subscriber();
    private SimulatedProcess owner;
    private SimulatedProcess gateway;
    private OutcomeRowWriter writer;

    private static final class Subscriber implements PairSubscription.Listener {
        private final List<Long> sequences = new ArrayList<>();
        private PairSubscription subscription;

        @Override
        public void onOutcomes(int partitionId, long epoch, DirectBuffer buffer, int offset, int outcomeCount) {
            assertThat(partitionId).isEqualTo(PARTITION_ID);
            assertThat(epoch).isEqualTo(EPOCH);
            for (int index = 0; index < outcomeCount; index++) {
                sequences.add(new OutcomeDecoder()
                                .wrap(buffer, offset + index * OUTCOME_LENGTH)
                                .sequence()
                        - CURSOR);
            }
        }

        @Override
        public void onCursorNotRetained(long firstRetainedSequence) {}

        /** Each record's sessionId is its index plus 1. */
        void sendCommands(int recordCount, int orderCount, int offeredCount) {
            UnsafeBuffer records = new UnsafeBuffer(new byte[recordCount * ENTRY_LENGTH]);
            for (int index = 0; index < recordCount; index++) {
                new EntryEncoder().wrap(records, index * ENTRY_LENGTH).sessionId(index + 1);
            }
            subscription.sendCommands(records, recordCount, orderCount, 0, offeredCount);
        }
    }

    @BeforeEach
    void subscribeToBothPairs() {
        Member member = new Member(Role.PARTITION, PARTITION_ID, "partition", 9000, false);
        Catalog catalog = Catalog.EMPTY.withMembers(List.of(member)).withMinFeatureLevel(Feature.NEWEST_LEVEL);
        owner = world.startProcess(
                member.host(),
                environment -> environment.listen(member.getInternalAddress(), ConnectionKind.INTERNAL, () -> this));
        gateway = world.startProcess("gateway", environment -> {
            PartitionLinks links = new PartitionLinks(environment, catalog, 1);
            first.subscription = links.subscribe(1, CURSOR, first);
            second.subscription = links.subscribe(2, CURSOR, second);
        });
        world.runFor(TimeUnit.MILLISECONDS.toNanos(100));
        // The first row of a subscription is written at once.
        runOn(gateway, () -> {
            first.sendCommands(1, 0, 1);
            second.sendCommands(1, 0, 1);
        });
        receivedFrames.clear();
    }

    @Test
    void shouldSendTheRowsOfOneRoundInOneFrameBeforeALaterMessage() {
        runOn(gateway, () -> {
            first.sendCommands(2, 0, 2);
            second.sendCommands(1, 5, 9);
            first.sendCommands(0, 0, 4);
            first.subscription.close();
        });

        assertThat(receivedFrames)
                .containsExactly(
                        "[pair 1: 2 from 1, demand 0 of 2, pair 2: 1 from 1, demand 5 of 9, pair 1: 0 from 3, demand 0 of 4]",
                        "Unsubscribe");
    }

    @Test
    void shouldNotSplitARowAtTheLimitOfAFrame() {
        runOn(gateway, () -> {
            first.sendCommands(500, 0, 500);
            second.sendCommands(700, 0, 700);
        });

        assertThat(receivedFrames)
                .containsExactly("[pair 1: 500 from 1, demand 0 of 500]", "[pair 2: 700 from 1, demand 0 of 700]");
    }

    @Test
    void shouldDeriveTheCursorAndItsEntryFromTheOutcomes() {
        runOn(owner, () -> {
            addOutcomes(1, 0, 2, 5);
            addOutcomes(2, 0, 1, 2, 3);
            addOutcomes(1, 5, 9);
        });

        assertThat(first.sequences).containsExactly(2L, 5L, 9L);
        assertThat(second.sequences).containsExactly(1L, 2L, 3L);
        assertThat(first.subscription.getCursor()).isEqualTo(CURSOR + 9);
        assertThat(first.subscription.getCursorEntry()).isEqualTo(new EntryMark(109, 1009));
        assertThat(receivedFrames).isEmpty();
    }

    @Test
    void shouldApplyAStatusBetweenTwoRows() {
        runOn(owner, () -> {
            addOutcomes(1, 0, 2);
            writer.addStatus(1, subscriptionIdsByPairId.get(1), CURSOR + 2)
                    .cursor(CURSOR + 6)
                    .entrySequence(106)
                    .entryTimestampNanos(1006)
                    .firstAmbiguousSequence(11)
                    .creditLimit(12)
                    .cancelCreditLimit(13)
                    .expectedDelayMicros(14)
                    .refusedGrowth(RefusedGrowth.GRANTS);
            addOutcomes(1, 6, 7);
        });

        assertThat(first.sequences).containsExactly(2L, 7L);
        assertThat(first.subscription.getFirstAmbiguousSequence()).isEqualTo(11);
        assertThat(first.subscription.getOrderCreditLimit()).isEqualTo(12);
        assertThat(first.subscription.getCancelCreditLimit()).isEqualTo(13);
        assertThat(first.subscription.getExpectedDelayMicros()).isEqualTo(14);
        assertThat(first.subscription.getRefusedGrowth()).isEqualTo(RefusedGrowth.GRANTS);
    }

    @Test
    void shouldSkipTheOutcomesThatTheConsumerHasFromElsewhere() {
        runOn(gateway, () -> first.subscription.advanceCursor(CURSOR + 5));

        runOn(owner, () -> addOutcomes(1, 0, 2, 5, 9));

        assertThat(first.sequences).containsExactly(9L);
    }

    @Test
    void shouldSubscribeAgainAfterAGapAndIgnoreTheLaterRowsOfThatAttempt() {
        runOn(owner, () -> {
            addOutcomes(1, 4, 5);
            addOutcomes(2, 0, 1);
            addOutcomes(1, 0, 2);
        });

        assertThat(first.sequences).isEmpty();
        assertThat(second.sequences).containsExactly(1L);
        assertThat(receivedFrames).containsExactly("Subscribe");
    }

    @Override
    public void onOpen(Connection connection) {
        writer = new OutcomeRowWriter(connection, openFrames, MAX_FRAME_OUTCOME_COUNT);
        for (int pairId = 1; pairId <= 2; pairId++) {
            message.beginMessage(new RouteEncoder())
                    .pairId(pairId)
                    .partitionId(PARTITION_ID)
                    .epoch(EPOCH)
                    .historyGeneration(0);
            writer.send(message.getBuffer(), message.getLength());
        }
    }

    @Override
    public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
        int templateId = Messages.getTemplateId(buffer, offset);
        if (CommandRowReader.hasCommands(templateId)) {
            List<String> rows = new ArrayList<>();
            new CommandRowReader().readFrame(buffer, offset, length, row -> rows.add(describeRow(row)));
            receivedFrames.add(rows.toString());
        } else if (templateId == UnsubscribeDecoder.TEMPLATE_ID) {
            receivedFrames.add("Unsubscribe");
        } else if (templateId == SubscribeDecoder.TEMPLATE_ID) {
            receivedFrames.add("Subscribe");
            answerSubscription(Messages.wrapMessage(new SubscribeDecoder(), buffer, offset));
        }
    }

    private String describeRow(CommandRow row) {
        assertThat(row.subscriptionId).isEqualTo(subscriptionIdsByPairId.get(row.pairId));
        for (int index = 0; index < row.recordCount; index++) {
            EntryDecoder entry = new EntryDecoder().wrap(row.records, row.recordOffset + index * ENTRY_LENGTH);
            assertThat(entry.sessionId()).isEqualTo(index + 1);
        }
        return "pair %d: %d from %d, demand %d of %d"
                .formatted(row.pairId, row.recordCount, row.firstRecordNumber, row.orderCount, row.offeredCount);
    }

    private void answerSubscription(SubscribeDecoder request) {
        subscriptionIdsByPairId.put(request.pairId(), request.subscriptionId());
        message.beginMessage(new OutcomeBatchEncoder())
                .pairId(request.pairId())
                .subscriptionId(request.subscriptionId())
                .partitionId(PARTITION_ID)
                .epoch(EPOCH)
                .previousCursor(request.cursor())
                .cursor(request.cursor())
                .entrySequence(0)
                .refusedGrowth(RefusedGrowth.NONE);
        writer.send(message.getBuffer(), message.getLength());
    }

    /** previousCursor and sequences are relative to CURSOR. */
    private void addOutcomes(int pairId, long previousCursor, long... sequences) {
        UnsafeBuffer outcomes = new UnsafeBuffer(new byte[sequences.length * OUTCOME_LENGTH]);
        for (int index = 0; index < sequences.length; index++) {
            new OutcomeEncoder()
                    .wrap(outcomes, index * OUTCOME_LENGTH)
                    .sequence(CURSOR + sequences[index])
                    .entrySequence(100 + sequences[index])
                    .timestampNanos(1000 + sequences[index]);
        }
        for (int index = 0; index < sequences.length; ) {
            index += writer.addOutcomes(
                    pairId,
                    subscriptionIdsByPairId.get(pairId),
                    CURSOR + (index == 0 ? previousCursor : sequences[index - 1]),
                    outcomes,
                    index * OUTCOME_LENGTH,
                    sequences.length - index);
        }
    }

    private void runOn(SimulatedProcess process, Runnable task) {
        process.execute(() -> {
            task.run();
            openFrames.sendFrames();
        });
        world.runFor(TimeUnit.MILLISECONDS.toNanos(10));
    }
}
