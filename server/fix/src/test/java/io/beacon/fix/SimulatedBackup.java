package io.beacon.fix;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A copy of some journal groups of a venue, which can be restored as the runbook describes. */
final class SimulatedBackup {
    private final SimulatedVenue venue;
    private final Map<Member, SimulatedDisk.Image> images = new LinkedHashMap<>();

    /** Copies the first groupCount groups. */
    SimulatedBackup(SimulatedVenue venue, int groupCount) {
        this(venue, 0, groupCount);
    }

    /** endGroup is exclusive. */
    SimulatedBackup(SimulatedVenue venue, int firstGroup, int endGroup) {
        this.venue = venue;
        venue.runForMillis(1000);
        for (Member member : venue.catalog.getMembers(Role.JOURNAL)) {
            int group = member.index() / Catalog.JOURNAL_GROUP_SIZE;
            if (group >= firstGroup && group < endGroup) {
                images.put(member, getDisk(member).copyImage());
            }
        }
    }

    void restoreGroups() {
        restoreGroups(venue.catalog.members(), true);
    }

    /** Without marked, the disks return as copies that `journal restore` has not written. */
    void restoreGroupsWithoutGatewayRestart(boolean marked) {
        restoreGroups(
                venue.catalog.members().stream()
                        .filter(member -> member.role() != Role.GATEWAY)
                        .toList(),
                marked);
    }

    /** Restarts every member except skippedMembers, and confirms access even if the cluster is not ready without them. */
    void restoreGroupsWithout(List<Member> skippedMembers) {
        restoreAndConfirmAccess(
                venue.catalog.members().stream()
                        .filter(member -> !skippedMembers.contains(member))
                        .toList(),
                true);
        venue.runForMillis(5000);
    }

    private void restoreGroups(List<Member> restartedMembers, boolean marked) {
        restoreAndConfirmAccess(restartedMembers, marked);
        venue.waitUntil(() -> venue.callAdmin(
                admin -> admin.getLeadership().leader() && admin.getStatus().ready()));
        venue.runForMillis(1000);
    }

    private void restoreAndConfirmAccess(List<Member> restartedMembers, boolean marked) {
        restartedMembers.forEach(member -> venue.getProcess(member).kill());
        images.forEach((member, image) -> {
            getDisk(member).restoreImage(image);
            if (!marked) {
                return;
            }
            try {
                getDisk(member)
                        .openDisk()
                        .openFile(JournalFiles.RESTORED_MARKER_PATH)
                        .close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        restartedMembers.forEach(venue::startMember);
        venue.runForMillis(10_000);
        if (venue.<Boolean>callAdmin(
                admin -> admin.getStatus().problems().toString().contains("accept-loss"))) {
            venue.waitUntil(venue.callAdmin(admin -> admin.acceptJournalLoss())::isDone);
            venue.runForMillis(10_000);
        }
        venue.waitUntil(venue.callAdmin(admin -> admin.confirmAccess())::isDone);
    }

    private SimulatedDisk getDisk(Member member) {
        return venue.world.getHost(member.host()).getDisk();
    }
}
