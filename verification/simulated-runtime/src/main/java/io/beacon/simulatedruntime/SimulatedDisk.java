package io.beacon.simulatedruntime;

import io.beacon.runtime.disk.Disk;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A host's file system and its faults. Processes use it through their environment's {@link Disk}. */
public final class SimulatedDisk {
    /** A copy of all files. */
    public static final class Image {
        private final Map<String, SimulatedFile> files;

        private Image(Map<String, SimulatedFile> files) {
            this.files = files;
        }
    }

    /** A create has only addedPath, a delete only removedPath, and a rename both. */
    private record DirectoryOperation(
            @Nullable String removedPath, @Nullable String addedPath, SimulatedFile file) {
        void applyTo(Map<String, SimulatedFile> directory) {
            if (removedPath != null) {
                directory.remove(removedPath);
            }
            if (addedPath != null) {
                directory.put(addedPath, file);
            }
        }

        boolean isInDirectory(String directory) {
            return (removedPath != null && getParent(removedPath).equals(directory))
                    || (addedPath != null && getParent(addedPath).equals(directory));
        }
    }

    private final SplittableRandom random;
    private final List<DirectoryOperation> unsyncedOperations = new ArrayList<>();
    private final List<SimulatedFile> brokenFiles = new ArrayList<>();
    private final List<Runnable> hungCompletions = new ArrayList<>();
    private Map<String, SimulatedFile> files = new TreeMap<>();
    private Map<String, SimulatedFile> durableFiles = new TreeMap<>();
    private long capacityBytes = 1L << 40;
    private long minSyncNanos = 100_000;
    private long maxSyncNanos = 600_000;
    private long totalSyncNanos;
    private boolean failNextSync;
    private boolean hung;
    private @Nullable Runnable pendingFault;
    private @Nullable Consumer<byte[]> syncObserver;
    private int remainingOperationCount;

    SimulatedDisk(SplittableRandom random) {
        this.random = random;
    }

    /** Returns access for a test, which belongs to no process. */
    public Disk openDisk() {
        return new ProcessDisk(null, this);
    }

    /** Returns the sorted paths of all files. */
    public List<String> listPaths() {
        return List.copyOf(files.keySet());
    }

    public Image copyImage() {
        return new Image(copyFiles(files));
    }

    /** Replaces all files. Kill the host's processes first. */
    public void restoreImage(Image image) {
        files = copyFiles(image.files);
        durableFiles = new TreeMap<>(files);
        unsyncedOperations.clear();
    }

    /** Removes all files. Kill the host's processes first. */
    public void wipe() {
        restoreImage(new Image(new TreeMap<>()));
    }

    /** Inverts a random bit of one byte, in the page cache and on the medium. */
    public void flipBit(String path, long position) {
        SimulatedFile file = files.get(path);
        if (file == null || position >= file.getSize()) {
            throw new IllegalArgumentException("no such byte: path=" + path + ", position=" + position);
        }
        file.flipBit(position, random.nextInt(Byte.SIZE));
    }

