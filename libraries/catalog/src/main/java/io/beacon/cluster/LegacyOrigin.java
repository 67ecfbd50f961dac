package io.beacon.cluster;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * What identifies the cluster of a catalog of release 0.2.0, which has no clusterId.
 *
 * @param addresses those of the coordinators and the journal replicas
 */
public record LegacyOrigin(List<String> secretFingerprints, List<String> addresses) {
    /** Returns the current values of catalog together with its recorded ones. */
    public static LegacyOrigin collectValues(Catalog catalog) {
        LegacyOrigin current = new LegacyOrigin(
                List.of(catalog.keys().secretFingerprint()),
                catalog.members().stream()
                        .filter(member -> member.role() == Role.COORDINATOR || member.role() == Role.JOURNAL)
                        .map(member -> member.getInternalAddress().toString())
                        .toList());
        LegacyOrigin recorded = catalog.legacyOrigin();
        return recorded == null ? current : recorded.addValues(current);
    }

    public LegacyOrigin addValues(LegacyOrigin other) {
        return new LegacyOrigin(
                Stream.concat(secretFingerprints.stream(), other.secretFingerprints.stream())
                        .distinct()
                        .toList(),
                Stream.concat(addresses.stream(), other.addresses.stream())
                        .distinct()
                        .toList());
    }

    /** Returns whether copy had one of these secrets and one of these addresses, before any relocation. */
    boolean matchesCopy(Catalog copy) {
        LegacyOrigin recorded = copy.legacyOrigin();
        LegacyOrigin origin = recorded == null ? collectValues(copy) : recorded;
        return !Collections.disjoint(secretFingerprints, origin.secretFingerprints)
                && !Collections.disjoint(addresses, origin.addresses);
    }
}
