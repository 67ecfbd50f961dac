package io.beacon.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.simulatedruntime.BrokenPromiseException;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.math.BigDecimal;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The pairs' journal group is restored from an old copy, while the session's log on group 0 is current. */
class JournalLossTest extends VenueTest {
    private final RawClient first = logOn(1);
    private final List<Member> restoredMembers = venue.catalog.members().stream()
            .filter(member -> member.role() != Role.JOURNAL || member.index() >= 3)
            .toList();
    private List<SimulatedDisk.Image> images;
    private long clockSkewNanos;

    JournalLossTest() {
        super(SETTINGS, 2);
        placeOrder(first, "filled", BUY + "|44=3|38=20");
        placeOrder(first, "cancelled", BUY + "|44=2|38=1");
        placeOrder(first, "unchanged", BUY + "|44=1|38=1");
        placeOrder(first, "other-pair", "55=ETH-USD|54=1|60=<TIME>|44=3|38=20");
        images = copyImages();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 10})
    void shouldCorrectOrdersAndReportEveryLaterFill(int fillCount) {
        placeOrder(logOn(2), "ask", SELL + "|44=3|38=5");
        first.expectMessage("150=F");
        first.sendMessage("F", "11=cancel|41=cancelled|" + BUY);
        first.expectMessage("150=4");
        placeOrder(first, "lost", BUY + "|44=1|38=1");
        restoreMembers();
        RawClient seller = logOn(3);
        for (int index = 0; index < fillCount; index++) {
            placeOrder(seller, "ask-" + index, SELL + "|44=3|38=1");
            seller.expectMessage("150=F");
        }

        RawClient client = logOnAgain(0, first);
        client.expectMessage("11=filled|150=D|39=0|14=0|58=JOURNAL_LOSS");
        client.expectMessage("11=lost|150=4|39=4|58=JOURNAL_LOSS");
        client.expectMessage("11=cancel|150=D|39=0|58=JOURNAL_LOSS");
        for (int count = 1; count <= fillCount; count++) {
            client.expectMessage("11=filled|150=F|6=3|14=" + count + ".00000000");
        }
        placeOrder(client, "new", BUY + "|44=1|38=1");
        client.disconnect();

        client = logOnAgain(1, client);
        client.sendMessage("F", "11=second-cancel|41=cancelled|" + BUY);
        client.expectMessage("150=4|44=2.00");
        client.sendMessage("AF", "584=all|585=1|55=BTC-USD");
        for (String clOrdId : List.of("filled", "unchanged", "new")) {
            client.expectMessage("911=3|11=" + clOrdId);
        }
    }

    @Test
    void shouldReopenAnOrderWhoseStateIsOutsideTheCheckpoint() {
        first.sendMessage("F", "11=cancel|41=cancelled|" + BUY);
        first.expectMessage("150=4");
        for (int index = 0; index < 200; index++) { // Causes checkpoints, and retires no ClOrdID.
            first.sendMessage("H", "11=unchanged|55=BTC-USD|54=1");
            first.expectMessage("150=I");
        }
        restoreMembers();

        RawClient client = logOnAgain(0, first);
        client.expectMessage("11=cancel|150=D|39=0|58=JOURNAL_LOSS");
        client.disconnect();
        client = logOnAgain(1, client);
        client.sendMessage("F", "11=second-cancel|41=cancelled|" + BUY);
        client.expectMessage("150=4|44=2.00");
    }

    @Test
    void shouldReportEachFillOnceAfterLossesOnTwoPairs() {
        String otherPair = "55=ETH-USD|60=<TIME>|44=3|";
        placeOrder(first, "lost", BUY + "|44=1|38=1");
        placeOrder(first, "also-lost", otherPair + "54=1|38=1");
        restoreMembers();
        RawClient seller = logOn(3);
        for (int index = 0; index < 6; index++) {
            placeOrder(seller, "ask-" + index, index < 3 ? SELL + "|44=3|38=1" : otherPair + "54=2|38=1");
            seller.expectMessage("150=F");
        }

        RawClient client = logOnAgain(0, first);
        List<String> reports = IntStream.range(0, 8)
                .mapToObj(index -> client.expectMessage("35=8"))
                .toList();

        assertThat(reports).filteredOn(report -> report.contains("|150=F|")).hasSize(6);
        assertThat(reports)
                .filteredOn(report -> report.contains("|58=JOURNAL_LOSS|"))
                .hasSize(2);
        client.expectNoMessage();
    }

    @Test
    void shouldReportAFillOfANewHistoryWithASlowerClock() {
        checkFillAfterLossWithSlowerClock();
    }

    @Test
    void shouldReportAFillThatReplacesALostFillWithASlowerClock() {
        placeOrder(logOn(2), "ask", SELL + "|44=3|38=5");
        first.expectMessage("150=F");
        checkFillAfterLossWithSlowerClock();
    }

    /** Each count is below, at or above the number of outcomes at which a rebuild searches the log before its end. */
    @ParameterizedTest
    @CsvSource({"0, 3", "3, 0", "3, 3", "256, 1", "255, 2", "600, 3", "3, 600", "600, 600"})
    void shouldReportExactlyTheFillsOfTheNewHistoryWithASlowerClock(int keptFillCount, int newFillCount) {
        RawClient seller = logOn(2);
        sellLots(seller, "kept", keptFillCount);
        expectFills(first, 0, keptFillCount);
        images = copyImages();
        sellLots(seller, "lost", newFillCount + 20);
        expectFills(first, keptFillCount, newFillCount + 20);
        first.sendMessage("F", "11=cancel|41=filled|" + BUY);
        first.expectMessage("150=4");
        restoreMembersWithSlowerClocks();
        sellLots(logOn(3), "new", newFillCount);

        RawClient client = logOnAgain(0, first);

        client.expectMessage("11=cancel|150=D|58=JOURNAL_LOSS|14=" + formatLots(keptFillCount));
        expectFills(client, keptFillCount, newFillCount);
        client.expectNoMessage();
    }

    @Test
    void shouldNotTakeAFillOfAnEarlierLostHistoryForAReportedOne() {
        RawClient client = first;
        for (int lossIndex = 0; lossIndex < 3; lossIndex++) {
            sellLots(logOn(2 + 2 * lossIndex), "lost", 30);
            expectFills(client, 2 * lossIndex, 30);
            restoreMembersWithSlowerClocks();
            sellLots(logOn(3 + 2 * lossIndex), "new", 2);

            client = logOnAgain(lossIndex % 2, client);

            client.expectMessage("150=D|58=JOURNAL_LOSS|14=" + formatLots(2 * lossIndex));
            expectFills(client, 2 * lossIndex, 2);
            client.expectNoMessage();
            images = copyImages();
        }
    }

    /** The first logon skips the placement, so that the log has only a cursor, which the pair then loses. */
    @Test
    void shouldReportOnlyTheNewFillIfALossPrecedesTheFirstLogon() {
        String apiKey = venue.createKey(7, 7);
        CoreClient other = new CoreClient(venue, apiKey);
        other.placeBid(1, 400, 10);
        RawClient seller = logOn(2);
        sellLots(seller, "kept", 2);
        images = copyImages();
        sellLots(seller, "lost", 7);
        other.closeSession();
        RawClient client = logOn(7);
        client.expectNoMessage();
        restoreMembers();
        sellLots(logOn(3), "new", 1);

        client = sendLogon(0, apiKey, client.nextNumber, "");

        client.expectMessage("35=A");
        client.expectMessage("11=1|150=D|14=" + formatLots(2));
        client.expectMessage("11=1|150=F|14=" + formatLots(3));
        client.expectNoMessage();
    }

    /** Each count is below or above {@link PairRebuild#BACKLOG_OUTCOME_COUNT}. */
    @ParameterizedTest
    @CsvSource({"2, 250", "2, 300", "300, 5", "300, 300"})
    void shouldReportEveryNewFillIfTheLoginCursorIsLost(int keptFillCount, int newFillCount) {
        checkFillsAfterLostLoginCursor(keptFillCount, 0, newFillCount, this::restoreMembers);
    }

    @Test
    void shouldReportAFewNewFillsIfTheLoginCursorAndALaterReportAreLost() {
        checkFillsAfterLostLoginCursor(2, 1, 5, this::restoreMembers);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 300})
    void shouldReportABacklogOfNewFillsIfTheLoginCursorAndALaterReportAreLost(int keptFillCount) {
        checkFillsAfterLostLoginCursor(keptFillCount, 1, 300, this::restoreMembers);
    }

    @Test
    @ExpectedToFail(
            value = "only timestamps distinguish new outcomes from those that a login has skipped",
            withExceptions = BrokenPromiseException.class)
    void shouldReportNewFillsWithASlowerClockIfTheLoginCursorIsLost() {
        checkFillsAfterLostLoginCursor(2, 0, 5, this::restoreMembersWithSlowerClocks);
    }

    /** The early fills have higher timestamps than the login's cursor, which is intact and precedes a reported fill. */
    @Test
    void shouldNotReportSkippedFillsIfTheClockHadSteppedBackBeforeTheLogin() {
        String apiKey = venue.createKey(7, 7);
        CoreClient other = new CoreClient(venue, apiKey);
        other.placeBid(1, 400, 2000);
        other.closeSession();
        RawClient seller = logOn(2);
        sellLots(seller, "early", 300);
        slowPartitionClocks();
        sellLots(seller, "late", 1);
        RawClient client = logOn(7);
        client.expectNoMessage();
        sellLots(seller, "reported", 1);
        client.expectMessage("150=F");
        images = copyImages();
        sellLots(seller, "lost", 1);
        client.expectMessage("150=F");
        restoreMembers();

        client = sendLogon(0, apiKey, client.nextNumber, "");

        client.expectMessage("35=A");
        client.expectMessage("11=1|150=D|14=" + formatLots(302));
        client.expectNoMessage();
    }

    /** The first logon skips keptFillCount fills and 400 lost ones. The session then reports reportedFillCount lost fills. */
    private void checkFillsAfterLostLoginCursor(
            int keptFillCount, int reportedFillCount, int newFillCount, Runnable restoreAction) {
        String apiKey = venue.createKey(7, 7);
        CoreClient other = new CoreClient(venue, apiKey);
        other.placeBid(1, 400, 2000);
        other.closeSession();
        RawClient seller = logOn(2);
        sellLots(seller, "kept", keptFillCount);
        images = copyImages();
        sellLots(seller, "lost", 400);
        RawClient client = logOn(7);
        client.expectNoMessage();
        for (int index = 0; index < reportedFillCount; index++) {
            sellLots(seller, "reported-" + index + "-", 1);
            client.expectMessage("150=F");
        }
        restoreAction.run();
        sellLots(logOn(3), "new", newFillCount);

        client = sendLogon(0, apiKey, client.nextNumber, "");
        client.expectMessage("35=A");
        venue.runForMillis(5000);

        BrokenPromiseException.checkPromise(
                client.hasMessage("150=F"), "no fill was reported: newFillCount=" + newFillCount);
        client.expectMessage("11=1|150=D|14=" + formatLots(keptFillCount));
        for (int count = 1; count <= newFillCount; count++) {
            client.expectMessage("11=1|150=F|14=" + formatLots(keptFillCount + count));
        }
        client.expectNoMessage();
    }

    private static void sellLots(RawClient seller, String clOrdIdPrefix, int orderCount) {
        for (int index = 0; index < orderCount; index++) {
            placeOrder(seller, clOrdIdPrefix + index, SELL + "|44=3|38=0.00000001");
            seller.expectMessage("150=F");
        }
    }

    private static void expectFills(RawClient client, int previousFillCount, int fillCount) {
        for (int count = 1; count <= fillCount; count++) {
            client.expectMessage("150=F|6=3|14=" + formatLots(previousFillCount + count));
        }
    }

    private static String formatLots(int lotCount) {
        return lotCount == 0 ? "0" : BigDecimal.valueOf(lotCount, 8).toPlainString();
    }

    private List<SimulatedDisk.Image> copyImages() {
        venue.runForMillis(1000);
        return restoredMembers.stream()
                .map(member -> getDisk(member).copyImage())
                .toList();
    }

    private void restoreMembersWithSlowerClocks() {
        slowPartitionClocks();
        restoreMembers();
    }

    private void slowPartitionClocks() {
        clockSkewNanos -= TimeUnit.SECONDS.toNanos(300);
        venue.catalog
                .getMembers(Role.PARTITION)
                .forEach(member -> venue.world.getHost(member.host()).setClockSkewNanos(clockSkewNanos));
    }

    private void checkFillAfterLossWithSlowerClock() {
        for (int index = 0; index < 40; index++) {
            placeOrder(first, "lost-" + index, BUY + "|44=1|38=1");
        }
        restoreMembersWithSlowerClocks();
        RawClient seller = logOn(3);
        placeOrder(seller, "ask", SELL + "|44=3|38=1");
        seller.expectMessage("150=F");

        RawClient client = logOnAgain(0, first);
        venue.runForMillis(5000);

        assertThat(client.hasMessage("58=JOURNAL_LOSS")).isTrue();
        BrokenPromiseException.checkPromise(
                client.hasMessage("150=F"), "the fill that followed the loss was not reported");
    }

    @Test
    void shouldDetectAnotherOutcomeAtTheCursor() {
        placeOrder(fillOrderAtLostCursor(), "later", SELL + "|44=3|38=1");
        RawClient client = logOnAgain(0, first);
        client.expectMessage("150=D|14=0");
        client.expectMessage("150=F|14=1.00000000");
        client.expectMessage("150=F|14=2.00000000");
    }

    @Test
    void shouldDetectAnotherOutcomeAtTheCursorIfNoneFollows() {
        fillOrderAtLostCursor();
        RawClient client = logOnAgain(0, first);
        client.expectMessage("150=D|14=0|58=JOURNAL_LOSS");
        client.expectMessage("150=F|14=1.00000000");
    }

    /** Replaces a lost fill of 5 by a fill of 1 with the same outcome sequence, and returns the seller. */
    private RawClient fillOrderAtLostCursor() {
        RawClient seller = logOn(2);
        advanceSequence(seller, 40);
        placeOrder(seller, "ask", SELL + "|44=3|38=5");
        first.expectMessage("150=F|17=1-42");
        restoreMembers();
        seller = logOn(3);
        advanceSequence(seller, 40);
        placeOrder(seller, "ask", SELL + "|44=3|38=1");
        seller.expectMessage("150=F|17=1-43");
        return seller;
    }

    private static void advanceSequence(RawClient seller, int outcomeSequence) {
        String report = "";
        for (int index = 0; index < outcomeSequence && !report.contains("|17=1-" + outcomeSequence + "|"); index++) {
            seller.sendMessage("D", "11=" + index + "|40=2|44=9|38=1|" + SELL);
            report = seller.expectMessage("150=0");
        }
    }

    private RawClient logOnAgain(int gatewayIndex, RawClient previous) {
        RawClient client = sendLogon(gatewayIndex, venue.createKey(1, 1), previous.nextNumber, "");
        client.expectMessage("35=A");
        return client;
    }

    private SimulatedDisk getDisk(Member member) {
        return venue.world.getHost(member.host()).getDisk();
    }

    private void restoreMembers() {
        restoredMembers.forEach(member -> venue.getProcess(member).kill());
        for (int index = 0; index < images.size(); index++) {
            getDisk(restoredMembers.get(index)).restoreImage(images.get(index));
        }
        restoredMembers.forEach(venue::startMember);
        venue.runForMillis(10_000);
        // Whether the coordinator has evidence depends on when it last stored a pair's newest entry.
        if (venue.<Boolean>callAdmin(
                admin -> admin.getStatus().problems().toString().contains("accept-loss"))) {
            venue.waitUntil(venue.callAdmin(admin -> admin.acceptJournalLoss())::isDone);
        }
        venue.waitUntil(() -> venue.callAdmin(
                admin -> admin.getLeadership().leader() && admin.getStatus().ready()));
    }
}
