package io.beacon.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.codec.HeartbeatEncoder;
import io.beacon.runtime.ConnectionKind;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each request for the pairs has its own link. Times are simulated. */
class RejectedCertificateTest {
    private final SimulatedWorld world = new SimulatedWorld(1);
    private final ScriptedServer feed = new ScriptedServer(world, "feed-0");
    private final SimulatedProcess client = world.startProcess("client", environment -> {});
    private boolean rejectsCertificate;
    private final ClientContext context =
            new ClientContext(client.getEnvironment(), ClientSettings.createDefault(), (address, handler) -> {
                if (rejectsCertificate) {
                    client.getEnvironment().schedule(0, () -> {
                        handler.onHandshakeFailed("the certificate does not name the host", true);
                        handler.onConnectFailed();
                    });
                } else {
                    client.getEnvironment().connect(address, ConnectionKind.SERVER, handler);
                }
            });

    @Test
    void shouldFailIfTheClientHasNeverBeenConnected() {
        rejectsCertificate = true;

        assertThat(requestPairs().result).isCompletedExceptionally();
    }

    @Test
    void shouldKeepTryingOnANewLinkOfAClientThatHasBeenConnected() {
        PairListRequest first = requestPairs();
        feed.sendMessage(new HeartbeatEncoder(), heartbeat -> {});
        client.execute(first::close);
        rejectsCertificate = true;

        assertThat(requestPairs().result).isNotDone();
    }

    private PairListRequest requestPairs() {
        PairListRequest request = new PairListRequest(context, List.of(feed.address), "key");
        client.execute(request::start);
        world.runFor(SECONDS.toNanos(2));
        return request;
    }
}
