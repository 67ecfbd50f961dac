package io.beacon.node.affinity;

import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import java.util.Map;
import java.util.HashMap;
import org.junit.jupiter.api.BeforeEach;
import java.util.List;
import org.junit.jupiter.api.Test;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;

/** Two scripted processes on a machine of 8 CPUs, with real locks. */
class AffinityControllerTest {
    private static final int CPU_COUNT = 8;
    private static final long INTERVAL_NANOS = 1000;

    private ScriptedProcess first;
    private ScriptedProcess second;
    private double sharedUtilization = 0.2;

    @BeforeEach
    void createProcesses(@TempDir Path directory) throws IOException {
        first = new ScriptedProcess(directory.resolve("locks"));
        second = new ScriptedProcess(directory.resolve("locks"));
    }

    @AfterEach
    void closeLocks() throws IOException {
        first.locks.close();
        second.locks.close();
    }

    @Test
    void shouldPinBusyThreadsToDistinctCpusAndKeepOtherThreadsOffThem() throws IOException {
        first.utilizations.putAll(Map.of(1, 0.7, 2, 0.01));
        second.utilizations.putAll(Map.of(3, 0.4, 4, 0.01));

        runIntervals();

        assertThat(first.masks).isEqualTo(Map.of(1, List.of(7), 2, List.of(1, 2, 3, 4, 5, 6)));
        assertThat(second.masks).isEqualTo(Map.of(3, List.of(0), 4, List.of(1, 2, 3, 4, 5, 6)));
    }

    @Test
    void shouldLeaveFourSharedCpusAndPreferTheBusiestThreads() throws IOException {
        first.utilizations.putAll(Map.of(1, 0.3, 2, 0.4, 3, 0.5, 4, 0.6, 5, 0.7));

        runIntervals();

        assertThat(first.masks.values().stream().map(List::size)).containsExactly(4, 1, 1, 1, 1);
    }

    @Test
    void shouldUnpinTheLessBusyThreadsFirstAsTheMachineSaturates() throws IOException {
        first.utilizations.putAll(Map.of(1, 0.3, 2, 0.9));
        runIntervals();

        sharedUtilization = 0.7;
        runIntervals();
        assertThat(first.masks.values().stream().map(List::size)).containsExactly(CPU_COUNT - 1, 1);

        sharedUtilization = 0.95;
        runIntervals();
        assertThat(first.masks.values().stream().map(List::size)).containsOnly(CPU_COUNT);
    }

    @Test
    void shouldUnpinAThreadThatWaitsForItsCpu() throws IOException {
        first.utilizations.put(1, 0.5);
        runIntervals();

        first.waitFraction = 0.5;
        first.runInterval();

        assertThat(first.masks.get(1)).hasSize(CPU_COUNT);
    }

    @Test
    void shouldShareTheCpusOfIdleThreadsEndedThreadsAndEndedProcesses() throws IOException {
        first.utilizations.putAll(Map.of(1, 0.5, 2, 0.5, 3, 0.5));
        second.utilizations.put(4, 0.0);
        runIntervals();
        assertThat(second.masks.get(4)).hasSize(CPU_COUNT - 3);

        first.utilizations.put(1, 0.0);
        first.utilizations.remove(2);
        runIntervals();
        assertThat(second.masks.get(4)).hasSize(CPU_COUNT - 1);

        first.locks.close();
        second.runInterval();
        assertThat(second.masks.get(4)).hasSize(CPU_COUNT);
    }

    @Test
    void shouldFollowAChangeOfTheAllowedCpus() throws IOException {
        first.utilizations.putAll(Map.of(1, 0.7, 2, 0.01));
        runIntervals();

        first.allowedCpuCount = 5;
        runIntervals();

        assertThat(first.masks).isEqualTo(Map.of(1, List.of(0), 2, List.of(1, 2, 3, 4)));
    }

    private void runIntervals() throws IOException {
        for (int count = 0; count < 5; count++) {
            first.runInterval();
            second.runInterval();
        }
    }

    private final class ScriptedProcess implements CpuScheduler {
        private final Map<Integer, Double> utilizations = new HashMap<>();
        private final Map<Integer, ThreadTimes> times = new HashMap<>();
        private final Map<Integer, List<Integer>> masks = new TreeMap<>();
        private final CpuLocks locks;
        private final AffinityController controller;
        private int allowedCpuCount = CPU_COUNT;
        private double waitFraction;
        private long idleNanos;

        private ScriptedProcess(Path lockFile) throws IOException {
            locks = new CpuLocks(lockFile);
            controller = new AffinityController(this, locks);
        }

        private void runInterval() throws IOException {
            times.keySet().retainAll(utilizations.keySet());
            utilizations.forEach((threadId, utilization) -> {
                ThreadTimes previous = times.getOrDefault(threadId, new ThreadTimes(0, 0));
                times.put(threadId, new ThreadTimes(previous.runNanos() + Math.round(utilization * INTERVAL_NANOS),
                        previous.waitNanos() + Math.round(waitFraction * INTERVAL_NANOS)));
            });
            idleNanos += Math.round((1 - sharedUtilization) * INTERVAL_NANOS);
            controller.updateAffinities(INTERVAL_NANOS);
        }

        @Override
        public BitSet readAllowedCpus() {
            return BitSet.valueOf(new long[] {(1L << allowedCpuCount) - 1});
        }

        @Override
        public Map<Integer, ThreadTimes> readThreadTimes() {
            return Map.copyOf(times);
        }

        @Override
        public Map<Integer, Long> readIdleNanos() {
            return IntStream.range(0, CPU_COUNT).boxed().collect(Collectors.toMap(cpu -> cpu, cpu -> idleNanos));
        }

        @Override
        public int findCurrentCpu(int threadId) {
            return CPU_COUNT - 1;
        }

        @Override
        public void setAffinity(int threadId, BitSet cpus) {
            masks.put(threadId, cpus.stream().boxed().toList());
        }
    }
}
