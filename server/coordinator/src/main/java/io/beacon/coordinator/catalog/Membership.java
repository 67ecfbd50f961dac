package io.beacon.coordinator.catalog;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.MemberChanges;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.cluster.Zones;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminException.Kind;
import io.beacon.coordinator.admin.AdminMessages.AddMembersRequest;
import io.beacon.runtime.Address;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Validates the requests that add, remove or replace members. Each method returns the changed catalog, or throws AdminException. */
public final class Membership {

    private Membership() {}

    public static Catalog addMembers(Catalog catalog, AddMembersRequest request) {
        Role role = request.role();
        List<Address> addresses = request.addresses();
        if (role == null || addresses == null || addresses.isEmpty()) {
            throw createInvalidRequest("the request needs a role and at least one address");
        }
        if (request.spare() && role != Role.PARTITION) {
            throw createInvalidRequest("only a partition can be a spare: role=" + role.getLabel());
        }
        List<String> zones = Objects.requireNonNullElse(request.zones(), List.of());
        if (zones.size() > 1 && zones.size() != addresses.size()) {
            throw createInvalidRequest("expected one zone, or one for each address: zoneCount=" + zones.size()
                    + ", addressCount=" + addresses.size());
        }
        Catalog changed =
                switch (role) {
                    case GATEWAY, PARTITION, FEED -> appendMembers(catalog, role, addresses, request.spare());

                    case JOURNAL -> addJournalGroup(catalog, addresses);
                    default ->
                        throw createInvalidRequest(
                                "only the cluster file can add a member with role=" + role.getLabel());
                };
        changed = assignZones(changed, addresses, zones);
        return role == Role.FEED ? FeedAssignment.addCopiesOnNewFeeds(changed, catalog) : changed;
    }

    public static Catalog removeMember(Catalog catalog, String name, Predicate<Member> isRunning) {
        Member member = requireMember(catalog, name);
        Catalog changed = catalog.changeMembers(List.of(member), List.of());
        switch (member.role()) {
            case GATEWAY -> {
                if (changed.getMembers(Role.GATEWAY).stream().noneMatch(isRunning)) {
                    throw new AdminException(Kind.CONFLICT, "no other gateway is running: member=" + name);
                }
            }
            case FEED -> {
                return reassignFeeds(changed, catalog, isRunning);
            }
            case PARTITION -> {
                if (isRunning.test(member)) {
                    throw new AdminException(Kind.CONFLICT, "drain and stop the partition first: member=" + name);
                }
                if (changed.getMembers(Role.PARTITION).stream()
                        .noneMatch(other -> !other.spare() && isRunning.test(other))) {
                    throw new AdminException(
                            Kind.CONFLICT, "no partition other than a spare is running: member=" + name);
                }
            }
            case JOURNAL -> {
                return removeJournalGroup(catalog, member.index() / Catalog.JOURNAL_GROUP_SIZE, isRunning);
            }
            default ->
                throw createInvalidRequest("only the cluster file can remove a member with role="
                        + member.role().getLabel());
        }
        return changed;
    }

    public static Catalog replaceMember(
            Catalog catalog, String name, Address address, @Nullable String zone, Predicate<Member> isReady) {
        Member member = requireMember(catalog, name);
        if (member.role() != Role.JOURNAL) {
            throw createInvalidRequest("only a journal replica is replaced; add another member, and remove " + name);
        }
        requireFreeAddress(catalog, address);
        int group = member.index() / Catalog.JOURNAL_GROUP_SIZE;
        for (Member peer : catalog.getJournalGroup(group)) {
            if (catalog.hasLogs(group) && !peer.equals(member) && !isReady.test(peer)) {
                throw new AdminException(
                        Kind.CONFLICT,
                        "a replacement needs both peers, and " + peer.getName() + " is not running or not ready");
            }
        }
        return assignZones(
                catalog.changeMembers(List.of(member), List.of(createReplica(member.index(), address))),
                List.of(address),
                Stream.ofNullable(zone).toList());
    }

    /** Records the zone of the member at each of addresses. Without requestedZones, the cluster file's rules decide. */
    private static Catalog assignZones(Catalog catalog, List<Address> addresses, List<String> requestedZones) {
        Zones zones = catalog.zones();
        if (!zones.isConfigured()) {
            if (!requestedZones.isEmpty()) {
                throw createInvalidRequest("the cluster has no zones; first add the key zones to the cluster file");
            }
            return catalog;
        }
        for (int index = 0; index < addresses.size(); index++) {
            Address address = addresses.get(index);
            Member member = catalog.members().stream()
                    .filter(candidate -> candidate.overlapsPorts(address.host(), address.port()))
                    .findAny()
                    .orElseThrow();
            String zone = requestedZones.isEmpty()
                    ? zones.getZone(member)
                    : requireZone(catalog, requestedZones.get(index % requestedZones.size()));
            if (zone.equals(Zones.NO_ZONE)) {
                throw createInvalidRequest(
                        "the member needs a zone, because the cluster file's zones omit its host: host=" + member.host()
                                + ", zones=" + zones.listConfiguredNames());
            }
            String hostZone = zones.count() > 0 ? Zones.NO_ZONE : zones.getZone(member);
            if (!hostZone.equals(Zones.NO_ZONE) && !hostZone.equals(zone)) {
                throw createInvalidRequest(
                        "the cluster file has host " + member.host() + " in zone " + hostZone + ": zone=" + zone);
            }
            zones = zones.withAddedMember(member, zone);
        }
        String violation = zones.findViolation(catalog.getMembers(Role.JOURNAL));
        if (violation != null) {
            throw new AdminException(Kind.CONFLICT, violation);
        }
        return catalog.withZones(zones);
    }

