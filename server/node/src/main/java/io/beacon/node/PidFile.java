package io.beacon.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Names the process that runs a member, in the member's data directory. It also holds the process's arguments and the
 * directory's device and inode, so that neither a reused process identifier nor a copied directory names another process.
 */
public final class PidFile {
    private static final String FILE_NAME = ".pid";

    private PidFile() {}

    /** Records the current process, which must hold the directory's lock. */
    public static void writeFile(Path directory) throws IOException {
        Files.writeString(
                directory.resolve(FILE_NAME), describeProcess(ProcessHandle.current(), identifyDirectory(directory)));
    }

    public static Optional<ProcessHandle> findProcess(Path directory) {
        try {
            String content = Files.readString(directory.resolve(FILE_NAME));
            Optional<ProcessHandle> process =
                    ProcessHandle.of(Long.parseLong(content.lines().findFirst().orElse("")));
            // A running node of release 0.2.0 or earlier has recorded the path.
            List<String> directoryIds =
                    List.of(identifyDirectory(directory), directory.toRealPath().toString());
            return process.filter(handle -> directoryIds.stream()
                    .anyMatch(id -> describeProcess(handle, id).equals(content)));
        } catch (IOException | NumberFormatException e) {
            return Optional.empty();
        }
    }

    private static String identifyDirectory(Path directory) throws IOException {
        Object fileKey =
                Files.readAttributes(directory, BasicFileAttributes.class).fileKey();
        return Objects.requireNonNullElse(fileKey, directory.toRealPath()).toString();
    }

    private static String describeProcess(ProcessHandle process, String directoryId) {
        // The executable is left out because its path changes when the JDK is upgraded under a running node.
        String arguments = process.info().commandLine().orElse("").replaceFirst("^.*? -", "-");
        return process.pid() + "\n" + directoryId + "\n" + arguments + "\n";
    }
}
