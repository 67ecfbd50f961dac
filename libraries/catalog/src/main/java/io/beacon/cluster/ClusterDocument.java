package io.beacon.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import io.beacon.runtime.network.FreePorts;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The keys of a cluster file, as docs/configuration.md specifies them. A field's initializer is the default. */
final class ClusterDocument {
    /** One element of the list of pairs. A null value selects the default. */
    static final class PairEntry {
        public @Nullable String symbol;
        public int count = 1;
        public @Nullable Integer partition;
        public @Nullable Integer journalGroup;
        public @Nullable BigDecimal tickSize;
        public @Nullable BigDecimal lotSize;
        public @Nullable Long maxPriceTicks;
        public @Nullable Long minQuantityLots;
        public @Nullable Long maxQuantityLots;
        public @Nullable Integer maxAccountOrderCount;
        public @Nullable Integer maxRestingOrderCount;
        public @Nullable Long priceIncrementTicks;
        public @Nullable Long quantityIncrementLots;
        public @Nullable Integer priceBandBasisPoints;
        public @Nullable Boolean fundsCheck;
        public @Nullable Integer makerFeePpm;
        public @Nullable Integer takerFeePpm;
        public @Nullable Long minNotionalUnits;

        PairDefinition applySettings(PairDefinition pair) {
            PairSettings settings = new PairSettings(
                    maxPriceTicks,
                    minQuantityLots,
                    maxQuantityLots,
                    maxAccountOrderCount,
                    maxRestingOrderCount,
                    priceIncrementTicks,
                    quantityIncrementLots,
                    priceBandBasisPoints,
                    null,
                    fundsCheck,
                    makerFeePpm,
                    takerFeePpm,
                    minNotionalUnits);
            boolean hasRules = priceIncrementTicks != null
                    || quantityIncrementLots != null
                    || priceBandBasisPoints != null
                    || settings.applyTo(pair, 0).rules().funds() != null;
            return settings.applyTo(pair, hasRules ? TradingRules.CLUSTER_FILE_REVISION : 0);
        }
    }

    static final class TlsSection {
        public boolean enabled;
        public @Nullable Boolean betweenNodes;
        public boolean zookeeper = true;
        public @Nullable String certificateFile;
        public String keyFile = "tls/key.pem";
        public @Nullable String caFile;
    }

    /** Not a String, because YAML reads some identifiers as numbers, which lose digits. */
    public @Nullable JsonNode clusterId;

    public String dataDirectory = "data";
    public @Nullable String secretFile;
    public TlsSection tls = new TlsSection();
    public boolean allowPlaintextOnTrustedNetwork;
    public String host = FreePorts.LOOPBACK_HOST;
    public int basePort = 10_000;

    public JsonNode zookeepers = IntNode.valueOf(3);
    public JsonNode coordinators = IntNode.valueOf(3);
    public JsonNode journals = IntNode.valueOf(3);
    public List<String> restoredJournals = List.of();
    public JsonNode feeds = IntNode.valueOf(2);
    public JsonNode partitions = IntNode.valueOf(2);
    public JsonNode spares = IntNode.valueOf(1);
    public JsonNode gateways = IntNode.valueOf(1);

    public @Nullable JsonNode zones;
    public int feedCopyCount = 2;
    public JsonNode pairs = IntNode.valueOf(4);
    public Map<String, JsonNode> settings = Map.of();
    public Map<String, JsonNode> processes = Map.of();
}
