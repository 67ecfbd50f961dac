package io.beacon.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.cluster.YamlFiles;
import java.util.ArrayList;
import java.util.List;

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

    /** Adds journal group 1, with the pair 2. */
    static ClusterPlan createPlanWithTwoGroups() {
        ClusterPlan plan = ClusterPlan.createFixed();
        List<Member> members = new ArrayList<>(plan.catalog().members());
        for (int index = Catalog.JOURNAL_GROUP_SIZE; index < 2 * Catalog.JOURNAL_GROUP_SIZE; index++) {
            members.add(new Member(Role.JOURNAL, index, "journal-" + index, ClusterPlan.PORT, false));
        }
        List<PairDefinition> pairs = new ArrayList<>(plan.catalog().pairs());
        pairs.add(PairDefinition.createDefault(2, "PAIR-2", 1, 1));
        return new ClusterPlan(
                plan.catalog().withMembers(members).withPairs(pairs),
                plan.partition(),
                plan.journal(),
                plan.journalClient(),
                plan.checkpoint(),
                plan.gateway(),
                plan.feed(),
                plan.coordinator());
    }

    private static <T extends Record> T applySection(T defaults, ObjectNode sections, String name) {
        return YamlFiles.applyOverrides(defaults, sections.path(name), SOURCE_NAME, name);
    }
}
