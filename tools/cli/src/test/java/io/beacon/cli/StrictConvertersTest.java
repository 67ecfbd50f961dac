package io.beacon.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StrictConvertersTest {
    @ParameterizedTest
    @CsvSource({
        "--attach, ~/cluster.yaml, ~ is not expanded",
        "--attach, '', the path is empty",
        "--scale, 1d, expected a decimal number",
        "--scale, NaN, expected a decimal number"
    })
    void shouldNameTheOptionOfAnAmbiguousArgument(String option, String value, String expectedCause) {
        assertThatThrownBy(
                        () -> Main.createCommandLine().parseArgs("bench", "a.yaml", "--output", "run", option, value))
                .hasMessageContainingAll(option, expectedCause);
    }
}
