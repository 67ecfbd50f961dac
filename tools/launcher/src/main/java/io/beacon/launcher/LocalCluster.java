package io.beacon.launcher;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.node.LogRotation;
import io.beacon.node.Machine;
import io.beacon.node.MachineIdentity;
import io.beacon.node.PidFile;
import io.beacon.runtime.Address;
import io.beacon.runtime.network.FreePorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the members of a cluster file as processes on this machine, by default from this JVM's build. The processes that an
 * instance starts end with this JVM, unless it detaches them. Thread safe.
 */
public final class LocalCluster implements AutoCloseable {
    private static final String MAIN_CLASS = "io.beacon.cli.Main";
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration REAP_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration EXIT_POLL_INTERVAL = Duration.ofMillis(2);
    private static final Duration READY_POLL_INTERVAL = Duration.ofMillis(100);

    private final ClusterFile file;
    private final String mainClass;
    /** The processes that this instance started and has not killed or detached. */
    private final Map<Member, NodeProcess> children = new LinkedHashMap<>();

    private boolean sessionShared;
    private Installation installation = Installation.CURRENT;

    public LocalCluster(ClusterFile file) {
        this(file, MAIN_CLASS);
    }

    /** mainClass receives the arguments of beacon node. */
    public LocalCluster(ClusterFile file, String mainClass) {
        this.file = file;
        this.mainClass = mainClass;
    }

    /**
     * Starts later nodes in this process's session, where they receive its terminal's signals; do not detach them. Linux
     * gives each session an equal share of the CPU (autogroup). With a session per node, the threads of a load generator
     * together would weigh as much as one node's compiler thread, whatever its nice value. See journal/scheduling.md.
     */
    public synchronized void shareSession() {
        sessionShared = true;
    }

    /** Starts later nodes from another build. */
    public synchronized void useInstallation(Installation newInstallation) {
        installation = newInstallation;
    }

    public ClusterFile getFile() {
        return file;
    }

    /** Starts every member that is not running and returns those. Does not wait for them. */
    public List<Member> start() {
        return startMembers(file.getCatalog().members());
    }

