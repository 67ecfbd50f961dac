package io.beacon.runtime.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListenerOwnersTest {
    private static final long OWN_USER_ID = 1000;
    private static final String TABLE = """
              sl  local_address rem_address   st tx_queue rx_queue tr tm->when retrnsmt   uid  timeout inode
               0: 0100007F:0001 00000000:0000 0A 00000000:00000000 00:00000000 00000000  1000        0 1
               1: 00000000:0001 00000000:0000 0A 00000000:00000000 00:00000000 00000000  1001        0 1
               2: 0100007F:0002 00000000:0000 0A 00000000:00000000 00:00000000 00000000   998        0 1
               3: 0100007F:0003 00000000:0000 0A 00000000:00000000 00:00000000 00000000  1002        0 1
               4: 00000000:0004 00000000:0000 0A 00000000:00000000 00:00000000 00000000  1001        0 1
               5: 0200007F:0004 00000000:0000 0A 00000000:00000000 00:00000000 00000000  1000        0 1
               6: 0000000000000000FFFF00000100007F:0005 00000000:0000 0A 00000000:00000000 00:00000000 00000000 65534 0 1
               7: 0100007F:0006 0100007F:9000 01 00000000:00000000 00:00000000 00000000     0        0 1
            """;

    @ParameterizedTest
    @CsvSource({
        "1, null",
        "2, null",
        "3, null",
        "4, userId=1001",
        "5, userId=65534",
        "6, no process listens on the port"
    })
    void shouldTrustOnlyTheOwnUserSystemAccountsAndListedUsers(int port, String expectedSuffix) throws IOException {
        String refusal = new ListenerOwners(Set.of(1002L))
                .findRefusal(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
                        ListenerOwners.parseTable(new BufferedReader(new StringReader(TABLE))),
                        OWN_USER_ID);

        assertThat(String.valueOf(refusal)).endsWith(expectedSuffix);
    }
}
