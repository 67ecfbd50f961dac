package io.beacon.simulatedruntime;

/** The CPU time of an event loop's work. The loop reads, sends and runs nothing during it, but other threads continue. */
public interface CpuCost {
    CpuCost NONE = receivedFrameCount -> 0;

    /** Returns the duration of one round, which processes the frames that have arrived since the previous one. */
    long computeRoundNanos(int receivedFrameCount);
}
