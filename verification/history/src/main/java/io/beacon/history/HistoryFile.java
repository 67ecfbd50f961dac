package io.beacon.history;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/**
 * The part of a history that one process records. Each writer has a background thread that compresses and appends its
 * blocks. Thread safe.
 */
public final class HistoryFile implements AutoCloseable {
    private final FileChannel channel;
    private final Object appendLock = new Object();
    private final List<HistoryWriter> writers = new ArrayList<>();
    private final List<BackgroundCompressor> compressors = new ArrayList<>();
    private long blockCount;

    private HistoryFile(FileChannel channel) {
        this.channel = channel;
    }

    /** Creates or replaces this process's file. The history is complete only with the files of all processCount processes. */
    public static HistoryFile create(Path directory, int processIndex, int processCount) throws IOException {
        if (processIndex < 0 || processIndex >= processCount) {
            throw new IllegalArgumentException("processIndex must be from 0 to processCount - 1: processIndex="
                    + processIndex + ", processCount=" + processCount);
        }
        return createFile(directory, processIndex, processCount);
    }

    /**
     * Creates the file for the journal's copy of the streams, which marks the recording as one that ended at a timeout. The
     * history is then complete only with a {@link HistoryWriter#recordJournalEnd} for every pair.
     */
    public static HistoryFile createJournalCopy(Path directory) throws IOException {
        return createFile(directory, FileFormat.JOURNAL_PROCESS_INDEX, 0);
    }

    private static HistoryFile createFile(Path directory, int processIndex, int processCount) throws IOException {
        Path path = Files.createDirectories(directory).resolve(FileFormat.getFileName(processIndex));
        byte[] header = new byte[FileFormat.FILE_HEADER_LENGTH];
        FileFormat.wrapBytes(header, header.length)
                .putLong(FileFormat.MAGIC)
                .putInt(FileFormat.VERSION)
                .putInt(processIndex)
                .putInt(processCount);
        Files.write(path, header);
        return new HistoryFile(FileChannel.open(path, StandardOpenOption.APPEND));
    }

    public synchronized HistoryWriter createWriter() {
        if (!channel.isOpen()) {
            throw new IllegalStateException("the history file is closed");
        }
        BackgroundCompressor compressor = new BackgroundCompressor("history-" + writers.size(), this::appendBlock);
        HistoryWriter writer = new HistoryWriter(writers.size(), compressor);
        compressors.add(compressor);
        writers.add(writer);
        return writer;
    }

    /**
     * Stores all buffered records and marks the file as complete. The threads that use the writers must have finished
     * doing so. After a write failure this method throws, and the file fails verification.
     */
    @Override
    public synchronized void close() throws IOException {
        if (!channel.isOpen()) {
            return;
        }
        try (channel) {
            writers.forEach(HistoryWriter::flushBlocks);
            compressors.forEach(BackgroundCompressor::requestStop);
            for (BackgroundCompressor compressor : compressors) {
                compressor.awaitStop();
            }
            writeFully(FileFormat.allocateBuffer(FileFormat.TRAILER_LENGTH)
                    .putLong(FileFormat.MAGIC)
                    .putLong(blockCount)
                    .flip());
        }
    }

    private void appendBlock(ByteBuffer block) throws IOException {
        synchronized (appendLock) {
            writeFully(block);
            blockCount++;
        }
    }

    private void writeFully(ByteBuffer buffer) throws IOException {
        while (buffer.hasRemaining()) {
            channel.write(buffer);
        }
    }
}
