package io.beacon.fix;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.journal.replica.Acceptor;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The journal replicas have heap for MAX_LOG_COUNT logs, instead of a million, and keys log on one after another. */
class RevokedSessionLogTest extends VenueTest {
    private static final int MAX_LOG_COUNT = 16;

    @Test
    @ExpectedToFail(value = "the journal never deletes a log", withExceptions = BrokenPromiseException.class)
    void shouldFreeTheSessionLogsOfRevokedKeys() {
        checkPromise(
                logsOnAfterRevokedKeys(MAX_LOG_COUNT), "the logs of revoked keys fill maxLogCount=" + MAX_LOG_COUNT);
    }

    @Test
    void shouldAdmitASessionLogAfterFewRevokedKeys() {
        assertThat(logsOnAfterRevokedKeys(2)).isTrue();
    }

    private boolean logsOnAfterRevokedKeys(int keyCount) {
        for (Member replica : venue.catalog.getJournalGroup(0)) {
            venue.world.getHost(replica.host()).setHeapLimitBytes((long) MAX_LOG_COUNT * Acceptor.HEAP_BYTES_PER_LOG);
            venue.getProcess(replica).kill();
            venue.startMember(replica);
        }
        venue.runForMillis(3_000);
        assertThat(tryLogOnAndRevoke(1)).isTrue();
        int sessionId = 2;
        while (sessionId <= keyCount && tryLogOnAndRevoke(sessionId)) {
            sessionId++;
        }
        venue.runForMillis(30_000);

        return tryLogOnAndRevoke(keyCount + 1);
    }

    private boolean tryLogOnAndRevoke(int sessionId) {
        RawClient client = sendLogon(0, venue.createKey(sessionId, sessionId), 1, "");
        venue.waitUntil(() -> client.isClosed() || client.hasMessage("35=A"));
        boolean accepted = client.hasMessage("35=A");
        CompletableFuture<?> revocation = venue.callAdmin(admin -> admin.revokeKey(sessionId));
        venue.waitUntil(() -> revocation.isDone() && client.isClosed());
        revocation.join();
        return accepted;
    }
}
