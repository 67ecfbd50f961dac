package io.beacon.runtime;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Clock ticks of all processors since boot. Steal time is when a virtual processor waited for its host. */
public record CpuTimes(long totalTicks, long stealTicks) {
    /** Steal is the eighth column. The columns after it repeat parts of the first two. */
    private static final int COLUMN_COUNT = 8;

    /** Returns zeros on a system without Linux's /proc. */
    public static CpuTimes readTimes() {
        try (BufferedReader reader = Files.newBufferedReader(Path.of("/proc/stat"))) {
            return parseLine(reader.readLine());
        } catch (IOException | RuntimeException notLinux) {
            return new CpuTimes(0, 0);
        }
    }

    static CpuTimes parseLine(String line) {
        long[] ticks = Arrays.stream(line.split(" +", -1))
                .skip(1)
                .limit(COLUMN_COUNT)
                .mapToLong(Long::parseLong)
                .toArray();
        return new CpuTimes(Arrays.stream(ticks).sum(), ticks[COLUMN_COUNT - 1]);
    }

    /** Returns null if no tick has passed since start. */
    public @Nullable Double computeStealFraction(CpuTimes start) {
        long elapsedTicks = totalTicks - start.totalTicks;
        return elapsedTicks <= 0 ? null : (double) (stealTicks - start.stealTicks) / elapsedTicks;
    }
}
