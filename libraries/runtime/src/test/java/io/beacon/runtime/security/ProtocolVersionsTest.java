package io.beacon.runtime.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProtocolVersionsTest {
    private final ProtocolVersions versions = new ProtocolVersions(7, 8);
    private final List<String> closedPeers = new ArrayList<>();

    @Test
    void shouldAdmitOnlyOverlappingRanges() throws GeneralSecurityException {
        versions.verifyOverlap(6, 7);
        versions.verifyOverlap(8, 9);

        assertThatThrownBy(() -> versions.verifyOverlap(6, 6))
                .hasMessageContaining("protocolVersion=7..8, peerProtocolVersion=6; stop all nodes");
        assertThatThrownBy(() -> versions.verifyOverlap(9, 10))
                .hasMessageContaining("peerProtocolVersion=9..10; install the newer release");
        assertThatThrownBy(() -> new ProtocolVersions().verifyOverlap(6, 6)).hasMessageContaining("stop all nodes");
    }

    @Test
    void shouldCloseAndRefuseOlderPeersOnceTheMinimumIsRaised() throws GeneralSecurityException {
        Runnable disconnectedPeer = () -> closedPeers.add("disconnected");
        versions.admitPeer(6, 7, disconnectedPeer);
        versions.removePeer(disconnectedPeer);
        versions.admitPeer(6, 7, () -> closedPeers.add("older"));
        versions.admitPeer(7, 8, () -> closedPeers.add("current"));
        versions.raiseMinVersion(7);
        assertThat(closedPeers).isEmpty();

        versions.raiseMinVersion(8);
        versions.raiseMinVersion(7);

        assertThat(closedPeers).containsExactly("older");
        assertThatThrownBy(() -> versions.admitPeer(6, 7, () -> {})).hasMessageContaining("protocolVersion=8,");
    }
}
