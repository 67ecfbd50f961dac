package io.beacon.cluster;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.PairListEncoder;
import io.beacon.runtime.Connection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The binary protocol's PairList, as gateways and feeds send it. It is encoded once per change. Used on one thread. */
public final class PairListMessage {
    private final MessageBuffer message = new MessageBuffer();
    private final OpenedAuctions openedAuctions;
    private @Nullable Catalog encodedCatalog;
    private long encodedChangeCount;

    public PairListMessage(OpenedAuctions openedAuctions) {
        this.openedAuctions = openedAuctions;
    }

    @SuppressWarnings("ReferenceEquality") // A catalog is immutable.
    public void sendPairList(Connection connection, Catalog catalog) {
        if (catalog != encodedCatalog || openedAuctions.getChangeCount() != encodedChangeCount) {
            encodedChangeCount = openedAuctions.getChangeCount();
            encodedCatalog = catalog;
            encodePairs(catalog);
        }
        connection.send(message.getBuffer(), message.getLength());
    }

    /** Returns the bytes of the last list that was sent. */
    public int getLength() {
        return message.getLength();
    }

    private void encodePairs(Catalog catalog) {

        List<PairDefinition> pairs = catalog.getTradingPairs();
        PairListEncoder list = message.beginMessage(new PairListEncoder());
        PairListEncoder.PairsEncoder group = list.pairsCount(pairs.size());
        for (PairDefinition pair : pairs) {
            group.next()
                    .pairId(pair.pairId())
                    .tickUnscaledValue(pair.tickSize().unscaledValue().intValueExact())
                    .tickScale((byte) pair.tickSize().scale())
                    .lotUnscaledValue(pair.lotSize().unscaledValue().intValueExact())
                    .lotScale((byte) pair.lotSize().scale())
                    .maxPrice(pair.maxPrice())
                    .minQuantity(pair.minQuantity())
                    .maxQuantity(pair.maxQuantity())
                    .symbol(pair.symbol());
        }
        PairListEncoder.RulesEncoder rules = list.rulesCount(pairs.size());
        for (PairDefinition pair : pairs) {
            rules.next()
                    .tradingStatus(openedAuctions.getTradingStatus(catalog, pair.pairId()))
                    .priceIncrement(pair.rules().priceIncrement())
                    .quantityIncrement(pair.rules().quantityIncrement())
                    .priceBandBasisPoints(pair.rules().priceBandBasisPoints());
        }
        List<PairDefinition> fundedPairs =
                pairs.stream().filter(pair -> pair.rules().funds() != null).toList();
        PairListEncoder.FundsEncoder funds = list.fundsCount(fundedPairs.size());
        for (PairDefinition pair : fundedPairs) {
            FundsRules settings = pair.rules().getFundsOrNone();
            funds.next()
                    .pairId(pair.pairId())
                    .fundsCheck(settings.fundsCheck() ? BooleanType.TRUE : BooleanType.FALSE)
                    .makerFeePpm(settings.makerFeePpm())
                    .takerFeePpm(settings.takerFeePpm())
                    .minNotional(settings.minNotional());
        }
    }
}
