package io.beacon.bench.report;

/**
 * A SEAL or EPOCH_START in a pair's outcome stream.
 *
 * @param epoch the epoch that starts, or that the SEAL grants
 * @param timestampEpochNanos the entry's timestamp
 */
public record EpochChange(int pairId, boolean seal, long epoch, int partitionId, long timestampEpochNanos) {}
