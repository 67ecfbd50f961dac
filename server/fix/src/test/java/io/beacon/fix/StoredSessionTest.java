package io.beacon.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Role;
import io.beacon.journal.JournalClient;
import org.junit.jupiter.api.Test;

class StoredSessionTest extends VenueTest {
    private final SessionCache cache = new SessionCache(SETTINGS);
    private JournalClient journal;
    private StoredSession session;

    StoredSessionTest() {
        venue.clientProcess.execute(() -> {
            journal = new JournalClient(venue.clientProcess.getEnvironment(), venue.catalog, 0);
            session = cache.openSession(journal, 1);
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
    void shouldDiscardALoadThatHasNoConnectionAndNoProgress() {
        venue.catalog.getMembers(Role.JOURNAL).forEach(member -> venue.getProcess(member)
                .pause());
        venue.clientProcess.execute(() -> {
            cache.requestLoad(session);
            cache.expireSessions(60_000);
        });
        assertThat(cache.openSession(journal, 1)).isNotSameAs(session);
    }
}
