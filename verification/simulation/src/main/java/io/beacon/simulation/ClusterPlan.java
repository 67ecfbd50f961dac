package io.beacon.simulation;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.cluster.YamlFiles;
import io.beacon.cluster.Zones;
import io.beacon.coordinator.CoordinatorSettings;
import io.beacon.coordinator.policy.PolicySettings;
import io.beacon.feed.FeedSettings;
import io.beacon.gateway.GatewaySettings;
import io.beacon.journal.JournalSettings;
import io.beacon.journal.client.JournalClientSettings;
import io.beacon.partition.PartitionSettings;
import io.beacon.snapshot.CheckpointSettings;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The members, pairs and settings of one simulated cluster. Every member has its own host, named like the member. */
record ClusterPlan(
        Catalog catalog,
        PartitionSettings partition,
        JournalSettings journal,
        JournalClientSettings journalClient,
        CheckpointSettings checkpoint,
        GatewaySettings gateway,
        FeedSettings feed,
        CoordinatorSettings coordinator) {

    static final int PORT = 7000;
    private static final int ZONE_COUNT = 3;

    static ClusterPlan createRandom(Choices choices) {
        return new ClusterPlan(
                drawCatalog(choices),
                drawPartitionSettings(choices),
                drawJournalSettings(choices),
                choices.drawPercent(60)
                        ? JournalClientSettings.createSmall()
                        : new JournalClientSettings(4096, 1 << 20, choices.pickInt(4, 4096), 6),
                new CheckpointSettings(
                        choices.drawInt(2, 3), choices.pickInt(512, 256 << 10), choices.pickInt(0, 100_000), 0),
                drawGatewaySettings(choices),
                drawFeedSettings(choices),
                drawCoordinatorSettings(choices));
    }

    /** Returns 3 partitions, 2 gateways and pair 1 on partition 0, with the default timeouts. A small pair has a standby only if the system property beacon.defaultStandbys is true. */
    static ClusterPlan createFixed() {
        List<Member> members = new ArrayList<>();
        addMembers(members, Role.COORDINATOR, 3, 0);
        addMembers(members, Role.JOURNAL, 3, 0);
        addMembers(members, Role.FEED, 1, 0);
        addMembers(members, Role.PARTITION, 3, 0);
        addMembers(members, Role.GATEWAY, 2, 0);
        List<PairDefinition> pairs =
                List.of(PairDefinition.createSessionRegistry(2), PairDefinition.createDefault(1, "PAIR-1", 0, 0));
        return new ClusterPlan(
                new Catalog(0, members, pairs, 1, List.of(), List.of()),
                new PartitionSettings(
                        16, 64, 32_768, 1 << 20, 250, 1 << 20, 4, 0, 0, 100, 1000, 0, 1000, 3000, 2000, 400, 0),
                JournalSettings.createSmall(),
                JournalClientSettings.createSmall(),
                new CheckpointSettings(2, 256 << 10, 0, 0),
                new GatewaySettings(1, 50, 65_536, 1_000_000, 1 << 24, 1 << 24, 1024, 10_000, 10_000, 200),
                new FeedSettings(16, 1000, 64, 64, 1 << 20, 64, 0, 1 << 16, 4, 1024, 64),
                Boolean.getBoolean("beacon.defaultStandbys")
                        ? CoordinatorSettings.createDefault()
                        : YamlFiles.applyOverrides(
                                CoordinatorSettings.createDefault(),
                                YamlFiles.parseTree("recovery_target_millis: 250", "plan"),
                                "plan",
                                "coordinator"));
    }

    private static Catalog drawCatalog(Choices choices) {
        int partitionCount = choices.drawInt(2, 3);
        int groupCount = choices.drawPercent(15) ? 2 : 1;
        int feedCount = choices.drawInt(1, 2);
        List<Member> members = new ArrayList<>();
        addMembers(members, Role.COORDINATOR, choices.pickInt(1, 2, 2, 3), 0);
        addMembers(members, Role.JOURNAL, groupCount * Catalog.JOURNAL_GROUP_SIZE, 0);
        addMembers(members, Role.FEED, feedCount, 0);
        addMembers(members, Role.PARTITION, partitionCount, choices.drawInt(0, 1));
        addMembers(members, Role.GATEWAY, choices.pickInt(1, 2, 2, 3), 0);
        List<PairDefinition> pairs = new ArrayList<>();
        pairs.add(PairDefinition.createSessionRegistry(choices.drawInt(0, partitionCount - 1)));
        for (int pairId = 1, pairCount = choices.drawInt(1, 3); pairId <= pairCount; pairId++) {
            pairs.add(new PairDefinition(
                    pairId,
                    "PAIR-" + pairId,
                    choices.drawInt(0, groupCount - 1),
                    choices.drawInt(0, partitionCount - 1),
                    BigDecimal.ONE,
                    BigDecimal.ONE,
                    1_000_000,
                    1,
                    1_000_000,
                    choices.pickInt(8, 1_000_000, 1_000_000),
                    choices.pickInt(30, 1_000_000, 1_000_000)));
        }
        Catalog catalog = new Catalog(0, members, pairs, choices.drawInt(1, feedCount), List.of(), List.of());
        return choices.drawPercent(20)
                ? spreadOverZones(catalog, choices.drawInt(3, 4), choices.drawInt(0, 1))
                : catalog;
    }

    /** Returns catalog with three zones, each of which has a coordinator, a feed and a gateway. It keeps the journal groups. */
    static Catalog spreadOverZones(Catalog catalog, int partitionCount, int spareCount) {
        List<Member> members = new ArrayList<>(catalog.getMembers(Role.JOURNAL));
        List.of(Role.COORDINATOR, Role.FEED, Role.GATEWAY).forEach(role -> addMembers(members, role, ZONE_COUNT, 0));
        addMembers(members, Role.PARTITION, partitionCount, spareCount);
        return catalog.withMembers(members).withFeeds(2, Map.of()).withZones(Zones.createModulo(ZONE_COUNT));
    }

    private static void addMembers(List<Member> members, Role role, int regularCount, int spareCount) {
        for (int index = 0; index < regularCount + spareCount; index++) {
            members.add(new Member(role, index, role.getLabel() + "-" + index, PORT, index >= regularCount));
        }
    }

    private static PartitionSettings drawPartitionSettings(Choices choices) {
        int sliceWorkUnits = choices.pickInt(1, 2, 8, 256);
        return new PartitionSettings(
                sliceWorkUnits,
                sliceWorkUnits * choices.pickInt(1, 4),
                choices.pickInt(4, 32, 32_768),
                choices.pickInt(48, 1 << 20),
                choices.pickInt(1, 20, 250),
                choices.pickInt(16, 128, 1 << 20, 1 << 20),
                choices.drawInt(2, 6),
                0,
                0,
                choices.pickInt(10, 100, 30_000),
                choices.pickInt(100, 1000),
                choices.pickInt(0, 0, 20_000, 200_000),
                choices.pickInt(100, 1000),
                choices.pickInt(300, 3000),
                choices.pickInt(500, 2000),
                choices.pickInt(50, 400),
                0);
    }

    private static JournalSettings drawJournalSettings(Choices choices) {
        int segmentBytes = choices.pickInt(4 << 10, 16 << 10, 64 << 10);
        return new JournalSettings(
                2 << 10,
                segmentBytes,
                (long) segmentBytes * choices.pickInt(4, 16),
                choices.pickInt(2 << 10, 64 << 10),
                4 << 10,
                1000,
                choices.pickInt(4, 64),
                choices.pickInt(8, 64, 4096),
                choices.pickInt(200, 2000),
                choices.drawInt(3, 6));
    }

    private static GatewaySettings drawGatewaySettings(Choices choices) {
        return new GatewaySettings(
                choices.pickInt(1, 2, 3),
                choices.pickInt(5, 50, 1000),
                choices.pickInt(16, 256, 65_536),
                choices.pickInt(100, 1_000_000, 1_000_000, 1_000_000),
                choices.pickInt(64 << 10, 1 << 24),
                1 << 24,
                choices.pickInt(2, 1024),
                choices.pickInt(1000, 10_000),
                choices.pickInt(2500, 10_000),
                choices.pickInt(50, 200));
    }

    private static FeedSettings drawFeedSettings(Choices choices) {
        return new FeedSettings(
                choices.pickInt(4, 32, 512),
                choices.pickInt(100, 1000),
                choices.pickInt(2, 8, 1024),
                choices.pickInt(2, 1024),
                choices.pickInt(4 << 10, 1 << 20),
                choices.pickInt(2, 64),
                0,
                choices.pickInt(1 << 10, 512 << 10),
                choices.pickInt(1, 4),
                choices.pickInt(16, 1 << 20),
                64);
    }

    /** Low rates give small pairs a standby, and low thresholds make the workload's surges move a pair. */
    private static CoordinatorSettings drawCoordinatorSettings(Choices choices) {
        CoordinatorSettings defaults = CoordinatorSettings.createDefault();
        int heartbeatTimeoutMillis = choices.pickInt(100, 400);
        PolicySettings policy = choices.drawPercent(50)
                ? defaults.policy()
                : new PolicySettings(
                        4,
                        200,
                        600,
                        100,
                        0.85,
                        5_000,
                        0.6,
                        choices.pickInt(300, 10_000),
                        50,
                        500,
                        500,
                        choices.drawInt(1, 8));
        return new CoordinatorSettings(
                heartbeatTimeoutMillis,
                choices.pickInt(heartbeatTimeoutMillis, 1500),
                choices.pickInt(300, 2000),
                2000,
                choices.pickInt(200, 1000),
                choices.pickInt(500, 2000),
                choices.pickInt(200, 500),
                choices.pickInt(0, 250),
                choices.drawPercent(30) ? 100_000 : defaults.checkpointLoadBytesPerSecond(),
                choices.drawPercent(20) ? 400 : defaults.replayEntriesPerSecond(),
                choices.pickInt(2, defaults.maxStandbyCountPerPartition()),
                choices.pickInt(4, 500),
                "",
                defaults.zookeeperRootPath(),
                defaults.zookeeperSessionTimeoutMillis(),
                policy);
    }
}
