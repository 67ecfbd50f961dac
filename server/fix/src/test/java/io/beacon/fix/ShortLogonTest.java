package io.beacon.fix;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Role;
import io.beacon.gateway.LoginRequest;
import io.beacon.simulatedruntime.BrokenPromiseException;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A key has a bid on BTC-USD. Its Logon has no grace period, and its connection or its gateway ends right after the answer. */
class ShortLogonTest extends VenueTest {
    private static final FixSettings LARGE_LOG_SETTINGS =
            new FixSettings(1, "BEACON", 1024, 3000, 16, 2000, 20, 1_000_000, 64 << 20);

    private String apiKey;
    private RawClient seller;
    private RawClient client;

    ShortLogonTest() {
        super(LARGE_LOG_SETTINGS);
        placeFirstOrders();
    }

    private void placeFirstOrders() {
        apiKey = venue.createKey(1, 1);
        seller = sendLogon(1, venue.createKey(2, 2), 1, "");
        client = logOn(1);
        seller.expectMessage("35=A");
        placeOrder(seller, "ask", SELL + "|44=100|38=1");
        placeOrder(client, "bid", BUY + "|44=99|38=1");
    }

    /** A commit of the registry takes twice delayMillis, so that the longer one exceeds SessionTransport.MAX_DELAY_NANOS. */
    @ParameterizedTest
    @ValueSource(ints = {10, 60})
    void shouldEndAnotherProtocolsGracePeriodIfTheLoginWaitsForTheRegistry(int delayMillis) {
        client.disconnect();
        startGracePeriodOverAnotherProtocol(500);
        delayJournalLinks("partition-0", delayMillis);

        logOnAgain(0, "");
        client.disconnect();

        assertThat(trySellToBid()).isFalse();
    }

    /** With pauseMillis 0, the gateway's cursor on the registry still lacks the other login. */
    @ParameterizedTest
    @ValueSource(ints = {0, 500})
    void shouldEndAnotherProtocolsGracePeriodIfTheLogIsStillLoading(int pauseMillis) {
        prepareSlowLoad();
        startGracePeriodOverAnotherProtocol(pauseMillis);

        logOnAgain(1, "");
        client.disconnect();

        assertThat(trySellToBid()).isFalse();
        logOnAgain(0, "");
        client.expectMessage("11=bid|150=4|58=DISCONNECTED");
    }

    @Test
    void shouldKeepAGracePeriodIfTheLogonIsRefused() {
        prepareSlowLoad();
        startGracePeriodOverAnotherProtocol(500);

        RawClient refused = sendLogon(1, apiKey, 1, "");
        refused.expectMessage("35=5");
        refused.disconnect();

        assertThat(trySellToBid()).isTrue();
    }

    @Test
    void shouldKeepAGracePeriodIfTheLogonIsClosedBeforeItsAnswer() {
        prepareSlowLoad();
        startGracePeriodOverAnotherProtocol(500);

        RawClient abandoned = sendLogon(1, apiKey, client.nextNumber, "");
        venue.runForMillis(30);
        abandoned.disconnect();

        assertThat(abandoned.hasMessage("35=A")).isFalse();
        assertThat(trySellToBid()).isTrue();
    }

    @Test
    void shouldNotEndALoginOfAnotherProtocolThatFollowsTheAnswer() {
        prepareSlowLoad();
        logOnAgain(1, "");
        CoreClient other = new CoreClient(venue, apiKey);

        client.disconnect();

        venue.runForMillis(1000);
        assertThat(other.isClosed()).isFalse();
    }

    /** The closed logon's first registry entry is either queued, or sent and then lost. Its next one follows the later login. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void shouldNotEndALaterLoginAfterAnOutageOfTheRegistryLink(boolean laterLoginUsesFix, boolean entrySent) {
        client.disconnect();
        venue.runForMillis(500);
        venue.world.getNetwork().cut("gateway-0", "partition-0");
        if (!entrySent) {
            venue.world.getNetwork().resetConnections("gateway-0", "partition-0", 1);
        }
        sendUnansweredLogon();
        client.disconnect();
        venue.runForMillis(50);
        venue.world.getNetwork().resetConnections("partition-0", "gateway-0", 1);

        CoreClient other = laterLoginUsesFix ? null : new CoreClient(venue, apiKey);
        if (laterLoginUsesFix) {
            logOnAgain(1, "|8013=Y");
        }
        venue.world.getNetwork().healAll();
        venue.runForMillis(2000);

        assertThat(other == null ? client.isClosed() : other.isClosed()).isFalse();
        assertThat(trySellToBid()).isTrue();
    }

    /** The closed logon's registry entry is in transit while the later login commits. */
    @ParameterizedTest
    @ValueSource(ints = {60, 300, 700})
    void shouldNotEndALaterLoginIfItsRegistryEntryIsDelayed(int delayMillis) {
        checkLaterLoginWithDelayedEntry(delayMillis);
    }

