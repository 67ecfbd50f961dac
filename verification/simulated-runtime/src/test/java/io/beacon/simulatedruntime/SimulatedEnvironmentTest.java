package io.beacon.simulatedruntime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.Environment;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

class SimulatedEnvironmentTest extends EnvironmentContract {
    private final SimulatedWorld world = new SimulatedWorld(1);
    private final Map<String, SimulatedProcess> processes = new HashMap<>();

    SimulatedEnvironmentTest() {
        world.expectFailures(failure -> "injected".equals(failure.cause().getMessage()));
    }

    @Override
    Environment startEnvironment(String processName) {
        return processes
                .computeIfAbsent(processName, name -> world.startProcess(name, environment -> {}))
                .startEnvironment(environment -> {});
    }

    @Override
    void runTask(Environment environment, Runnable task) {
        ((SimulatedEnvironment) environment).dispatch(task);
        world.runFor(0);
    }

    @Override
    void waitUntil(BooleanSupplier condition) {
        assertThat(world.runUntil(condition, SECONDS.toNanos(30))).isTrue();
    }

    @Override
    Throwable getFailure(Environment environment) {
        return ((SimulatedEnvironment) environment).process.isAlive()
                ? null
                : world.getFailures().get(0).cause();
    }
}