    /** Returns the configured zone that an operator's text names. Case matters only if two names differ in nothing else. */
    public static String requireZone(Catalog catalog, @Nullable String text) {
        List<String> names = catalog.zones().listConfiguredNames();
        String name = Objects.requireNonNullElse(text, "").strip();
        return names.contains(name)
                ? name
                : names.stream()
                        .filter(name::equalsIgnoreCase)
                        .findFirst()
                        .orElseThrow(() -> new AdminException(
                                Kind.NOT_FOUND,
                                "unknown zone=" + text + "; the cluster file's key zones defines " + names));
    }

    private static Catalog addJournalGroup(Catalog catalog, List<Address> addresses) {
        if (addresses.size() != Catalog.JOURNAL_GROUP_SIZE) {
            throw createInvalidRequest("a journal group needs " + Catalog.JOURNAL_GROUP_SIZE
                    + " addresses: addressCount=" + addresses.size());
        }
        Catalog changed = catalog;
        for (Address address : addresses) {
            requireFreeAddress(changed, address);
            int index = changed.getMembers(Role.JOURNAL).size();
            CatalogAdditions.requireCapacity("journal replicas", index, Catalog.MAX_MEMBER_COUNT);
            changed = changed.changeMembers(List.of(), List.of(createReplica(index, address)));
        }
        return changed;
    }

    /** Groups are numbered without gaps, so only the last one can be removed. */
    private static Catalog removeJournalGroup(Catalog catalog, int group, Predicate<Member> isRunning) {
        if (catalog.hasLogs(group) || group != catalog.getJournalGroupCount() - 1) {
            throw createInvalidRequest(
                    "a journal group needs all its replicas, unless it is the last group and has no pair;"
                            + " see `beacon member replace`: group=" + group);
        }
        if (catalog.getJournalGroup(group).stream().anyMatch(isRunning)) {
            throw new AdminException(
                    Kind.CONFLICT, "this removes the whole journal group, so stop its replicas first: group=" + group);
        }
        return catalog.changeMembers(catalog.getJournalGroup(group), List.of());
    }

    private static Member createReplica(int index, Address address) {
        return new Member(Role.JOURNAL, index, address.host(), address.port(), false);
    }

    private static Catalog reassignFeeds(Catalog changed, Catalog previous, Predicate<Member> isRunning) {
        Catalog assigned = FeedAssignment.assignFeeds(changed, previous);
        for (PairDefinition pair : assigned.pairs()) {
            if (assigned.getFeeds(pair.pairId()).stream().noneMatch(isRunning)) {
                throw new AdminException(Kind.CONFLICT, "no other feed of a pair is running: pairId=" + pair.pairId());
            }
        }
        return assigned;
    }

    private static Catalog appendMembers(Catalog catalog, Role role, List<Address> addresses, boolean spare) {
        Catalog changed = catalog;
        for (Address address : addresses) {
            requireFreeAddress(changed, address);
            Member member =
                    new Member(role, chooseIndex(changed, role, address), address.host(), address.port(), spare);
            changed = changed.changeMembers(List.of(), List.of(member));
        }
        return changed;
    }

    /** A removed member regains its index. No other member receives that, until every index has been used. */
    private static int chooseIndex(Catalog catalog, Role role, Address address) {
        int maxCount = Catalog.getMaxMemberCount(role);
        CatalogAdditions.requireCapacity(
                role.getLabel() + "s", catalog.getMembers(role).size(), maxCount);
        MemberChanges changes = catalog.memberChanges();
        Member removed = changes.findRemovedMember(new Member(role, 0, address.host(), address.port(), false));
        if (removed != null && catalog.findMember(role, removed.index()) == null) {
            return removed.index();
        }
        int nextIndex = changes.computeNextIndex(role, catalog.members().stream());
        return IntStream.concat(IntStream.range(nextIndex, maxCount), IntStream.range(0, maxCount))
                .filter(index -> catalog.findMember(role, index) == null)
                .findFirst()
                .orElseThrow();
    }

    private static void requireFreeAddress(Catalog catalog, @Nullable Address address) {
        if (address == null
                || address.host() == null
                || !address.host().matches(Member.HOST_REGEX)
                || address.port() < 1
                || address.port() > Member.MAX_FIRST_PORT) {
            throw createInvalidRequest(
                    "invalid address=" + address + "; expected a host and a port from 1 to " + Member.MAX_FIRST_PORT);
        }
        for (Member member : catalog.members()) {
            if (member.overlapsPorts(address.host(), address.port())) {
                throw new AdminException(
                        Kind.CONFLICT,
                        "each member uses " + Member.PORT_COUNT + " ports, and these overlap: port=" + address.port()
                                + ", " + member.getName() + " has port=" + member.port());
            }
        }
    }

    public static Member requireMember(Catalog catalog, String name) {
        return catalog.members().stream()
                .filter(member -> member.getName().equals(name))
                .findAny()
                .orElseThrow(() -> new AdminException(Kind.NOT_FOUND, "unknown member=" + name));
    }

    private static AdminException createInvalidRequest(String message) {
        return new AdminException(Kind.INVALID_REQUEST, message);
    }
}
