package io.beacon.cluster;

import static io.beacon.cluster.CommandVersions.MAX_TARGET_COUNT;
import static io.beacon.cluster.CommandVersions.formatAccountTarget;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class CommandVersionsTest {
    @Test
    void shouldEvictOldestTargetsAndNotOrderCommandsBeforeThem() {
        Catalog catalog = Catalog.EMPTY;
        for (int accountId = 1; accountId <= MAX_TARGET_COUNT + 10; accountId++) {
            Map<String, Long> added = Map.of(formatAccountTarget(accountId), (long) accountId);
            Catalog next = catalog.withCommandVersions(
                    CommandVersions.mergeVersions(catalog.commandVersionsByTarget(), added));
            CatalogChange change =
                    Json.parseJson(Json.formatJson(CatalogChange.computeChange(catalog, next)), CatalogChange.class);
            assertThat(change.commandVersionsByTarget()).isEqualTo(added);
            assertThat(change.applyTo(catalog)).isEqualTo(next);
            catalog = next;
        }
        Catalog other = Catalog.EMPTY.withCommandVersions(
                Map.of("account 5", 4L, "account 6", 50L, "account 20", 19L, "account 21", 22L));

        assertThat(catalog.commandVersionsByTarget()).hasSize(MAX_TARGET_COUNT).doesNotContainKey("account 10");
        assertThat(CommandVersions.findLaterTargets(other, catalog))
                .containsExactlyInAnyOrder("account 6", "account 21");
    }
}
