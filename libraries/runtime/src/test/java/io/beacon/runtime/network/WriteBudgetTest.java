package io.beacon.runtime.network;

import static io.beacon.runtime.network.WriteBudget.WRITES_PER_ROUND_TRIP;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WriteBudgetTest {
    private static final long ROUND_TRIP_NANOS = MILLISECONDS.toNanos(2);
    private static final long ROUND_NANOS = MICROSECONDS.toNanos(100);
    private static final long WRITES_PER_SECOND = WRITES_PER_ROUND_TRIP * SECONDS.toNanos(1) / ROUND_TRIP_NANOS;

    private final class TestLink {
        final WriteBudget.Account account;
        boolean granted;
        long writeCount;

        TestLink(boolean accepted) {
            account = budget.openAccount(accepted, () -> granted = true);
        }

        boolean tryWrite() {
            if (!granted) {
                return false;
            }
            granted = false;
            writeCount++;
            account.recordWrite();
            return true;
        }
    }

    private long nowNanos;
    private long timerDelayNanos;
    private final WriteBudget budget = new WriteBudget(() -> nowNanos, delayNanos -> timerDelayNanos = delayNanos);

    @BeforeEach
    void accrueTokens() {
        budget.setMinRoundTripNanos(ROUND_TRIP_NANOS);
        nowNanos += SECONDS.toNanos(1);
    }

    @Test
    void shouldWriteAtOnceUnderTheBudget() {
        List<TestLink> links = openLinks(WRITES_PER_ROUND_TRIP, false);
        for (int count = 0; count < 100; count++, nowNanos += ROUND_TRIP_NANOS) {
            links.forEach(link -> link.account.requestWrite(100));
            budget.runDueWrites();
            assertThat(links).allMatch(TestLink::tryWrite);
        }
        assertThat(timerDelayNanos).isZero();
    }

    @Test
    void shouldScheduleARoundForTheWritesOverTheBudget() {
        List<TestLink> links = openLinks(WRITES_PER_ROUND_TRIP + 2, false);
        links.forEach(link -> link.account.requestWrite(100));
        budget.runDueWrites();
        assertThat(links).filteredOn(link -> !link.granted).hasSize(1);
        nowNanos += timerDelayNanos;
        budget.runDueWrites();
        assertThat(links).allMatch(link -> link.granted);
    }

    @Test
    void shouldShareTheBudgetByTheSquareRootOfTheRates() {
        List<TestLink> links = openLinks(40, false);
        runForOneSecond(links, () -> links.get(0).account.requestWrite(800));
        assertThat(links.stream().mapToLong(link -> link.writeCount).sum())
                .isCloseTo(WRITES_PER_SECOND, withinPercentage(1));
        assertThat(links.get(0).writeCount).isCloseTo(3 * links.get(1).writeCount, withinPercentage(15));
    }

    @Test
    void shouldLimitALinkToItsShareOfTheReceiversBudget() {
        List<TestLink> acceptedLinks = openLinks(30, true);
        for (int count = 0; count < 90; count++) {
            acceptedLinks.get(count % 30).account.recordBlock(count % 30 < 20, 0);
        }
        openLinks(10, true).forEach(occasionalLink -> occasionalLink.account.recordBlock(true, 0));
        TestLink sender = new TestLink(false);
        sender.account.recordBlock(true, acceptedLinks.get(0).account.getSenderCount());
        runForOneSecond(List.of(sender), () -> {});
        assertThat(sender.writeCount).isCloseTo(WRITES_PER_SECOND / 20, withinPercentage(2));
    }

    @Test
    void shouldBoundTheDelayWithAnyNumberOfLinks() {
        List<TestLink> links = openLinks(300, false);
        runForOneSecond(links, () -> {});
        assertThat(links)
                .allMatch(link -> link.writeCount >= SECONDS.toNanos(1) / (WriteBudget.MAX_DELAY_NANOS + ROUND_NANOS));
    }

    @Test
    void shouldReleaseOneResponsePerReceivedBlockUpToALimit() {
        TestLink link = new TestLink(true);
        for (int blockCount : new int[] {0, 1, 3, 100}) {
            link.writeCount = 0;
            for (int index = 0; index < blockCount; index++) {
                link.account.recordBlock(true, 0);
            }
            do {
                sendResponse(link);
                sendResponse(link);
            } while (link.tryWrite());
            assertThat(link.writeCount).isEqualTo(Math.min(blockCount, 4));
        }
    }

    @Test
    void shouldNotDelayRequestsWhileResponsesExceedTheBudget() {
        List<TestLink> gateways = openLinks(20, true);
        TestLink journal = new TestLink(false);
        runForOneSecond(
                List.of(journal),
                () -> gateways.forEach(gateway -> {
                    gateway.account.recordBlock(true, 0);
                    sendResponse(gateway);
                    assertThat(gateway.tryWrite()).isTrue();
                }));
        assertThat(journal.writeCount).isEqualTo(SECONDS.toNanos(1) / ROUND_NANOS);
    }

    @Test
    void shouldKeepTheBudgetWhileAFewPeersAreSlow() {
        List<TestLink> links = openLinks(40, false);
        runForOneSecond(links, () -> {
            for (int index = 0; index < links.size(); index++) {
                links.get(index).account.recordRoundTrip(index % 10 == 0 ? SECONDS.toNanos(1) : ROUND_TRIP_NANOS);
            }
        });
        assertThat(links.stream().mapToLong(link -> link.writeCount).sum())
                .isCloseTo(WRITES_PER_SECOND, withinPercentage(5));
    }

    private static void sendResponse(TestLink link) {
        link.account.requestWrite(100);
        link.account.releaseResponse();
    }

    private List<TestLink> openLinks(int linkCount, boolean accepted) {
        return Stream.generate(() -> new TestLink(accepted)).limit(linkCount).toList();
    }

    /** Each link gets 100 bytes per round. */
    private void runForOneSecond(List<TestLink> links, Runnable onRound) {
        for (long endNanos = nowNanos + SECONDS.toNanos(1); nowNanos < endNanos; nowNanos += ROUND_NANOS) {
            links.forEach(link -> link.account.requestWrite(100));
            onRound.run();
            budget.runDueWrites();
            links.forEach(TestLink::tryWrite);
        }
    }
}