    private void checkLaterLoginWithDelayedEntry(int delayMillis) {
        client.disconnect();
        venue.runForMillis(500);
        delayRegistryLink(delayMillis);
        delayJournalLinks("gateway-0", 20);
        logOnAgain(0, "");
        client.disconnect();

        CoreClient other = new CoreClient(venue, apiKey);
        venue.runForMillis(3000);

        BrokenPromiseException.checkPromise(!other.isClosed(), "the closed logon has ended the later login");
    }

    /** The gateway's cursor at the SendingTime lacks the other login, and the log is loaded over 250 ms after that time. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldEndARecentGracePeriodIfTheGatewaysLinksAreSlow(boolean connectionClosed) {
        client.disconnect();
        venue.world.getNetwork().setLinkDelayNanos("partition-0", "gateway-0", MILLISECONDS.toNanos(110));
        delayJournalLinks("gateway-0", 150);
        venue.runForMillis(500);
        startGracePeriodOverAnotherProtocol(0);

        client = connectClient(0);
        LateLogonTest.sendLogonWithMillis(client, apiKey);
        client.expectMessage("35=A");
        if (connectionClosed) {
            client.disconnect();
        }

        venue.runForMillis(500);
        assertThat(trySellToBid()).isFalse();
        assertThat(client.hasMessage("35=5")).isFalse();
    }

    /** Another owner confirms the key before the new shard has a route to the registry. tickOffsetMillis varies the cursor's age. */
    @ParameterizedTest
    @ValueSource(ints = {0, 25, 50, 75})
    void shouldAcceptAThreadsFirstLogonRightAfterAnotherProtocolsLogin(int tickOffsetMillis) {
        client.disconnect();
        restartGateways();
        delayRegistryLink(45);
        venue.runForMillis(500 + tickOffsetMillis);
        CoreClient other = new CoreClient(venue, apiKey);

        client = connectClient(0);
        LateLogonTest.sendLogonWithMillis(client, apiKey);
        client.expectMessage("35=A");
        venue.runForMillis(1000);

        assertThat(client.hasMessage("35=5")).isFalse();
        assertThat(other.isClosed()).isTrue();
        placeOrder(client, "next", BUY + "|44=98|38=1");
    }

    @Test
    void shouldAnswerAThreadsFirstLogonOnceTheRegistryIsReachable() {
        client.disconnect();
        restartGateways();
        venue.world.getNetwork().cut("gateway-0", "partition-0");

        sendUnansweredLogon();
        venue.world.getNetwork().healAll();

        client.expectMessage("35=A");
        placeOrder(client, "next", BUY + "|44=98|38=1");
    }

    @Test
    @ExpectedToFail(
            value = "the registry responds after 250 ms, so the position is the gateway's cursor at the SendingTime",
            withExceptions = BrokenPromiseException.class)
    void shouldAcceptALogonRightAfterAnotherProtocolsLoginIfTheRegistryIsDistant() {
        client.disconnect();
        delayRegistryLink(140);
        venue.runForMillis(1000);
        new CoreClient(venue, apiKey).closeSession();

        client = connectClient(0);
        LateLogonTest.sendLogonWithMillis(client, apiKey);
        venue.runForMillis(2000);

        BrokenPromiseException.checkPromise(
                !client.isClosed(), "the logon was refused because of a login that had ended before it");
    }

    @Test
    @ExpectedToFail(
            value = "the position is the gateway's cursor, which lacks every login until the registry is reachable",
            withExceptions = BrokenPromiseException.class)
    void shouldAcceptALogonLongAfterAnotherProtocolsLoginIfTheGatewayStartsWithoutTheRegistry() {
        client.disconnect();
        new CoreClient(venue, apiKey).closeSession();
        venue.world.getNetwork().cut("gateway-0", "partition-0");
        restartGateways();

        sendUnansweredLogon();
        venue.world.getNetwork().healAll();
        venue.runForMillis(3000);

        BrokenPromiseException.checkPromise(
                !client.isClosed(), "the logon was refused because of a login that had ended before it");
    }

    @Test
    void shouldEndAGracePeriodIfTheRegistryAndTheJournalAreSlow() {
        client.disconnect();
        startGracePeriodOverAnotherProtocol(500);
        delayRegistryLink(60);
        delayJournalLinks("gateway-0", 20);

        logOnAgain(0, "");
        client.disconnect();
        venue.runForMillis(500);

        assertThat(trySellToBid()).isFalse();
    }

    @Test
    void shouldNotEndALaterLoginWithAResentRegistryEntry() {
        client.disconnect();
        venue.runForMillis(500);
        venue.world.getNetwork().cut("gateway-0", "partition-0");
        sendUnansweredLogon();
        client.disconnect();
        venue.runForMillis(100);
        venue.world.getNetwork().resetConnections("partition-0", "gateway-0", 1);

        CoreClient other = new CoreClient(venue, apiKey);
        venue.world.getNetwork().healAll();
        venue.runForMillis(2000);

        assertThat(other.isClosed()).isFalse();
    }

