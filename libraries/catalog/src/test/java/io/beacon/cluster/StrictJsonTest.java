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
            {"privileged": "null"}                    | privileged
            {"privileged": "false"}                   | privileged
            {"privileged": null}                      | privileged
            {"target": "null"}                        | target
            {"target": "7"}                           | target
            {"tick_size": "null"}                     | tick_size
            {"tick_size": " null "}                   | tick_size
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

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"tick": 1}            | tick: unknown key; expected one of [privileged, symbol, target, tick_size]
            {"privileged": "null"} | privileged: expected true or false, found "null"
            {"target": [1]}        | target: expected an integer, found [1]
            [1]                    | expected a mapping, found [1]
            {} {}                  | expected one document
            """)
    void shouldDescribeAnErrorWithoutJavaNames(String json, String expectedMessage) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Json.parseStrictJson(json, ExampleRequest.class))
                .withMessage("invalid JSON: " + expectedMessage);
    }
}
