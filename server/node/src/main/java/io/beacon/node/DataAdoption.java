package io.beacon.node;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.KeyState;
import io.beacon.runtime.security.ClusterIdentity;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The result of `beacon upgrade adopt`, by which an operator asserts that data which names no cluster is this cluster's.
 *
 * @param members the names of the members whose data was adopted
 */
public record DataAdoption(String clusterId, List<String> members) {
    /**
     * Adopts the data of memberNames, or of every member on this machine if that is empty. In the second case it changes nothing if a
     * member's catalog has another secret.
     */
    public static DataAdoption adoptData(ClusterFile file, List<String> memberNames) throws IOException {
        MachineIdentity identity = new MachineIdentity(file);
        String knownId = identity.findClusterId();
        String clusterId = knownId.equals(ClusterIdentity.NONE) ? file.createClusterId() : knownId;
        List<MemberDirectory> adopted = new ArrayList<>();
        for (MemberDirectory directory : selectDirectories(file, memberNames)) {
            var unused = directory.readClusterId(clusterId);
            if (directory.hasUnnamedData()) {
                adopted.add(directory);
            }
        }
        if (memberNames.isEmpty()) {
            requireSameSecret(file, adopted);
        }
        if (!adopted.isEmpty()) {
            identity.assignTo(clusterId);
        }
        for (MemberDirectory directory : adopted) {
            directory.adoptData(clusterId);
        }
        return new DataAdoption(clusterId, listMemberNames(adopted.stream()));
    }

    private static List<MemberDirectory> selectDirectories(ClusterFile file, List<String> memberNames) {
        List<MemberDirectory> directories = MemberDirectory.listDirectories(file.getDataDirectory());
        List<String> presentNames = listMemberNames(directories.stream());
        if (directories.isEmpty() || !presentNames.containsAll(memberNames)) {
            throw new IllegalArgumentException(
                    "the data directory lacks the members to adopt: directory=" + file.getDataDirectory()
                            + ", requestedMembers=" + memberNames + ", presentMembers=" + presentNames);
        }
        return directories.stream()
                .filter(directory -> memberNames.isEmpty() || memberNames.contains(directory.getMemberName()))
                .toList();
    }

    private static void requireSameSecret(ClusterFile file, List<MemberDirectory> directories) {
        ApiKeys apiKeys = new ApiKeys(file.readSecrets(), () -> KeyState.EMPTY);
        List<String> names = listMemberNames(directories.stream()
                .filter(directory ->
                        !apiKeys.matchesSecret(directory.readCatalog().keys())));
        if (!names.isEmpty()) {
            throw new IllegalStateException(
                    "data that was written with another secret may be another cluster's: members=" + names
                            + "; move it away, or, if this cluster's secret has changed since, run: beacon upgrade adopt "
                            + String.join(" ", names));
        }
    }

    private static List<String> listMemberNames(Stream<MemberDirectory> directories) {
        return directories.map(MemberDirectory::getMemberName).toList();
    }
}
