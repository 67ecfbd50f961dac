package io.beacon.routing.link;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.LinkStreamCloseDecoder;
import io.beacon.protocol.codec.LinkStreamCloseEncoder;
import io.beacon.protocol.codec.LinkStreamOpenDecoder;
import io.beacon.protocol.codec.LinkStreamOpenEncoder;
import io.beacon.protocol.codec.LinkStreamSelectDecoder;
import io.beacon.protocol.codec.LinkStreamSelectEncoder;
import io.beacon.runtime.Address;
import io.beacon.runtime.FrameOutput;
import org.agrona.DirectBuffer;

/** Interleaves the frames of many streams on one connection or pipe. A frame belongs to the stream selected last. */
final class StreamFraming {
    interface Listener {
        void onStreamOpen(long streamId, Address address);

        void onStreamFrame(long streamId, DirectBuffer buffer, int offset, int length);

        void onStreamClose(long streamId);
    }

    private final FrameOutput output;
    private final Listener listener;
    private final MessageBuffer control = new MessageBuffer();
    private final LinkStreamSelectEncoder selectEncoder = new LinkStreamSelectEncoder();
    private final LinkStreamSelectDecoder selectDecoder = new LinkStreamSelectDecoder();
    private long inputStreamId;
    private long outputStreamId;

    StreamFraming(FrameOutput output, Listener listener) {
        this.output = output;
        this.listener = listener;
    }

    FrameOutput getOutput() {
        return output;
    }

    /** Returns the output, whose next frames belong to streamId. */
    FrameOutput selectStream(long streamId) {
        if (streamId != outputStreamId) {
            outputStreamId = streamId;
            control.beginMessage(selectEncoder).streamId(streamId);
            sendControlMessage();
        }
        return output;
    }

    void forwardFrame(long streamId, DirectBuffer buffer, int offset, int length) {
        selectStream(streamId).send(buffer, 0, buffer, offset, length);
    }

    void sendOpen(long streamId, Address address) {
        control.beginMessage(new LinkStreamOpenEncoder())
                .streamId(streamId)
                .port(address.port())
                .host(address.host())
                .memberName(address.memberName());
        sendControlMessage();
    }

    void sendClose(long streamId) {
        control.beginMessage(new LinkStreamCloseEncoder()).streamId(streamId);
        sendControlMessage();
    }

    void readFrame(DirectBuffer buffer, int offset, int length) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case LinkStreamSelectDecoder.TEMPLATE_ID ->
                inputStreamId =
                        Messages.wrapMessage(selectDecoder, buffer, offset).streamId();
            case LinkStreamOpenDecoder.TEMPLATE_ID -> {
                LinkStreamOpenDecoder request = Messages.wrapMessage(new LinkStreamOpenDecoder(), buffer, offset);
                listener.onStreamOpen(
                        request.streamId(), new Address(request.host(), request.port(), request.memberName()));
            }
            case LinkStreamCloseDecoder.TEMPLATE_ID ->
                listener.onStreamClose(Messages.wrapMessage(new LinkStreamCloseDecoder(), buffer, offset)
                        .streamId());
            default -> listener.onStreamFrame(inputStreamId, buffer, offset, length);
        }
    }

    private void sendControlMessage() {
        output.send(control.getBuffer(), control.getLength());
    }
}