    /** Starts those of members that are not running and returns them. Does not wait for them. */
    public synchronized List<Member> startMembers(List<Member> members) {
        List<Member> stopped =
                members.stream().filter(member -> !isRunning(member)).toList();
        stopped.forEach(LocalCluster::requireFreePorts);
        file.readSecret();
        try {
            new MachineIdentity(file).prepareStart(stopped);
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "cannot use the data directory: directory=" + file.getDataDirectory() + ", cause=" + e, e);
        }
        Machine machine = Machine.detectMachine();
        stopped.forEach(member -> startProcess(member, machine));
        return stopped;
    }

    /** As {@link #startMembers}, but the processes outlive this JVM. {@link #requireAllRunning} reports their exit until {@link #detach}. */
    public synchronized List<Member> startDetached(List<Member> members) throws IOException {
        List<Member> started = startMembers(members);
        for (NodeProcess child : children.values()) {
            child.detach();
        }
        return started;
    }

    /**
     * Polls until getNotReadyReason returns null.
     *
     * @throws IllegalStateException on timeout, and as soon as a started process has exited
     */
    public void awaitReady(Supplier<@Nullable String> getNotReadyReason, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            String reason = getNotReadyReason.get();
            requireAllRunning();
            if (reason == null) {
                return;
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IllegalStateException("the cluster is not ready after " + timeout.toSeconds() + " s: "
                        + reason + "; logs: " + getLogDirectory());
            }
            LockSupport.parkNanos(READY_POLL_INTERVAL.toNanos());
        }
    }

    /** Throws IllegalStateException, with the end of the log, if a process exited that this instance did not kill. */
    public synchronized void requireAllRunning() {
        children.forEach((member, child) -> {
            if (!child.isAlive()) {
                throw new IllegalStateException(member.getName() + " exited: " + child.describeExit());
            }
        });
    }

    /** Lets the started processes that still run outlive this instance and this JVM. */
    public synchronized void detach() {
        try {
            for (NodeProcess child : children.values()) {
                if (child.isAlive()) {
                    child.detach();
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        children.clear();
    }

    public boolean isRunning(Member member) {
        return findProcess(member).isPresent();
    }

    /** Returns the identifier of the member's process, whoever started it, or -1 if it is not running. */
    public long getProcessId(Member member) {
        return findProcess(member).map(ProcessHandle::pid).orElse(-1L);
    }

    public Path getLogDirectory() {
        return file.getDataDirectory().resolve("logs");
    }

    public Path getLogFile(Member member) {
        return getLogDirectory().resolve(member.getName() + ".log");
    }

    /** Sends SIGKILL and waits for the exit. Has no effect on a member that is not running. */
    public synchronized void killMember(Member member) {
        findProcess(member).ifPresent(process -> killProcesses(List.of(process)));
        children.remove(member);
    }

    /** As {@link #restartMember}, but the new process is detached, and starts without waiting for init to reap the old one. */
    public synchronized void restartDetached(Member member) throws IOException {
        findProcess(member).ifPresent(process -> killProcesses(List.of(process), LocalCluster::isZombie));
        children.remove(member);
        startDetached(List.of(member));
    }

    /** Kills the member if it is running, and starts it with the same data directory. */
    public synchronized void restartMember(Member member) {
        killMember(member);
        startProcess(member, Machine.detectMachine());
    }

    /** Sends SIGSTOP, and returns once it has taken effect. */
    public void pauseMember(Member member) {
        sendSignal(member, SignalSender::stopProcess);
    }

    public void resumeMember(Member member) {
        sendSignal(member, SignalSender::continueProcess);
    }

    /**
     * Kills every node of the data directory, whoever started it and whether or not the file still lists it, and
     * returns their number. Nodes have no other shutdown path: whatever they acknowledged is durable.
     */
    public synchronized int stop() {
        List<ProcessHandle> processes = new ArrayList<>(getChildHandles());
        if (Files.isDirectory(file.getDataDirectory())) {
            try (Stream<Path> directories = Files.list(file.getDataDirectory())) {
                directories.forEach(directory -> PidFile.findProcess(directory).ifPresent(processes::add));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        killProcesses(processes);
        children.clear();
        return (int) processes.stream().distinct().count();
    }

    /** Kills the processes that this instance started and did not detach. */
    @Override
    public synchronized void close() {
        killProcesses(getChildHandles());
        children.clear();
    }

    private List<ProcessHandle> getChildHandles() {
        return children.values().stream()
                .filter(NodeProcess::isAlive)
                .map(NodeProcess::getHandle)
                .toList();
    }

    private synchronized Optional<ProcessHandle> findProcess(Member member) {
        NodeProcess child = children.get(member);
        // The process reports its exit only after its handle does, on which another command may have waited.
        return child != null && child.getHandle().isAlive()
                ? Optional.of(child.getHandle())
                : PidFile.findProcess(file.getDataDirectory(member));
    }

    private void startProcess(Member member, Machine machine) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(installation.createJvmOptions(file, member, machine));
        command.addAll(List.of(
                mainClass, "node", member.getName(), "--cluster", file.getPath().toString()));
        Map<String, String> variables = Map.of(
                LogRotation.FILE_VARIABLE,
                getLogFile(member).toString(),
                "CLASSPATH",
                installation.getClassPath(),
                "GLIBC_TUNABLES",
                System.getenv().getOrDefault("GLIBC_TUNABLES", JvmOptions.GLIBC_TUNABLES));
        try {
            Files.createDirectories(getLogDirectory());
            children.put(member, new NodeProcess(command, variables, getLogFile(member), !sessionShared));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot start " + member.getName() + ": " + e, e);
        }
    }

    private void sendSignal(Member member, BiConsumer<SignalSender, ProcessHandle> signal) {
        ProcessHandle process =
                findProcess(member).orElseThrow(() -> new IllegalStateException(member.getName() + " is not running"));
        try (SignalSender sender = new SignalSender()) {
            signal.accept(sender, process);
        }
    }

    private static void requireFreePorts(Member member) {
        for (int offset = 0; offset < Member.PORT_COUNT; offset++) {
            Address address = new Address(member.host(), member.port() + offset);
            if (!FreePorts.isFree(address)) {
                throw new IllegalStateException("cannot start " + member.getName() + ": " + address
                        + " is in use or is not an address of this machine; change base_port or the member's address");
            }
        }
    }

    /** Returns whether every thread has exited, so that the process holds no socket or lock. */
    private static boolean isZombie(ProcessHandle process) {
        try {
            String status = Files.readString(Path.of("/proc", Long.toString(process.pid()), "status"));
            return status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n");
        } catch (IOException e) {
            return false;
        }
    }

    private static void killProcesses(List<ProcessHandle> processes) {
        killProcesses(processes, process -> false);
    }

    private static void killProcesses(List<ProcessHandle> processes, Predicate<ProcessHandle> skipsReaping) {
        processes.forEach(ProcessHandle::destroyForcibly);
        // An exiting process loses its command line first, then its sockets and locks. It counts as alive until it is
        // reaped, which never happens to an orphan in a container without an init process.
        BooleanSupplier exiting = () -> processes.stream()
                .allMatch(process ->
                        !process.isAlive() || process.info().commandLine().isEmpty());
        if (!waitUntil(exiting, EXIT_TIMEOUT)) {
            throw new IllegalStateException("processes did not exit after SIGKILL: pids=" + processes);
        }
        waitUntil(() -> processes.stream().filter(ProcessHandle::isAlive).allMatch(skipsReaping), REAP_TIMEOUT);
    }

    private static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            LockSupport.parkNanos(EXIT_POLL_INTERVAL.toNanos());
        }
        return true;
    }
}
