package io.beacon.node.warmup;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.CatalogChange;
import io.beacon.cluster.Json;
import io.beacon.cluster.Member;
import io.beacon.cluster.MemberNumbering;
import io.beacon.cluster.PairDefinition;
import io.beacon.protocol.codec.TradingStatus;
import java.util.List;
import java.util.Map;

/**
 * Loads and compiles the code that decodes a change of the catalog. An event loop otherwise spends about 10 ms on its first
 * change and 1.5 ms on each later one, and a halt makes two. See journal/status-changes.md.
 */
public final class CatalogWarmUp {
    /** The first compiler takes a method after 200 calls. */
    private static final int CHANGE_COUNT = 300;

    private static final int PAIR_ID = 1;

    private CatalogWarmUp() {}

    /** Returns at once. */
    public static void startWarmUp(Member self) {
        Thread thread = new Thread(() -> runWarmUp(self), PartitionWarmUp.THREAD_NAME_PREFIX + "catalog");
        thread.setDaemon(true);
        thread.start();
    }

    /** Applies changes to a small catalog of its own, so its duration is independent of the cluster's size. */
    private static void runWarmUp(Member self) {
        List<PairDefinition> pairs = List.of(PairDefinition.createDefault(PAIR_ID, "WARM-UP", 0, 0));
        Catalog fileCatalog = new Catalog(0, List.of(self), pairs, 0, List.of(), List.of());
        Catalog current = fileCatalog.withVersion(Catalog.MIN_COMMITTED_VERSION);
        for (int count = 0; count < CHANGE_COUNT; count++) {
            Catalog next = current.withVersion(current.version() + 1)
                    .withTradingStatuses(
                            Map.of(PAIR_ID, count % 2 == 0 ? TradingStatus.HALTED : TradingStatus.CANCEL_ONLY),
                            Map.of(PAIR_ID, current.version()));
            String json = Json.formatJson(CatalogChange.computeChange(current.withMembers(List.of()), next));
            Catalog received = Json.parseJson(json, CatalogChange.class).applyTo(current);
            current = MemberNumbering.createNodeCatalog(fileCatalog, received, self);
        }
    }
}
