package io.beacon.node;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.ClusterIdFile;
import io.beacon.cluster.ClusterIds;
import io.beacon.cluster.ClusterMarkers;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.disk.FileDisk;
import io.beacon.runtime.security.ClusterIdentity;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which cluster the members on this machine belong to, before they start. See docs/cluster-identity.md. */
public final class MachineIdentity {
    static final String LOCK_FILE_NAME = ".cluster-id.lock";

    private static final Logger LOG = LoggerFactory.getLogger(MachineIdentity.class);

    private interface LockedAction {
        String selectClusterId() throws IOException;
    }

    private final ClusterFile file;
    private final ClusterIdFile idFile;

    public MachineIdentity(ClusterFile file) {
        this.file = file;
        idFile = new ClusterIdFile(file.getDataDirectory());
    }

    /** Returns the clusterId that the cluster file, the data directory or the members' data names, or NONE. It writes nothing. */
    public String findClusterId() throws IOException {
        String clusterId = file.findAssignedClusterId();
        return isKnown(clusterId) ? clusterId : readDataClusterId();
    }

    /**
     * Returns the clusterId of a starting member, whose data it verifies and marks. disk has its root at the member's directory.
     * A ZooKeeper member has no links, and release 0.3.0 did not mark its data, so it does not decide the machine's cluster.
     */
    String openMember(Member member, Disk disk) throws IOException {
        MemberDirectory directory = new MemberDirectory(file.getDataDirectory(member));
        String clusterId = file.findAssignedClusterId();
        if (!isKnown(clusterId) && member.role() != Role.ZOOKEEPER) {
            clusterId = assignClusterId(() -> {
                directory.requireCluster(ClusterIdentity.NONE);
                return findOrCreateClusterId(member);
            });
        }
        directory.requireCluster(clusterId);
        directory.writeMarkers(disk, clusterId);
        return clusterId;
    }

    /**
     * Prepares the machine for `cluster start`, and throws IllegalStateException if one of members would refuse its data. A start of
     * all members without any data creates a cluster. A start of some on a new machine adds them to the cluster that has a leader
     * at the addresses of the cluster file, if there is one.
     */
    public void prepareStart(List<Member> members) throws IOException {
        var unused = assignClusterId(() -> {
            boolean createsCluster = !isKnown(file.getConfiguredClusterId())
                    && members.containsAll(file.getCatalog().members())
                    && !hasMemberData();
            String clusterId = createsCluster ? ClusterIds.createRandomId() : findClusterId();
            clusterId = isKnown(clusterId) ? clusterId : joinOrCreateCluster(file::createClusterId);
            for (Member member : members) {
                new MemberDirectory(file.getDataDirectory(member)).requireCluster(clusterId);
            }
            if (createsCluster) {
                // With this marker, a concurrent start does not create a second cluster.
                idFile.writeClusterId(clusterId);
                try (FileDisk disk = FileDisk.open(file.getDataDirectory(members.get(0)))) {
                    ClusterMarkers.writeMarker(disk, ".", clusterId);
                }
            }
            return clusterId;
        });
    }

    /** Assigns the machine to clusterId, for a command that is about to write members' data of that cluster. */
    public void assignTo(String clusterId) throws IOException {
        var unused = assignClusterId(() -> clusterId);
    }

    /** Returns whether the data directory has anything but the secret files, as it does once a member or a restore has run. */
    public boolean hasBeenUsed() throws IOException {
        if (!Files.isDirectory(file.getDataDirectory())) {
            return false;
        }
        String secretName = file.getSecretFile().getFileName().toString();
        try (Stream<Path> paths = Files.list(file.getDataDirectory())) {
            return paths.map(path -> path.getFileName().toString())
                    .anyMatch(name -> !name.startsWith(secretName) && !name.equals("lost+found"));
        }
    }

    /** Returns whether any member on this machine has data, of whichever cluster. */
    public boolean hasMemberData() throws IOException {
        for (MemberDirectory directory : MemberDirectory.listDirectories(file.getDataDirectory())) {
            if (isKnown(directory.readClusterId(ClusterIdentity.NONE)) || directory.hasUnnamedData()) {
                return true;
            }
        }
        return false;
    }

