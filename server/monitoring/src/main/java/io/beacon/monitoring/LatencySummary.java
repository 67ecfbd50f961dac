package io.beacon.monitoring;

/**
 * The latencies that one thread recorded for one stage in one sample interval: a row of /latencies.
 *
 * @param epochMillis the end of the interval
 */
public record LatencySummary(
        long epochMillis, String threadName, String stage, long count, long p50Micros, long p99Micros, long maxMicros) {
    static final String HEADER = "epoch_millis,thread,stage,count,p50_micros,p99_micros,max_micros";

    public static LatencySummary parseRow(String row) {
        String[] cells = row.split(",", -1);
        return new LatencySummary(
                Long.parseLong(cells[0]),
                cells[1],
                cells[2],
                Long.parseLong(cells[3]),
                Long.parseLong(cells[4]),
                Long.parseLong(cells[5]),
                Long.parseLong(cells[6]));
    }

    String formatRow() {
        return epochMillis + "," + threadName + "," + stage + "," + count + "," + p50Micros + "," + p99Micros + ","
                + maxMicros;
    }
}
