package io.beacon.feed;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** A connection to the feed that sends any frame and records what it receives. */
final class TestConnection implements ConnectionHandler {
    final List<UnsafeBuffer> frames = new ArrayList<>();
    boolean closed;

    private final SimulatedProcess process;
    private Connection connection;

    TestConnection(FeedFixture fixture, Address address, ConnectionKind kind) {
        process = fixture.world.startProcess("client", environment -> environment.connect(address, kind, this));
        fixture.waitUntil(() -> connection != null);
    }

    <T extends MessageEncoderFlyweight> void sendMessage(T encoder, Consumer<T> setFields) {
        MessageBuffer message = new MessageBuffer();
        setFields.accept(message.beginMessage(encoder));
        process.execute(() -> connection.send(message.getBuffer(), message.getLength()));
    }

    void sendFrame(byte[] frame) {
        process.execute(() -> connection.send(new UnsafeBuffer(frame), frame.length));
    }

    void setReadPaused(boolean paused) {
        process.execute(() -> connection.setReadPaused(paused));
    }

    List<UnsafeBuffer> getFrames(int templateId) {
        return frames.stream()
                .filter(frame -> Messages.getTemplateId(frame, 0) == templateId)
                .toList();
    }

    @Override
    public void onOpen(Connection opened) {
        connection = opened;
    }

    @Override
    public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
        byte[] frame = new byte[length];
        buffer.getBytes(offset, frame);
        frames.add(new UnsafeBuffer(frame));
    }

    @Override
    public void onClose(Connection source) {
        closed = true;
    }
}
