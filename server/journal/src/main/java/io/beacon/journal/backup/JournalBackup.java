package io.beacon.journal.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterMarkers;
import io.beacon.cluster.Feature;
import io.beacon.cluster.Json;
import io.beacon.cluster.Member;
import io.beacon.journal.archive.ArchiveDirectories;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.replay.LogReader;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.disk.FileDisk;
import io.beacon.runtime.security.ClusterIdentity;
import io.beacon.snapshot.CheckpointFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A backup directory: for each journal group, the archive files of one replica and the checkpoints, in a subdirectory with that replica's name.
 * A later backup adds the new ones, or copies another replica if that one cannot serve. An interrupted backup leaves the previous
 * one usable. Blocking.
 */
public final class JournalBackup {
    /**
     * The files up to lastFileId hold every entry that was committed before startTime.
     *
     * @param lastFileSha256 null in version 1, which has no checkpoints
     */
    public record Manifest(
            int formatVersion,
            String member,
            long lastFileId,
            String startTime,
            @Nullable String lastFileSha256,
            int checkpointedPairCount) {}

    /** Decodes the catalog from the backup of group 0 that manifest describes. */
    public interface CatalogReader {
        Catalog readCatalog(Manifest manifest) throws IOException;
    }

    private static final Logger LOG = LoggerFactory.getLogger(JournalBackup.class);
    private static final int FORMAT_VERSION = 2;
    private static final String MANIFEST_NAME = "backup.json";
    private static final String PENDING_MANIFEST_NAME = "backup.json.pending";

    private final Path directory;
    private final long maxAuditBytes;

    public JournalBackup(Path directory) {
        this(directory, Long.MAX_VALUE);
    }

    /** An update reads about maxAuditBytes of each group's earlier files again. In version 1, it reads all of them. */
    public JournalBackup(Path directory, long maxAuditBytes) {
        this.maxAuditBytes = maxAuditBytes;
        this.directory = directory;
    }

    /** Returns one replica of each group that the directory has a complete backup of. */
    public List<String> listMemberNames() throws IOException {
        return ArchiveDirectories.listEntries(directory).stream()
                .filter(entry -> Files.exists(entry.resolve(MANIFEST_NAME)))
                .map(entry -> entry.getFileName().toString())
                .toList();
    }

    /**
     * Returns each group's new manifest, but omits an unavailable group that has no logs. Fails without a change if
     * another backup to the directory is running.
     */
    @SuppressWarnings("try") // The FileDisk only holds the lock.
    public List<Manifest> updateBackup(NettyEnvironment environment, Catalog catalog, CatalogReader catalogReader)
            throws IOException {
        try (FileDisk unused = FileDisk.open(directory)) {
            return copyAllGroups(BlockingClient.createFor(environment), catalog, catalogReader);
        } catch (FileDisk.DirectoryLockedException e) {
            throw new IOException(
                    "another journal backup is writing to the directory; repeat the command after it has ended: directory="
                            + directory,
                    e);
        }
    }

