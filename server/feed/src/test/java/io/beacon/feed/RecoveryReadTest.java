package io.beacon.feed;

import static io.beacon.feed.FeedFixture.PAIR;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.OutcomeBatchDecoder;
import io.beacon.protocol.codec.ReadGatewayOutcomesEncoder;
import io.beacon.protocol.codec.ReadSessionOutcomesEncoder;
import io.beacon.runtime.ConnectionKind;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryReadTest {
    private static final int SESSION_ID = 2;

    private final FeedFixture fixture = new FeedFixture(2);
    private final List<Emitted> received = new ArrayList<>();
    private TestConnection gateway;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldSelectOutcomesOfGateway(boolean regenerated) {
        startCluster(regenerated);
        long cursor = 100;

        while (cursor < fixture.partition.outcomes.size()) {
            sendGatewayRead(5, cursor);
            cursor = receiveBatch(5, cursor);
        }

        assertThat(received)
                .isEqualTo(fixture.partition.outcomes.stream()
                        .skip(100)
                        .filter(outcome -> outcome.decodeOutcome().gatewayId() == 1)
                        .toList());
    }

    @ParameterizedTest
    @CsvSource({"false, 0, 700", "true, 0, 700", "true, 650, 700", "false, 44, 300", "false, 43, 300", "false, 9, 10"})
    void shouldFollowSessionChain(boolean regenerated, int deliveredCount, int chainLength) {
        startCluster(regenerated);
        List<Emitted> chain = getChain().subList(0, chainLength);
        long cursor = deliveredCount == 0 ? 0 : getSequence(chain.get(deliveredCount - 1));
        long lastSequence = getSequence(chain.get(chainLength - 1));

        sendSessionRead(SESSION_ID, cursor, lastSequence);
        while (cursor < lastSequence) {
            cursor = receiveBatch(9, cursor);
        }

        assertThat(received).isEqualTo(chain.subList(deliveredCount, chainLength));
    }

    @Test
    void shouldReportTheProgressOfASlowWalk() {
        startCluster(false);
        long lastSequence = fixture.partition.outcomes.size() + 1L;
        sendSessionRead(SESSION_ID, 0, lastSequence);
        fixture.runMillis(200);
        assertThat(gateway.frames).isEmpty();

        assertThat(getSequence(fixture.addSessionOutcome(SESSION_ID))).isEqualTo(lastSequence);
        fixture.runMillis(1000);

        assertThat(Messages.wrapMessage(new OutcomeBatchDecoder(), gateway.frames.get(0), 0)
                        .cursor())
                .isZero();
        assertThat(gateway.frames).flatMap(Emitted::copyBatch).isEqualTo(getChain());
    }

    /** A gateway asks again from its cursor each time that it has emptied its buffer. */
    @Test
    void shouldRepeatSessionChainFromAnyLaterOrEarlierCursor() {
        startCluster(false);
        List<Emitted> chain = getChain().subList(0, 700);
        long lastSequence = getSequence(chain.get(699));

        for (int deliveredCount : new int[] {500, 444, 443, 1, 187, 188, 189, 699}) {
            received.clear();
            long cursor = getSequence(chain.get(deliveredCount - 1));
            sendSessionRead(SESSION_ID, cursor, lastSequence);
            while (cursor < lastSequence) {
                cursor = receiveBatch(9, cursor);
            }

            assertThat(received).isEqualTo(chain.subList(deliveredCount, 700));
        }
    }

    @Test
    void shouldHoldReadPastEndWithoutDelayingOthersAndAnswerRepeatsOnce() {
        startCluster(false);
        long endSequence = fixture.partition.outcomes.size();
        sendGatewayRead(1, endSequence);
        sendGatewayRead(1, endSequence);
        sendGatewayRead(2, endSequence - 1);
        assertThat(receiveBatch(2, endSequence - 1)).isEqualTo(endSequence);
        fixture.runMillis(1000);
        assertThat(gateway.frames).isEmpty();

        fixture.addEntries(1);

        assertThat(receiveBatch(1, endSequence)).isGreaterThan(endSequence);
        fixture.runMillis(1000);
        assertThat(gateway.frames).isEmpty();
    }

    @Test
    void shouldReplaceReadWithSameRequestId() {
        startCluster(false);
        long endSequence = fixture.partition.outcomes.size();
        sendGatewayRead(1, endSequence);
        sendGatewayRead(1, endSequence - 1);
        receiveBatch(1, endSequence - 1);

        fixture.addEntries(10);
        fixture.runMillis(1000);

        assertThat(gateway.frames).isEmpty();
    }

    @Test
    void shouldNotSendOutcomesOfAnotherSession() {
        startCluster(false);

        sendSessionRead(SESSION_ID + 1, 0, getSequence(getChain().get(10)));
        fixture.runMillis(1000);

        assertThat(gateway.frames).isEmpty();
    }

    private void startCluster(boolean regenerated) {
        if (!regenerated) {
            fixture.startFeed();
        }
        for (int epoch = 0; epoch < 4; epoch++) {
            fixture.addEntries(1000);
            fixture.storeCheckpoint();
            fixture.startEpoch();
        }
        if (regenerated) {
            fixture.expireOwnerRetention();
            fixture.startFeed();
        }
        fixture.waitUntil(() -> fixture.feed.getLastSequence(PAIR.pairId()) == fixture.partition.outcomes.size());
        gateway = new TestConnection(fixture, FeedFixture.FEED.getInternalAddress(), ConnectionKind.INTERNAL);
    }

    private List<Emitted> getChain() {
        return fixture.partition.outcomes.stream()
                .filter(outcome -> outcome.decodeOutcome().sessionId() == SESSION_ID)
                .toList();
    }

    private static long getSequence(Emitted outcome) {
        return outcome.decodeOutcome().sequence();
    }

    private void sendGatewayRead(int requestId, long cursor) {
        gateway.sendMessage(new ReadGatewayOutcomesEncoder(), request -> request.pairId(PAIR.pairId())
                .requestId(requestId)
                .gatewayId(1)
                .cursor(cursor));
    }

    private void sendSessionRead(int sessionId, long cursor, long lastSequence) {
        gateway.sendMessage(new ReadSessionOutcomesEncoder(), request -> request.pairId(PAIR.pairId())
                .requestId(9)
                .sessionId(sessionId)
                .cursor(cursor)
                .lastSequence(lastSequence)
                .maxOutcomeCount(Integer.MAX_VALUE));
    }

    /** Adds the outcomes of the next batch to received, and returns its cursor. */
    private long receiveBatch(int requestId, long previousCursor) {
        fixture.waitUntil(() -> !gateway.frames.isEmpty());
        UnsafeBuffer frame = gateway.frames.remove(0);
        OutcomeBatchDecoder batch = Messages.wrapMessage(new OutcomeBatchDecoder(), frame, 0);
        assertThat(batch.subscriptionId()).isEqualTo(requestId);
        assertThat(batch.previousCursor()).isEqualTo(previousCursor).isLessThan(batch.cursor());
        received.addAll(Emitted.copyBatch(frame));
        return batch.cursor();
    }
}
