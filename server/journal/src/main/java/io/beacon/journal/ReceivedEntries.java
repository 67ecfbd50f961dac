package io.beacon.journal;

import io.beacon.protocol.EntryCodec;
import io.beacon.protocol.Messages;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The entries of the frame that was decoded last, both at their fixed length and as they arrived. */
public final class ReceivedEntries {
    private final EntryCodec codec = new EntryCodec();
    private final UnsafeBuffer payload = new UnsafeBuffer();
    private int entryCount;

    /** Returns this object, which is valid as long as the frame. */
    public ReceivedEntries decodeFrame(DirectBuffer frame, int offset, int length) {
        int payloadOffset = Messages.getPayloadOffset(frame, offset);
        payload.wrap(frame, payloadOffset, offset + length - payloadOffset);
        entryCount = codec.decodeEntries(payload, 0, payload.capacity());
        return this;
    }

    public int getEntryCount() {
        return entryCount;
    }

    public DirectBuffer getEntries() {
        return codec.getEntries();
    }

    public DirectBuffer getPayload() {
        return payload;
    }
}
