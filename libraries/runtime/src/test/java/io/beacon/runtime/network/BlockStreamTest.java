package io.beacon.runtime.network;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.ConnectionKind;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class BlockStreamTest implements FrameReader.Listener {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final FrameWriter writer = new FrameWriter(channel, List.of(new BufferPool(1 << 10, 0)), () -> {});
    private final WriteBudget budget = new WriteBudget(System::nanoTime, delayNanos -> {});
    private final WriteBudget.Account account = budget.openAccount(false, () -> {});
    private final BlockStream stream =
            new BlockStream(new BlockStream.Codec(), account, writer, new FrameReader(ConnectionKind.INTERNAL, this));
    private final List<byte[]> receivedFrames = new ArrayList<>();
    private int malformedCount;

    @Test
    void shouldRestoreFramesThatSpanBlocksAndReads() {
        budget.setMinRoundTripNanos(1_000_000);
        Random random = new Random(1);
        List<byte[]> frames = new ArrayList<>();
        for (int length : new int[] {0, 1, 65_525, 2, 300_000, 700, 65_532, 9}) {
            byte[] frame = new byte[length];
            if (frames.size() % 4 == 2) {
                random.nextBytes(frame);
            }
            frames.add(frame);
        }
        byte[] wire = encodeFrames(frames);

        FrameReader reader = new FrameReader(ConnectionKind.INTERNAL, this);
        for (int offset = 0; offset < wire.length; ) {
            int length = Math.min(1 + random.nextInt(9), wire.length - offset);
            reader.readBytes(new UnsafeBuffer(wire, offset, length), length);
            offset += length;
        }

        assertThat(receivedFrames).containsExactlyElementsOf(frames);
        assertThat(malformedCount).isZero();
    }

    @Test
    void shouldCompressOnlyAfterLongRoundTrips() {
        List<byte[]> frames = List.of(new byte[10_000]);
        assertThat(encodeFrames(frames).length).isGreaterThan(10_000);

        for (int count = 0; count < 20; count++) {
            account.recordRoundTrip(3_000_000);
        }

        assertThat(encodeFrames(frames).length).isLessThan(200);
    }

    @Test
    void shouldRejectMalformedBlocks() {
        budget.setMinRoundTripNanos(1_000_000);
        byte[] wire = encodeFrames(List.of(new byte[10_000]));
        UnsafeBuffer block = new UnsafeBuffer(Arrays.copyOfRange(wire, FrameReader.PREFIX_LENGTH, wire.length));

        assertThat(stream.readBlock(block, 0, BlockStream.HEADER_LENGTH - 1)).isFalse();
        assertThat(stream.readBlock(block, 0, block.capacity() - 3)).isFalse();
        for (int contentLength : new int[] {-1, 5, 10_005, BlockStream.MAX_CONTENT_LENGTH + 1}) {
            block.putInt(0, contentLength, LITTLE_ENDIAN);
            assertThat(stream.readBlock(block, 0, block.capacity())).isFalse();
        }
        assertThat(receivedFrames).isEmpty();
    }

    @Test
    void shouldAcceptNoBlockFromAClient() {
        byte[] wire = encodeFrames(List.of(new byte[10]));

        new FrameReader(ConnectionKind.CLIENT, this).readBytes(new UnsafeBuffer(wire), wire.length);

        assertThat(receivedFrames).isEmpty();
        assertThat(malformedCount).isEqualTo(1);
    }

    @Override
    public boolean onFrame(DirectBuffer buffer, int offset, int length) {
        byte[] frame = new byte[length];
        buffer.getBytes(offset, frame);
        return receivedFrames.add(frame);
    }

    @Override
    public boolean onBlock(DirectBuffer buffer, int offset, int length) {
        malformedCount += stream.readBlock(buffer, offset, length) ? 0 : 1;
        return true;
    }

    @Override
    public void onInvalidLength(int length) {
        malformedCount++;
    }

    private byte[] encodeFrames(List<byte[]> frames) {
        for (byte[] frame : frames) {
            stream.appendPrefix(frame.length);
            stream.appendBytes(new UnsafeBuffer(frame), 0, frame.length);
        }
        stream.writeBlock();
        writer.flush();
        ByteBuf wire = Unpooled.buffer();
        for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
            wire.writeBytes(part);
            part.release();
        }
        return Arrays.copyOf(wire.array(), wire.writerIndex());
    }
}
