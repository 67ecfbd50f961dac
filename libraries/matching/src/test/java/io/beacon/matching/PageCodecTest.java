package io.beacon.matching;

import static io.beacon.matching.PageAllocator.PAGE_LENGTH;
import static io.beacon.matching.PageTable.PAGE_HEADER_LENGTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class PageCodecTest {
    private final UnsafeBuffer source = new UnsafeBuffer(ByteBuffer.allocateDirect(PAGE_LENGTH));
    private final UnsafeBuffer destination = new UnsafeBuffer(ByteBuffer.allocateDirect(PAGE_LENGTH));
    private final ByteBuffer chunk = SnapshotFormat.allocateChunkBuffer();

    @Test
    void shouldRestoreColumnsOfEveryShiftAndWidth() throws SnapshotException {
        SplittableRandom random = new SplittableRandom(1);
        for (int width = 0; width <= Integer.SIZE; width++) {
            for (int shift = 0; shift + width <= Integer.SIZE; shift++) {
                int constantBits = random.nextInt();
                for (int offset = PAGE_HEADER_LENGTH; offset < PAGE_LENGTH; offset += Integer.BYTES) {
                    source.putInt(offset, constantBits ^ (int) (random.nextLong(1L << width) << shift));
                }

                PageCodec.encodePage(source.addressOffset(), chunk.clear());
                assertThat(chunk.position()).isEqualTo(16 * (6 + (255 * width + 7) / 8));
                PageCodec.decodePage(chunk.flip(), destination.addressOffset());

                assertThat(destination.byteBuffer().mismatch(source.byteBuffer()))
                        .isEqualTo(-1);
            }
        }
    }

    @Test
    void shouldRejectInvalidOrTruncatedColumn() {
        chunk.putInt(0).put((byte) 1).put((byte) 32).flip();
        assertThatThrownBy(() -> PageCodec.decodePage(chunk, destination.addressOffset()))
                .hasMessageContaining("shift=1, width=32");

        chunk.clear().putInt(0).put((byte) 0).put((byte) 8).flip();
        assertThatThrownBy(() -> PageCodec.decodePage(chunk, destination.addressOffset()))
                .hasMessageContaining("expectedLength=255");
    }
}
