package io.beacon.snapshot;

import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import io.beacon.runtime.disk.Disk;

/** What the transfers that write checkpoints to one disk share. */
record CheckpointOutput(
        Disk disk, CheckpointSettings settings, Worker writer, RateLimiter limiter, TransferScheduler scheduler) {
    static CheckpointOutput start(Environment environment, Disk disk, CheckpointSettings settings) {
        Worker writer = environment.createWorker("checkpoint-writer");
        TransferScheduler scheduler = new TransferScheduler(environment.getRandom(), writer);
        environment.addPoller(scheduler);
        return new CheckpointOutput(
                disk, settings, writer, new RateLimiter(environment, settings.maxWriteBytesPerSecond()), scheduler);
    }
}
