package io.beacon.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/** Validates the key zones of a cluster file: a count, or a map from a zone's name to its hosts. */
final class ZonesParser {
    private static final String KEY = "zones";

    private final String sourceName;
    private final Map<String, String> namesByHost = new TreeMap<>();

    ZonesParser(String sourceName) {
        this.sourceName = sourceName;
    }

    Zones parseZones(@Nullable JsonNode value, List<Member> members) {
        if (value == null) {
            return Zones.NONE;
        }
        Zones zones;
        if (value.isInt()
                && value.intValue() >= Catalog.JOURNAL_GROUP_SIZE
                && value.intValue() <= Catalog.MAX_MEMBER_COUNT) {
            zones = Zones.createModulo(value.intValue());
        } else if (value.isObject() && !value.isEmpty()) {
            value.fieldNames().forEachRemaining(name -> addZone(name, value.path(name)));
            zones = new Zones(0, namesByHost, Map.of(), List.of());
        } else {
            throw new ConfigurationException(
                    sourceName,
                    KEY,
                    "expected a map from each zone's name to its hosts, or a count from 3 to "
                            + Catalog.MAX_MEMBER_COUNT + ", because a journal group" + " needs 3 zones; found "
                            + value);
        }
        String violation = zones.findViolation(members);
        if (violation != null) {
            throw new ConfigurationException(sourceName, KEY, violation);
        }
        return zones;
    }

    private void addZone(String name, JsonNode hosts) {
        String key = KEY + "." + name;
        try {
            Zones.requireValidName(name);
        } catch (IllegalArgumentException e) {
            throw new ConfigurationException(sourceName, KEY, String.valueOf(e.getMessage()));
        }
        for (JsonNode host : hosts.isArray() ? hosts : List.of(hosts)) {
            Matcher address = CatalogParser.ADDRESS.matcher(host.asText());
            if (!host.isTextual() || !address.matches()) {
                throw new ConfigurationException(
                        sourceName, key, "expected a list of HOST or HOST:PORT, found " + host);
            }
            int port = address.group(2) == null ? 0 : Integer.parseInt(address.group(2));
            String otherName = namesByHost.put(Zones.formatKey(address.group(1), port), name);
            if (otherName != null && !otherName.equals(name)) {
                throw new ConfigurationException(sourceName, key, host.asText() + " is also in zone " + otherName);
            }
        }
    }
}
