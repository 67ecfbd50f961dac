package io.beacon.cluster;

import static io.beacon.cluster.Catalog.MAX_MEMBER_COUNT;
import static io.beacon.cluster.Catalog.MAX_PAIR_COUNT;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import io.beacon.cluster.ClusterDocument.PairEntry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Validates the members and pairs of a cluster file, and builds version 0 of the catalog from them. */
final class CatalogParser {

    static final Pattern ADDRESS = Pattern.compile("(" + Member.HOST_REGEX + ")(?::(\\d{1,5}))?");

    private final ClusterDocument document;
    private final String sourceName;
    private final List<Member> members = new ArrayList<>();
    private final List<PairDefinition> pairs = new ArrayList<>(List.of(PairDefinition.createSessionRegistry(0)));
    private final Set<String> symbols = new HashSet<>(Set.of(pairs.get(0).symbol()));

    CatalogParser(ClusterDocument document, String sourceName) {
        this.document = document;
        this.sourceName = sourceName;
    }

    Catalog parseCatalog() {
        requireRange("base_port", document.basePort, 1, Member.MAX_FIRST_PORT);
        requireRange("feed_copy_count", document.feedCopyCount, 1, MAX_MEMBER_COUNT);
        for (MemberGroup group : MemberGroup.values()) {
            addMembers(group);
        }
        int journalCount = countMembers(MemberGroup.JOURNALS);
        if (journalCount % Catalog.JOURNAL_GROUP_SIZE != 0) {
            throw createError("journals", "expected a multiple of 3 members, found " + journalCount);
        }
        if (document.pairs.isArray()) {
            for (int index = 0; index < document.pairs.size(); index++) {
                String key = "pairs[" + index + "]";
                rejectKeysWithoutUnit(document.pairs.get(index), key);
                addPairs(YamlFiles.convertNode(document.pairs.get(index), PairEntry.class, sourceName, key), key);
            }
        } else {
            PairEntry entry = new PairEntry();
            entry.count = readCount("pairs", document.pairs, 1, MAX_PAIR_COUNT);
            addPairs(entry, "pairs");
        }
        requireRange("pairs", pairs.size() - 1, 1, MAX_PAIR_COUNT);
        return new Catalog(0, List.copyOf(members), List.copyOf(pairs), document.feedCopyCount, List.of(), List.of())
                .withZones(new ZonesParser(sourceName).parseZones(document.zones, members))
                .withMemberChanges(new MemberChanges(listRestoredReplicas(), List.of(), List.of(), List.of()));
    }

    private List<Member> listRestoredReplicas() {
        List<String> entries = new ArrayList<>();
        document.journals.forEach(entry -> entries.add(entry.asText()));
        for (String entry : document.restoredJournals) {
            if (!entries.contains(entry)) {
                throw createError(
                        "restored_journals", "expected an entry of the list journals, found \"" + entry + "\"");
            }
        }
        return members.stream()
                .filter(member -> member.role() == Role.JOURNAL
                        && member.index() < entries.size()
                        && document.restoredJournals.contains(entries.get(member.index())))
                .toList();
    }

    int countMembers(MemberGroup group) {
        return readCount(group.getKey(), group.getValue(document), group.minCount, MAX_MEMBER_COUNT);
    }

    private void addMembers(MemberGroup group) {
        JsonNode value = group.getValue(document);
        boolean spare = group == MemberGroup.SPARES;
        int firstIndex = spare ? countMembers(MemberGroup.PARTITIONS) : 0;
        for (int index = 0; index < countMembers(group); index++) {
            String key = value.isArray() ? group.getKey() + "[" + index + "]" : group.getKey();
            String text = value.isArray()
                    ? YamlFiles.convertNode(value.get(index), String.class, sourceName, key)
                    : document.host;
            Matcher address = ADDRESS.matcher(text);
            if (!address.matches()) {
                throw createError(value.isArray() ? key : "host", "expected HOST or HOST:PORT, found \"" + text + "\"");
            }
            if (!value.isArray() && address.group(2) != null) {
                throw createError(
                        "host",
                        "expected a host without a port, found \"" + text + "\"; set the first port with base_port");
            }
            int port = address.group(2) == null
                    ? document.basePort + group.portOffset + index * Member.PORT_COUNT
                    : Integer.parseInt(address.group(2));
            requireRange(key + ": port", port, 1, Member.MAX_FIRST_PORT);
            Member member = new Member(group.role, firstIndex + index, address.group(1), port, spare);
            requireDistinctPorts(member, key);
            members.add(member);
        }
    }

