package io.beacon.coordinator.api;

import static io.beacon.coordinator.api.RequestChecks.createConflict;
import static io.beacon.coordinator.api.RequestChecks.requirePartition;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.MemberChanges;
import io.beacon.cluster.Role;
import io.beacon.cluster.Zones;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.Leader;
import io.beacon.coordinator.admin.AdminMessages.Acknowledgement;
import io.beacon.coordinator.admin.AdminMessages.AddMembersRequest;
import io.beacon.coordinator.admin.AdminMessages.AddPartitionRequest;
import io.beacon.coordinator.admin.AdminMessages.MemberList;
import io.beacon.coordinator.admin.AdminMessages.ZoneRequest;
import io.beacon.coordinator.admin.ZoneStatus;
import io.beacon.coordinator.catalog.Membership;
import io.beacon.coordinator.status.ZoneSurvival;
import io.beacon.coordinator.view.NodeView;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.runtime.Address;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's side of the requests of {@link AdminService} that add, remove, replace or drain members. */
final class MemberRequests {
    private static final Logger LOG = LoggerFactory.getLogger(MemberRequests.class);

    private final CoordinatorContext context;
    private final Leader leader;

    MemberRequests(CoordinatorContext context, Leader leader) {
        this.context = context;
        this.leader = leader;
    }

    CompletableFuture<Member> addPartition(AddPartitionRequest request) {
        Address address = new Address(Objects.requireNonNullElse(request.host(), ""), request.port());
        return addMembers(new AddMembersRequest(Role.PARTITION, List.of(address), request.spare()))
                .thenApply(added -> added.members().get(0));
    }

    CompletableFuture<MemberList> addMembers(AddMembersRequest request) {
        return changeMembers(catalog -> Membership.addMembers(catalog, request));
    }

    CompletableFuture<MemberList> replaceMember(String name, Address address, @Nullable String zone) {
        return changeMembers(
                catalog -> Membership.replaceMember(catalog, name, address, zone, context.failures::isFullyReady));
    }

    CompletableFuture<Acknowledgement> applyClusterFile(long fileDigest) {
        leader.catalogs.confirmClusterFile(fileDigest);
        CompletableFuture<Acknowledgement> result = leader.requests.addRequest(AdminService.STORE);
        leader.catalogs.storeClusterFile(() -> {
            List<String> conflicts = leader.catalogs.getProblems();
            if (conflicts.isEmpty()) {
                result.complete(new Acknowledgement("the cluster file is applied"));
            } else {
                result.completeExceptionally(createConflict("applied the rest, but " + String.join("; ", conflicts)));
            }
        });
        return result;
    }

    CompletableFuture<Acknowledgement> removeMember(String name) {
        return changeMembers(catalog -> Membership.removeMember(catalog, name, this::isRunning))
                .thenApply(added -> new Acknowledgement(name + " is removed"));
    }

    CompletableFuture<Acknowledgement> setDraining(int partitionId, boolean draining) {
        PartitionView partition = requirePartition(context.view, partitionId);
        if (draining
                && context.view.partitions.stream()
                        .noneMatch(other -> other != partition
                                && context.failures.isReady(other)
                                && !leader.control.isDraining(other.member))) {
            throw createConflict("no other partition is ready to receive the pairs: partitionId=" + partitionId);
        }
        if (!draining) {
            requireZoneInService(partition.member);
        }
        CompletableFuture<Acknowledgement> result = leader.requests.addRequest(AdminService.STORE);
        leader.control.setDraining(partitionId, draining);
        leader.control.record.writeDocument(AdminService.createAcknowledger(
                result, partition.member.getName() + (draining ? " is draining" : " accepts pairs")));
        return result;
    }

    CompletableFuture<Acknowledgement> setMemberDraining(String name, boolean draining, Runnable resignLeadership) {
        Member member = Membership.requireMember(leader.catalogs.getLatest(), name);
        if (member.role() == Role.PARTITION) {
            return setDraining(member.index(), draining);
        }
        if (member.role() == Role.GATEWAY) {
            return setGatewayDraining(member, draining);
        }
        if (draining && name.equals(context.member.getName())) {
            requireSuccessor(member, other -> true);
            LOG.info("resigning because of a drain: coordinator={}", name);
            resignLeadership.run();
            return CompletableFuture.completedFuture(new Acknowledgement(name + " has resigned"));
        }
        return CompletableFuture.completedFuture(
                new Acknowledgement(name + (draining ? " has nothing to hand over" : " is in service")));
    }

