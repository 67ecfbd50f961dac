package io.beacon.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.ConfigurationFields;
import io.beacon.protocol.codec.ConfigurationEntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryEncoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeEncoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.StatusEntryEncoder;
import io.beacon.protocol.codec.TradingStatus;
import java.math.BigDecimal;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class ReportTest {
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[OutcomeDecoder.ENCODED_LENGTH]);

    @Test
    void shouldNotShowAHaltAsASell() {
        new StatusEntryEncoder()
                .wrap(buffer, 0)
                .entryType(EntryType.TRADING_STATUS)
                .tradingStatus(TradingStatus.HALTED);
        assertOnlyPairEvent(new PairEvent.StatusChange(TradingStatus.HALTED));
    }

    @Test
    void shouldNotShowAConfigurationAsAnOrder() {
        new ConfigurationEntryEncoder()
                .wrap(buffer, 0)
                .entryType(EntryType.PAIR_CONFIGURATION)
                .rulesVersion((short) 1)
                .tickScale((byte) 2)
                .tickUnscaledValue(5)
                .lotUnscaledValue(1)
                .maxPrice(900)
                .minQuantity(2)
                .maxQuantity(30)
                .maxAccountOrderCount(40)
                .maxRestingOrderCount(50);
        assertOnlyPairEvent(new PairEvent.Configuration(
                new ConfigurationFields(1, new BigDecimal("0.05"), BigDecimal.ONE, 900, 2, 30, 40, 50)));
    }

    @Test
    void shouldNotShowAnOwnerAsAPrice() {
        new EpochEntryEncoder()
                .wrap(buffer, 0)
                .entryType(EntryType.SEAL)
                .epoch(7)
                .incarnation(8)
                .partitionId(9);
        assertOnlyPairEvent(new PairEvent.OwnerChange(7, 9));
    }

    private void assertOnlyPairEvent(PairEvent expectedEvent) {
        new OutcomeEncoder().wrap(buffer, 0).outcomeType(OutcomeType.CONTROL);
        Report report = Report.copyOutcome(1, 0, 1, new OutcomeDecoder().wrap(buffer, 0));
        assertThat(report.side()).isEqualTo(Side.NONE);
        assertThat(report.orderType()).isEqualTo(OrderType.NONE);
        assertThat(List.of(
                        report.requestSequence(),
                        report.clientOrderId(),
                        report.price(),
                        report.quantity(),
                        report.relatedId()))
                .containsOnly(0L);
        assertThat(report.pairEvent()).isEqualTo(expectedEvent);
    }
}
