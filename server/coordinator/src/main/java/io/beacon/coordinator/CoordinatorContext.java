package io.beacon.coordinator;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.coordinator.catalog.AppliedFiles;
import io.beacon.coordinator.catalog.CatalogCopies;
import io.beacon.coordinator.detection.CommitStalls;
import io.beacon.coordinator.detection.CoordinatorReports;
import io.beacon.coordinator.detection.FailureDetector;
import io.beacon.coordinator.loss.JournalLosses;
import io.beacon.coordinator.migration.MigrationLog;
import io.beacon.coordinator.policy.Evacuations;
import io.beacon.coordinator.policy.MoveBudget;
import io.beacon.coordinator.status.FeedSets;
import io.beacon.coordinator.status.TrafficLog;
import io.beacon.coordinator.view.ClusterView;
import io.beacon.coordinator.view.LoadReports;
import io.beacon.journal.client.JournalClient;
import io.beacon.journal.client.JournalClientSettings;
import io.beacon.runtime.Environment;
import io.beacon.runtime.PeerLiveness;
import io.beacon.runtime.RunClock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The state that a coordinator keeps whether or not it is the leader. */
public final class CoordinatorContext {
    private static final long MAX_CLOCK_STEP_NANOS = 100_000_000;

    public final Member member;
    public final Catalog fileCatalog;
    public final long fileDigest;
    public final CoordinatorSettings settings;
    public final RunClock clock;
    /** Includes this coordinator's own delays, so it must not time a failure. */
    public final RunClock elapsedClock;

    public final ClusterView view;
    public final CatalogCopies copies;
    public final FailureDetector failures;

    public final CommitStalls stalls;
    public final CoordinatorReports coordinatorReports;
    public final LoadReports loadReports;
    public final JournalLosses losses;
    public final MigrationLog migrations;
    public final MoveBudget moveBudget;
    public final Evacuations evacuations;
    public final TrafficLog traffic;
    public final FeedSets feedSets = new FeedSets();
    public final Instructions instructions = new Instructions();

    public Supplier<List<String>> storeProblemSource = List::of;
    /** The status messages of a leader, which may be this coordinator. */
    public final PeerLiveness leaderHeartbeats;
    /** The heartbeats of a leader that other nodes relay. */
    public final PeerLiveness relayedLeaderHeartbeats;

    /** Whether this coordinator is elected, and has not replayed the catalog's log yet. */
    public boolean openingCatalogLog;

    public RandomGenerator keyNonceSource;
    public final RandomGenerator random;

    /** Returns the client of a journal group, which the first call connects. */
    public final IntFunction<JournalClient> journalSource;

    CoordinatorContext(
            Environment environment,
            Catalog fileCatalog,
            Member member,
            ApiKeys apiKeys,
            CoordinatorSettings settings) {
        this.member = member;
        random = environment.getRandom();
        keyNonceSource = random;
        this.fileCatalog = fileCatalog;
        fileDigest = AppliedFiles.computeDigest(fileCatalog);
        this.settings = settings;
        clock = new RunClock(environment, MAX_CLOCK_STEP_NANOS);
        elapsedClock = new RunClock(environment, Long.MAX_VALUE);
        leaderHeartbeats = new PeerLiveness(clock);
        leaderHeartbeats.recordResponse(); // A leader needs one timeout to connect.
        relayedLeaderHeartbeats = new PeerLiveness(clock);
        view = new ClusterView(fileCatalog, settings, clock);
        copies = new CatalogCopies(view);
        failures = new FailureDetector(view, clock, settings);

        stalls = new CommitStalls(this);
        coordinatorReports = new CoordinatorReports(this);
        losses = new JournalLosses(view);
        loadReports = new LoadReports(view, clock, losses);
        migrations = new MigrationLog(view, clock, settings.migrationHistoryCount());
        moveBudget = new MoveBudget(clock::getNanos, view.partitions::size);
        evacuations = new Evacuations(moveBudget);
        traffic = new TrafficLog(this);
        Map<Integer, JournalClient> journals = new HashMap<>();
        journalSource = group -> journals.computeIfAbsent(
                group,
                key -> new JournalClient(
                        environment,
                        () -> view.getCatalog().withMembersOf(fileCatalog),
                        group,
                        JournalClientSettings.createDefault()));
    }

    /** Replaces the view's catalog by a newer one, which some leader has stored. */
    public void adoptCatalog(Catalog catalog) {
        copies.adoptCatalog(catalog);
    }
}