    /** Inverts a random bit of a random file whose path starts with pathPrefix. Returns false if all are empty. */
    public boolean flipRandomBit(String pathPrefix) {
        List<SimulatedFile> candidates = files.entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(pathPrefix))
                .map(Map.Entry::getValue)
                .filter(file -> file.getSize() > 0)
                .toList();
        if (!candidates.isEmpty()) {
            SimulatedFile file = candidates.get(random.nextInt(candidates.size()));
            file.flipBit(random.nextLong(file.getSize()), random.nextInt(Byte.SIZE));
        }
        return !candidates.isEmpty();
    }

    /** Makes every read and write of one file throw, also after a rename. A file that replaces it works. */
    public void breakFile(String path) {
        brokenFiles.add(openFile(path));
    }

    boolean isBroken(SimulatedFile file) {
        return brokenFiles.contains(file);
    }

    /** Makes the next file sync throw. Its data stays readable but is lost at a power loss, even after a retry. */
    public void failNextSync() {
        failNextSync = true;
    }

    /** Cancels a sync error, kill or power loss that waits for a later disk operation. */
    public void cancelPendingFaults() {
        failNextSync = false;
        pendingFault = null;
    }

    /** A write that would make the files exceed this size throws. {@link #getUsedBytes} makes the disk full. */
    public void setCapacityBytes(long bytes) {
        capacityBytes = bytes;
    }

    public long getUsedBytes() {
        return files.values().stream().mapToLong(SimulatedFile::getSize).sum();
    }

    /** Sets how long each sync delays a worker. The default is 0.1 to 0.6 ms. */
    public void setSyncLatencyNanos(long minNanos, long maxNanos) {
        minSyncNanos = minNanos;
        maxSyncNanos = maxNanos;
    }

    /** While the disk hangs, no worker's task that syncs completes. */
    public void setHung(boolean hung) {
        this.hung = hung;
        if (!hung) {
            hungCompletions.forEach(Runnable::run);
            hungCompletions.clear();
        }
    }

    void runWhenNotHung(Runnable completion) {
        if (hung) {
            hungCompletions.add(completion);
        } else {
            completion.run();
        }
    }

    /** The observer receives, at each successful file sync, the bytes from the first to the last sector it writes. */
    public void setSyncObserver(Consumer<byte[]> observer) {
        syncObserver = observer;
    }

    long getFreeBytes() {
        return Math.max(0, capacityBytes - getUsedBytes());
    }

    long getTotalSyncNanos() {
        return totalSyncNanos;
    }

    void runBeforeOperation(int skippedOperationCount, Runnable fault) {
        pendingFault = fault;
        remainingOperationCount = skippedOperationCount;
    }

    void countOperation() {
        Runnable fault = pendingFault;
        if (fault != null && remainingOperationCount-- == 0) {
            pendingFault = null;
            fault.run();
        }
    }

    SimulatedFile openFile(String path) {
        SimulatedFile file = files.get(path);
        if (file == null) {
            file = new SimulatedFile();
            applyOperation(new DirectoryOperation(null, path, file));
        }
        return file;
    }

    List<String> listFiles(String directory) {
        return files.keySet().stream()
                .filter(path -> getParent(path).equals(directory))
                .map(path -> path.substring(path.lastIndexOf('/') + 1))
                .toList();
    }

    void renameFile(String sourcePath, String targetPath) throws IOException {
        SimulatedFile file = files.get(sourcePath);
        if (file == null) {
            throw new NoSuchFileException(sourcePath);
        }
        applyOperation(new DirectoryOperation(sourcePath, targetPath, file));
    }

    void deleteFile(String path) {
        SimulatedFile file = files.get(path);
        if (file != null) {
            applyOperation(new DirectoryOperation(path, null, file));
        }
    }

    void syncDirectory(String directory) {
        addSyncLatency();
        for (DirectoryOperation operation : unsyncedOperations) {
            if (operation.isInDirectory(directory)) {
                operation.applyTo(durableFiles);
            }
        }
        unsyncedOperations.removeIf(operation -> operation.isInDirectory(directory));
    }

    void syncFile(SimulatedFile file) throws IOException {
        addSyncLatency();
        if (failNextSync) {
            failNextSync = false;
            file.discardDirtyFlags();
            throw new IOException("Input/output error");
        }
        if (syncObserver != null) {
            syncObserver.accept(file.copyDirtyRange());
        }
        file.sync();
    }

    void loseUnsyncedData() {
        pendingFault = null;
        // Losing everything, and losing nothing, each have a probability of a quarter.
        double survivalProbability = random.nextDouble(-0.5, 1.5);
        for (DirectoryOperation operation : unsyncedOperations) {
            if (random.nextDouble() < survivalProbability) {
                operation.applyTo(durableFiles);
            }
        }
        unsyncedOperations.clear();
        durableFiles.values().forEach(file -> file.loseUnsyncedData(random, survivalProbability));
        files = new TreeMap<>(durableFiles);
    }

    private void applyOperation(DirectoryOperation operation) {
        operation.applyTo(files);
        unsyncedOperations.add(operation);
    }

    private void addSyncLatency() {
        totalSyncNanos += random.nextLong(minSyncNanos, maxSyncNanos + 1);
    }

    private static Map<String, SimulatedFile> copyFiles(Map<String, SimulatedFile> source) {
        Map<String, SimulatedFile> copy = new TreeMap<>(source);
        copy.replaceAll((path, file) -> file.createCopy());
        return copy;
    }

    private static String getParent(String path) {
        return path.substring(0, Math.max(0, path.lastIndexOf('/')));
    }
}
