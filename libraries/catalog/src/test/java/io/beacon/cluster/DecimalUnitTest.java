package io.beacon.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DecimalUnitTest {
    private static final List<String> SIZES = List.of("0.01", "0.00000001", "0.25", "0.050", "1", "5", "100");

    @ParameterizedTest
    @CsvSource({
        "0.01, 100.5, 10050, 100.50",
        "0.01, 0100.500000, 10050, 100.50",
        "0.01, .5, 50, 0.50",
        "0.01, 7., 700, 7.00",
        "0.01, 0.000, 0, 0",
        "0.25, 1.75, 7, 1.75",
        "100, 1200, 12, 1200",
        "0.00000001, 0.00000001, 1, 0.00000001",
        "0.00000001, 92233720368.54775807, 9223372036854775807, 92233720368.54775807"
    })
    void shouldConvertExactly(BigDecimal size, String text, long expectedCount, String expectedText) throws Exception {
        DecimalUnit unit = new DecimalUnit(size);
        assertThat(unit.parseCount(text)).isEqualTo(expectedCount);
        assertThat(unit.formatCount(expectedCount)).isEqualTo(expectedText);
    }

    @ParameterizedTest
    @CsvSource({
        "0.01, 1.005, is not a multiple of 0.01",
        "0.25, 1.10, is not a multiple of 0.25",
        "100, 1250, is not a multiple of 100",
        "1, 9223372036854775808, is above 9223372036854775807",
        "1, -1, is not an unsigned decimal",
        "1, 1e3, is not an unsigned decimal",
        "1, 1.0.0, is not an unsigned decimal",
        "1, ., is not an unsigned decimal",
        "1, '', is not an unsigned decimal",
        "1, 00000000000000000000000000000000000000000000000000000000000000001, is not an unsigned decimal"
    })
    void shouldRejectInexactOrMalformedText(BigDecimal size, String text, String expectedMessage) {
        assertThatThrownBy(() -> new DecimalUnit(size).parseCount(text))
                .isInstanceOf(DecimalUnit.InvalidDecimalException.class)
                .hasMessageStartingWith(expectedMessage);
    }

    @Test
    void shouldRoundOnlyTheAverage() {
        DecimalUnit unit = new DecimalUnit(new BigDecimal("0.01"));
        assertThat(unit.formatAverage(BigInteger.valueOf(30_001), 3)).isEqualTo("100.00333333");
        assertThat(unit.formatAverage(BigInteger.valueOf(30_000), 3)).isEqualTo("100");
        assertThat(unit.formatAverage(BigInteger.ZERO, 0)).isEqualTo("0");
    }

    @Test
    void shouldNeverAcceptRandomTextWithAnotherValue() throws Exception {
        SplittableRandom random = new SplittableRandom(1);
        int acceptedCount = 0;
        for (int iteration = 0; iteration < 100_000; iteration++) {
            BigDecimal size = new BigDecimal(SIZES.get(random.nextInt(SIZES.size())));
            DecimalUnit unit = new DecimalUnit(size);
            long count = random.nextLong(Long.MAX_VALUE) >> random.nextInt(63);
            assertThat(unit.parseCount(unit.formatCount(count))).isEqualTo(count);
            StringBuilder text = new StringBuilder(unit.formatCount(count));
            text.insert(random.nextInt(text.length() + 1), "0123456789.-+eE ".charAt(random.nextInt(16)));
            try {
                assertThat(size.multiply(BigDecimal.valueOf(unit.parseCount(text.toString()))))
                        .isEqualByComparingTo(text.toString());
                acceptedCount++;
            } catch (DecimalUnit.InvalidDecimalException e) {
                assertThat(e).hasMessageStartingWith("is ");
            }
        }
        assertThat(acceptedCount).isBetween(10_000, 90_000);
    }
}
