package io.beacon.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.api.HistoryVerifier.StoredPosition;
import io.beacon.client.FeedClient;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.WatchPositionDecoder;
import io.beacon.runtime.Address;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.network.FreePorts;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class HistoryVerifierTest {
    /** The feed confirms nothing, so it receives a later position only if that does not wait for an earlier one. */
    @Test
    void shouldRequestNewPositionsWhileEarlierOnesAreUnconfirmed() throws InterruptedException {
        Address address = new Address(FreePorts.LOOPBACK_HOST, FreePorts.findRange(1));
        Set<Long> requestedSequences = ConcurrentHashMap.newKeySet();
        try (NettyEnvironment feed = NettyEnvironment.start("feed");
                FeedClient client = new FeedClient(List.of(address), "key", null)) {
            feed.call(() -> {
                        feed.listen(address, ConnectionKind.CLIENT, () -> (connection, buffer, offset, length) -> {
                            if (Messages.getTemplateId(buffer, offset) == WatchPositionDecoder.TEMPLATE_ID) {
                                requestedSequences.add(Messages.wrapMessage(new WatchPositionDecoder(), buffer, offset)
                                        .sequence());
                            }
                        });
                        return true;
                    })
                    .join();
            HistoryVerifier verifier = new HistoryVerifier(client);

            for (long sequence = 1; sequence <= 5; sequence++) {
                assertThat(verifier.verifyPositions(List.of(new StoredPosition(1, sequence, sequence))))
                        .isNotCompleted();
            }

            while (requestedSequences.size() < 5) {
                Thread.sleep(10);
            }
        }
        assertThat(requestedSequences).containsExactlyInAnyOrder(1L, 2L, 3L, 4L, 5L);
    }
}
