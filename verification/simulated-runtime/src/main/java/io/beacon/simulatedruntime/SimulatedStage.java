package io.beacon.simulatedruntime;

import io.beacon.runtime.Environment;
import io.beacon.runtime.Stage;

/** Runs each step at one instant. Random delays between the steps interleave them with the environment's callbacks. */
final class SimulatedStage implements Stage {
    private static final long MIN_STEP_NANOS = 1_000;
    private static final long MAX_STEP_NANOS = 20_000;

    /** One step in this many follows a preemption of the stage's thread, which can outlast a commit. */
    private static final int PREEMPTION_STEP_COUNT = 128;

    private static final long MAX_PREEMPTION_NANOS = 2_000_000;

    private final SimulatedEnvironment environment;
    private final Environment.Poller step;
    private boolean running;
    private boolean pollScheduled;

    SimulatedStage(SimulatedEnvironment environment, Environment.Poller step) {
        this.environment = environment;
        this.step = step;
    }

    @Override
    public void start() {
        if (running) {
            throw new IllegalStateException("the stage is already running");
        }
        running = true;
        scheduleStep();
    }

    @Override
    public boolean isRunning() {
        return running;
    }

    private void scheduleStep() {
        long delayNanos = drawDelayNanos(environment.world) + environment.process.getRoundDelayNanos();
        environment.world.schedule(delayNanos, () -> environment.runOrDefer(this::runStep));
    }

    private void runStep() {
        if (!step.poll()) {
            environment.dispatchLater(drawDelayNanos(environment.world), () -> running = false);
            return;
        }
        scheduleStep();
        if (!pollScheduled) {
            pollScheduled = true;
            environment.dispatchLater(
                    environment.world.random.nextLong(POLL_INTERVAL_NANOS), () -> pollScheduled = false);
        }
    }

    static long drawDelayNanos(SimulatedWorld world) {
        boolean preempted = world.random.nextInt(PREEMPTION_STEP_COUNT) == 0;
        return world.random.nextLong(MIN_STEP_NANOS, preempted ? MAX_PREEMPTION_NANOS : MAX_STEP_NANOS);
    }
}
