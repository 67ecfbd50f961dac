package io.beacon.simulatedruntime;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.FrameOutput;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Records a connection's events for the test's thread. */
class RecordingHandler implements ConnectionHandler {
    final List<String> frames = Collections.synchronizedList(new ArrayList<>());
    final List<String> events = Collections.synchronizedList(new ArrayList<>());
    volatile Connection connection;

    static void sendText(FrameOutput output, String text) {
        UnsafeBuffer message = new UnsafeBuffer(text.getBytes(UTF_8));
        output.send(message, message.capacity());
    }

    boolean isClosed() {
        return events.contains("close");
    }

    @Override
    public void onOpen(Connection opened) {
        events.add("open");
        connection = opened;
    }

    @Override
    public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
        frames.add(buffer.getStringWithoutLengthUtf8(offset, length));
    }

    @Override
    public void onClose(Connection source) {
        events.add("close");
    }

    @Override
    public void onConnectFailed() {
        events.add("connectFailed");
    }
}