    /**
     * The catalog and the session registry of group 0 must cover the entries of the other groups, so its files are
     * copied last, and its manifest is replaced first.
     */
    private List<Manifest> copyAllGroups(BlockingClient client, Catalog catalog, CatalogReader catalogReader)
            throws IOException {
        var unused = verifyClusterId(catalog.clusterId());
        // JournalRestore compares the groups' values, and the wall clock can step backward between two groups.
        String startTime = Instant.now().toString();
        List<Manifest> manifests = new ArrayList<>();
        Map<Integer, IOException> failuresByOmittedGroup = new TreeMap<>();
        for (int group = catalog.getJournalGroupCount() - 1; group >= 0; group--) {
            try {
                manifests.add(0, copyGroup(client, catalog, group, startTime));
            } catch (BackupSource.SourceException e) {
                IOException failure = new IOException("cannot back up the journal: " + e.getMessage(), e);
                if (group == 0 || catalog.hasLogs(group)) {
                    throw failure;
                }
                failuresByOmittedGroup.put(group, failure);
            }
        }
        // A group or a pair may have been added since catalog was read.
        Catalog copied = catalogReader.readCatalog(manifests.get(0));
        for (int group = catalog.getJournalGroupCount(); group < copied.getJournalGroupCount(); group++) {
            if (copied.hasLogs(group)) {
                throw new IOException(
                        "a journal group was added during the backup; repeat the command: group=" + group);
            }
        }
        for (Map.Entry<Integer, IOException> omitted : failuresByOmittedGroup.entrySet()) {
            if (copied.hasLogs(omitted.getKey())) {
                throw omitted.getValue();
            }
            LOG.warn("the backup omits an unavailable journal group that has no pair: group={}", omitted.getKey());
        }
        for (Manifest manifest : manifests) {
            Path groupDirectory = directory.resolve(manifest.member());
            Files.move(
                    groupDirectory.resolve(PENDING_MANIFEST_NAME),
                    groupDirectory.resolve(MANIFEST_NAME),
                    StandardCopyOption.ATOMIC_MOVE);
            FileDisk.forceDirectory(groupDirectory);
            deleteReplacedManifests(catalog, manifest);
        }
        deleteUnusedManifests(catalog, copied, failuresByOmittedGroup.keySet());
        return manifests;
    }

    /** The files of an earlier source stay, so that a later change back to it copies only the new ones. */
    private void deleteReplacedManifests(Catalog catalog, Manifest manifest) throws IOException {
        for (int group = 0; group < catalog.getJournalGroupCount(); group++) {
            List<Member> members = new ArrayList<>(catalog.getJournalGroup(group));
            if (members.removeIf(member -> member.getName().equals(manifest.member()))) {
                deleteManifests(members);
            }
        }
    }

    /** A removed or omitted group has no logs. A restore would otherwise require its replicas and its unverified files. */
    private void deleteUnusedManifests(Catalog catalog, Catalog copied, Set<Integer> omittedGroups) throws IOException {
        List<Member> members = new ArrayList<>(copied.memberChanges().removed());
        members.removeIf(member -> member.index() / Catalog.JOURNAL_GROUP_SIZE < copied.getJournalGroupCount());
        omittedGroups.forEach(group -> members.addAll(catalog.getJournalGroup(group)));
        deleteManifests(members);
    }

    private void deleteManifests(List<Member> members) throws IOException {
        for (Member member : members) {
            if (Files.deleteIfExists(directory.resolve(member.getName()).resolve(MANIFEST_NAME))) {
                FileDisk.forceDirectory(directory.resolve(member.getName()));
            }
        }
    }

    /** Passes every entry of a log of group in the files of manifest to listener, in order. */
    public void readLog(List<Member> group, Manifest manifest, int logId, LogReader.Listener listener)
            throws IOException {
        openCopy(group, manifest).readLog(logId, listener);
    }

    GroupCopy openCopy(List<Member> group, Manifest manifest) throws IOException {
        Member origin = group.stream()
                .filter(member -> member.getName().equals(manifest.member()))
                .findAny()
                .orElseThrow();
        JournalFiles files = new JournalFiles(new ReadOnlyDisk(directory.resolve(origin.getName())), origin.index());
        GroupCopy copy = new GroupCopy(files, manifest.lastFileId());
        // An interrupted mirror can have the manifest of one backup, and the files of an older one from the same
        // member.
        String expectedDigest = manifest.lastFileSha256();
        if (expectedDigest != null
                && !expectedDigest.equals(computeSha256(files.readWholeArchive(manifest.lastFileId())))) {
            throw new JournalFiles.DamageException(
                    manifest.lastFileId(),
                    "it is damaged, or not the file that " + MANIFEST_NAME + " describes: member=" + manifest.member());
        }
        return copy;
    }

    CheckpointFiles openCheckpoints(Manifest manifest) {
        return new CheckpointFiles(new ReadOnlyDisk(directory.resolve(manifest.member())));
    }

