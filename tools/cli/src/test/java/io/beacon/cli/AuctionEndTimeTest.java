package io.beacon.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuctionEndTimeTest {
    private static final Instant TIME = Instant.parse("2027-03-04T14:30:00Z");

    @ParameterizedTest
    @ValueSource(strings = {"2027-03-04 09:30", "2027-03-04T09:30:00", "2027-03-04"})
    void shouldRefuseATimeWithoutAnOffset(String text) {
        assertThatThrownBy(() -> new PairCommand.EndTimeConverter().convert(text))
                .hasMessageContaining("with an offset");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2027-03-04 09:30-05:00", "2027-03-04T14:30Z"})
    void shouldApplyTheOffset(String text) {
        assertThat(new PairCommand.EndTimeConverter().convert(text)).isEqualTo(TIME.toEpochMilli() * 1_000_000);
        assertThat(new Timestamps().convert(text)).isEqualTo(TIME);
    }

    @Test
    void shouldReadAnExportTimeWithoutAnOffsetAsUtc() {
        assertThat(new Timestamps().convert("2027-03-04 14:30")).isEqualTo(TIME);
    }
}
