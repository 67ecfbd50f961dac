package io.beacon.runtime;

import org.agrona.DirectBuffer;

/** Receives the frames at one end of a pipe between two threads. See {@link Environment#openPipe}. */
public interface PipeHandler {
    /** The buffer is valid only during the call. */
    void onFrame(DirectBuffer buffer, int offset, int length);
}
