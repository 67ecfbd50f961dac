package io.beacon.coordinator;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.journal.JournalClient;
import io.beacon.journal.JournalClientSettings;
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
final class CoordinatorContext {
    private static final long MAX_CLOCK_STEP_NANOS = 100_000_000;

    final Member member;
    final Catalog fileCatalog;
    final CoordinatorSettings settings;
    final RunClock clock;
    /** Includes this coordinator's own delays, so it must not time a failure. */
    final RunClock elapsedClock;

    final ClusterView view;
    final CatalogCopies copies;
    final FailureDetector failures;

    final LoadReports loadReports;
    final JournalLosses losses;
    final MigrationLog migrations;
    final TrafficLog traffic;
    final Instructions instructions = new Instructions();

    Supplier<List<String>> storeProblemSource = List::of;
    /** The status messages of a leader, which may be this coordinator. */
    final PeerLiveness leaderHeartbeats;
    /** The heartbeats of a leader that other nodes relay. */
    final PeerLiveness relayedLeaderHeartbeats;

    /** Whether this coordinator is elected, and has not replayed the catalog's log yet. */
    boolean openingCatalogLog;

    RandomGenerator keyNonceSource;

    /** Returns the client of a journal group, which the first call connects. */
    final IntFunction<JournalClient> journalSource;

    CoordinatorContext(
            Environment environment,
            Catalog fileCatalog,
            Member member,
            ApiKeys apiKeys,
            CoordinatorSettings settings) {
        this.member = member;
        keyNonceSource = environment.getRandom();
        this.fileCatalog = fileCatalog;
        this.settings = settings;
        clock = new RunClock(environment, MAX_CLOCK_STEP_NANOS);
        elapsedClock = new RunClock(environment, Long.MAX_VALUE);
        leaderHeartbeats = new PeerLiveness(clock);
        leaderHeartbeats.recordResponse(); // A leader needs one timeout to connect.
        relayedLeaderHeartbeats = new PeerLiveness(clock);
        view = new ClusterView(fileCatalog, settings.policy(), clock);
        copies = new CatalogCopies(view, apiKeys);
        failures = new FailureDetector(view, clock, settings);

        losses = new JournalLosses(view);
        loadReports = new LoadReports(view, clock, losses);
        migrations = new MigrationLog(view, clock, settings.migrationHistoryCount());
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
    void adoptCatalog(Catalog catalog) {
        copies.adoptCatalog(catalog);
    }
}
