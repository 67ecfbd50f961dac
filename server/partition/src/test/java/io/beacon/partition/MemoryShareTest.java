package io.beacon.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Role;
import io.beacon.partition.memory.MemoryBudget;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.AbortReason;
import io.beacon.protocol.codec.MigrationPhase;
import io.beacon.protocol.codec.OutcomeBatchDecoder;
import io.beacon.protocol.codec.SubscribeEncoder;
import io.beacon.protocol.codec.SubscriptionRejectedDecoder;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Offers the consumers of an owner's memory far more than their shares. */
class MemoryShareTest {
    private static final int OWNER_ID = 1;
    private static final long LIMIT_BYTES = 40 << 20;
    private static final MemoryBudget BUDGET = MemoryBudget.divideLimit(LIMIT_BYTES);

    private final ScriptedCoordinator coordinator = new ScriptedCoordinator(LIMIT_BYTES);
    private long sentOutcomeBytes;
    private long firstRetainedSequence;

    @BeforeEach
    void assignPair() {
        coordinator.takeOverPair(OWNER_ID, Epochs.NONE);
    }

    @Test
    void shouldBoundTheEntriesThatWaitForAStalledJournal() {
        coordinator.getJournals().forEach(SimulatedProcess::pause);
        coordinator.fenceSessions(OWNER_ID, (int) (10 * BUDGET.entryCount()));
        assertThat(coordinator.getNode(OWNER_ID).getQueuedEntryCount()).isBetween(1L, BUDGET.entryCount());
    }

    @Test
    void shouldBoundTheSendQueueAndTheOutcomesOfASubscriberThatDoesNotRead() {
        coordinator.getWorld().getNetwork().setSocketBufferBytes(64 << 10);
        coordinator.getWorld().getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == OutcomeBatchDecoder.TEMPLATE_ID) {
                sentOutcomeBytes += length;
            } else if (Messages.getTemplateId(buffer, offset) == SubscriptionRejectedDecoder.TEMPLATE_ID) {
                firstRetainedSequence = Messages.wrapMessage(new SubscriptionRejectedDecoder(), buffer, offset)
                        .firstRetainedSequence();
            }
        });
        subscribeWithoutReading();
        for (int round = 0; round < 10; round++) {
            coordinator.fenceSessions(OWNER_ID, (int) BUDGET.outcomeCount());
        }
        subscribeWithoutReading();
        assertThat(sentOutcomeBytes).isBetween(BUDGET.sendQueueBytes() / 2, BUDGET.sendQueueBytes() * 3 / 2);
        assertThat(firstRetainedSequence).isGreaterThan(10 * BUDGET.outcomeCount() - BUDGET.outcomeCount() * 3 / 4);
    }

    @Test
    void shouldAbortAMigrationWhoseCopyOnWriteExceedsTheBudget() {
        int sampleCount = 20_000;
        coordinator.fenceSessions(OWNER_ID, sampleCount);
        int sessionCount = (int) (0.95 * BUDGET.pageBytes() / coordinator.getSizeBytes() * sampleCount);
        coordinator.fenceSessions(OWNER_ID, sessionCount);
        coordinator.runAtPhase(
                MigrationPhase.SNAPSHOT,
                () -> coordinator.getPartition(0).setRoundDelayNanos(TimeUnit.MILLISECONDS.toNanos(500)));
        coordinator.migratePair(OWNER_ID, coordinator.getEpoch(OWNER_ID));
        assertThat(coordinator.getAbortReason()).isEqualTo(AbortReason.NONE);
        coordinator.fenceSessions(OWNER_ID, sessionCount);
        assertThat(coordinator.getAbortReason()).isEqualTo(AbortReason.SOURCE_REFUSED);
        assertThat(coordinator.getNode(OWNER_ID).getTransientBytes()).isZero();
        assertThat(coordinator.takeRoles(OWNER_ID)).endsWith("OWNER");
    }

    @Test
    void shouldLimitTheSendQueuesToAQuarterOfTheHeap() {
        assertThat(MemoryBudget.divideLimit(64L << 30, 256 << 20).sendQueueBytes())
                .isEqualTo(64 << 20);
    }

    private void subscribeWithoutReading() {
        ConnectionHandler subscriber = new ConnectionHandler() {
            @Override
            public void onOpen(Connection connection) {
                MessageBuffer message = new MessageBuffer();
                message.beginMessage(new SubscribeEncoder())
                        .pairId(ScriptedCoordinator.PAIR_ID)
                        .epoch(coordinator.getEpoch(OWNER_ID));
                connection.send(message.getBuffer(), message.getLength());
                connection.setReadPaused(true);
            }

            @Override
            public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {}
        };
        Address address =
                ScriptedCoordinator.createMember(Role.PARTITION, OWNER_ID).getInternalAddress();
        coordinator
                .getWorld()
                .startProcess(
                        "subscriber", environment -> environment.connect(address, ConnectionKind.INTERNAL, subscriber));
        coordinator.runUntilSettled();
    }
}
