package io.beacon.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.OffsetDateTime;
import java.util.List;
import org.eclipse.jetty.util.Fields;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimeParameterTest {
    @ParameterizedTest
    @ValueSource(strings = {"2027-01-06T08:00:00Z", "1799222400", "1799222400000000", "-1"})
    void shouldNameTheUnitOfATime(String text) {
        assertThatThrownBy(() -> parseTime(text)).hasMessageContainingAll("until", "milliseconds since 1970");
    }

    @Test
    void shouldAcceptMilliseconds() {
        assertThat(parseTime("0")).isEqualTo("1970-01-01T00:00:00Z");
        assertThat(parseTime("1799222400000")).isEqualTo("2027-01-06T08:00:00Z");
    }

    private static @Nullable OffsetDateTime parseTime(String text) {
        Fields fields = new Fields();
        fields.add("until", text);
        return new Parameters(fields, List.of("until")).findTime("until");
    }
}
