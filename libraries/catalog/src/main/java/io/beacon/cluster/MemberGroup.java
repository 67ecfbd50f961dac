package io.beacon.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Locale;

/** A key of the cluster file that lists members. Each has its own ports, so one can grow without moving another's. */
enum MemberGroup {
    ZOOKEEPERS(Role.ZOOKEEPER, 700, 0),
    COORDINATORS(Role.COORDINATOR, 600, 1),
    JOURNALS(Role.JOURNAL, 800, Catalog.JOURNAL_GROUP_SIZE),
    FEEDS(Role.FEED, 400, 1),
    PARTITIONS(Role.PARTITION, 1400, 1),
    SPARES(Role.PARTITION, 1200, 0),
    GATEWAYS(Role.GATEWAY, 0, 1);

    final Role role;
    final int portOffset;
    final int minCount;

    MemberGroup(Role role, int portOffset, int minCount) {
        this.role = role;
        this.portOffset = portOffset;
        this.minCount = minCount;
    }

    String getKey() {
        return name().toLowerCase(Locale.ROOT);
    }

    JsonNode getValue(ClusterDocument document) {
        return switch (this) {
            case ZOOKEEPERS -> document.zookeepers;
            case COORDINATORS -> document.coordinators;
            case JOURNALS -> document.journals;
            case FEEDS -> document.feeds;
            case PARTITIONS -> document.partitions;
            case SPARES -> document.spares;
            case GATEWAYS -> document.gateways;
        };
    }
}
