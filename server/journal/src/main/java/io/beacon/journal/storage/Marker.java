package io.beacon.journal.storage;

import java.io.IOException;
import java.util.List;
import java.util.Locale;

/** A number that is stored in the name of an empty file, so that one rename changes it. Blocking. */
public enum Marker {
    /** The lowest archive file that the current pass of the scrub has verified. */
    SCRUBBED_ID(JournalFiles.WAL_DIRECTORY, ".scrubbed"),
    /** The archive files up to this one name their cluster, or have been compared with the peers. */
    COMPARED_ID(JournalFiles.WAL_DIRECTORY, ".compared"),
    /** In a backup: the last file that is durable and verified. */
    COPIED_ID(JournalFiles.ARCHIVE_DIRECTORY, ".copied"),
    /** In a backup: the last file that the audit has read, if a run has ended before it had read all. */
    AUDITED_ID(JournalFiles.ARCHIVE_DIRECTORY, ".audited"),
    OFFLOADED_ID(JournalFiles.ARCHIVE_DIRECTORY, ".offloaded"),
    /** How many archive files are not offloaded. It is absent while the offload directory is not mounted. */
    KEPT_FILE_COUNT(JournalFiles.OFFLOAD_DIRECTORY, ".keep");

    private final String directory;
    private final String suffix;

    Marker(String directory, String suffix) {
        this.directory = directory;
        this.suffix = suffix;
    }

    public String getSuffix() {
        return suffix;
    }

    /** Returns 0 if the file does not exist. */
    public long readValue(JournalFiles files) throws IOException {
        return files.listIds(directory, suffix).stream().reduce(0L, Math::max);
    }

    /** Does not sync the directory. */
    public void writeValue(JournalFiles files, long value) throws IOException {
        List<Long> previousValues = files.listIds(directory, suffix);
        if (previousValues.isEmpty()) {
            files.disk().openFile(formatPath(value)).close();
        }
        for (long previous : previousValues) {
            if (previous != value) {
                files.disk().renameFile(formatPath(previous), formatPath(value));
            }
        }
    }

    public String formatPath(long value) {
        return String.format(Locale.ROOT, "%s/%012d%s", directory, value, suffix);
    }
}
