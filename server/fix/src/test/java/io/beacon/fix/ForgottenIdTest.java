package io.beacon.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.journal.client.JournalClient;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client repeats a ClOrdID after more than retainedIdCount others, without PossResend. */
class ForgottenIdTest extends VenueTest {
    private static final String FIELDS = "59=3|44=1|38=1|" + BUY;
    private static final int ORDER_COUNT = 6 * SETTINGS.retainedIdCount();

    private RawClient client = logOn(1);

    @ParameterizedTest
    @ValueSource(strings = {"%d", "20270110-%06d"})
    void shouldRejectARepeatedClOrdIdOfACounterAtAnyAge(String format) {
        IntFunction<String> idSource = index -> String.format(Locale.ROOT, format, index);
        placeClosedOrders(idSource);
        restartGateways();
        client = sendLogon(1, venue.createKey(1, 1), client.nextNumber, "");
        client.expectMessage("35=A");

        for (int index = 0; index < ORDER_COUNT; index++) {
            client.sendMessage("D", "11=" + idSource.apply(index) + "|40=2|" + FIELDS);
            client.expectMessage("150=8|58=DUPLICATE_CL_ORD_ID retryable=false...");
        }
        client.sendMessage("H", "11=" + idSource.apply(0) + "|55=BTC-USD|54=1");
        client.expectMessage("150=I|58=STATUS_DISCARDED...");
        placeOrder(client, idSource.apply(ORDER_COUNT), FIELDS);
    }

    @Test
    void shouldRejectTheFirstClOrdIdOfAHexadecimalCounterInTheSameLogin() {
        sendClosedOrders(client, 0, 5 * SETTINGS.retainedIdCount());

        client.sendMessage("D", "11=" + formatUuid(0) + "|40=2|" + FIELDS);

        client.expectMessage("11=" + formatUuid(0) + "|150=8|58=DUPLICATE_CL_ORD_ID retryable=false...");
    }

    @Test
    @ExpectedToFail(
            value = "a session remembers only retainedIdCount ClOrdIDs that are not consecutive",
            withExceptions = BrokenPromiseException.class)
    void shouldNotExecuteARepeatedOrderWhoseClOrdIdIsForgotten() {
        IntFunction<String> idSource =
                index -> UUID.nameUUIDFromBytes(new byte[] {(byte) index}).toString();
        placeClosedOrders(idSource);

        client.sendMessage("D", "11=" + idSource.apply(0) + "|40=2|" + FIELDS);

        String answer = client.expectMessage("11=" + idSource.apply(0));
        BrokenPromiseException.checkPromise(!answer.contains("|150=0|"), "the order was executed again: " + answer);
    }

    @Test
    @ExpectedToFail(
            value = "a load starts at the last checkpoint, and one of release 0.4.0 has no ranges",
            withExceptions = BrokenPromiseException.class)
    void shouldRejectARepeatedClOrdIdOfACounterAfterACheckpointWithoutRanges() {
        String answer = repeatFirstOrderAfterCheckpoint(false);

        BrokenPromiseException.checkPromise(!answer.contains("|150=0|"), "the order was executed again: " + answer);
    }

    @Test
    void shouldRejectARepeatedClOrdIdOfACounterAfterACheckpointWithRanges() {
        assertThat(repeatFirstOrderAfterCheckpoint(true)).contains("|58=DUPLICATE_CL_ORD_ID");
    }

    /** Another writer appends the checkpoint. Returns the answer to the repeated order. */
    private String repeatFirstOrderAfterCheckpoint(boolean storesRanges) {
        placeClosedOrders(index -> "c" + index);
        client.disconnect();
        restartGateways();
        CompletableFuture<StoredSession> opened = new CompletableFuture<>();
        venue.clientProcess.execute(() -> {
            JournalClient journal = new JournalClient(venue.clientProcess.getEnvironment(), venue.catalog, 0);
            opened.complete(new SessionCache(SETTINGS).openSession(journal, 1, 0));
            opened.join().log.takeOver(0, 0, 0, 1);
        });
        venue.runForMillis(1000);
        venue.clientProcess.execute(() -> appendCheckpoint(opened.join(), storesRanges));
        venue.runForMillis(1000);

        client = sendLogon(1, venue.createKey(1, 1), 1, "|141=Y");
        client.expectMessage("35=A");
        client.sendMessage("D", "11=c0|40=2|" + FIELDS);
        return client.expectMessage("11=c0");
    }

    private static void appendCheckpoint(StoredSession stored, boolean storesRanges) {
        RecordBuffer checkpoint = new RecordBuffer();
        StepQueue steps = new StepQueue();
        stored.state.encodeState(checkpoint.beginRecord(RecordType.TRADING_CHECKPOINT), steps);
        while (steps.tryRunStep()) {}
        if (!storesRanges) {
            RecordBuffer ranges = new RecordBuffer();
            stored.state.orders.usedIdRanges.encodeRanges(ranges);
            stored.state.unstoredOrders.encodeMixedOrderIds(ranges);
            checkpoint.position -= ranges.position;
        }
        stored.store.encodeCheckpoint(checkpoint);
        stored.log.appendCheckpointEntries(checkpoint, 0);
        stored.store.reset(); // The next transaction names the checkpoint.
        stored.store.commitChanges();
    }

    private void placeClosedOrders(IntFunction<String> idSource) {
        for (int index = 0; index < ORDER_COUNT; index++) {
            placeOrder(client, idSource.apply(index), FIELDS);
            client.expectMessage("150=4");
        }
    }
}
