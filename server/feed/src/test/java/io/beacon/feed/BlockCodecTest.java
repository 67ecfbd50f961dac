package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.runtime.disk.DiskFile;
import io.beacon.simulatedruntime.SimulatedDisk;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlockCodecTest {
    private static final String PATH = "block";

    private final SimulatedDisk disk = new SimulatedWorld(1).getHost("feed").getDisk();
    private final BlockCodec codec = new BlockCodec();

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "2048, 1", "300, 40", "2048, 100000"})
    void shouldRestoreArbitraryBytes(int outcomeCount, int nonZeroByteInterval) throws IOException {
        Block block = createBlock(outcomeCount, nonZeroByteInterval);
        Block restored = new Block(1);

        try (DiskFile file = disk.openDisk().openFile(PATH)) {
            codec.readBlock(file, writeBlock(file, block), restored);
        }

        assertThat(restored.outcomes).isEqualTo(block.outcomes);
        assertThat(restored)
                .usingRecursiveComparison()
                .ignoringFields("outcomes")
                .isEqualTo(block);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "60, 1", "60, 40"})
    void shouldReadVersion1(int outcomeCount, int nonZeroByteInterval) throws IOException {
        Block restored = new Block(1);

        try (DiskFile file = disk.openDisk().openFile(PATH)) {
            file.write(ByteBuffer.wrap(readVersion1Block(outcomeCount, nonZeroByteInterval)), 0);
            codec.readBlock(file, codec.readLocation(file, 1, 0), restored);
        }

        assertThat(restored.outcomes).isEqualTo(createBlock(outcomeCount, nonZeroByteInterval).outcomes);
    }

    @Test
    void shouldDetectDamageInEveryByte() throws IOException {
        try (DiskFile file = disk.openDisk().openFile(PATH)) {
            BlockLocation location = writeBlock(file, createBlock(5, 10));
            for (int position = 0; position < location.length(); position++) {
                disk.flipBit(PATH, position);
                assertThatThrownBy(() -> codec.readBlock(file, location, new Block(1)))
                        .hasMessageContaining("damaged");
                writeBlock(file, createBlock(5, 10));
            }
        }
    }

    /** The header of the stored block, with a valid checksum, claims more outcomes than its payload has. */
    @ParameterizedTest
    @CsvSource({"1, true", "40, true", "40, false"})
    void shouldRejectAPayloadThatIsShorterThanItsHeaderClaims(int nonZeroByteInterval, boolean columns)
            throws IOException {
        ExpandableArrayBuffer encoded = new ExpandableArrayBuffer();
        Block block = createBlock(60, nonZeroByteInterval);
        int length = codec.encodeBlock(block, encoded, 0);
        if (columns) {
            byte[] stored = readVersion1Block(60, nonZeroByteInterval);
            encoded.putBytes(0, stored);
            length = stored.length;
        }
        encoded.putInt(40, 61, ByteOrder.LITTLE_ENDIAN);
        CRC32C checksum = new CRC32C();
        checksum.update(encoded.byteArray(), 8, length - 8);
        encoded.putInt(4, (int) checksum.getValue(), ByteOrder.LITTLE_ENDIAN);
        BlockLocation location = new BlockLocation(block.pairId, block.firstSequence, 61, 1, 0, length);

        try (DiskFile file = disk.openDisk().openFile(PATH)) {
            file.write(ByteBuffer.wrap(encoded.byteArray(), 0, length), 0);

            assertThatThrownBy(() -> codec.readBlock(file, location, new Block(1)))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining(columns ? "columnsLength=" : "recordCount=");
        }
    }

    /** The payload is also that of a message between nodes, whose encoding may not change without a new block version. */
    @Test
    void shouldKeepTheStoredBytesOfVersion2() {
        ExpandableArrayBuffer encoded = new ExpandableArrayBuffer();

        codec.encodeBlock(createBlock(300, 3), encoded, 0);

        assertThat(encoded.getInt(4, ByteOrder.LITTLE_ENDIAN)).as("checksum").isEqualTo(-188940253);
    }

    /** Returns the result of {@link #createBlock} as release 0.5.0 stored it at feature level 1. */
    private static byte[] readVersion1Block(int outcomeCount, int nonZeroByteInterval) throws IOException {
        return Files.readAllBytes(
                Path.of("src/test/resources/version-1-blocks", outcomeCount + "-" + nonZeroByteInterval + ".block"));
    }

    private static Block createBlock(int outcomeCount, int nonZeroByteInterval) {
        SplittableRandom random = new SplittableRandom(outcomeCount);
        Block block = new Block(outcomeCount);
        block.pairId = 7;
        block.partitionId = 3;
        block.epoch = 5L << 32;
        block.firstSequence = 1L << 40;
        block.outcomeCount = outcomeCount;
        for (int i = 0; i < outcomeCount * OUTCOME_LENGTH; i++) {
            block.outcomes.putByte(i, random.nextInt(nonZeroByteInterval) == 0 ? (byte) random.nextInt() : 0);
        }
        return block;
    }

    private BlockLocation writeBlock(DiskFile file, Block block) throws IOException {
        ExpandableArrayBuffer encoded = new ExpandableArrayBuffer();
        int length = codec.encodeBlock(block, encoded, 3);
        file.write(ByteBuffer.wrap(encoded.byteArray(), 3, length), 0);
        return new BlockLocation(block.pairId, block.firstSequence, block.outcomeCount, 1, 0, length);
    }
}