    @Test
    void shouldEndARecentGracePeriodOrRefuseTheLogonIfTheClientsClockIsBehind() {
        client.disconnect();
        venue.runForMillis(4000);
        startGracePeriodOverAnotherProtocol(500);

        client = connectClient(0);
        LateLogonTest.sendLogonWithTime(client, apiKey, "<TIME-3>");
        venue.runForMillis(100);

        BrokenPromiseException.checkPromise(
                !client.hasMessage("35=A") || !trySellToBid(), "the bid filled after the answer to the Logon");
    }

    @Test
    void shouldAnswerNoLogonThatLeavesAGracePeriodRunningAfterAnOutageOfTheRegistryLink() {
        client.disconnect();
        venue.world.getNetwork().cut("gateway-0", "partition-0");
        venue.world.getNetwork().cut("partition-0", "gateway-0");
        startGracePeriodOverAnotherProtocol(0);

        sendUnansweredLogon();
        venue.world.getNetwork().healAll();
        client.expectClose();
        venue.runForMillis(2000);

        logOnAgain(0, "");
        client.disconnect();

        assertThat(trySellToBid()).isFalse();
    }

    @Test
    void shouldEndAnotherProtocolsGracePeriodBeforeTheAnswer() {
        prepareSlowLoad();
        startGracePeriodOverAnotherProtocol(500);

        logOnAgain(1, "");
        RawClient taker = sendLogon(0, venue.createKey(3, 3), 1, "");
        taker.sendMessage("D", "11=hit|40=2|59=3|44=99|38=1|" + SELL);
        taker.expectMessage("35=A");
        taker.expectMessage("150=0");

        BrokenPromiseException.checkPromise(
                !taker.expectMessage("11=hit").contains("|150=F|"), "the bid filled after the answer to the Logon");
    }

    /** The first logon's acceptance never reaches the pair, so the second logon must not be answered before its fences. */
    @Test
    void shouldRememberAGracePeriodUntilThePairHasCommittedItsEnd() {
        placeOrder(client, "other", BUY.replace("BTC-USD", "ETH-USD") + "|44=99|38=1");
        client.disconnect();
        logOnAgain(0, "|8013=Y|9010=60000");
        client.disconnect();
        venue.runForMillis(500);
        venue.world.getNetwork().setLinkDelayNanos("gateway-0", "partition-1", MILLISECONDS.toNanos(20));
        logOnAgain(0, "");
        venue.world.getNetwork().cut("gateway-0", "partition-1");
        venue.runForMillis(100);
        venue.getProcess(venue.getGateway(0)).kill();
        venue.getProcess(venue.catalog.findMember(Role.COORDINATOR, 0)).pause();
        SimulatedProcess owner = venue.getProcess(venue.catalog.findMember(Role.PARTITION, 1));
        owner.pause();

        client = sendLogon(1, apiKey, client.nextNumber, "");
        venue.runForMillis(300);
        assertThat(client.hasMessage("35=A")).isFalse();
        owner.resume();

        client.expectMessage("35=A");
        client.expectMessage("11=other|150=4|58=DISCONNECTED");
    }

    /** Gateway 0 must not reach the registry. It has stopped waiting for the registry's position by the end. */
    private void sendUnansweredLogon() {
        client = sendLogon(0, apiKey, client.nextNumber, "");
        venue.runForMillis(600);
        assertThat(client.hasMessage("35=A")).isFalse();
    }

    private void logOnAgain(int gatewayIndex, String extraFields) {
        client = sendLogon(gatewayIndex, apiKey, client.nextNumber, extraFields);
        client.expectMessage("35=A");
    }

    /** Gateway 1 then answers the key's Logon well before it has loaded the session. */
    private void prepareSlowLoad() {
        sendClosedOrders(client, 0, 3000);
        client.disconnect();
        delayJournalLinks("gateway-1", 20);
    }

    private void delayRegistryLink(int delayMillis) {
        venue.world.getNetwork().setLinkDelayNanos("gateway-0", "partition-0", MILLISECONDS.toNanos(delayMillis));
    }

    private void delayJournalLinks(String host, int delayMillis) {
        venue.catalog.getMembers(Role.JOURNAL).forEach(replica -> venue.world
                .getNetwork()
                .setLinkDelayNanos(host, replica.host(), MILLISECONDS.toNanos(delayMillis)));
    }

    private void startGracePeriodOverAnotherProtocol(int pauseMillis) {
        new CoreClient(venue, new LoginRequest(apiKey, true, 0, 0, 0, List.of(), 0, 0, 0, 60_000), 1).closeSession();
        venue.runForMillis(pauseMillis);
    }

    private boolean trySellToBid() {
        venue.runForMillis(500);
        seller.sendMessage("D", "11=hit|40=2|59=3|44=99|38=1|" + SELL);
        seller.expectMessage("150=0");
        return seller.expectMessage("11=hit").contains("|150=F|");
    }
}
