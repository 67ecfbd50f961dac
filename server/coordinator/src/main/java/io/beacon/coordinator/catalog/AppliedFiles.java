package io.beacon.coordinator.catalog;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Json;
import io.beacon.cluster.Member;
import io.beacon.cluster.MemberChanges;
import io.beacon.cluster.MemberNumbering;
import io.beacon.cluster.Role;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.admin.AdminException;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;

/**
 * Decides what a leader applies of its cluster file, whose content cannot show whether it is outdated. A file that another has replaced
 * in the catalog undoes that change once every coordinator runs with it. An unknown file only adds, until a command names it.
 */
public final class AppliedFiles {
    private final CoordinatorContext context;
    private boolean confirmed;

    AppliedFiles(CoordinatorContext context) {
        this.context = context;
    }

    /** Covers what a leader applies, and so neither comments nor the paths and settings of one machine. */
    public static long computeDigest(Catalog file) {
        UUID digest = UUID.nameUUIDFromBytes(Json.encodeJson(List.of(
                file.members(),
                file.memberChanges().added(),
                file.pairs(),
                file.feedCopyCount(),
                file.zones().count(),
                new TreeMap<>(file.zones().namesByHost()))));
        return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
    }

    /** Returns whether stored has applied this coordinator's file and then another one, and a coordinator may still have that. */
    boolean isFileOutdated(Catalog stored) {
        return !confirmed
                && stored.memberChanges().fileDigests().indexOf(context.fileDigest) > 0
                && !MemberNumbering.isRelocated(context.fileCatalog, stored)
                && !listUnconfirmedCoordinators().isEmpty();
    }

    /** Returns whether neither a leader nor a command has applied this coordinator's file. The first file of a cluster is known. */
    boolean isFileUnknown(Catalog stored) {
        List<Long> digests = stored.memberChanges().fileDigests();
        return !confirmed
                && !digests.isEmpty()
                && !digests.contains(context.fileDigest)
                && !MemberNumbering.isRelocated(context.fileCatalog, stored);
    }

    /** Throws AdminException unless fileDigest is that of this coordinator's file. */
    void confirmFile(long fileDigest) {
        if (fileDigest != context.fileDigest) {
            throw new AdminException(
                    AdminException.Kind.CONFLICT,
                    "the leader runs with another cluster file than this command; restart it with this file: leader="
                            + context.member.getName());
        }
        confirmed = true;
    }

    String describeUnknownFile() {
        return context.member.getName()
                + " leads with a new cluster file whose changes are not applied, because they are not only additions;"
                + " run `beacon cluster apply` with that file, or restart it with the right one";
    }

    /** Returns applied with this coordinator's file as the newest one. */
    Catalog recordFile(Catalog applied) {
        return applied.memberChanges().fileDigests().indexOf(context.fileDigest) == 0
                ? applied
                : MemberChanges.recordFileDigest(applied, context.fileDigest);
    }

    String describeOutdatedFile() {
        return context.member.getName()
                + " leads with a cluster file that a later one has replaced, so the file is ignored;"
                + " if that file is outdated, restart it with the right one, and otherwise also run these coordinators with it: "
                + String.join(", ", listUnconfirmedCoordinators());
    }

    /** A stopped coordinator may have the later file. One that this coordinator's file omits counts only while it runs. */
    private List<String> listUnconfirmedCoordinators() {
        return context.view.nodes.stream()
                .filter(node -> node.member.role() == Role.COORDINATOR && node.member.index() != context.member.index())
                .filter(node -> node.connection == null
                        ? context.fileCatalog.findMember(Role.COORDINATOR, node.member.index()) != null
                        : node.fileDigest != context.fileDigest)
                .map(node -> node.member)
                .map(Member::getName)
                .toList();
    }
}
