package io.beacon.fix;

import io.beacon.cluster.Catalog;

/** At feature level 2, a group that the backup lists can also return after the session's reset. */
class ImportedPairBeforeFinalizationTest extends LateGroupTest {
    ImportedPairBeforeFinalizationTest() {
        super(
                SimulatedVenue.startCluster(1, SETTINGS, 3, catalog -> catalog.withVersion(Catalog.LAYOUT_VERSION)
                        .withMinFeatureLevel(2)),
                1);
    }
}
