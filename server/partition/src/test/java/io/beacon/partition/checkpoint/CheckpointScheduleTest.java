package io.beacon.partition.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.cluster.YamlFiles;
import io.beacon.journal.client.JournalClientSettings;
import io.beacon.matching.PairState;
import io.beacon.partition.PartitionSettings;
import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.matcher.MatcherStage;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.partition.sequencer.ControlEntries;
import io.beacon.protocol.Records;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryEncoder;
import io.beacon.protocol.codec.HistoryBreak;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A checkpoint is due for a pair with one cancel-on-disconnect login. The test appends the entries and runs the ticks. */
class CheckpointScheduleTest {
    private static final int GATEWAY_ID = 1;
    private static final PairDefinition PAIR = PairDefinition.createDefault(1, "PAIR-1", 0, 0);

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final ControlEntries controlEntries = new ControlEntries();
    /** The applied sequence at the start of each upload. */
    private final List<Long> uploadSequences = new ArrayList<>();

    private SimulatedProcess process;
    private MatcherStage matcher;
    private PairReplica replica;
    private CheckpointSchedule schedule;

    @BeforeEach
    void createPairWithLogin() {
        Member member = new Member(Role.PARTITION, 0, "partition-0", 9000, false);
        List<Member> members = new ArrayList<>(List.of(member));
        for (int index = 0; index < Catalog.JOURNAL_GROUP_SIZE; index++) {
            members.add(new Member(Role.JOURNAL, index, "journal-" + index, 9000, false));
        }
        PartitionSettings settings = YamlFiles.applyOverrides(
                PartitionSettings.createDefault(),
                YamlFiles.parseTree("checkpoint_entry_count: 1", "test"),
                "test",
                "partition");
        process = world.startProcess(member.host(), environment -> {
            PartitionContext context = new PartitionContext(
                    environment,
                    new Catalog(0, members, List.of(PAIR), 0, List.of(), List.of()),
                    member,
                    settings,
                    JournalClientSettings.createDefault(),
                    new CoordinatorClient.Listener() {});
            matcher = new MatcherStage(environment, settings, context.getBudget(), context.getAllocator());
            replica = new PairReplica(
                    context, matcher, PAIR, new PairState(PAIR.pairId(), context.getAllocator()), () -> {});
            schedule = new CheckpointSchedule(
                    context, new FinalCheckpoints(context.getCheckpoints()), new CheckpointPermits());
        });
        world.runFor(TimeUnit.MILLISECONDS.toNanos(10));
        applyEntry(controlEntries.encodeConfiguration(PAIR, 5));
        applyEntry(new EntryEncoder()
                .wrap(new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]), 0)
                .entryType(EntryType.SESSION_FENCE)
                .sessionId(1)
                .accountId(1)
                .gatewayId(GATEWAY_ID)
                .requestSequence(RequestSequences.createRequestSequence(1, 0))
                .cancelOnDisconnect(BooleanType.TRUE)
                .buffer());
    }

    @Test
    void shouldStoreACheckpointWithALoginOfTheCurrentHistory() {
        applyEpochStart(HistoryBreak.NONE);

        runTicks(500);

        assertThat(uploadSequences).startsWith(3L);
    }

    @Test
    void shouldDiscardEachCheckpointUntilTheLoginsOfThePreviousHistoryHaveEnded() {
        applyEpochStart(HistoryBreak.ACCEPTED_LOSS);

        runTicks(5_000);

        assertThat(replica.hasLoginsOfPreviousHistory()).isTrue();
        assertThat(uploadSequences).isEmpty();

        applyEntry(controlEntries.encodeGatewayLost(GATEWAY_ID, true));
        runTicks(2_500);

        assertThat(uploadSequences).startsWith(4L);
    }

    private void applyEpochStart(HistoryBreak historyBreak) {
        applyEntry(new EpochEntryEncoder()
                .wrap(new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]), 0)
                .entryType(EntryType.EPOCH_START)
                .historyBreak(historyBreak)
                .historyGeneration(1)
                .buffer());
    }

    private void applyEntry(DirectBuffer entry) {
        process.execute(() -> {
            replica.getEntries().appendRecords(entry, 0, 1);
            replica.advanceCommittedSequence(replica.getCommittedSequence() + 1);
            replica.submitCommittedEntries();
            matcher.exchangeWork();
        });
        assertThat(replica.getAppliedSequence()).isEqualTo(replica.getCommittedSequence());
    }

    private void runTicks(long durationMillis) {
        long durationNanos = TimeUnit.MILLISECONDS.toNanos(durationMillis);
        for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += PartitionContext.TICK_NANOS) {
            process.execute(() -> {
                schedule.storeAsOwner(replica, () -> uploadSequences.add(replica.getAppliedSequence()));
                matcher.exchangeWork();
            });
            world.runFor(PartitionContext.TICK_NANOS);
        }
    }
}
