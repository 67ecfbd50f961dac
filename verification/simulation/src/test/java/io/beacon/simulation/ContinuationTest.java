package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Feature;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.EntryCodec;
import io.beacon.protocol.Messages;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.JournalAppendDecoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every trader checks the texts of its reports, and the history check replays the continuations. */
class ContinuationTest {
    /** With so few unapplied entries, many appends end between a command's records. */
    private static final String SHORT_APPENDS = "partition: {max_unapplied_entry_count: 3}";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldApplyACommandOnceIfAnEpochEndsBetweenItsRecords(boolean takeover) {
        assertThat(LongStream.rangeClosed(1, 40).anyMatch(seed -> tryEndEpochInsideACommand(seed, takeover)))
                .as("whether an epoch has ended directly after a CONTINUATION")
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldReplayTheTextsOfMissedReports(boolean hasFeeds) {
        ScriptedRun run = new ScriptedRun(1);
        run.simulation.workload.commands.usesTexts = true;
        if (!hasFeeds) {
            run.cluster
                    .catalog
                    .getMembers(Role.FEED)
                    .forEach(feed -> run.injectFault(feed, NodeFault.KILL, 4 * SECOND));
        }
        run.trader.process.execute(() -> run.trader.session.setReadPaused(true));
        long ackCount = run.trader.getAckCount();
        for (int number = 1; number <= 60; number++) {
            run.trader.sendCommand(TextIdentifiers.addTexts(ScriptedRun.createRestingOrder(2_000_000 + number)));
        }
        run.world.runFor(20 * MILLISECOND);
        assertThat(run.trader.getAckCount()).isEqualTo(ackCount);

        run.trader.process.execute(run.trader.session::reconnect);
        run.world.runFor(3 * SECOND);

        assertThat(run.trader.getAckCount()).isEqualTo(ackCount + 60);
        run.verifyRecovery();
    }

    @Test
    void shouldRefuseATextUntilTheFinalization() {
        ScriptedRun run =
                new ScriptedRun(1, MixedReleases.startAtLevel(ClusterPlan.createFixed(), Feature.OLDEST_RUNNING_LEVEL));
        Map<Long, EntryType> entryTypes = observeAppends(run);
        long refusalCount = run.trader.getRefusalCount();
        long acceptedCount = run.trader.getAcceptedCount();
        Trader.Command order = TextIdentifiers.addTexts(new Trader.Command(
                PAIR_ID,
                EntryType.NEW_ORDER,
                Side.BUY,
                OrderType.POST_ONLY,
                SelfTradePrevention.CANCEL_TAKER,
                3_001,
                1,
                1,
                0));

        run.trader.sendCommand(order);
        run.world.runFor(SECOND);
        assertThat(run.trader.getRefusalCount()).isEqualTo(refusalCount + 1);
        assertThat(entryTypes).doesNotContainValue(EntryType.CONTINUATION);

        assertThat(run.cluster.callAdmin(AdminService::finalizeUpgrade)).isNotNull();
        run.world.runFor(SECOND);
        run.trader.sendCommand(order);
        run.world.runFor(SECOND);
        assertThat(run.trader.getAcceptedCount()).isEqualTo(acceptedCount + 1);
        assertThat(entryTypes).containsValue(EntryType.CONTINUATION);
        run.verifyRecovery();
    }

    private static boolean tryEndEpochInsideACommand(long seed, boolean takeover) {
        ScriptedRun run = new ScriptedRun(seed, TestPlans.createPlan(SHORT_APPENDS));
        Map<Long, EntryType> entryTypes = observeAppends(run);
        run.simulation.workload.commands.usesTexts = true;
        if (!takeover) {
            run.startMigration();
        }
        for (int burstCount = 0; burstCount < 20; burstCount++) {
            run.simulation.workload.sendBurst(List.of(PAIR_ID), 20);
            run.world.runFor(3 * MILLISECOND);
        }
        if (takeover) {
            run.injectFault(run.source, NodeFault.KILL, SECOND);
        }
        run.world.runFor(2 * SECOND);
        run.verifyRecovery();
        EntryType endType = takeover ? EntryType.EPOCH_START : EntryType.SEAL;
        return entryTypes.entrySet().stream()
                .anyMatch(entry ->
                        entry.getValue() == endType && entryTypes.get(entry.getKey() - 1) == EntryType.CONTINUATION);
    }

    /** Returns the type of the last entry that an owner has sent for each sequence. */
    private static Map<Long, EntryType> observeAppends(ScriptedRun run) {
        Map<Long, EntryType> entryTypes = new HashMap<>();
        EntryCodec codec = new EntryCodec();
        JournalAppendDecoder append = new JournalAppendDecoder();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == JournalAppendDecoder.TEMPLATE_ID
                    && Messages.wrapMessage(append, buffer, offset).pairId() == PAIR_ID) {
                int entryCount = codec.decodeFramePayload(buffer, offset, length);
                for (int index = 0; index < entryCount; index++) {
                    EntryDecoder entry = new EntryDecoder().wrap(codec.getEntries(), index * Records.ENTRY_LENGTH);
                    entryTypes.put(append.previousSequence() + 1 + index, entry.entryType());
                }
            }
        });
        return entryTypes;
    }
}