    private void requireDistinctPorts(Member member, String key) {
        for (Member other : members) {
            if (other.overlapsPorts(member.host(), member.port())) {
                throw createError(
                        key,
                        member.getName() + " at " + member.getInternalAddress() + " overlaps " + other.getName()
                                + " at " + other.getInternalAddress() + "; each member uses " + Member.PORT_COUNT
                                + " consecutive ports");
            }
        }
    }

    /** The client protocols use these names for decimals, so a value under one of them has two readings. */
    private void rejectKeysWithoutUnit(JsonNode entry, String key) {
        for (String name : List.of("max_price", "min_quantity", "max_quantity")) {
            if (entry.has(name)) {
                String replacement = name.equals("max_price")
                        ? "_ticks, the price divided by tick_size"
                        : "_lots, the quantity divided by lot_size";
                throw createError(key + "." + name, "the unit is ambiguous; use " + name + replacement);
            }
        }
    }

    private void addPairs(PairEntry entry, String key) {
        requireRange(key + ".count", entry.count, 1, MAX_PAIR_COUNT);
        if (entry.symbol != null && entry.count > 1) {
            throw createError(key, "symbol names one pair, but count is " + entry.count);
        }
        int partitionCount = countMembers(MemberGroup.PARTITIONS);
        int groupCount = countMembers(MemberGroup.JOURNALS) / Catalog.JOURNAL_GROUP_SIZE;
        for (int index = 0; index < entry.count; index++) {
            int pairId = pairs.size();
            PairDefinition defaults = PairDefinition.createDefault(
                    pairId, "PAIR-" + pairId, (pairId - 1) % groupCount, (pairId - 1) % partitionCount);
            PairDefinition pair = entry.applySettings(new PairDefinition(
                    pairId,
                    requireNonNullElse(entry.symbol, defaults.symbol()),
                    requireNonNullElse(entry.journalGroup, defaults.journalGroup()),
                    requireNonNullElse(entry.partition, defaults.homePartitionId()),
                    requireNonNullElse(entry.tickSize, defaults.tickSize()),
                    requireNonNullElse(entry.lotSize, defaults.lotSize()),
                    defaults.maxPrice(),
                    defaults.minQuantity(),
                    defaults.maxQuantity(),
                    defaults.maxAccountOrderCount(),
                    defaults.maxRestingOrderCount()));
            requireRange(key + ".journal_group", pair.journalGroup(), 0, groupCount - 1);
            requireRange(key + ".partition", pair.homePartitionId(), 0, partitionCount - 1);
            validatePair(pair, key);
            pairs.add(pair);
        }
    }

    private void validatePair(PairDefinition pair, String key) {
        try {
            PairDefinition.requireValidSymbol(pair.symbol());
            PairDefinition.requireValidIncrement("tick_size", pair.tickSize());
            PairDefinition.requireValidIncrement("lot_size", pair.lotSize());
        } catch (IllegalArgumentException e) {
            throw createError(key, String.valueOf(e.getMessage()));
        }
        if (!symbols.add(pair.symbol())) {
            throw createError(key + ".symbol", "another pair is called " + pair.symbol());
        }
        PairSettings.visitSettings(
                pair, (name, value, minValue, maxValue) -> requireRange(key + "." + name, value, minValue, maxValue));
    }

    private int readCount(String key, JsonNode value, int minCount, int maxCount) {
        if (!value.isArray() && !value.isInt()) {
            throw createError(key, "expected a count or a list, found " + value);
        }
        int count = value.isArray() ? value.size() : value.intValue();
        requireRange(key, count, minCount, maxCount);
        return count;
    }

    private void requireRange(String key, long value, long min, long max) {
        if (value < min || value > max) {
            throw createError(key, "expected " + min + " to " + max + ", found " + value);
        }
    }

    private ConfigurationException createError(String key, String cause) {
        return new ConfigurationException(sourceName, key, cause);
    }
}
