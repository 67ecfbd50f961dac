package io.beacon.history;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import net.jpountz.lz4.LZ4Exception;

/** The index of the blocks in a directory's history files. It includes the blocks of a file up to its first damage. */
final class HistoryDirectory implements AutoCloseable {
    private final List<FileChannel> channels = new ArrayList<>();
    private final List<StoredBlock> blocks = new ArrayList<>();
    private final List<DamagedHistoryException> damage = new ArrayList<>();
    private final Set<Integer> processIndexes = new TreeSet<>();
    private final Set<Integer> processCounts = new TreeSet<>();
    private boolean hasJournalCopy;

    private HistoryDirectory() {}

    static HistoryDirectory open(Path directory) {
        HistoryDirectory history = new HistoryDirectory();
        try (Stream<Path> paths = Files.list(directory)) {
            paths.filter(path -> path.toString().endsWith(FileFormat.FILE_SUFFIX))
                    .sorted()
                    .forEach(history::addFile);
            history.checkFileSet(directory);
        } catch (IOException exception) {
            history.damage.add(
                    new DamagedHistoryException("cannot list the history: directory=" + directory, exception));
        }
        return history;
    }

    List<StoredBlock> getBlocks() {
        return blocks;
    }

    List<DamagedHistoryException> getDamage() {
        return damage;
    }

    boolean hasJournalCopy() {
        return hasJournalCopy;
    }

    @Override
    public void close() throws IOException {
        for (FileChannel channel : channels) {
            channel.close();
        }
    }

    private void checkFileSet(Path directory) {
        if (channels.isEmpty()) {
            damage.add(new DamagedHistoryException("no *" + FileFormat.FILE_SUFFIX + " file: directory=" + directory));
        } else if (!processCounts.isEmpty() && !processCounts.equals(Set.of(processIndexes.size()))) {
            damage.add(new DamagedHistoryException(
                    "a history file is missing or is from another run: directory=" + directory
                            + ", expectedProcessCount=" + processCounts + ", actualProcessIndexes=" + processIndexes));
        }
    }

    private void addFile(Path path) {
        try {
            FileChannel channel = FileChannel.open(path);
            channels.add(channel);
            indexBlocks(new OpenFile(path, channel, readProcessIndex(path, channel)));
        } catch (DamagedHistoryException exception) {
            damage.add(exception);
        } catch (EOFException exception) {
            damage.add(new DamagedHistoryException(
                    "the file is truncated, or its process did not close it: file=" + path));
        } catch (IOException exception) {
            damage.add(new DamagedHistoryException("cannot read the history: file=" + path, exception));
        }
    }

    private int readProcessIndex(Path path, FileChannel channel) throws IOException {
        ByteBuffer header = readFully(channel, 0, FileFormat.allocateBuffer(FileFormat.FILE_HEADER_LENGTH));
        if (header.getLong() != FileFormat.MAGIC) {
            throw new DamagedHistoryException("not a history file: file=" + path);
        }
        int version = header.getInt();
        if (version < FileFormat.MIN_VERSION || version > FileFormat.VERSION) {
            throw new DamagedHistoryException("unsupported format: file=" + path + ", expectedVersion="
                    + FileFormat.VERSION + ", actualVersion=" + version);
        }
        int processIndex = header.getInt();
        int processCount = header.getInt();
        if (processIndex == FileFormat.JOURNAL_PROCESS_INDEX && processCount == 0 && !hasJournalCopy) {
            hasJournalCopy = true;
            return processIndex;
        }
        if (processIndex < 0 || processIndex >= processCount || !processIndexes.add(processIndex)) {
            throw new DamagedHistoryException("invalid or repeated processIndex: file=" + path + ", processIndex="
                    + processIndex + ", processCount=" + processCount);
        }
        processCounts.add(processCount);
        return processIndex;
    }

    private void indexBlocks(OpenFile file) throws IOException {
        long size = file.channel().size();
        long position = FileFormat.FILE_HEADER_LENGTH;
        long blockCount = 0;
        ByteBuffer headerBuffer = FileFormat.allocateBuffer(FileFormat.BLOCK_HEADER_LENGTH);
        for (; size - position > FileFormat.TRAILER_LENGTH; blockCount++) {
            readFully(file.channel(), position, headerBuffer.clear());
            int compressedLength = headerBuffer.getInt(FileFormat.COMPRESSED_LENGTH_OFFSET);
            BlockHeader header = FileFormat.decodeBlockHeader(headerBuffer);
            if (compressedLength < 1 || compressedLength > BlockCodec.MAX_COMPRESSED_LENGTH || !header.isValid()) {
                throw new DamagedHistoryException(
                        "corrupt block header: file=" + file.path() + ", position=" + position);
            }
            long endPosition = position + FileFormat.BLOCK_HEADER_LENGTH + compressedLength;
            if (endPosition > size) {
                throw new EOFException();
            }
            blocks.add(new FileBlock(file, header, position, compressedLength));
            position = endPosition;
        }
        ByteBuffer trailer = readFully(file.channel(), position, FileFormat.allocateBuffer(FileFormat.TRAILER_LENGTH));
        if (trailer.getLong() != FileFormat.MAGIC || trailer.getLong() != blockCount) {
            throw new DamagedHistoryException(
                    "the trailer does not match: file=" + file.path() + ", actualBlockCount=" + blockCount);
        }
    }

    private static ByteBuffer readFully(FileChannel channel, long position, ByteBuffer buffer) throws IOException {
        while (buffer.hasRemaining()) {
            if (channel.read(buffer, position + buffer.position()) < 0) {
                throw new EOFException();
            }
        }
        return buffer.flip();
    }

    private record OpenFile(Path path, FileChannel channel, int processIndex) {}

    private record FileBlock(OpenFile file, BlockHeader header, long position, int compressedLength)
            implements StoredBlock {
        @Override
        public int processIndex() {
            return file.processIndex();
        }

        @Override
        public byte[] readRecords(BlockCodec codec) throws DamagedHistoryException {
            int length = FileFormat.BLOCK_HEADER_LENGTH + compressedLength;
            byte[] bytes = codec.getCompressedBuffer(length);
            try {
                ByteBuffer block = readFully(file.channel(), position, FileFormat.wrapBytes(bytes, length));
                if (block.getInt(0) != FileFormat.computeChecksum(block)) {
                    throw new IOException("checksum mismatch");
                }
                return codec.decompressBlock(header, bytes, FileFormat.BLOCK_HEADER_LENGTH, compressedLength);
            } catch (IOException | LZ4Exception | IllegalArgumentException | IndexOutOfBoundsException exception) {
                throw new DamagedHistoryException(
                        "corrupt block: file=" + file.path() + ", position=" + position, exception);
            }
        }
    }
}
