package io.beacon.runtime.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.ConnectionKind;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameReaderTest implements FrameReader.Listener {
    private final List<String> events = new ArrayList<>();
    private final ByteBuffer stream = ByteBuffer.allocate(256).order(ByteOrder.LITTLE_ENDIAN);

    @Override
    public boolean onFrame(DirectBuffer buffer, int offset, int length) {
        assertThat(buffer.capacity()).isEqualTo(offset + length);
        return events.add(buffer.getStringWithoutLengthAscii(offset, length));
    }

    @Override
    public void onInvalidLength(int length) {
        events.add("invalid:" + length);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 7, 11, 16, 256})
    void shouldReassembleFramesAndSkipKeepalivesAtAnyReadLength(int readLength) {
        List<String> expected = List.of("a", "", "a longer frame than most reads", "", "end");
        for (String text : expected) {
            appendFrame(text);
            stream.putInt(FrameReader.KEEPALIVE_PREFIX);
        }
        readStream(ConnectionKind.INTERNAL, readLength);
        assertThat(events).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {FrameReader.KEEPALIVE_PREFIX, Integer.MIN_VALUE, Integer.MAX_VALUE, (256 << 10) + 1})
    void shouldRejectInvalidLengthFromClient(int length) {
        appendFrame("valid");
        stream.putInt(length);
        for (int readLength : new int[] {1, 256}) {
            events.clear();
            readStream(ConnectionKind.CLIENT, readLength);
            assertThat(events).containsExactly("valid", "invalid:" + length);
        }
    }

    private void appendFrame(String text) {
        stream.putInt(text.length()).put(text.getBytes(StandardCharsets.US_ASCII));
    }

    private void readStream(ConnectionKind kind, int readLength) {
        FrameReader reader = new FrameReader(kind, this);
        for (int start = 0; start < stream.position(); start += readLength) {
            byte[] read = Arrays.copyOfRange(stream.array(), start, start + readLength);
            reader.readBytes(new UnsafeBuffer(read), Math.min(readLength, stream.position() - start));
        }
    }
}
