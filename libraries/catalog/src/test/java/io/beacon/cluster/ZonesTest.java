package io.beacon.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZonesTest {
    private static final String THREE_HOSTS = "journals: [127.0.0.1, 127.0.0.2, 127.0.0.3]\n";

    @TempDir
    Path directory;

    @Test
    void shouldPutEachRolesMembersInTheZonesInTurn() throws IOException {
        Catalog catalog = readCatalog("{zones: 3, partitions: 2, spares: 2, journals: 6}");

        assertThat(listZones(catalog, Role.PARTITION)).containsExactly("0", "1", "2", "0");
        assertThat(listZones(catalog, Role.JOURNAL)).containsExactly("0", "1", "2", "0", "1", "2");
    }

    @Test
    void shouldPreferAnAddressToItsHost() throws IOException {
        Catalog catalog = readCatalog(
                THREE_HOSTS + "gateways: 2\nzones: {a: [LocalHost], b: 127.0.0.2, 3: [127.0.0.3, '127.0.0.1:10008']}");

        assertThat(listZones(catalog, Role.GATEWAY)).containsExactly("a", "3");
        assertThat(Json.parseJson(Json.formatJson(catalog), Catalog.class)).isEqualTo(catalog);
        assertThat(CatalogChange.computeChange(Catalog.EMPTY, catalog)
                        .applyTo(Catalog.EMPTY)
                        .zones())
                .isEqualTo(catalog.zones());
    }

    @Test
    void shouldGiveEachPairFeedsInTwoZones() throws IOException {
        Catalog catalog = readCatalog("{zones: 3, feeds: 4, pairs: 8}");

        assertThat(catalog.pairs())
                .allSatisfy(pair -> assertThat(catalog.zones().listNames(catalog.getFeeds(pair.pairId())))
                        .hasSize(2));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2                                                      | a journal group needs 3 zones
            [a, b, c]                                              | expected a map
            {a: [127.0.0.1, 127.0.0.2], b: [127.0.0.3]}            | journal-0 and journal-1 are both in zone a
            {a: [127.0.0.1], b: [127.0.0.2]}                       | journal-2 at 127.0.0.3:10816 is in no zone
            {a: [127.0.0.1], b: [127.0.0.2, localhost]}            | localhost is also in zone a
            {a: [127.0.0.1], b: [127.0.0.2], east 1: [127.0.0.3]}  | zone="east 1"
            {a: [127.0.0.1], b: [127.0.0.2], c: [10.0.0.0/8]}      | expected a list of HOST or HOST:PORT
            """)
    void shouldRejectInvalidZones(String zones, String expectedMessage) {
        assertThatThrownBy(() -> readCatalog(THREE_HOSTS + "zones: " + zones))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining(expectedMessage);
    }

    private static List<String> listZones(Catalog catalog, Role role) {
        return catalog.getMembers(role).stream().map(catalog.zones()::getZone).toList();
    }

    private Catalog readCatalog(String text) throws IOException {
        return ClusterFile.readFile(Files.writeString(directory.resolve("cluster.yaml"), text))
                .getCatalog();
    }
}
