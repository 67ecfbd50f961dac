package io.beacon.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.YamlFiles;

/** Variants of {@link ClusterPlan#createFixed}, which name only the settings that differ. */
final class TestPlans {
    private static final String SOURCE_NAME = "test plan";

    private TestPlans() {}

    /** settings is YAML with the keys of docs/configuration.md, in the sections partition, gateway, feed and coordinator. */
    static ClusterPlan createPlan(String settings) {
        return createPlan(ClusterPlan.createFixed().catalog(), settings);
    }

    static ClusterPlan createPlan(Catalog catalog, String settings) {
        ClusterPlan fixed = ClusterPlan.createFixed();
        ObjectNode sections = YamlFiles.parseTree(settings, SOURCE_NAME);
        assertThat(sections.fieldNames()).toIterable().isSubsetOf("partition", "gateway", "feed", "coordinator");
        return new ClusterPlan(
                catalog,
                applySection(fixed.partition(), sections, "partition"),
                fixed.journal(),
                fixed.journalClient(),
                fixed.checkpoint(),
                applySection(fixed.gateway(), sections, "gateway"),
                applySection(fixed.feed(), sections, "feed"),
                applySection(fixed.coordinator(), sections, "coordinator"));
    }

    private static <T extends Record> T applySection(T defaults, ObjectNode sections, String name) {
        return YamlFiles.applyOverrides(defaults, sections.path(name), SOURCE_NAME, name);
    }
}
