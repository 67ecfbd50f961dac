package io.beacon.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.ClientTls;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.util.Callback;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class RequestLimiterTest {
    private static final int EXCESS_COUNT = 100;

    /** There are more requests than threads, and none of the active ones ends before the others have their response. */
    @Test
    void shouldRefuseTheRequestsThatWaitBehindBlockedOnes() throws Exception {
        CountDownLatch outageEnd = new CountDownLatch(1);
        CountDownLatch refusals = new CountDownLatch(EXCESS_COUNT);
        Server server = new Server(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        server.setHandler(new RequestLimiter(new Handler.Abstract() {
            @Override
            public boolean handle(Request request, Response response, Callback callback) throws InterruptedException {
                outageEnd.await();
                callback.succeeded();
                return true;
            }
        }));
        server.start();
        try {
            HttpClient client = ClientTls.createHttpClient(null, Duration.ofSeconds(100));
            HttpRequest request =
                    HttpRequest.newBuilder(server.getURI().resolve("/v1/fills")).build();
            List<CompletableFuture<HttpResponse<String>>> responses = Stream.generate(
                            () -> client.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                                    .whenComplete((response, failure) -> refusals.countDown()))
                    .limit(RequestLimiter.MAX_ACTIVE_REQUEST_COUNT + EXCESS_COUNT)
                    .toList();
            refusals.await();
            outageEnd.countDown();

            assertThat(responses.stream().map(CompletableFuture::join).filter(response -> response.statusCode() != 200))
                    .hasSize(EXCESS_COUNT)
                    .allSatisfy(response -> {
                        assertThat(response.statusCode()).isEqualTo(503);
                        assertThat(response.body()).contains("\"retryable\":true");
                        assertThat(response.headers().allValues("Access-Control-Allow-Origin"))
                                .containsExactly("*");
                    });
        } finally {
            outageEnd.countDown();
            server.stop();
        }
    }
}