    private String findOrCreateClusterId(Member member) throws IOException {
        String clusterId = findClusterId();
        if (isKnown(clusterId)) {
            return clusterId;
        }
        if (isKnown(file.getCatalog().clusterId()) && !isAddressDeclared(member)) {
            // A command in that cluster has assigned this address, so member cannot be part of a new one.
            return file.getCatalog().clusterId();
        }
        return file.listHosts().size() == 1
                ? file.createClusterId()
                : joinOrCreateCluster(this::createDirectoryClusterId);
    }

    private boolean isAddressDeclared(Member member) {
        return file.getDeclaredCatalog().members().stream()
                .anyMatch(declared -> declared.getInternalAddress().equals(member.getInternalAddress()));
    }

    /** Members on several hosts can share a data directory, as containers do, so a node warns where a command would refuse. */
    private String createDirectoryClusterId() {
        LOG.warn(
                "the cluster file has no cluster_id and no coordinator responds, so this creates a cluster that links only with the"
                        + " members of directory={}; to join other machines, stop these members, empty that directory, and {}",
                file.getDataDirectory(),
                ClusterIds.CONFIGURATION_HINT);
        return ClusterIds.createRandomId();
    }

    /**
     * Returns the leader's clusterId, or that of createClusterId if no coordinator responds. Only a leader's catalog counts: a quorum of
     * journal group 0 has committed it. A follower may run on a leftover directory, but shows that this machine creates no cluster.
     */
    private String joinOrCreateCluster(Supplier<String> createClusterId) {
        AdminClient admin = new AdminClient(file);
        boolean hasLeader;
        try {
            hasLeader = admin.getStatus().leader();
        } catch (AdminException e) {
            return createClusterId.get();
        }
        String clusterId = hasLeader ? admin.getCatalog().clusterId() : ClusterIdentity.NONE;
        if (!isKnown(clusterId)) {
            throw new IllegalStateException(
                    "this machine belongs to no cluster, and the running coordinators have no leader: directory="
                            + file.getDataDirectory() + "; wait for a leader, or " + ClusterIds.CONFIGURATION_HINT);
        }
        return clusterId;
    }

    /** Release 0.3.0 names the cluster only in the members' directories. */
    private String readDataClusterId() throws IOException {
        Map<String, List<String>> memberNamesByClusterId = new TreeMap<>();
        for (MemberDirectory directory : MemberDirectory.listDirectories(file.getDataDirectory())) {
            memberNamesByClusterId
                    .computeIfAbsent(directory.readClusterId(ClusterIdentity.NONE), unused -> new ArrayList<>())
                    .add(directory.getMemberName());
        }
        memberNamesByClusterId.remove(ClusterIdentity.NONE);
        if (memberNamesByClusterId.size() > 1) {
            throw new IllegalStateException("the members have the data of several clusters: directory="
                    + file.getDataDirectory() + ", membersByClusterId=" + memberNamesByClusterId
                    + "; move the other clusters' directories away");
        }
        return memberNamesByClusterId.keySet().stream().findAny().orElse(ClusterIdentity.NONE);
    }

    /** Stores the result of action, unless the cluster file has cluster_id. The machine's processes do so one at a time. */
    private String assignClusterId(LockedAction action) throws IOException {
        Path lockPath = Files.createDirectories(file.getDataDirectory()).resolve(LOCK_FILE_NAME);
        // A second lock of one file in one JVM throws instead of waiting.
        synchronized (MachineIdentity.class) {
            try (FileChannel lockFile =
                    FileChannel.open(lockPath, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                var unused = lockFile.lock();
                String clusterId = action.selectClusterId();
                if (!isKnown(file.getConfiguredClusterId()) && !clusterId.equals(idFile.readClusterId())) {
                    idFile.writeClusterId(clusterId);
                }
                return clusterId;
            }
        }
    }

    private static boolean isKnown(String clusterId) {
        return !clusterId.equals(ClusterIdentity.NONE);
    }
}
