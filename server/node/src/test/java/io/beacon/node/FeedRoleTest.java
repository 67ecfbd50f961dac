package io.beacon.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.runtime.NettyEnvironment;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FeedRoleTest {
    private final Map<String, BlockingQueue<NettyEnvironment>> environmentsByThreadName =
            Map.of("feed", new LinkedBlockingQueue<>(), "market-data", new LinkedBlockingQueue<>());

    @Test
    void shouldRestartOnlyMarketDataAfterAnExceptionOnItsThread(@TempDir Path directory) throws Exception {
        ClusterFile file = ClusterFile.createTemporary("{}", directory);
        Member member = file.getMember("feed-0");
        NodeContext context = NodeContext.open(
                file,
                member,
                new NodeHooks(
                        environment -> environmentsByThreadName
                                .get(Thread.currentThread().getName())
                                .add(environment),
                        disk -> disk,
                        NodeHooks.NONE.migrationObserver()));
        CompletableFuture<IllegalStateException> nodeFailure = CompletableFuture.supplyAsync(context::awaitFailure);
        context.getLiveCatalog()
                .adoptCatalog(file.getCatalog()
                        .withVersion(Catalog.MIN_COMMITTED_VERSION)
                        .withClusterId("0123456789abcdef"));
        new FeedRole(file).start(context);

        try (NettyEnvironment feed = environmentsByThreadName.get("feed").take()) {
            environmentsByThreadName.get("market-data").take().execute(() -> {
                throw new IllegalStateException("injected failure");
            });

            try (NettyEnvironment restarted =
                    environmentsByThreadName.get("market-data").take()) {
                assertThat(restarted.call(() -> true).join()).isTrue();
                new Socket(member.host(), member.getWebSocketAddress().port()).close();
                assertThat(feed.getTermination()).isNotDone();
                assertThat(nodeFailure).isNotDone();
            }
        }
    }
}
