package io.beacon.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.runtime.Address;
import io.beacon.sink.FeedAccess;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.websocket.api.Callback;
import org.eclipse.jetty.websocket.api.Session;
import org.eclipse.jetty.websocket.server.WebSocketUpgradeHandler;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MarketStatesTest {
    private static final List<String> SYMBOLS = List.of("A-B", "C-D");
    private static final String TICKERS = """
            {"type":"tickers","tickers":[{"symbol":"A-B"},{"symbol":"C-D","unavailable":true}]}""";

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final Server feed = new Server(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));

    /** Repeats the tickers, so that the subscription stays open. Jetty needs the class to be public. */
    public final class TickerSender implements Session.Listener.AutoDemanding {
        @Override
        public void onWebSocketOpen(Session session) {
            var unused = timer.scheduleWithFixedDelay(
                    () -> session.sendText(TICKERS, Callback.NOOP), 0, 100, TimeUnit.MILLISECONDS);
        }
    }

    /** Exits with 0 once it has a ticker from the feed with the host and the market data port in arguments. */
    static final class TickerReader {
        private TickerReader() {}

        public static void main(String[] arguments) throws InterruptedException {
            MarketStates states = createStates(arguments[0], Integer.parseInt(arguments[1]));
            for (int count = 0; count < 30 && states.getTickers(List.of("A-B")).isEmpty(); count++) {
                Thread.sleep(100);
            }
            System.exit(states.getTickers(List.of("A-B")).isEmpty() ? 1 : 0);
        }
    }

    @BeforeEach
    void startFeed() throws Exception {
        feed.setHandler(WebSocketUpgradeHandler.from(
                feed, container -> container.addMapping("/*", (request, response, callback) -> new TickerSender())));
        feed.start();
    }

    @AfterEach
    void stopFeed() throws Exception {
        timer.shutdownNow();
        feed.stop();
    }

    /** A wait in every request would take 2,500 s. */
    @Test
    void shouldNotWaitForAnUnavailablePairInEveryRequest() {
        MarketStates states = createStates("127.0.0.1", feed.getURI().getPort());
        for (int responseCount = 0; responseCount < 1000; ) {
            var tickers = states.getTickers(SYMBOLS);
            assertThat(tickers).doesNotContainKey("C-D");
            responseCount += tickers.size();
        }
    }

    /** A JVM reads its hosts file property only at start-up, so the reader runs in another process. */
    @Test
    void shouldReachAFeedWhoseNameHasAnUnderscore(@TempDir Path directory) throws Exception {
        Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.1 node_1 localhost\n");
        Process reader = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djdk.net.hosts.file=" + hostsFile,
                        "-cp",
                        System.getProperty("java.class.path"),
                        TickerReader.class.getName(),
                        "node_1",
                        String.valueOf(feed.getURI().getPort()))
                .redirectErrorStream(true)
                .start();
        String output = new String(reader.getInputStream().readAllBytes(), UTF_8);
        assertThat(reader.waitFor()).as(output).isZero();
    }

    private static MarketStates createStates(String host, int marketDataPort) {
        Address clientAddress = new Member(Role.FEED, 0, host, marketDataPort - 4, false).getClientAddress();
        return new MarketStates(new FeedAccess(List.of(clientAddress), "key", null));
    }
}
