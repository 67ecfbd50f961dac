package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Role;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.protocol.Messages;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.OutcomeBatchDecoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeRowDecoder;
import io.beacon.protocol.codec.OutcomeRowsDecoder;
import io.beacon.protocol.codec.OutcomeStatusDecoder;
import io.beacon.protocol.codec.OwnerHeartbeatDecoder;
import io.beacon.protocol.codec.SubscriptionRejectedDecoder;
import io.beacon.protocol.codec.SubscriptionRejection;
import io.beacon.routing.rows.OutcomeRowReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an owner sends to two gateways, of which at most one has commands on the pair. */
class IdleSubscriptionTest {
    private final ScriptedRun run =
            new ScriptedRun(1, TestPlans.createPlan("partition: {checkpoint_entry_count: 30000}"));
    private final Map<String, Integer> emptyBatchCountsByHost = new HashMap<>();
    private final Map<String, Long> cursorsByHost = new HashMap<>();

    /** A status row counts as an empty batch. */
    private final class RowObserver implements OutcomeRowReader.Handler {
        private final String host;

        RowObserver(String host) {
            this.host = host;
        }

        @Override
        public void onRow(OutcomeRowDecoder row, DirectBuffer outcomes, int offset) {
            int lastOffset = offset + (row.outcomeCount() - 1) * Records.OUTCOME_LENGTH;
            if (row.pairId() == ScriptedRun.PAIR_ID) {
                cursorsByHost.put(
                        host, new OutcomeDecoder().wrap(outcomes, lastOffset).sequence());
            }
        }

        @Override
        public void onStatus(OutcomeRowDecoder row, OutcomeStatusDecoder status) {
            if (row.pairId() == ScriptedRun.PAIR_ID) {
                cursorsByHost.put(host, status.cursor());
                emptyBatchCountsByHost.merge(host, 1, Integer::sum);
            }
        }
    }

    @BeforeEach
    void observeBatches() {
        run.world.runFor(500 * MILLISECOND);
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            String host = receiver.getHost().getName();
            if (Messages.getTemplateId(buffer, offset) == OutcomeRowsDecoder.TEMPLATE_ID) {
                new OutcomeRowReader().readFrame(buffer, offset, length, new RowObserver(host));
            }
            if (Messages.getTemplateId(buffer, offset) == OutcomeBatchDecoder.TEMPLATE_ID
                    && host.startsWith(Role.GATEWAY.getLabel())
                    && Messages.wrapMessage(new OutcomeBatchDecoder(), buffer, offset)
                                    .pairId()
                            == ScriptedRun.PAIR_ID) {
                cursorsByHost.put(
                        host,
                        Messages.wrapMessage(new OutcomeBatchDecoder(), buffer, offset)
                                .cursor());
                if (Messages.getPayloadOffset(buffer, offset) == offset + length) {
                    emptyBatchCountsByHost.merge(host, 1, Integer::sum);
                }
            }
        });
    }

    @Test
    void shouldSendGatewaysNothingForAnIdlePair() {
        run.world.runFor(3000 * MILLISECOND);
        assertThat(cursorsByHost).isEmpty();
    }

    @Test
    void shouldSendEmptyBatchesOnlyToKeepACursorWithin100MillisAndTheMaxLag() {
        for (int period = 0; period < 10; period++) {
            run.sendOrders(PairReplica.MAX_CURSOR_LAG_COUNT);
            run.world.runFor(110 * MILLISECOND);
            assertThat(cursorsByHost.values()).hasSize(2).containsOnly(Collections.max(cursorsByHost.values()));
        }

        assertThat(emptyBatchCountsByHost.values()).singleElement().isEqualTo(10);
    }

    @Test
    void shouldSendOneEmptyBatchForTheMaxLagOfASlowPair() {
        sendSlowOrders(4 * PairReplica.MAX_CURSOR_LAG_COUNT);

        assertThat(emptyBatchCountsByHost.values()).singleElement().satisfies(count -> assertThat(count)
                .isBetween(3, 5));
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 60, 90})
    void shouldRetainALaggingCursorOnTheSuccessor(int orderCount) {
        List<SubscriptionRejection> rejections = new ArrayList<>();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == SubscriptionRejectedDecoder.TEMPLATE_ID) {
                rejections.add(Messages.wrapMessage(new SubscriptionRejectedDecoder(), buffer, offset)
                        .reason());
            }
        });
        sendSlowOrders(orderCount);

        run.injectFault(run.source, NodeFault.KILL, 5000 * MILLISECOND);
        run.world.runFor(2000 * MILLISECOND);

        assertThat(run.cluster.findOwner(ScriptedRun.PAIR_ID)).isNotNull().isNotEqualTo(run.source);
        assertThat(cursorsByHost.values()).hasSize(2);
        assertThat(rejections).doesNotContain(SubscriptionRejection.CURSOR_NOT_RETAINED);
    }

    @Test
    void shouldSendFeedsNoFramePerIdlePair() {
        AtomicInteger batchCount = run.countSends(run.source, OutcomeBatchDecoder.TEMPLATE_ID);
        AtomicInteger heartbeatCount = run.countSends(run.source, OwnerHeartbeatDecoder.TEMPLATE_ID);

        run.world.runFor(3000 * MILLISECOND);

        assertThat(batchCount).hasValue(0);
        assertThat(heartbeatCount).hasValueGreaterThanOrEqualTo(6);
    }

    private void sendSlowOrders(int orderCount) {
        for (int count = 0; count < orderCount; count++) {
            run.sendOrders(1);
            run.world.runFor(50 * MILLISECOND);
        }
    }
}
