package io.beacon.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Names the process that runs a member, in the member's data directory. It also holds the process's arguments and the
 * directory, so that neither a reused process identifier nor a copied directory names another process.
 */
public final class PidFile {
    private static final String FILE_NAME = ".pid";

    private PidFile() {}

    /** Records the current process, which must hold the directory's lock. */
    public static void writeFile(Path directory) throws IOException {
        Files.writeString(directory.resolve(FILE_NAME), describeProcess(ProcessHandle.current(), directory));
    }

    public static Optional<ProcessHandle> findProcess(Path directory) {
        try {
            String content = Files.readString(directory.resolve(FILE_NAME));
            Optional<ProcessHandle> process =
                    ProcessHandle.of(Long.parseLong(content.lines().findFirst().orElse("")));
            return process.isPresent()
                            && describeProcess(process.get(), directory).equals(content)
                    ? process
                    : Optional.empty();
        } catch (IOException | NumberFormatException e) {
            return Optional.empty();
        }
    }

    private static String describeProcess(ProcessHandle process, Path directory) throws IOException {
        // The executable is left out because its path changes when the JDK is upgraded under a running node.
        String arguments = process.info().commandLine().orElse("").replaceFirst("^.*? -", "-");
        return process.pid() + "\n" + directory.toRealPath() + "\n" + arguments + "\n";
    }
}
