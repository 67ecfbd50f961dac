package io.beacon.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Role;
import io.beacon.journal.client.JournalClient;
import io.beacon.protocol.Records;
import org.junit.jupiter.api.Test;

class StoredSessionTest extends VenueTest {
    private final SessionCache cache = new SessionCache(SETTINGS);
    private JournalClient journal;
    private StoredSession session;

    StoredSessionTest() {
        venue.clientProcess.execute(() -> {
            journal = new JournalClient(venue.clientProcess.getEnvironment(), venue.catalog, 0);
            session = cache.openSession(journal, 1, 0);
        });
    }

    @Test
    void shouldKeepTheIndexOfALongLogSmall() {
        for (int number = 1; number <= 20_000; number++) {
            RecordBuffer record = new RecordBuffer().writeInt(number);
            record.position = 0;
            session.store.applyRecord(RecordType.SENT_MESSAGE, record, number * 5000L);
        }
        assertThat(session.store.getHeapBytes()).isLessThan(72 << 10);
        for (int number = 1; number <= 20_000; number++) {
            LogMessageStore.EntryRange range = session.store.findEntries(new LogMessageStore.Range(number, number));
            assertThat(number * 5000L).isBetween(range.firstSequence(), range.lastSequence());
        }
    }

    @Test
    void shouldWriteALargeCheckpointInBoundedParts() {
        venue.clientProcess.execute(() -> session.log.takeOver(0, 0, 0, 1));
        venue.runForMillis(500);
        for (int number = 1; number <= 50_000; number++) {
            Order order = new Order(number, 1, formatUuid(number));
            order.orderId = number;
            session.state.orders.updateOrder(order);
        }
        venue.clientProcess.execute(() -> {
            long firstSequence = session.log.getTransactionSequence();
            CheckpointWriter writer = new CheckpointWriter(session.log, session.store, session.state);
            int pollCount = 1;
            while (!writer.advanceCheckpoint()) {
                pollCount++;
            }
            long checkpointBytes = (session.log.getTransactionSequence() - firstSequence) * Records.ENTRY_LENGTH;
            assertThat(checkpointBytes).isGreaterThan(5 << 20);
            // Each byte is first encoded and then appended.
            assertThat(2 * checkpointBytes / pollCount).isLessThan(320 << 10);
        });
    }

    @Test
    void shouldDiscardALoadThatHasNoConnectionAndNoProgress() {
        venue.catalog.getMembers(Role.JOURNAL).forEach(member -> venue.getProcess(member)
                .pause());
        venue.clientProcess.execute(() -> {
            cache.requestLoad(session);
            cache.expireSessions(60_000);
        });
        assertThat(cache.openSession(journal, 1, 0)).isNotSameAs(session);
    }
}