    /** Applies {@link ClusterMarkers#verifyMarker} to the backups of all groups. */
    public String verifyClusterId(String expectedId) throws IOException {
        String clusterId = expectedId;
        for (String name : listMemberNames()) {
            clusterId = ClusterMarkers.verifyMarker(directory.resolve(name), clusterId);
        }
        return clusterId;
    }

    public boolean hasManifest(List<Member> group) {
        return group.stream().anyMatch(member -> hasFile(member, MANIFEST_NAME));
    }

    /**
     * Returns the newest backup of group. A mirror that deletes no file can have one from each replica. Their entries decide, because
     * the wall clock can step backward.
     *
     * @throws IllegalArgumentException if the directory has no complete backup of group, or none that holds the entries of the others
     */
    public Manifest readManifest(List<Member> group) throws IOException {
        List<Manifest> manifests = listManifests(group);
        if (manifests.isEmpty()) {
            throw new IllegalArgumentException("the directory has no complete backup of the group of "
                    + group.get(0).getName() + "; add that group's subdirectory, or use another backup: directory="
                    + directory);
        }
        StringJoiner problems = new StringJoiner("; ");
        for (Manifest manifest : manifests) {
            String problem = findMissingEntry(group, manifest, manifests);
            if (problem == null) {
                return manifest;
            }
            problems.add(manifest.member() + " of " + manifest.startTime() + " " + problem);
        }
        throw new IllegalArgumentException("the directory has several backups of one group, and none includes the"
                + " others; move the subdirectories away that must not be restored: directory=" + directory + "; "
                + problems);
    }

    /** Returns why the files of manifest cannot replace those of the other replicas in manifests, or null. */
    private @Nullable String findMissingEntry(List<Member> group, Manifest manifest, List<Manifest> manifests)
            throws IOException {
        for (Manifest other : manifests) {
            try {
                String problem = other.member().equals(manifest.member())
                        ? null
                        : openCopy(group, manifest).findMissingEntry(openCopy(group, other));
                if (problem != null) {
                    return "cannot replace " + other.member() + ", because " + problem;
                }
            } catch (JournalFiles.DamageException e) {
                return "cannot be compared with " + other.member() + ": " + e.getMessage();
            }
        }
        return null;
    }

    /** Returns the latest startTime first. */
    private List<Manifest> listManifests(List<Member> group) throws IOException {
        List<Manifest> manifests = new ArrayList<>();
        for (Member member : group) {
            if (hasFile(member, MANIFEST_NAME)) {
                manifests.add(parseManifest(member));
            }
        }
        manifests.sort(
                Comparator.comparing(manifest -> Instant.parse(manifest.startTime()), Comparator.reverseOrder()));
        return manifests;
    }

    private Manifest parseManifest(Member origin) throws IOException {
        Path path = directory.resolve(origin.getName()).resolve(MANIFEST_NAME);
        Manifest manifest = Json.parseJson(Files.readString(path), Manifest.class);
        if (manifest.formatVersion() < 1
                || manifest.formatVersion() > FORMAT_VERSION
                || manifest.lastFileId() < 1
                || !origin.getName().equals(manifest.member())) {
            throw new IOException(path + " has formatVersion=" + manifest.formatVersion() + ", member="
                    + manifest.member() + ", lastFileId=" + manifest.lastFileId() + "; expected formatVersion="
                    + FORMAT_VERSION + " or lower, member=" + origin.getName() + " and at least one file");
        }
        return manifest;
    }

    String readClusterId(Manifest manifest) throws IOException {
        return ClusterMarkers.verifyMarker(directory.resolve(manifest.member()), ClusterIdentity.NONE);
    }

    byte[] readArchiveFile(Manifest manifest, long fileId) throws IOException {
        Path path = directory.resolve(manifest.member()).resolve(JournalFiles.getArchivePath(fileId));
        if (!Files.exists(path)) {
            throw new JournalFiles.DamageException(fileId, "missing from the backup");
        }
        return Files.readAllBytes(path);
    }

