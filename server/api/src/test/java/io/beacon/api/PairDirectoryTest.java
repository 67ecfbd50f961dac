package io.beacon.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.client.Pair;
import java.math.BigDecimal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PairDirectoryTest {
    private int pairId = 3;
    private long nowNanos;
    private int requestCount;
    private boolean silent;
    private @Nullable Exception requestFailure;

    @Test
    void shouldNoticeThatASymbolHasAnotherIdentifierAfterARestore() {
        PairDirectory directory = new PairDirectory(this::listPairs, () -> nowNanos);
        assertThat(directory.getPair("A-B").pairId()).isEqualTo(3);
        nowNanos += TimeUnit.SECONDS.toNanos(1);
        assertThat(directory.getPair("A-B").pairId()).isEqualTo(3);
        assertThat(requestCount).isEqualTo(1);

        pairId = 4;
        nowNanos += TimeUnit.SECONDS.toNanos(5);

        assertThat(directory.getPair("A-B").pairId()).isEqualTo(4);
    }

    @Test
    void shouldKeepAPairForPublicDataWhileNoFeedListsThePairs() {
        PairDirectory directory = new PairDirectory(this::listPairs, () -> nowNanos);
        assertThat(directory.getPublicPair("A-B").pairId()).isEqualTo(3);
        silent = true;
        nowNanos += TimeUnit.SECONDS.toNanos(6);

        assertThat(directory.getPublicPair("A-B").pairId()).isEqualTo(3);
        assertThat(requestCount).isEqualTo(2);
    }

    @Test
    void shouldNoticeAnotherIdentifierForPublicDataToo() {
        PairDirectory directory = new PairDirectory(this::listPairs, () -> nowNanos);
        assertThat(directory.getPublicPair("A-B").pairId()).isEqualTo(3);
        pairId = 4;
        nowNanos += TimeUnit.SECONDS.toNanos(6);

        assertThat(directory.getPublicPair("A-B").pairId()).isEqualTo(4);
    }

    @Test
    void shouldKeepAPairForPublicDataAfterATimeout() {
        PairDirectory directory = new PairDirectory(this::listPairs, () -> nowNanos);
        assertThat(directory.getPublicPair("A-B").pairId()).isEqualTo(3);
        requestFailure = new TimeoutException();
        nowNanos += TimeUnit.SECONDS.toNanos(6);

        assertThat(directory.getPublicPair("A-B").pairId()).isEqualTo(3);
    }

    /** The feeds of a restored copy refuse the key, and serve their market data without one. */
    @Test
    void shouldProvideNoPairForPublicDataWhileTheFeedsRefuseTheKey() {
        PairDirectory directory = new PairDirectory(this::listPairs, () -> nowNanos);
        assertThat(directory.getPublicPair("A-B").pairId()).isEqualTo(3);
        requestFailure = new IllegalStateException("the feed refused the request");
        nowNanos += TimeUnit.SECONDS.toNanos(6);

        assertThatThrownBy(() -> directory.getPublicPair("A-B")).isInstanceOf(ApiException.class);

        requestFailure = null;
        nowNanos++;
        assertThat(directory.getPublicPair("A-B").pairId()).isEqualTo(3);
    }

    private CompletableFuture<List<Pair>> listPairs() {
        requestCount++;
        if (requestFailure != null) {
            return CompletableFuture.failedFuture(requestFailure);
        }
        if (silent) {
            return new CompletableFuture<>();
        }
        return CompletableFuture.completedFuture(
                List.of(new Pair(pairId, "A-B", BigDecimal.ONE, BigDecimal.ONE, 100, 1, 100)));
    }
}
