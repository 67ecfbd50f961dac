package io.beacon.node.affinity;

import java.io.IOException;
import java.util.Map;
import java.util.HashMap;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import java.nio.file.Files;
import java.nio.file.Path;
import com.sun.jna.Native;
import com.sun.jna.NativeLong;
import com.sun.jna.Platform;
import java.io.BufferedReader;
import java.io.File;
import java.io.FileInputStream;
import java.util.BitSet;

/** Reads /proc, and sets affinities through the C library. */
final class LinuxScheduler implements CpuScheduler {
    static final int CURRENT_THREAD_ID = 0;

    private static final String TASK_DIRECTORY = "/proc/self/task/";
    private static final int MASK_WORD_COUNT = 128;
    private static final int MAX_THREAD_FILE_BYTES = 2048;
    private static final long CLOCK_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    // Indexes in a CPU's line of /proc/stat.
    private static final int IDLE_FIELD = 4;
    private static final int IO_WAIT_FIELD = 5;

    // Indexes in a thread's stat file, after its name.
    private static final int NICE_FIELD = 16;
    private static final int PROCESSOR_FIELD = 36;

    static {
        Native.register(Platform.C_LIBRARY_NAME);
    }

    /** The launcher's first thread only waits for the JVM. Its mask is left alone, and so shows what the operator has set. */
    private final int launcherThreadId = (int) ProcessHandle.current().pid();

    @Override
    public BitSet readAllowedCpus() {
        return readAffinity(launcherThreadId);
    }

    BitSet readAffinity(int threadId) {
        long[] words = new long[MASK_WORD_COUNT];
        sched_getaffinity(threadId, new NativeLong((long) words.length * Long.BYTES), words);
        return BitSet.valueOf(words);
    }

    @Override
    public void setAffinity(int threadId, BitSet cpus) {
        long[] words = cpus.toLongArray();
        sched_setaffinity(threadId, new NativeLong((long) words.length * Long.BYTES), words);
    }

    @Override
    public Map<Integer, ThreadTimes> readThreadTimes() throws IOException {
        String[] names = new File(TASK_DIRECTORY).list();
        if (names == null) {
            throw new IOException("cannot list the threads: directory=" + TASK_DIRECTORY);
        }
        Map<Integer, ThreadTimes> times = new HashMap<>();
        for (String name : names) {
            int threadId = Integer.parseInt(name);
            String[] fields = readThreadFields(threadId, "schedstat");
            if (fields.length > 1 && threadId != launcherThreadId) {
                times.put(threadId, new ThreadTimes(Long.parseLong(fields[0]), Long.parseLong(fields[1])));
            }
        }
        return times;
    }

    @Override
    public Map<Integer, Long> readIdleNanos() throws IOException {
        Map<Integer, Long> idleNanos = new HashMap<>();
        try (BufferedReader reader = Files.newBufferedReader(Path.of("/proc/stat"))) {
            for (String line = reader.readLine(); line != null && line.startsWith("cpu"); line = reader.readLine()) {
                String[] fields = line.substring("cpu".length()).split(" ", -1);
                if (!fields[0].isEmpty()) {
                    long tickCount = Long.parseLong(fields[IDLE_FIELD]) + Long.parseLong(fields[IO_WAIT_FIELD]);
                    idleNanos.put(Integer.parseInt(fields[0]), tickCount * CLOCK_TICK_NANOS);
                }
            }
        }
        return idleNanos;
    }

    @Override
    public int findCurrentCpu(int threadId) {
        String[] fields = readThreadFields(threadId, "stat");
        String[] launcherFields = readThreadFields(launcherThreadId, "stat");
        return Math.min(fields.length, launcherFields.length) <= PROCESSOR_FIELD
                        || Integer.parseInt(fields[NICE_FIELD]) > Integer.parseInt(launcherFields[NICE_FIELD])
                ? -1
                : Integer.parseInt(fields[PROCESSOR_FIELD]);
    }

    /** Returns no field if the thread has ended. */
    private static String[] readThreadFields(int threadId, String fileName) {
        try (FileInputStream input = new FileInputStream(TASK_DIRECTORY + threadId + "/" + fileName)) {
            byte[] bytes = new byte[MAX_THREAD_FILE_BYTES];
            String line = new String(bytes, 0, Math.max(0, input.read(bytes)), StandardCharsets.ISO_8859_1);
            return line.substring(line.lastIndexOf(')') + 1).strip().split(" ", -1);
        } catch (IOException ended) {
            return new String[0];
        }
    }

    private static native int sched_getaffinity(int threadId, NativeLong maskBytes, long[] mask);

    private static native int sched_setaffinity(int threadId, NativeLong maskBytes, long[] mask);
}