    private CompletableFuture<Acknowledgement> setGatewayDraining(Member gateway, boolean draining) {
        Catalog changed = MemberChanges.setGatewayDraining(leader.catalogs.getLatest(), gateway, draining);
        if (draining) {
            requireSuccessor(gateway, other -> !MemberChanges.isGatewayDraining(changed, other));
        } else {
            requireZoneInService(gateway);
        }
        CompletableFuture<Acknowledgement> result = leader.requests.addRequest(AdminService.STORE);
        leader.catalogs.storeCatalog(
                changed,
                AdminService.createAcknowledger(
                        result, gateway.getName() + (draining ? " is draining" : " accepts sessions")));
        return result;
    }

    private void requireZoneInService(Member member) {
        Zones zones = leader.catalogs.getLatest().zones();
        if (zones.isDraining(member)) {
            throw createConflict("the zone of " + member.getName() + " is draining; run: beacon zone undrain "
                    + zones.getZone(member));
        }
    }

    private void requireSuccessor(Member member, Predicate<Member> isEligible) {
        if (leader.catalogs.getLatest().getMembers(member.role()).stream()
                .noneMatch(other -> !other.equals(member) && isRunning(other) && isEligible.test(other))) {
            throw createConflict("no other " + member.role().getLabel() + " can do the work of " + member.getName());
        }
    }

    /** Drains the zone's partitions, and makes its gateways ask their sessions to leave. */
    CompletableFuture<ZoneStatus> setZoneDraining(ZoneRequest request, boolean draining) {
        Catalog catalog = leader.catalogs.getLatest();
        String zone = Membership.requireZone(catalog, request.zone());
        ZoneStatus status = assessZone(zone);
        if (draining && !status.survivable() && !request.force()) {
            throw createConflict("the other zones could not do the work of zone " + zone + ": "
                    + String.join("; ", status.shortages()) + "; --force drains it anyway");
        }
        CompletableFuture<ZoneStatus> result = leader.requests.addRequest(AdminService.STORE);
        LOG.info("changing a zone: zone={}, draining={}", zone, draining);
        leader.catalogs.storeCatalog(catalog.withZones(catalog.zones().withDraining(zone, draining)), () -> {});
        if (!draining) {
            catalog.getMembers(Role.PARTITION).stream()
                    .filter(partition -> catalog.zones().getZone(partition).equals(zone))
                    .forEach(partition -> leader.control.setDraining(partition.index(), false));
        }
        // The record follows the catalog in the same log, so both have committed.
        leader.control.record.writeDocument(() -> result.complete(assessZone(zone)));
        return result;
    }

    /** Counts every accepted drain and change of members, whether or not it has committed. */
    private ZoneStatus assessZone(String zone) {
        return ZoneSurvival.assessZone(
                context, leader.catalogs.getLatest(), leader.control.listDrainingPartitionIds(), zone);
    }

    /** Completes with the members that are new, or have a new address, once the change is committed. */
    private CompletableFuture<MemberList> changeMembers(UnaryOperator<Catalog> change) {
        Catalog previous = leader.catalogs.getLatest();
        Catalog changed = change.apply(previous);
        List<Member> added = subtractMembers(changed, previous);
        CompletableFuture<MemberList> result = leader.requests.addRequest(AdminService.STORE);
        List<Member> removed = subtractMembers(previous, changed);
        LOG.info("changing the members: added={}, removed={}", added, removed);
        leader.catalogs.storeCatalog(changed, () -> result.complete(new MemberList(added)));
        leader.catalogs.retryConflicts();
        return result;
    }

    private static List<Member> subtractMembers(Catalog catalog, Catalog excluded) {
        return catalog.members().stream()
                .filter(Predicate.not(new HashSet<>(excluded.members())::contains))
                .toList();
    }

    private boolean isRunning(Member member) {
        NodeView node = context.view.findNode(member.role().getCode(), member.index());
        return node != null && context.failures.isRunning(node);
    }
}
