package io.beacon.coordinator.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.network.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class LinkProbeTest {
    @Test
    void shouldCountARefusedConnectionAsAResponse() {
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.findRange(1));

        assertThat(LinkProbe.isImpaired(address, 10_000)).isFalse();
    }

    /** The kernel drops connection requests while the listener's backlog is full. */
    @Test
    void shouldReportDroppedConnectionRequests() throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            InetSocketAddress address = new InetSocketAddress(listener.getInetAddress(), listener.getLocalPort());

            assertThat(LinkProbe.isImpaired(address, 50)).isTrue();
        }
    }
}