    /** Copies from the replica of the previous backup, or else from the first other replica that is complete. */
    private Manifest copyGroup(BlockingClient client, Catalog catalog, int groupIndex, String startTime)
            throws IOException {
        boolean writesVersion2 = catalog.isEnabled(Feature.CHECKPOINT_COPIES);
        GroupBackup backup =
                new GroupBackup(client, catalog, groupIndex, writesVersion2 ? maxAuditBytes : Long.MAX_VALUE);
        List<Member> group = catalog.getJournalGroup(groupIndex);
        List<Manifest> previous = listManifests(group);
        List<Member> sources = new ArrayList<>(group);
        // An interrupted copy continues from the same replica if it can.
        sources.sort(Comparator.comparing((Member member) -> !backup.isVoter(member))
                .thenComparing(member -> !hasFile(member, MANIFEST_NAME))
                .thenComparing(member -> !hasFile(member, JournalFiles.ARCHIVE_DIRECTORY)));
        StringJoiner refusals = new StringJoiner("; ");
        for (Member member : sources) {
            boolean superseded = !previous.isEmpty() && !hasFile(member, MANIFEST_NAME);
            if (superseded) {
                requireSameHistory(group, previous.get(0), backup.getHistoryGeneration());
                LOG.warn(
                        "the previous backup's source cannot continue it, so another replica is copied: previousSource={}, source={}",
                        previous.get(0).member(),
                        member.getName());
            }
            Path memberDirectory = directory.resolve(member.getName());
            var unused = ClusterMarkers.verifyMarker(memberDirectory, catalog.clusterId());
            try (FileDisk disk = FileDisk.open(memberDirectory)) {
                JournalFiles files = new JournalFiles(disk, member.index());
                CheckpointBackup checkpoints = writesVersion2 ? new CheckpointBackup(client, disk) : null;
                if (checkpoints != null) {
                    checkpoints.downloadCheckpoints(group);
                }
                long lastFileId = superseded ? backup.copyOrReplace(member, files) : backup.copyFrom(member, files);
                Manifest manifest = checkpoints == null
                        ? new Manifest(1, member.getName(), lastFileId, startTime, null, 0)
                        : new Manifest(
                                FORMAT_VERSION,
                                member.getName(),
                                lastFileId,
                                startTime,
                                computeSha256(files.readWholeArchive(lastFileId)),
                                checkpoints.publishCheckpoints(new GroupCopy(files, lastFileId)));
                String problem = findMissingEntry(group, manifest, previous);
                if (problem != null) {
                    throw new IOException("the new copy of " + member.getName() + " " + problem
                            + "; use a new directory: directory=" + directory);
                }
                files.writeFile(PENDING_MANIFEST_NAME, UTF_8.encode(Json.formatJson(manifest)));
                ClusterMarkers.writeMarker(disk, ".", catalog.clusterId());
                return manifest;
            } catch (BackupSource.SourceException e) {
                refusals.add(member.getName() + ": " + e.getMessage());
            } catch (JournalFiles.DamageException e) {
                throw new IOException("cannot back up " + member.getName() + ": " + e.getMessage(), e);
            }
        }
        throw new BackupSource.SourceException(refusals.toString());
    }

    private static String computeSha256(ByteBuffer content) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update(content);
            return HexFormat.of().formatHex(digest.digest());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK provides algorithm=SHA-256", e);
        }
    }

    /** Avoids a whole copy that could not replace previous. */
    private void requireSameHistory(List<Member> group, Manifest previous, long historyGeneration) throws IOException {
        try {
            long previousGeneration = openCopy(group, previous).getHistoryGeneration();
            if (previousGeneration != historyGeneration) {
                throw new IOException("the backup of " + previous.member()
                        + " is from before a restore or an accepted loss; use a new directory: historyGeneration="
                        + previousGeneration + ", expectedGeneration=" + historyGeneration);
            }
        } catch (JournalFiles.DamageException e) {
            throw new IOException(
                    "the backup of " + previous.member() + " is damaged; use a new directory: " + e.getMessage(), e);
        }
    }

    private boolean hasFile(Member member, String name) {
        return Files.exists(directory.resolve(member.getName()).resolve(name));
    }
}
