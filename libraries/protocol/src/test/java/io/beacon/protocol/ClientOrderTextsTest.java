package io.beacon.protocol;

import static io.beacon.protocol.codec.ContinuationType.CLIENT_ORDER_TEXT;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientOrderTextsTest {
    private final OptionalFields fields = new OptionalFields();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a",
                "0",
                "007",
                "-1",
                "123456789z",
                "9223372036854775808",
                "18446744073709551623",
                "AZaz09._:/-zzzzzzzzzzzzzzzzzzzzzzzzz"
            })
    void shouldRestoreATextAndDeriveItsNumber(String text) {
        long clientOrderId = ClientOrderTexts.encodeText(text, CLIENT_ORDER_TEXT, fields);

        byte[] bytes = new byte[ClientOrderTexts.MAX_LENGTH];
        int length = ClientOrderTexts.decodeText(fields, CLIENT_ORDER_TEXT, bytes);
        assertThat(new String(bytes, 0, length, US_ASCII)).isEqualTo(text);
        assertThat(clientOrderId).isBetween(1L << 61, (1L << 62) - 1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 7, Long.MAX_VALUE})
    void shouldTakeTheDecimalFormOfANumberForThatNumber(long number) {
        assertThat(ClientOrderTexts.encodeText(Long.toString(number), CLIENT_ORDER_TEXT, fields))
                .isEqualTo(number);
        assertThat(fields.isEmpty()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "a b",
                "a,b",
                "a;b",
                "a@b",
                "a[b",
                "a`b",
                "a{b",
                "é",
                "a\0",
                "zzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzz"
            })
    void shouldGiveAnInvalidTextNoIdentifier(String text) {
        assertThat(ClientOrderTexts.encodeText(text, CLIENT_ORDER_TEXT, fields)).isEqualTo(ClientOrderTexts.NO_ID);
        assertThat(fields.isEmpty()).isTrue();
    }

    /** A resting order is found by this number after an upgrade. The value follows from docs/matching-rules.md. */
    @Test
    void shouldKeepTheNumberOfAText() {
        assertThat(ClientOrderTexts.computeId("order-2027.01.10/A")).isEqualTo(3705521204048053182L);
    }
}
