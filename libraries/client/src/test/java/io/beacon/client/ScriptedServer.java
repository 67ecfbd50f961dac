package io.beacon.client;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.DisconnectEncoder;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.HeartbeatDecoder;
import io.beacon.protocol.codec.HeartbeatEncoder;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.agrona.sbe.MessageEncoderFlyweight;

/** A gateway or feed that answers heartbeats, queues other frames, and sends what a test tells it to. */
final class ScriptedServer implements ConnectionHandler {
    final Address address;
    final SimulatedProcess process;
    final Queue<DirectBuffer> frames = new ArrayDeque<>();
    int heartbeatCount;

    private final SimulatedWorld world;
    private final MessageBuffer message = new MessageBuffer();
    private Connection connection;

    ScriptedServer(SimulatedWorld world, String host) {
        this.world = world;
        address = new Address(host, 1);
        process =
                world.startProcess(host, environment -> environment.listen(address, ConnectionKind.CLIENT, () -> this));
    }

    /** Runs the world until the next frame has arrived, and checks its type. */
    <T extends MessageDecoderFlyweight> T awaitMessage(T decoder, long timeoutMillis) {
        if (!world.runUntil(() -> !frames.isEmpty(), TimeUnit.MILLISECONDS.toNanos(timeoutMillis))) {
            throw new AssertionError("no frame arrived: address=" + address + ", timeoutMillis=" + timeoutMillis);
        }
        DirectBuffer frame = frames.remove();
        if (Messages.getTemplateId(frame, 0) != decoder.sbeTemplateId()) {
            throw new AssertionError("unexpected frame: templateId=" + Messages.getTemplateId(frame, 0));
        }
        return Messages.wrapMessage(decoder, frame, 0);
    }

    /** Sends a message on the newest connection, and runs the world until it has been delivered. */
    <T extends MessageEncoderFlyweight> void sendMessage(T encoder, Consumer<T> fields) {
        process.execute(() -> {
            fields.accept(message.beginMessage(encoder));
            connection.send(message.getBuffer(), message.getLength());
        });
        world.runFor(TimeUnit.MILLISECONDS.toNanos(20));
    }

    void sendDisconnect(DisconnectReason reason, boolean retryable) {
        sendMessage(new DisconnectEncoder(), disconnect -> disconnect
                .reason(reason)
                .retryable(retryable ? BooleanType.TRUE : BooleanType.FALSE)
                .text("test"));
    }

    void closeConnection() {
        process.execute(() -> connection.close());
    }

    @Override
    public void onOpen(Connection opened) {
        connection = opened;
    }

    @Override
    public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
        if (Messages.getTemplateId(buffer, offset) == HeartbeatDecoder.TEMPLATE_ID) {
            heartbeatCount++;
            message.beginMessage(new HeartbeatEncoder());
            source.send(message.getBuffer(), message.getLength());
        } else {
            byte[] bytes = new byte[length];
            buffer.getBytes(offset, bytes);
            frames.add(new UnsafeBuffer(bytes));
        }
    }
}
