package io.beacon.websocket;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.Connection;
import io.beacon.runtime.Environment;
import io.beacon.simulatedruntime.SimulatedWorld;
import io.beacon.websocketprotocol.ErrorCode;
import io.beacon.websocketprotocol.Handshake;
import io.beacon.websocketprotocol.WebSocketStream;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Single bytes always reach Netty's decoder, so they are the reference for reads whose messages bypass it. */
class FrameBypassTest {
    private static final int MAX_MESSAGE_BYTES = 300;
    private static final byte[] UPGRADE = """
            GET / HTTP/1.1\r
            Host: test\r
            Upgrade: websocket\r
            Connection: Upgrade\r
            Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
            Sec-WebSocket-Version: 13\r
            \r
            """.getBytes(UTF_8);

    private final Environment environment =
            new SimulatedWorld(1).startProcess("server", unused -> {}).getEnvironment();

    @Test
    void shouldGiveTheSameEventsHoweverTheInputIsDivided() {
        int bypassedCount = 0;
        int rejectedCount = 0;
        for (int seed = 0; seed < 1000; seed++) {
            Random random = new Random(seed);
            List<byte[]> frames = new ArrayList<>();
            for (int index = 0; index < 12; index++) {
                addMessage(frames, random);
            }
            Server reference = new Server();
            Server actual = new Server();
            ByteArrayOutputStream pending = new ByteArrayOutputStream();
            for (byte[] frame : frames) {
                int splitIndex = random.nextInt(8) == 0 ? random.nextInt(Math.min(frame.length, 10)) : frame.length - 1;
                for (int index = 0; index < frame.length; index++) {
                    reference.readInput(new byte[] {frame[index]});
                    pending.write(frame[index]);
                    if (index == splitIndex && random.nextInt(4) > 0) {
                        actual.readInput(pending.toByteArray());
                        pending.reset();
                    }
                }
            }
            actual.readInput(pending.toByteArray());

            assertThat(actual.events).as("seed=%d", seed).isEqualTo(reference.events);
            assertThat(reference.bypassedCount).isZero();
            bypassedCount += actual.bypassedCount;
            rejectedCount += reference.events.stream().anyMatch(event -> event.startsWith("invalid")) ? 1 : 0;
        }
        assertThat(bypassedCount).isGreaterThan(1000);
        assertThat(rejectedCount).isBetween(200, 800);
    }

    private static void addMessage(List<byte[]> frames, Random random) {
        byte[] text = new byte[random.nextBoolean() ? random.nextInt(20) : 120 + random.nextInt(12)];
        for (int index = 0; index < text.length; index++) {
            text[index] = (byte) random.nextInt(128);
        }
        switch (random.nextInt(100)) {
            case 0, 1, 2, 3, 4, 5 -> {
                frames.add(createFrame(0x01, text, true, false, random));
                // A ping may interrupt a fragmented message, and a text frame may not.
                frames.add(createFrame(random.nextInt(4) == 0 ? 0x81 : 0x89, new byte[3], true, false, random));
                frames.add(createFrame(random.nextInt(4) == 0 ? 0x81 : 0x80, text, true, false, random));
            }
            case 6, 7, 8 -> frames.add(createFrame(0x81, "12345678é€".getBytes(UTF_8), true, false, random));
            case 9, 10, 11 -> frames.add(createFrame(0x81, new byte[MAX_MESSAGE_BYTES], true, false, random));
            case 12 -> frames.add(createFrame(0x81, new byte[MAX_MESSAGE_BYTES + 1], true, false, random));
            case 13 -> frames.add(createFrame(0x81, text, false, false, random));
            case 14 -> frames.add(createFrame(0x81, text, true, true, random));
            case 15 -> frames.add(createFrame(random.nextInt(256), text, true, false, random));
            case 16, 17 -> {
                byte[] invalidText = new byte[11];
                invalidText[random.nextInt(invalidText.length)] = (byte) 0xFF;
                frames.add(createFrame(0x81, invalidText, true, false, random));
            }
            default -> frames.add(createFrame(0x81, text, true, false, random));
        }
    }

    private static byte[] createFrame(int firstByte, byte[] payload, boolean masked, boolean extended, Random random) {
        ByteArrayOutputStream frame = new ByteArrayOutputStream();
        boolean longLength = extended || payload.length >= 126;
        frame.write(firstByte);
        frame.write((masked ? 0x80 : 0) | (longLength ? 126 : payload.length));
        if (longLength) {
            frame.writeBytes(new byte[] {(byte) (payload.length >> 8), (byte) payload.length});
        }
        byte[] mask = new byte[4];
        if (masked) {
            random.nextBytes(mask);
            frame.writeBytes(mask);
        }
        for (int index = 0; index < payload.length; index++) {
            frame.write(payload[index] ^ mask[index % 4]);
        }
        return frame.toByteArray();
    }

    private final class Server implements WebSocketStream.Listener, Connection {
        final List<String> events = new ArrayList<>();
        final WebSocketStream stream =
                new WebSocketStream(environment, Handshake.createForServer(MAX_MESSAGE_BYTES), this);
        int bypassedCount;

        Server() {
            stream.onOpen(this);
            readInput(UPGRADE);
        }

        void readInput(byte[] bytes) {
            stream.onFrame(this, new UnsafeBuffer(bytes), 0, bytes.length);
        }

        @Override
        public void onText(byte[] bytes, int offset, int length) {
            events.add("text " + new String(bytes, offset, length, ISO_8859_1));
            String callerName = StackWalker.getInstance()
                    .walk(frames -> frames.skip(1).findFirst().orElseThrow().getMethodName());
            bypassedCount += callerName.equals("readAsciiMessages") ? 1 : 0;
        }

        @Override
        public void onInvalidInput(ErrorCode code, String description) {
            events.add("invalid " + code + " " + description);
        }

        @Override
        public void send(DirectBuffer header, int length, DirectBuffer payload, int payloadOffset, int payloadLength) {
            events.add("sent " + header.getByte(0) + " "
                    + payload.getStringWithoutLengthAscii(payloadOffset, payloadLength));
        }

        @Override
        public void onClosed() {}

        @Override
        public void setReadPaused(boolean paused) {}

        @Override
        public boolean isOpen() {
            return true;
        }

        @Override
        public void close() {}

        @Override
        public void flush() {}

        @Override
        public long getQueuedBytes() {
            return 0;
        }
    }
}
