package io.beacon.gateway;

import static io.beacon.gateway.ScriptedCluster.SPARE_PARTITION_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.SubscriptionRejection;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Cutover, failover and stale frames. A comment names the public defect of another system that a test reproduces. */
class RouteChangeTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final TestClient client = TestClient.createLoggedIn(cluster, 1, 0);
    private final ScriptedPair pair = cluster.getPair(1);
    private final ScriptedPartition source = cluster.partitions.get(1);
    private final ScriptedPartition target = cluster.partitions.get(SPARE_PARTITION_ID);

    @AfterEach
    void checkBuffers() {
        cluster.assertNoBufferedRecords();
    }

    /** Vitess issue 16563. */
    @Test
    void shouldApplyOrderOnceWhenAdmittedAcrossCutover() {
        pair.committing = false;
        client.sendOrders(1, 1);
        cluster.runForMillis(2);
        client.sendOrders(1, 1);

        cluster.migratePair(1, SPARE_PARTITION_ID);

        assertAcceptedOnce(2);
    }

    @Test
    void shouldEndASupersededLoginWhenTheRegistrysOutcomesAreSkipped() {
        ScriptedPair registry = cluster.getPair(Records.SESSION_REGISTRY_PAIR_ID);
        ScriptedPartition owner = cluster.partitions.get(registry.ownerPartitionId);
        cluster.feeds.forEach(feed -> feed.process.kill());
        registry.publishing = false;
        TestClient successor = new TestClient(cluster, 1);
        successor.connect(1);
        successor.sendLogin();
        cluster.runForMillis(10);
        registry.discardRetainedOutcomes();
        for (ScriptedPartition.Subscription subscription : List.copyOf(owner.subscriptions)) {
            if (subscription.pair == registry) {
                owner.subscriptions.remove(subscription);
                owner.process.execute(() -> {
                    owner.sendRejection(subscription, SubscriptionRejection.CURSOR_NOT_RETAINED, -1, 0);
                    subscription.subscriptionId = 0; // Rejects the regeneration too.
                    owner.sendRejection(subscription, SubscriptionRejection.CURSOR_NOT_RETAINED, -1, 0);
                });
            }
        }
        registry.publishing = true;
        cluster.runForMillis(100);

        assertThat(client.takeEvents()).anyMatch(event -> event.contains("UNAVAILABLE"));
        client.logIn(0);
    }

    /** Vitess issue 15707. */
    @Test
    void shouldIgnoreStaleRejectionAfterNewRoute() {
        ScriptedPartition.Subscription stale = source.getSubscription(1);
        long staleEpoch = pair.epoch;
        cluster.migratePair(1, SPARE_PARTITION_ID);
        cluster.runForMillis(2);
        int subscribeCount = target.subscribeCount;

        source.process.execute(() -> {
            source.sendRejection(stale, SubscriptionRejection.WRONG_EPOCH, -1, 0);
            source.sendRejection(stale, SubscriptionRejection.WRONG_EPOCH, 1, staleEpoch);
            source.sendRejection(stale, SubscriptionRejection.COMMAND_GAP, SPARE_PARTITION_ID, pair.epoch);
            source.sendRejection(stale, SubscriptionRejection.CURSOR_NOT_RETAINED, -1, 0);
        });
        source.sendRoute(1, 1, staleEpoch);
        cluster.runForMillis(2);
        client.sendOrders(1, 1);

        assertAcceptedOnce(1);
        assertThat(target.subscribeCount).isEqualTo(subscribeCount);
    }

    /** Vitess issue 17326. */
    @Test
    void shouldLeaveRouteToTargetThatNeverActivates() {
        cluster.sealPair(1, SPARE_PARTITION_ID);
        client.sendOrders(1, 1);
        cluster.runForMillis(10);
        target.process.kill();
        client.sendOrders(1, 1);
        cluster.runForMillis(10);

        cluster.takeOverPair(1, 1);

        assertAcceptedOnce(2);
    }

    /** Pulsar issue 5218. */
    @Test
    void shouldResendCommandsWhoseAppendFailed() {
        pair.committing = false;
        client.sendOrders(1, 3);
        cluster.runForMillis(2);

        cluster.takeOverPair(1, SPARE_PARTITION_ID);

        assertAcceptedOnce(3);
    }

    /** Pulsar issue 6273. */
    @Test
    void shouldResendDuplicatesAndNewCommandsInOneBatch() {
        pair.committing = false;
        pair.publishing = false;
        for (int index = 0; index < 3; index++) {
            client.sendOrders(1, 2);
            cluster.runForMillis(2);
        }
        pair.commitEntries(3);

        cluster.takeOverPair(1, SPARE_PARTITION_ID);

        assertAcceptedOnce(6);
        assertThat(target.commandBatchCount).isEqualTo(1);
        assertThat(pair.countEntries(EntryType.NEW_ORDER)).isEqualTo(9);
    }

    /** Kafka pull request 23234. */
    @Test
    void shouldKeepOrderWhenTargetActivatesBetweenFirstTwoOrdersOfSession() {
        cluster.sealPair(1, SPARE_PARTITION_ID);
        client.sendOrders(1, 1);
        cluster.runForMillis(3);

        client.sendOrders(1, 1);
        cluster.activatePair(1);

        assertAcceptedOnce(2);
    }

    /** Redpanda issue 3039. */
    @Test
    void shouldKeepNumbersWhenOwnerIsKilledBetweenCommitAndAck() {
        pair.publishing = false;
        client.sendOrders(1, 3);
        cluster.runForMillis(2);
        source.process.kill();
        cluster.runForMillis(500);
        assertThat(client.takeEvents())
                .as("forwarded commands are never refused")
                .isEmpty();

        cluster.takeOverPair(1, SPARE_PARTITION_ID);

        assertAcceptedOnce(3);
    }

    /** RedisRaft issues 26 and 27. */
    @Test
    void shouldKeepResultsAlignedWhenConnectionResetsMidPipeline() {
        pair.committing = false;
        for (int index = 0; index < 5; index++) {
            client.sendOrders(1, 1);
            client.sendCancel(1, 1000);
            cluster.runForMillis(1);
        }
        pair.commitEntries(3);
        cluster.world.getNetwork().resetConnections("gateway-0", "partition-1", 30_000_000);
        pair.committing = true;

        assertThat(client.waitForResults())
                .containsExactlyElementsOf(IntStream.rangeClosed(1, 10)
                        .mapToObj(counter ->
                                counter % 2 == 1 ? "ACCEPTED " + counter : "REJECTED " + counter + " UNKNOWN_ORDER")
                        .toList());
    }

    @Test
    void shouldFollowRouteThatIsSeveralEpochsOld() {
        long firstEpoch = pair.epoch;
        cluster.partitions.forEach(partition -> partition.announcingRoutes = false);
        client.sendOrders(1, 1);
        cluster.migratePair(1, SPARE_PARTITION_ID);
        cluster.migratePair(1, 2);
        cluster.takeOverPair(1, 0);
        target.announcingRoutes = true;

        target.sendRoute(1, SPARE_PARTITION_ID, firstEpoch + 1);

        assertAcceptedOnce(1);
    }

    @Test
    void shouldFollowOldRouteToPartitionThatOwnsPairAgain() {
        cluster.partitions.forEach(partition -> partition.announcingRoutes = false);
        client.sendOrders(1, 2);
        cluster.migratePair(1, SPARE_PARTITION_ID);
        cluster.migratePair(1, 1);
        ScriptedPartition.Subscription stale = source.getSubscription(1);

        source.process.execute(() -> List.copyOf(source.subscriptions)
                .forEach(each -> source.sendRejection(each, SubscriptionRejection.WRONG_EPOCH, -1, 0)));

        assertAcceptedOnce(2);
        assertThat(source.subscriptions).doesNotContain(stale);
    }

    @Test
    void shouldIgnoreOutcomesOfPreviousOwner() {
        List<ScriptedPartition.Subscription> staleSubscriptions = List.copyOf(source.subscriptions);
        cluster.migratePair(1, SPARE_PARTITION_ID);
        cluster.runForMillis(2);
        pair.publishing = false;
        client.sendOrders(1, 1);
        cluster.runForMillis(2);

        source.process.execute(() -> staleSubscriptions.forEach(source::sendOutcomes));
        cluster.runForMillis(2);

        assertThat(client.takeEvents()).isEmpty();
        pair.publishing = true;
        assertAcceptedOnce(1);
    }

    @Test
    void shouldDiscardRepeatedOutcomesAndResubscribeAfterGap() {
        client.sendOrders(1, 1);
        client.waitForResults();
        source.subscriptions.forEach(subscription -> subscription.cursor = 0);
        pair.publishing = false;
        client.sendOrders(1, 1);
        cluster.runForMillis(2);
        pair.publishing = true;
        assertThat(client.waitForResults()).containsExactly("ACCEPTED 2");

        pair.publishing = false;
        client.sendOrders(1, 2);
        cluster.runForMillis(2);
        source.subscriptions.forEach(subscription -> subscription.cursor++);
        pair.publishing = true;

        assertThat(client.waitForResults()).containsExactly("ACCEPTED 3", "ACCEPTED 4");
    }

    @Test
    void shouldResendAfterOwnerReportsCommandGap() {
        pair.committing = false;
        client.sendOrders(1, 3);
        cluster.runForMillis(2);
        pair.uncommittedEntries.removeLast();
        pair.committing = true;

        source.process.execute(() -> source.subscriptions.forEach(
                each -> source.sendRejection(each, SubscriptionRejection.COMMAND_GAP, 1, pair.epoch)));

        assertAcceptedOnce(3);
    }

    @Test
    void shouldRetryRejectedSubscriptionWithoutAnyRoute() {
        cluster.sealPair(1, SPARE_PARTITION_ID);
        cluster.runForMillis(200);
        assertThat(cluster.gateways[0].getNotReadyReason()).isEqualTo("no route to pairId=1");
        client.sendCancel(1, 1);

        target.announcingRoutes = false;
        cluster.activatePair(1);

        assertThat(client.waitForResults()).containsExactly("REJECTED 1 UNKNOWN_ORDER");
        assertThat(cluster.gateways[0].getNotReadyReason()).isNull();
    }

    @Test
    void shouldReadUnretainedOutcomesFromSecondFeedWhenFirstIsPaused() {
        pair.publishing = false;
        client.sendOrders(1, 100);
        cluster.runForMillis(2);
        pair.discardRetainedOutcomes();
        cluster.feeds.get(1).process.pause();

        cluster.takeOverPair(1, SPARE_PARTITION_ID);

        assertAcceptedOnce(100);
        assertThat(cluster.feeds.get(0).requestCount).isGreaterThan(1);
        client.sendOrder(1, Side.BUY, 1, 1);
        assertThat(client.waitForResults()).containsExactly("ACCEPTED 101");
    }

    @Test
    void shouldReadUnretainedOutcomesFromTheOwnerWhileAllFeedsAreDown() {
        cluster.feeds.forEach(feed -> feed.process.kill());
        pair.publishing = false;
        client.sendOrders(1, 100);
        cluster.runForMillis(2);
        pair.discardRetainedOutcomes();

        cluster.takeOverPair(1, SPARE_PARTITION_ID);

        assertAcceptedOnce(100);
    }

    private void assertAcceptedOnce(int orderCount) {
        assertThat(client.waitForResults())
                .containsExactlyElementsOf(IntStream.rangeClosed(1, orderCount)
                        .mapToObj(counter -> "ACCEPTED " + counter)
                        .toList());
        assertThat(pair.getChain(1)).hasSize(orderCount);
    }
}
