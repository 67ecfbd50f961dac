package io.beacon.journal;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.cluster.Json;
import io.beacon.cluster.Member;
import io.beacon.runtime.DiskFile;
import io.beacon.runtime.FileDisk;
import io.beacon.runtime.NettyEnvironment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import org.agrona.IoUtil;

/**
 * The backup of one journal group: the archive files of one replica, in a subdirectory with that replica's name. A later
 * backup adds only the new files, and an interrupted one leaves the previous one usable. Blocking.
 */
public final class JournalBackup {
    /** The files up to lastFileId hold every entry that was committed before startTime. */
    public record Manifest(int formatVersion, String member, long lastFileId, String startTime) {}

    private static final int FORMAT_VERSION = 1;
    private static final String MANIFEST_NAME = "backup.json";
    private static final String JOURNAL_DIRECTORY = "journal";

    private final Path directory;
    private final List<Member> group;

    public JournalBackup(Path directory, List<Member> group) {
        this.directory = directory;
        this.group = group;
    }

    /** Returns one replica of each group that directory has a complete backup of. */
    public static List<String> listMemberNames(Path directory) throws IOException {
        return ArchiveDirectories.listEntries(directory).stream()
                .filter(entry -> Files.exists(entry.resolve(MANIFEST_NAME)))
                .map(entry -> entry.getFileName().toString())
                .toList();
    }

    /** Copies from the replica of the previous backup, or without one from the first replica that is complete. */
    public Manifest updateBackup(NettyEnvironment environment) throws IOException {
        String startTime = Instant.now().toString();
        List<Member> previousSources = findMembersWithFile(JOURNAL_DIRECTORY);
        StringJoiner refusals = new StringJoiner("; ");
        for (Member member : previousSources.isEmpty() ? group : previousSources) {
            BackupSource source = new BackupSource(environment, member);
            Manifest manifest;
            try {
                manifest = new Manifest(FORMAT_VERSION, member.getName(), source.startBackup(), startTime);
            } catch (IOException e) {
                refusals.add(member.getName() + ": " + e.getMessage());
                continue;
            }
            try (FileDisk disk = FileDisk.open(directory.resolve(member.getName()))) {
                copyNewFiles(source, new JournalFiles(disk, member.index()), manifest);
            }
            return manifest;
        }
        throw new IOException("cannot back up the journal: " + refusals
                + (previousSources.isEmpty() ? "" : "; only a new directory can use another replica"));
    }

    /** Gives a stopped replica without a journal the state of the backup. Its journal appears only when it is complete. */
    public Manifest restoreReplica(Member replica, Path dataDirectory) throws IOException {
        Member origin = findMembersWithFile(MANIFEST_NAME).stream()
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("the directory has no complete backup of the group of "
                        + replica.getName() + ": directory=" + directory));
        Manifest manifest = readManifest(directory.resolve(origin.getName()).resolve(MANIFEST_NAME));
        Path journal = dataDirectory.resolve(JOURNAL_DIRECTORY);
        Path staging = dataDirectory.resolve("restore.tmp");
        try (FileDisk target = FileDisk.open(dataDirectory)) {
            if (Files.exists(journal)) {
                throw new IllegalArgumentException(
                        "the replica already has a journal; move its data directory away first: directory="
                                + dataDirectory);
            }
            IoUtil.delete(staging.toFile(), false);
            try (FileDisk disk = FileDisk.open(staging)) {
                restoreFiles(origin, manifest.lastFileId(), new JournalFiles(disk, replica.index()));
            }
            Files.move(staging.resolve(JOURNAL_DIRECTORY), journal, StandardCopyOption.ATOMIC_MOVE);
            IoUtil.delete(staging.toFile(), false);
            target.syncDirectory("");
        }
        return manifest;
    }

    private List<Member> findMembersWithFile(String name) {
        return group.stream()
                .filter(member ->
                        Files.exists(directory.resolve(member.getName()).resolve(name)))
                .toList();
    }

    private static Manifest readManifest(Path path) throws IOException {
        Manifest manifest = Json.parseJson(Files.readString(path), Manifest.class);
        if (manifest.formatVersion() != FORMAT_VERSION || manifest.lastFileId() < 1) {
            throw new IOException(path + " has formatVersion=" + manifest.formatVersion() + ", lastFileId="
                    + manifest.lastFileId() + "; expected formatVersion=" + FORMAT_VERSION + " and at least one file");
        }
        return manifest;
    }

    private static void copyNewFiles(BackupSource source, JournalFiles files, Manifest manifest) throws IOException {
        long newestId = Marker.COPIED_ID.readValue(files);
        requireAllFiles(files, newestId);
        if (newestId > 0 && !isSameFile(source, files, newestId)) {
            throw new IOException("the backup does not match the files of " + manifest.member()
                    + ", which may have been replaced or restored; use a new directory: fileId=" + newestId);
        }
        for (long fileId = newestId + 1; fileId <= manifest.lastFileId(); fileId++) {
            writeArchive(files, fileId, source.readFile(fileId));
            Marker.COPIED_ID.writeValue(files, fileId);
        }
        files.syncDirectory(JournalFiles.ARCHIVE_DIRECTORY);
        writeFile(files, MANIFEST_NAME, UTF_8.encode(Json.formatJson(manifest)));
        files.syncDirectory("");
    }

    private static void requireAllFiles(JournalFiles files, long lastFileId) throws IOException {
        Set<Long> ids = Set.of();
        for (long fileId = 1; fileId <= lastFileId; fileId++) {
            ids = ids.contains(fileId) ? ids : Set.copyOf(files.listArchiveIds(fileId));
            if (!ids.contains(fileId)) {
                throw new JournalFiles.DamageException(fileId, "missing from the backup; use a new directory");
            }
        }
    }

    private static boolean isSameFile(BackupSource source, JournalFiles files, long fileId) throws IOException {
        ByteBuffer copy =
                files.readArchive(fileId, file -> JournalFiles.readBytes(file, 0, Math.toIntExact(file.getSize())));
        try {
            return source.readFile(fileId).equals(copy);
        } catch (JournalFiles.DamageException e) {
            return false;
        }
    }

    /** A replica without any segment would consider its disk lost, so it gets an empty one. */
    private void restoreFiles(Member origin, long lastFileId, JournalFiles files) throws IOException {
        for (long fileId = 1; fileId <= lastFileId; fileId++) {
            Path path = directory.resolve(origin.getName()).resolve(JournalFiles.getArchivePath(fileId));
            if (!Files.exists(path)) {
                throw new JournalFiles.DamageException(fileId, "missing from the backup");
            }
            writeArchive(
                    files,
                    fileId,
                    ArchiveIndex.replaceMemberIndex(Files.readAllBytes(path), fileId, files.memberIndex()));
        }
        long segmentId = lastFileId + 1;
        writeFile(
                files,
                JournalFiles.getSegmentPath(segmentId),
                SegmentFormat.encodeHeader(files.memberIndex(), segmentId, 1));
        files.syncDirectory(JournalFiles.WAL_DIRECTORY);
    }

    private static void writeArchive(JournalFiles files, long fileId, ByteBuffer content) throws IOException {
        writeFile(files, files.locateArchive(fileId), content);
        files.syncDirectory(files.locateDirectory(fileId));
        new ArchiveReader(files).verifyFile(fileId);
    }

    private static void writeFile(JournalFiles files, String path, ByteBuffer content) throws IOException {
        try (DiskFile file = files.disk().openFile(path + ".tmp")) {
            file.truncate(0);
            file.write(content, 0);
            file.sync();
        }
        files.disk().renameFile(path + ".tmp", path);
    }
}
