package io.beacon.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.ConfirmOwnerDecoder;
import io.beacon.protocol.codec.OwnerConfirmedEncoder;
import io.beacon.protocol.codec.RouteEncoder;
import io.beacon.protocol.codec.SubscribeDecoder;
import io.beacon.protocol.codec.SubscriptionRejectedEncoder;
import io.beacon.protocol.codec.SubscriptionRejection;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A consumer follows an owner in epoch 2 of a new history. The other partition has a route of an earlier one. */
class RouteHistoryTest implements PairSubscription.Listener {
    private static final int PAIR_ID = 1;
    private static final long NEW_GENERATION = 1_000;

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final ScriptedPartition owner = new ScriptedPartition(0);
    private final ScriptedPartition formerOwner = new ScriptedPartition(1);
    private PairSubscription subscription;

    private final class ScriptedPartition implements ConnectionHandler {
        private final Member member;
        private final SimulatedProcess process;
        private final MessageBuffer message = new MessageBuffer();
        private Connection consumer;
        private long confirmationRequestId;
        private long subscribedEpoch;

        ScriptedPartition(int partitionId) {
            member = new Member(Role.PARTITION, partitionId, "partition-" + partitionId, 9000, false);
            process = world.startProcess(
                    member.host(),
                    environment ->
                            environment.listen(member.getInternalAddress(), ConnectionKind.INTERNAL, () -> this));
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            consumer = connection;
            if (Messages.getTemplateId(buffer, offset) == ConfirmOwnerDecoder.TEMPLATE_ID) {
                confirmationRequestId = Messages.wrapMessage(new ConfirmOwnerDecoder(), buffer, offset)
                        .requestId();
            } else if (Messages.getTemplateId(buffer, offset) == SubscribeDecoder.TEMPLATE_ID) {
                subscribedEpoch = Messages.wrapMessage(new SubscribeDecoder(), buffer, offset)
                        .epoch();
            }
        }

        void sendRoute(long epoch, long historyGeneration) {
            message.beginMessage(new RouteEncoder())
                    .pairId(PAIR_ID)
                    .partitionId(member.index())
                    .epoch(epoch)
                    .historyGeneration(historyGeneration);
            sendMessage();
        }

        void sendRejection(long epoch, long historyGeneration) {
            message.beginMessage(new SubscriptionRejectedEncoder())
                    .pairId(PAIR_ID)
                    .subscriptionId(Integer.MAX_VALUE)
                    .reason(SubscriptionRejection.WRONG_EPOCH)
                    .partitionId(member.index())
                    .epoch(epoch)
                    .historyGeneration(historyGeneration);
            sendMessage();
        }

        void sendConfirmation() {
            assertThat(confirmationRequestId).as("the request's identifier").isNotZero();
            message.beginMessage(new OwnerConfirmedEncoder()).pairId(PAIR_ID).requestId(confirmationRequestId);
            sendMessage();
        }

        private void sendMessage() {
            process.execute(() -> consumer.send(message.getBuffer(), message.getLength()));
            world.runFor(TimeUnit.MILLISECONDS.toNanos(10));
        }
    }

    @BeforeEach
    void subscribeToNewHistory() {
        Catalog catalog = Catalog.EMPTY.withMembers(List.of(owner.member, formerOwner.member));
        world.startProcess(
                "gateway-0",
                environment -> subscription = new PartitionLinks(environment, catalog, 1).subscribe(PAIR_ID, 0, this));
        world.runFor(TimeUnit.MILLISECONDS.toNanos(100));
        formerOwner.sendRoute(5, 0);
        owner.sendRoute(2, NEW_GENERATION);
        assertRoute(owner, 2);
    }

    @Test
    void shouldIgnoreARejectionWithAHigherEpochOfAnEarlierHistory() {
        formerOwner.sendRejection(5, 0);

        assertRoute(owner, 2);
    }

    @Test
    void shouldFollowAnEarlierHistoryOnlyOnceItsOwnerIsConfirmed() {
        formerOwner.sendRoute(6, 0);
        assertRoute(owner, 2);

        formerOwner.sendConfirmation();

        assertRoute(formerOwner, 6);
    }

    @Test
    void shouldIgnoreAConfirmationThatArrivesAfterANewerRoute() {
        formerOwner.sendRoute(6, 0);
        owner.sendRoute(3, 2 * NEW_GENERATION);

        formerOwner.sendConfirmation();

        assertRoute(owner, 3);
    }

    /** An owner whose ingress is not open yet sends a new connection the route of its previous epoch. */
    @Test
    void shouldApplyAConfirmationOnlyToTheSendersLastRoute() {
        owner.sendRoute(4, 0);
        owner.sendRoute(2, NEW_GENERATION);

        owner.sendConfirmation();

        assertRoute(owner, 2);
    }

    private void assertRoute(ScriptedPartition expectedOwner, long expectedEpoch) {
        assertThat(subscription.getOwnerPartitionId()).isEqualTo(expectedOwner.member.index());
        assertThat(expectedOwner.subscribedEpoch).isEqualTo(expectedEpoch);
    }

    @Override
    public void onOutcomes(int partitionId, long epoch, DirectBuffer buffer, int offset, int outcomeCount) {}

    @Override
    public void onCursorNotRetained(long firstRetainedSequence) {}
}
