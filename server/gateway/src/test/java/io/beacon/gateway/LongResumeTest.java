package io.beacon.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.ClientContext;
import io.beacon.client.ClientSession;
import io.beacon.client.ClientSettings;
import io.beacon.client.SessionListener;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.RefusalDecoder;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A real client and a real gateway, in simulated time. */
class LongResumeTest implements SessionListener {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private ClientSession session;
    private int ackCount;

    @Test
    void shouldKeepOneLoginWhileTheFeedReportsProgress() {
        cluster.clientProcess.execute(() -> {
            ClientContext context =
                    new ClientContext(cluster.clientProcess.getEnvironment(), ClientSettings.createDefault());
            session = new ClientSession(
                    context, List.of(cluster.getGatewayAddress(0)), cluster.createKey(1), false, this);
            session.start();
        });
        cluster.runForMillis(100);
        cluster.feeds.forEach(feed -> feed.walking = true);
        cluster.getPair(1).publishing = false;
        cluster.clientProcess.execute(() -> session.sendCancel(1, 1, 0));
        cluster.runForMillis(100);
        cluster.clientProcess.execute(session::reconnect);
        cluster.runForMillis(100);
        cluster.getPair(1).publishing = true;

        cluster.runForMillis(30_000);
        assertThat(ackCount).isZero();
        cluster.feeds.forEach(feed -> feed.walking = false);
        cluster.waitUntil(session::isLoggedIn);

        assertThat(ackCount).isOne();
        assertThat(session.getGeneration()).isEqualTo(2);
    }

    @Override
    public void onAck(long tag, ExecutionReportDecoder report) {
        ackCount++;
    }

    @Override
    public void onRefusal(long tag, RefusalDecoder refusal) {}
}
