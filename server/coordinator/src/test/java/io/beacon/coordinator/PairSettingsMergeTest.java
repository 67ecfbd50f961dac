package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.PairSettings;
import io.beacon.coordinator.catalog.ClusterFileChanges;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PairSettingsMergeTest {
    @TempDir
    Path directory;

    @Test
    void shouldKeepExistingPairWithoutTheFilesPriceBand() throws IOException {
        Catalog stored = createCatalog("{symbol: OLD}");

        ClusterFileChanges merge = mergeFile(
                stored, "{symbol: OLD, price_band_basis_points: 9}, {symbol: NEW, price_band_basis_points: 9}");

        assertThat(merge.conflicts()).isEmpty();
        assertThat(merge.catalog().getTradingPairs())
                .extracting(pair -> pair.rules().priceBandBasisPoints())
                .containsExactly(0, 9);
    }

    @Test
    void shouldReportBandThatChangedOnlyInTheFile() throws IOException {
        Catalog stored = createCatalog("{price_band_basis_points: 9}");

        assertThat(mergeFile(stored, "{price_band_basis_points: 8}").conflicts())
                .singleElement()
                .asString()
                .endsWith("price_band_basis_points is 8 in the file and 9 in the store");
    }

    @Test
    void shouldKeepOperatorsSettingsWithoutConflict() throws IOException {
        Catalog file = createCatalog("{max_price_ticks: 100}");
        PairDefinition changed = new PairSettings(200L, null, null, null, null, 5L, null, null)
                .applyTo(file.pairs().get(1), 2);

        ClusterFileChanges merge =
                mergeFile(file.withPairs(List.of(file.pairs().get(0), changed)), "{max_price_ticks: 100}");

        assertThat(merge.conflicts()).isEmpty();
        assertThat(merge.catalog().getTradingPairs()).containsExactly(changed);
    }

    @Test
    void shouldRejectLimitsThatLeaveNoMultipleOfTheIncrement() {
        assertThatThrownBy(() ->
                        createCatalog("{quantity_increment_lots: 10, min_quantity_lots: 11, max_quantity_lots: 19}"))
                .hasMessageContainingAll("max_quantity_lots", "20");
    }

    private ClusterFileChanges mergeFile(Catalog stored, String pairs) throws IOException {
        return ClusterFileChanges.applyFile(stored, createCatalog(pairs), member -> false);
    }

    private Catalog createCatalog(String pairs) throws IOException {
        return ClusterFile.createTemporary("pairs: [" + pairs + "]", Files.createTempDirectory(directory, "cluster"))
                .getCatalog();
    }
}
