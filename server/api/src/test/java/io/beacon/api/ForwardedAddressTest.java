package io.beacon.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rate limit counts the requests of one address together, whichever port the proxy appends. */
class ForwardedAddressTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            192.0.2.1                        | 192.0.2.1
            192.0.2.1:40001                  | 192.0.2.1
            198.51.100.7:1, 192.0.2.1:40002  | 192.0.2.1
            2001:db8::1                      | [2001:db8::1]
            [2001:db8::1]                    | [2001:db8::1]
            [2001:db8::1]:40003              | [2001:db8::1]
            unknown                          | unknown
            """)
    void shouldIgnoreThePortOfTheLastAddress(String header, String expectedAddress) {
        assertThat(AccessControl.parseForwardedAddress(List.of("203.0.113.9", header)))
                .isEqualTo(expectedAddress);
    }
}
