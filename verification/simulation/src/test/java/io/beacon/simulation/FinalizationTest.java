package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairSettings;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.EntryCodec;
import io.beacon.protocol.Messages;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.ConfigurationEntryDecoder;
import io.beacon.protocol.codec.JournalAppendDecoder;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Raises the feature level of a cluster that trades. */
class FinalizationTest {
    /** The rulesVersion of each PAIR_CONFIGURATION that an owner has sent to the journal, by entry sequence. */
    private final NavigableMap<Long, Integer> rulesVersions = new TreeMap<>();

    private long lastAccessRevisionSequence;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, 24);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void shouldSwitchTheRulesOnceDespiteAFault(long seed) {
        // The data of an earlier release runs at the level of the previous one.
        Catalog catalog = ClusterPlan.createFixed().catalog().withVersion(Catalog.LAYOUT_VERSION);
        ScriptedRun run = new ScriptedRun(seed, TestPlans.createPlan(catalog, "{}"));
        observeAppends(run);
        changeBand(run, 200);
        assertThat(rulesVersions.values()).containsOnly(5);

        if (seed % 2 == 0) {
            run.startMigration();
        }
        run.simulation.workload.sendBurst(List.of(PAIR_ID), 100);
        Member victim = run.simulation.choices.pickElement(List.of(run.source, run.target, run.cluster.findLeader()));
        run.simulation.injector.scheduleAction(
                run.simulation.choices.drawNanos(MILLISECOND / 10, 30 * MILLISECOND),
                () -> run.injectFault(victim, NodeFault.KILL, 300 * MILLISECOND));
        repeatUntilConfirmed(run, AdminService::finalizeUpgrade);
        assertThat(rulesVersions.floorEntry(lastAccessRevisionSequence).getValue())
                .isEqualTo(Records.RULES_VERSION);

        // The band's reference moves between the bursts.
        for (int burstCount = 0; burstCount < 3; burstCount++) {
            run.simulation.workload.sendBurst(List.of(PAIR_ID), 100);
            run.world.runFor(6 * SECOND);
        }
        changeBand(run, 100);

        run.verifyRecovery();
        assertThat(List.copyOf(rulesVersions.values())).isSorted();
    }

    private static void changeBand(ScriptedRun run, long basisPoints) {
        PairSettings settings = PairSettings.createFromMap(Map.of("price_band_basis_points", basisPoints));
        repeatUntilConfirmed(run, admin -> admin.changePairSettings(PAIR_ID, settings));
    }

    private static void repeatUntilConfirmed(ScriptedRun run, Function<AdminService, CompletableFuture<?>> request) {
        run.simulation.waitUntil("the response to the request", () -> {
            CompletableFuture<?> result = run.cluster.callAdmin(request);
            boolean confirmed =
                    result != null && run.world.runUntil(result::isDone, SECOND) && !result.isCompletedExceptionally();
            return confirmed ? null : "result=" + result;
        });
    }

    private void observeAppends(ScriptedRun run) {
        EntryCodec codec = new EntryCodec();
        JournalAppendDecoder append = new JournalAppendDecoder();
        ConfigurationEntryDecoder entry = new ConfigurationEntryDecoder();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) != JournalAppendDecoder.TEMPLATE_ID
                    || Messages.wrapMessage(append, buffer, offset).pairId() != PAIR_ID) {
                return;
            }
            int entryCount = codec.decodeFramePayload(buffer, offset, length);
            for (int index = 0; index < entryCount; index++) {
                long sequence = append.previousSequence() + 1 + index;
                switch (entry.wrap(codec.getEntries(), index * Records.ENTRY_LENGTH)
                        .entryType()) {
                    case PAIR_CONFIGURATION -> rulesVersions.put(sequence, (int) entry.rulesVersion());
                    case ACCESS_REVISION -> lastAccessRevisionSequence = sequence;
                    default -> rulesVersions.remove(sequence); // A takeover has replaced an uncommitted entry.
                }
            }
        });
    }
}
