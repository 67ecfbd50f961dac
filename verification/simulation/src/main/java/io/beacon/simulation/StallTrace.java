package io.beacon.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toUnmodifiableList;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.GZIPInputStream;

/**
 * The stalls of over 3 ms that the host caused on each core of one virtual machine, recorded during a benchmark on
 * separate machines. Shorter stalls, which were about half of the steal time, are missing. A percentage is the stalled
 * share of all cores in one second. See journal/full-size.md.
 */
enum StallTrace {
    /** A partition's machine: at most 1% for 3 s, 9% in the next second, and then 24 to 39%. */
    BECOMES_SLOW(4, 12),
    /** A partition's machine: 0% for 2 s, 2 to 33% until 17 s, and then 0%. */
    SLOW_THEN_RECOVERED(4, 22),
    /** A partition's machine: 0% for 1 s, and then 3 to 18% in bursts. */
    INTERMITTENT(4, 12),
    /** A gateway's machine: 10 to 16% for 2 s, and then 23 to 42%. */
    SLOW_GATEWAY(8, 7),
    /** A journal replica's machine: 10 to 42% for 8 s, and then 0%. */
    SLOW_JOURNAL(4, 10),
    /** A machine that is not slow, but had more stalls than four in five: at most 3%, and none over 16 ms. */
    NOISY(8, 28),
    /** About the median machine: 24 stalls, none over 7 ms. */
    TYPICAL(4, 28);

    record Stall(int coreIndex, long startNanos, long durationNanos) {}

    private static final Map<String, List<Stall>> STALLS_BY_TRACE = readStalls();

    final int coreCount;
    final long durationNanos;

    StallTrace(int coreCount, int durationSeconds) {
        this.coreCount = coreCount;
        durationNanos = durationSeconds * Choices.SECOND;
    }

    /** By ascending startNanos. */
    List<Stall> getStalls() {
        return Objects.requireNonNull(STALLS_BY_TRACE.get(name()));
    }

    private static Map<String, List<Stall>> readStalls() {
        try (InputStream input = new GZIPInputStream(StallTrace.class.getResourceAsStream("stalls.csv.gz"))) {
            return new String(input.readAllBytes(), UTF_8)
                    .lines()
                    .skip(1)
                    .map(line -> line.split(",", -1))
                    .collect(groupingBy(fields -> fields[0], mapping(StallTrace::parseStall, toUnmodifiableList())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Stall parseStall(String[] fields) {
        return new Stall(
                Integer.parseInt(fields[1]),
                Long.parseLong(fields[2]) * Choices.MILLISECOND,
                Math.round(Double.parseDouble(fields[3]) * Choices.MILLISECOND));
    }
}
