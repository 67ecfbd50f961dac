package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Feature;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CommandBatchDecoder;
import io.beacon.protocol.codec.CommandRowsDecoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeBatchDecoder;
import io.beacon.protocol.codec.OutcomeRowsDecoder;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.SubscribeDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.agrona.collections.Int2IntHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The frames between a gateway and the owner of many pairs. */
class LinkRowsTest {
    private static final int PAIR_COUNT = 40;

    private final Int2IntHashMap frameCountsByTemplateId = new Int2IntHashMap(0);
    private ScriptedRun run;
    private Trader trader;

    @Test
    void shouldSendTheCommandsAndResultsOfManyPairsInFewFrames() {
        startRun(1, Feature.NEWEST_LEVEL);
        long ackCount = trader.getAckCount();

        for (int count = 0; count < 10; count++) {
            sendToEveryPair(20 * MILLISECOND);
        }

        assertThat(trader.getAckCount() - ackCount).isEqualTo(10 * PAIR_COUNT);
        assertThat(frameCountsByTemplateId.get(CommandBatchDecoder.TEMPLATE_ID)).isZero();
        assertThat(frameCountsByTemplateId.get(CommandRowsDecoder.TEMPLATE_ID)).isBetween(10, 2 * PAIR_COUNT);
        assertThat(frameCountsByTemplateId.get(OutcomeRowsDecoder.TEMPLATE_ID)
                        + frameCountsByTemplateId.get(OutcomeBatchDecoder.TEMPLATE_ID))
                .isBetween(10, 2 * PAIR_COUNT);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void shouldSwitchToRowsAtTheFinalizationWithoutANewSubscription(long seed) {
        startRun(seed, Feature.OLDEST_RUNNING_LEVEL);
        sendToEveryPair(20 * MILLISECOND);
        assertThat(frameCountsByTemplateId.keySet())
                .contains(CommandBatchDecoder.TEMPLATE_ID)
                .doesNotContain(CommandRowsDecoder.TEMPLATE_ID, OutcomeRowsDecoder.TEMPLATE_ID);

        CompletableFuture<?> finalization = run.cluster.callAdmin(AdminService::finalizeUpgrade);
        for (int count = 0; count < 100; count++) {
            sendToEveryPair(MILLISECOND);
        }

        assertThat(run.world.runUntil(finalization::isDone, SECOND)).isTrue();
        assertThat(frameCountsByTemplateId.keySet())
                .contains(CommandRowsDecoder.TEMPLATE_ID, OutcomeRowsDecoder.TEMPLATE_ID)
                .doesNotContain(SubscribeDecoder.TEMPLATE_ID);
        run.verifyRecovery();
    }

    /** Counts the gateways' frames from the time at which the trader has used every pair. */
    private void startRun(long seed, int featureLevel) {
        Catalog catalog = ClusterPlan.createFixed().catalog();
        List<PairDefinition> pairs = new ArrayList<>(catalog.pairs());
        for (int pairId = pairs.size(); pairId <= PAIR_COUNT; pairId++) {
            pairs.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, 0));
        }
        run = new ScriptedRun(
                seed, MixedReleases.startAtLevel(TestPlans.createPlan(catalog.withPairs(pairs), "{}"), featureLevel));
        trader = new CommandFlow(run, 0).trader;
        sendToEveryPair(SECOND);
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (sender.getHost().getName().startsWith(Role.GATEWAY.getLabel())
                    || receiver.getHost().getName().startsWith(Role.GATEWAY.getLabel())) {
                int templateId = Messages.getTemplateId(buffer, offset);
                frameCountsByTemplateId.put(templateId, frameCountsByTemplateId.get(templateId) + 1);
            }
        });
    }

    private void sendToEveryPair(long waitNanos) {
        for (int pairId = 1; pairId <= PAIR_COUNT; pairId++) {
            trader.sendCommand(Trader.Command.createWithoutOrder(pairId, EntryType.CANCEL, Side.NONE, 1));
        }
        run.world.runFor(waitNanos);
    }
}
