package io.beacon.bench.run;

import io.beacon.bench.scenario.Event;
import io.beacon.bench.scenario.LoadPlan;
import io.beacon.bench.scenario.PairPlan;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.protocol.codec.TradingStatus;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/** Performs a scenario's operator events through the admin API. */
final class OperatorEvents {
    private static final long RETRY_INTERVAL_MILLIS = 100;
    private static final int MAX_ATTEMPT_COUNT = 100;

    private final LoadPlan plan;
    private final BenchCluster cluster;
    private final AdminClient admin;
    private final Timeline timeline;
    private final boolean migrationEnabled;

    OperatorEvents(
            LoadPlan plan, BenchCluster cluster, AdminClient admin, Timeline timeline, boolean migrationEnabled) {
        this.plan = plan;
        this.cluster = cluster;
        this.admin = admin;
        this.timeline = timeline;
        this.migrationEnabled = migrationEnabled;
    }

    void scheduleEvents() {
        for (Event event : plan.getScenario().events) {
            boolean causesMigration = event.action == Event.Action.MIGRATE
                    || event.action == Event.Action.ENABLE_POLICY
                    || event.action == Event.Action.DRAIN;
            if (!event.action.isClientAction() && (migrationEnabled || !causesMigration)) {
                event.listTimesSeconds().forEach(seconds -> scheduleEvent(event, seconds));
            }
        }
    }

    private void scheduleEvent(Event event, double seconds) {
        String name = event.action.getLabel();
        switch (event.action) {
            case MIGRATE -> {
                for (PairPlan pair : plan.selectPairs(event.pairs)) {
                    timeline.scheduleAction(seconds, name, pair.definition().symbol(), () -> migratePair(pair, event));
                }
            }
            case ABORT_MIGRATION -> scheduleForPairs(event, seconds, admin::abortMigration);
            case HALT ->
                scheduleForPairs(event, seconds, pairId -> admin.setTradingStatus(pairId, TradingStatus.HALTED));
            case CANCEL_ONLY ->
                scheduleForPairs(event, seconds, pairId -> admin.setTradingStatus(pairId, TradingStatus.CANCEL_ONLY));
            case OPEN -> scheduleForPairs(event, seconds, pairId -> admin.setTradingStatus(pairId, TradingStatus.OPEN));
            case AUCTION -> scheduleForPairs(event, seconds, pairId -> startAuction(pairId, event.durationSeconds));
            case ENABLE_POLICY, DISABLE_POLICY ->
                timeline.scheduleAction(
                        seconds, name, "", () -> admin.setPolicyEnabled(event.action == Event.Action.ENABLE_POLICY));
            case DRAIN, UNDRAIN -> {
                int partitionId = Objects.requireNonNull(event.partition);
                timeline.scheduleAction(
                        seconds,
                        name,
                        "partition-" + partitionId,
                        () -> admin.setDraining(partitionId, event.action == Event.Action.DRAIN));
            }
            case ADD_SPARE -> timeline.scheduleAction(seconds, name, "", () -> cluster.addSpare(admin));
            default -> throw new IllegalArgumentException("not an operator event: action=" + name);
        }
    }

    private void scheduleForPairs(Event event, double seconds, IntConsumer request) {
        for (PairPlan pair : plan.selectPairs(event.pairs)) {
            timeline.scheduleAction(
                    seconds,
                    event.action.getLabel(),
                    pair.definition().symbol(),
                    () -> request.accept(pair.getPairId()));
        }
    }

    private void startAuction(int pairId, double durationSeconds) {
        long nowNanos = Instant.EPOCH.until(Instant.now(), ChronoUnit.NANOS);
        admin.setTradingStatus(pairId, TradingStatus.AUCTION, nowNanos + (long) (durationSeconds * 1e9));
    }

    /** Like an operator, tries again while the pair is still moving or recovering. */
    private void migratePair(PairPlan pair, Event event) throws InterruptedException {
        for (int attempt = 1; ; attempt++) {
            try {
                admin.migratePair(pair.getPairId(), event.partition);
                return;
            } catch (AdminException e) {
                if (e.getKind() != AdminException.Kind.CONFLICT || attempt == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
            }
            TimeUnit.MILLISECONDS.sleep(RETRY_INTERVAL_MILLIS);
        }
    }
}
