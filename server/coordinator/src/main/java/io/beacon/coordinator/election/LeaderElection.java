package io.beacon.coordinator.election;

import io.beacon.cluster.ApiKeys;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.Leader;
import io.beacon.coordinator.catalog.CatalogLog;
import io.beacon.coordinator.catalog.DocumentLog;
import io.beacon.journal.client.JournalClient;
import io.beacon.runtime.CoordinatorStore;
import io.beacon.runtime.Environment;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts and ends this coordinator's terms as the {@link Leader}. A term starts once the store has elected the coordinator
 * and it has fenced and replayed the catalog's log. Until then the {@link ActingLeader} may order takeovers.
 */
public final class LeaderElection implements CoordinatorStore.Listener, DocumentLog.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderElection.class);

    /** After this long without progress of the log, the elected coordinator resigns, because another may reach it. */
    private static final long JOURNAL_TIMEOUT_MILLIS = 5_000;

    private final Environment environment;
    private final CoordinatorContext context;
    private final CoordinatorStore store;
    private final ApiKeys apiKeys;
    private final Runnable distributeCatalog;
    private final Runnable onTermStart;
    private final JournalClient journal;
    private CatalogLog log;
    /** The store's records at the last election. */
    private Map<String, String> storedRecords = Map.of();

    private @Nullable Leader leader;
    private long lastJournalContactNanos;
    private long lastReadSequence;
    private boolean elected;

    public LeaderElection(
            Environment environment,
            CoordinatorContext context,
            CoordinatorStore store,
            ApiKeys apiKeys,
            Runnable distributeCatalog,
            Runnable onTermStart) {
        this.environment = environment;
        this.context = context;
        this.store = store;
        this.apiKeys = apiKeys;
        this.distributeCatalog = distributeCatalog;
        this.onTermStart = onTermStart;
        journal = context.journalSource.apply(CatalogLog.JOURNAL_GROUP);
        log = new CatalogLog(environment, journal, this);
    }

    public @Nullable Leader getLeader() {
        return leader;
    }

    public boolean isLeading() {
        return leader != null;
    }

    /** Returns whether this coordinator is elected, but has read nothing of the catalog's log for a heartbeat timeout. */
    public boolean isStartStalled() {
        return context.openingCatalogLog
                && context.clock.hasElapsed(lastJournalContactNanos, context.settings.heartbeatTimeoutMillis());
    }

    /** Call in each round. */
    public void checkJournalContact() {
        long sequence = log.getLastReadSequence();
        if (!elected
                || !log.isWaitingForJournal()
                || sequence != lastReadSequence
                || (isLeading() && isCatalogGroupDown())) {
            lastReadSequence = sequence;
            lastJournalContactNanos = context.clock.getNanos();
        } else if (context.clock.hasElapsed(lastJournalContactNanos, JOURNAL_TIMEOUT_MILLIS)) {
            LOG.warn("resigning because the catalog's log makes no progress: coordinator={}", context.member.getName());
            lastJournalContactNanos = context.clock.getNanos();
            store.resignLeadership();
        }
    }

    /** No successor could then open the log, whereas this leader can still move the pairs of other groups. */
    private boolean isCatalogGroupDown() {
        return context.view.partitions.stream()
                .noneMatch(partition ->
                        context.failures.isRunning(partition) && partition.reachesJournal(CatalogLog.JOURNAL_GROUP));
    }

    @Override
    public String getCandidateName() {
        return context.member.getName();
    }

    @Override
    public void onLeadershipAcquired(Map<String, String> records) {
        elected = true;
        context.openingCatalogLog = true;
        storedRecords = records;
        log.startTerm(context.member.index());
    }

    @Override
    public void onLeadershipLost() {
        elected = false;
        endTerm();
    }

    private void endTerm() {
        if (context.openingCatalogLog || isLeading()) {
            LOG.warn("no longer the leader: coordinator={}", context.member.getName());
            replaceLog(); // It may include documents that never commit.
        }
        context.openingCatalogLog = false;
        Leader previous = leader;
        leader = null;
        if (previous != null) {
            previous.catalogs.closeScan();
            previous.newestEntries.cancelVerifications();
            previous.lossAcceptances.cancelQueries();
            previous.requests.failAllRequests();
        }
    }

    private void replaceLog() {
        log.close();
        log = new CatalogLog(environment, journal, this);
    }

    @Override
    public void onDocumentsLost() {
        replaceLog();
        if (context.openingCatalogLog) {
            log.startTerm(context.member.index());
        }
    }

    @Override
    public void onFenced() {
        resignLeadership();
    }

    @Override
    public void onReplayed() {
        LOG.info("became the leader: coordinator={}", context.member.getName());
        context.openingCatalogLog = false;
        leader = new Leader(context, log, store, storedRecords, apiKeys, distributeCatalog);
        onTermStart.run();
    }

    /** Ends the term at once, because the store may be unreachable for as long as the cause lasts. */
    public void resignLeadership() {
        endTerm();
        store.resignLeadership();
    }
}
