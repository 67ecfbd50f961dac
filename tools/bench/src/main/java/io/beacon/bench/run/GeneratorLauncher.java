package io.beacon.bench.run;

import com.sun.management.UnixOperatingSystemMXBean;
import io.beacon.bench.scenario.LoadPlan;
import io.beacon.launcher.JvmOptions;
import io.beacon.node.Machine;
import io.beacon.runtime.Address;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The generator processes of a run on this machine. They also exit by themselves if this process is killed. */
final class GeneratorLauncher implements AutoCloseable {
    /** Leaves descriptors for subscribers, files and reconnects. */
    private static final double SESSIONS_PER_DESCRIPTOR = 0.8;

    /** A large, pre-touched young generation keeps collections and page faults out of the measured load. */
    private static final List<String> JVM_OPTIONS = List.of(
            "-XX:+UseParallelGC",
            "-XX:ParallelGCThreads=4",
            "-Xms1536m",
            "-Xmn1g",
            "-XX:-UseAdaptiveSizePolicy",
            "-XX:+AlwaysPreTouch",
            "-XX:MetaspaceSize=128m",
            "-XX:PerMethodTrapLimit=0",
            "-XX:PerBytecodeTrapLimit=0",
            "-XX:+PerfDisableSharedMem",
            "-Dio.netty.leakDetection.level=disabled",
            "--enable-native-access=ALL-UNNAMED");

    private final List<Process> processes = new ArrayList<>();
    private final Path logDirectory;

    GeneratorLauncher(Path logDirectory) {
        this.logDirectory = logDirectory;
    }

    /** Returns the scenario's process count, or the least whose open files stay below the limit. */
    static int chooseProcessCount(LoadPlan plan) {
        int processCount = plan.getScenario().generator.processCount;
        if (processCount == 0
                && ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system) {
            processCount = (int) Math.ceil(
                    plan.getSessions().size() / (system.getMaxFileDescriptorCount() * SESSIONS_PER_DESCRIPTOR));
        }
        return Math.max(1, processCount);
    }

    void startProcesses(int processCount, Path scenarioFile, Path clusterFile, Address barrier, Path outputDirectory)
            throws IOException {
        Files.createDirectories(logDirectory);
        for (int index = 0; index < processCount; index++) {
            List<String> command = new ArrayList<>();
            command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
            command.addAll(JVM_OPTIONS);
            command.addAll(JvmOptions.createSchedulingOptions(Machine.detectMachine()));
            command.addAll(List.of("io.beacon.cli.Main", "generate", scenarioFile.toString()));
            command.addAll(List.of("--cluster", clusterFile.toString(), "--barrier", barrier.toString()));
            command.addAll(List.of("--index", Integer.toString(index), "--output", outputDirectory.toString()));
            ProcessBuilder builder = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(getLogFile(index).toFile());
            builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
            processes.add(builder.start());
        }
    }

    List<Long> listProcessIds() {
        return processes.stream().map(Process::pid).toList();
    }

    void requireAllRunning() {
        for (int index = 0; index < processes.size(); index++) {
            if (!processes.get(index).isAlive()) {
                throw new IllegalStateException("a generator process exited: exitCode="
                        + processes.get(index).exitValue() + ", log=" + getLogFile(index));
            }
        }
    }

    @Override
    public void close() {
        processes.forEach(Process::destroyForcibly);
    }

    private Path getLogFile(int index) {
        return logDirectory.resolve("generator-" + index + ".log");
    }
}
