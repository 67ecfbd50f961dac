package io.beacon.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.math.BigDecimal;
import org.junit.jupiter.api.Test;

class PairTest {
    private static final Pair PAIR =
            new Pair(1, "BTC-USD", new BigDecimal("0.05"), new BigDecimal("0.001"), 1_000_000, 1, 1_000_000);

    @Test
    void shouldConvertExactlyInBothDirections() {
        assertThat(PAIR.convertToTicks(new BigDecimal("100.15"))).isEqualTo(2003);
        assertThat(PAIR.convertToPrice(2003)).isEqualByComparingTo("100.15");
        assertThat(PAIR.convertToLots(new BigDecimal("2.5"))).isEqualTo(2500);
        assertThat(PAIR.convertToQuantity(2500)).isEqualByComparingTo("2.5");
    }

    @Test
    void shouldRejectAValueBetweenTicksOrAboveTheRange() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> PAIR.convertToTicks(new BigDecimal("100.01")))
                .withMessageContaining("price=100.01");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> PAIR.convertToLots(new BigDecimal("1e17")))
                .withMessageContaining("quantity=1E+17");
    }
}
