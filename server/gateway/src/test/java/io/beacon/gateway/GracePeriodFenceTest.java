package io.beacon.gateway;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The fences and ends with which a gateway tells a pair about a grace period. */
class GracePeriodFenceTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final ScriptedPair pair = cluster.getPair(1);
    private final TestClient maker = new TestClient(cluster, 1);

    @BeforeEach
    void logInWithGracePeriod() {
        maker.cancelOnDisconnect = true;
        maker.cancelGraceMillis = 60_000;
        maker.logIn(0);
        assertThat(maker.takeEvents()).containsExactly("LOGIN 1");
    }

    @Test
    void shouldKeepOrdersAfterALoginIsAbandonedBeforeATakeover() {
        checkPromise(!cancelsAtTakeover(true), "the order was cancelled within its grace period");
    }

    @Test
    void shouldKeepOrdersAfterALoginThatWaitsForATakeover() {
        assertThat(cancelsAtTakeover(false)).isFalse();
    }

    @Test
    void shouldKeepALaterLoginsOrderOnThePairOfARefusedOrder() {
        pair.creditLimit = 0;
        pair.extraCancelCreditCount = 10;
        cluster.runForMillis(100);
        maker.sendOrders(1, 1);
        assertThat(maker.waitForResults()).singleElement().asString().endsWith("1 retryable");
        pair.creditLimit = Records.MAX_CREDIT_LIMIT;
        maker.cursors.clear();

        checkPromise(!cancelsLaterLoginsOrder(), "the order of a login without cancel-on-disconnect was cancelled");
    }

    @Test
    void shouldKeepALaterLoginsOrderOnAnUnusedPair() {
        assertThat(cancelsLaterLoginsOrder()).isFalse();
    }

    private boolean cancelsAtTakeover(boolean abandonsLogin) {
        maker.sendOrders(1, 1);
        assertThat(maker.waitForResults()).containsExactly("ACCEPTED 1");
        maker.close();
        cluster.runForMillis(500);
        pair.committing = false;
        maker.connect(0);
        maker.sendLogin();
        cluster.runForMillis(100);
        if (abandonsLogin) {
            maker.close();
        }
        cluster.runForMillis(100);
        assertThat(hasDisconnectCancellation()).isFalse();

        cluster.takeOverPair(1, ScriptedCluster.SPARE_PARTITION_ID);
        cluster.runForMillis(500);

        return hasDisconnectCancellation();
    }

    private boolean cancelsLaterLoginsOrder() {
        maker.close();
        cluster.runForMillis(500);
        maker.cancelOnDisconnect = false;
        maker.cancelGraceMillis = 0;
        maker.completeCursors = true;
        maker.logIn(0);
        maker.sendOrders(1, 1);
        assertThat(maker.waitForResults()).containsExactly("LOGIN 2", "ACCEPTED 1");

        expireAllDeadlines();

        return hasDisconnectCancellation();
    }

    /** A scripted partition has no timers, so this appends the entry that an owner would. */
    private void expireAllDeadlines() {
        byte[] entry = new byte[Records.ENTRY_LENGTH];
        new EntryEncoder()
                .wrap(new UnsafeBuffer(entry), 0)
                .entryType(EntryType.SESSION_TIMEOUT)
                .price(Long.MAX_VALUE);
        pair.uncommittedEntries.add(entry);
        cluster.runForMillis(100);
    }

    private boolean hasDisconnectCancellation() {
        return pair.getChain(1).stream()
                .anyMatch(outcome -> outcome.outcomeType() == OutcomeType.CANCELLED
                        && outcome.reason() == OutcomeReason.DISCONNECTED);
    }
}
