package io.beacon.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.math.BigDecimal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StrictJsonTest {
    record ExampleRequest(Integer target, boolean privileged, String symbol, BigDecimal tickSize) {}

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"target": ""}                            | target
            {"target": " "}                           | target
            {"target": 1.5}                           | target
            {"tick_size": ""}                         | tick_size
            {"privileged": -1}                        | privileged
            {"privileged": false, "privileged": true} | privileged
            {"symbol": true}                          | symbol
            """)
    void shouldNameTheKeyOfAnAmbiguousValue(String json, String key) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Json.parseStrictJson(json, ExampleRequest.class))
                .withMessageContaining(key);
    }

    @Test
    void shouldReadADecimalInAStringExactly() {
        assertThat(Json.parseStrictJson("{\"tick_size\": \"0.10\"}", ExampleRequest.class)
                        .tickSize())
                .hasToString("0.10");
    }
}
