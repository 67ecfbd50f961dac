package io.beacon.simulatedruntime;

import org.agrona.DirectBuffer;

/** Sees the frames of all connections. It may inject faults. The buffer is valid only during the call. */
public interface FrameObserver {
    void onFrame(SimulatedProcess sender, SimulatedProcess receiver, DirectBuffer buffer, int offset, int length);
}
