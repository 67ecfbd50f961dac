package io.beacon.cluster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns each member to a zone: a set of machines that can fail together. A member's zone is not part of {@link Member},
 * so assigning zones to a running cluster replaces no member. Callers on the order path cache the results for each catalog.
 *
 * @param count if positive, member i of each role is in the zone named i modulo count
 * @param namesByHost the cluster file's map; a key is HOST or HOST:PORT, as {@link #formatKey} normalizes it
 * @param namesByAddedMember the zones of the members that commands have added, which override the other two
 * @param drainingNames the zones whose partitions hand over their pairs, and whose gateways their sessions
 */
public record Zones(
        int count,
        Map<String, String> namesByHost,
        Map<String, String> namesByAddedMember,
        List<String> drainingNames) {
    public static final Zones NONE = new Zones(0, Map.of(), Map.of(), List.of());

    /** The zone of every member of a cluster without zones. */
    public static final String NO_ZONE = "";

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][\\w.-]{0,62}");

    public Zones {
        drainingNames = Objects.requireNonNullElse(drainingNames, List.of());
    }

    public static Zones createModulo(int zoneCount) {
        return new Zones(zoneCount, Map.of(), Map.of(), List.of());
    }

    /** Throws IllegalArgumentException unless name is usable in a URL path, a metric label and a command line. */
    static void requireValidName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "a zone's name must be 1 to 63 letters, digits or the characters _.-, and"
                            + " start with a letter or digit: zone=\"" + name + "\"");
        }
    }

    public boolean isConfigured() {
        return count > 0 || !namesByHost.isEmpty();
    }

    /** Returns {@link #NO_ZONE} if no rule applies to member. */
    public String getZone(Member member) {
        if (!namesByHost.isEmpty() || !namesByAddedMember.isEmpty()) {
            String address = formatKey(member.host(), member.port());
            String name = namesByAddedMember.getOrDefault(address, namesByHost.get(address));
            name = name == null ? namesByHost.get(formatKey(member.host(), 0)) : name;
            if (name != null) {
                return name;
            }
        }
        return count > 0 ? Integer.toString(member.index() % count) : NO_ZONE;
    }

    /** Returns whether one zone's failure ends both members. It is false in a cluster without zones. */
    public boolean shareZone(Member first, Member second) {
        String zone = getZone(first);
        return !zone.equals(NO_ZONE) && zone.equals(getZone(second));
    }

    /** Returns the distinct zones of members in alphabetical order, without {@link #NO_ZONE}. */
    public List<String> listNames(List<Member> members) {
        return members.stream()
                .map(this::getZone)
                .filter(zone -> !zone.equals(NO_ZONE))
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns every zone that a rule or a command names, with or without members, in alphabetical order. */
    public List<String> listConfiguredNames() {
        Set<String> names = new TreeSet<>(namesByHost.values());
        names.addAll(namesByAddedMember.values());
        IntStream.range(0, count).forEach(index -> names.add(Integer.toString(index)));
        return List.copyOf(names);
    }

    /** Reorders members so that the first member of each zone precedes all others. The sort is stable. */
    public List<Member> sortDistinctZonesFirst(List<Member> members) {
        if (!isConfigured()) {
            return members;
        }
        Set<String> usedZones = new HashSet<>();
        List<Member> sorted = new ArrayList<>();
        for (Member member : members) {
            sorted.add(usedZones.add(getZone(member)) ? usedZones.size() - 1 : sorted.size(), member);
        }
        return sorted;
    }

    /** Returns whether the zone of member is draining. */
    public boolean isDraining(Member member) {
        return !drainingNames.isEmpty() && drainingNames.contains(getZone(member));
    }

    public Zones withDraining(String zone, boolean draining) {
        Stream<String> otherNames = drainingNames.stream().filter(name -> !name.equals(zone));
        return new Zones(
                count,
                namesByHost,
                namesByAddedMember,
                (draining ? Stream.concat(otherNames, Stream.of(zone)) : otherNames).toList());
    }

    /** Returns whether a command has assigned the zone of member. */
    public boolean hasAddedMember(Member member) {
        return namesByAddedMember.containsKey(formatKey(member.host(), member.port()));
    }

    public Zones withAddedMember(Member member, String zone) {
        Map<String, String> names = new TreeMap<>(namesByAddedMember);
        names.put(formatKey(member.host(), member.port()), zone);
        return new Zones(count, namesByHost, names, drainingNames);
    }

    Zones withoutAddedMembers(List<Member> members) {
        Map<String, String> names = new TreeMap<>(namesByAddedMember);
        members.forEach(member -> names.remove(formatKey(member.host(), member.port())));
        return new Zones(count, namesByHost, names, drainingNames);
    }

    /** Returns the rules of a cluster file, with the zones that commands have assigned. */
    public Zones withRulesOf(Zones fileZones) {
        return new Zones(fileZones.count, fileZones.namesByHost, namesByAddedMember, drainingNames);
    }

    /** Adds a HOST:PORT rule with the zone in storedZones for each of members that has no zone. The next file's rules replace it. */
    public Zones withFallbackRules(Zones storedZones, List<Member> members) {
        Map<String, String> names = new TreeMap<>(namesByHost);
        for (Member member : members) {
            String storedZone = storedZones.getZone(member);
            if (getZone(member).equals(NO_ZONE) && !storedZone.equals(NO_ZONE)) {
                names.put(formatKey(member.host(), member.port()), storedZone);
            }
        }
        return new Zones(count, names, namesByAddedMember, drainingNames);
    }

    /** Describes the first member without a zone, or journal group with two replicas in one zone, or returns null. */
    public @Nullable String findViolation(List<Member> members) {
        if (!isConfigured()) {
            return null;
        }
        Map<String, Member> replicasByGroupAndZone = new HashMap<>();
        for (Member member : members) {
            String zone = getZone(member);
            if (zone.equals(NO_ZONE)) {
                return member.getName() + " at " + member.getInternalAddress() + " is in no zone";
            }
            int group = member.index() / Catalog.JOURNAL_GROUP_SIZE;
            Member peer = member.role() == Role.JOURNAL ? replicasByGroupAndZone.put(group + " " + zone, member) : null;
            if (peer != null) {
                return peer.getName() + " and " + member.getName() + " are both in zone " + zone
                        + ", whose failure would stop journal group " + group + "; a group needs 3 zones";
            }
        }
        return null;
    }

    /** A port of 0 selects the whole host. */
    static String formatKey(String host, int port) {
        String normalizedHost = Member.normalizeHost(host).toLowerCase(Locale.ROOT);
        return port == 0 ? normalizedHost : normalizedHost + ":" + port;
    }
}
