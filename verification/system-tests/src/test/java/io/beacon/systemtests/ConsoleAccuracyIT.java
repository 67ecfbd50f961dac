package io.beacon.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.beacon.cluster.Json;
import io.beacon.coordinator.admin.Overview.Takeover;
import io.beacon.monitoring.HttpResult;
import java.io.IOException;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Whether the console says what a scripted overview contains, in a browser. Each test's venue has its own origin. */
@Timeout(240)
class ConsoleAccuracyIT {
    private static Browser browser;
    private ScriptedVenue venue;

    @BeforeAll
    static void startBrowser() {
        browser = new Browser();
    }

    @AfterAll
    static void stopBrowser() {
        if (browser != null) {
            browser.close();
        }
    }

    @BeforeEach
    void startVenue() throws IOException {
        venue = new ScriptedVenue("BTC-USD", "no space left");
    }

    @AfterEach
    void stopVenue() {
        browser.driver.get("about:blank");
        venue.close();
    }

    @Test
    void shouldNotConfirmAMigrationWithTheSecondClickOfADoubleClick() throws Exception {
        openConsole(overview -> {});
        signIn();
        browser.clickElement("#pairs [data-action=migrate]:enabled");

        dispatchClick("#migrate-form .primary", 2);
        assertThat(browser.countElements("#migrate-dialog[open]")).isOne();

        dispatchClick("#migrate-form .primary", 1);
        assertThat(browser.countElements("#migrate-dialog[open]")).isZero();
    }

    @Test
    void shouldNotOpenTheSignInDialogWithADoubleClickOnSignOut() throws Exception {
        openConsole(overview -> {});
        signIn();

        dispatchClick("#sign-in", 1);
        dispatchClick("#sign-in", 2);

        assertThat(browser.getText("#sign-in")).isEqualTo("Sign in");
        assertThat(browser.countElements("dialog[open]")).isZero();
    }

    @Test
    void shouldAdviseToStartOnlyTheStoppedReplica() throws Exception {
        openConsole(overview -> {
            getNode(overview, "journal-0").put("ready", false).put("unavailable_reason", "learner");
            getNode(overview, "journal-1").put("ready", false).put("unavailable_reason", "learner");
            getNode(overview, "journal-2").put("ready", false).put("connected", false);
            getPair(overview, 8)
                    .put("available", false)
                    .put("unavailable_reason", "journal group 0 has fewer than 2 ready replicas");
        });

        assertThat(browser.getText("#problems .headline + p")).contains("Start journal-2 with");
    }

    @Test
    void shouldFindEveryHaltedPairByItsStatus() throws Exception {
        openConsole(overview -> {
            for (int pairId = 301; pairId <= 305; pairId++) {
                getPair(overview, pairId).put("trading_status", "HALTED");
            }
        });

        browser.typeText("#pair-filter", "halted");

        assertThat(browser.getText("#pairs")).contains("5 of 5", "P301-USD", "P305-USD");
    }

    @Test
    void shouldNotBlameTheCoordinatorsForAnErrorOfThePage() throws Exception {
        Map<String, Object> script = browser.driver.executeCdpCommand(
                "Page.addScriptToEvaluateOnNewDocument", Map.of("source", "delete Map.groupBy"));
        try {
            browser.driver.get(venue.getUrl());
            venue.waitForRendering();

            assertThat(browser.getText("#connection")).contains("groupBy").doesNotContain("No coordinator");
        } finally {
            browser.driver.executeCdpCommand("Page.removeScriptToEvaluateOnNewDocument", script);
        }
    }

    @Test
    void shouldNameALostZone() throws Exception {
        openConsole(overview -> getNode(overview, "journal-19").put("connected", false));

        assertThat(browser.getText("#problems"))
                .contains("Zone east-a is down", "Every pair can trade", "would not survive the loss of zone east-b");
        assertThat(browser.isOnFirstScreen("#problems .headline + p")).isTrue();
        assertThat(browser.getText("#nodes")).containsPattern("east-a\\s+down");
        assertThat(browser.getText("#summary")).doesNotContain("nobody can log in");
    }

    @Test
    void shouldNotCallAZoneDownWhileAMemberRuns() throws Exception {
        openConsole(overview -> {});

        assertThat(browser.getText("#problems"))
                .contains("journal-19 is not ready")
                .doesNotContain("Zone");
    }

    @Test
    void shouldCountAZonesZooKeeperMember() throws Exception {
        openConsole(overview -> overview.withObjectProperty("status")
                .withArrayProperty("problems")
                .add("zookeeper-0: no answer"));

        assertThat(browser.getText("#nodes")).containsPattern("east-b\\s+loss not survivable\\s+1 of 2");
    }

    @Test
    void shouldSummarizeTheTakeoversOfEveryFailedPartition() throws Exception {
        for (int pairId = 1; pairId <= 1451; pairId++) {
            venue.takeovers.add(new Takeover(pairId, "P" + pairId + "-USD", 1, 2, ScriptedVenue.NOW_MILLIS - 20_000));
        }
        venue.takeovers.add(new Takeover(0, "sessions", 4, 2, ScriptedVenue.NOW_MILLIS - 19_900));
        openConsole(overview -> {});

        assertThat(browser.getText("#summary"))
                .contains("Took over the pairs of 2 partitions", "1,451 takeovers", "Before that: 1 takeover");
        assertThat(browser.getText("#history")).contains("and 1,448 more");
    }

    @Test
    void shouldShowTheWarningsOfTheStatus() throws Exception {
        openConsole(overview -> overview.withObjectProperty("status")
                .putArray("warnings")
                .add("gateway-0 is draining until `beacon member undrain gateway-0`"));

        assertThat(browser.getText("#warnings"))
                .contains("gateway-0 is draining until “beacon member undrain gateway-0”.");
        assertThat(browser.getText("#cluster-state")).contains("1 warning");
        assertThat(browser.getText("#nodes")).containsPattern("gateways\\s+1 draining");
    }

    @Test
    void shouldNotAdviseToEndAnAuctionWithoutMentioningItsEndTime() throws Exception {
        openConsole(overview -> getPair(overview, 8).put("trading_status", "AUCTION"));

        assertThat(browser.getText("#problems"))
                .contains("P8-USD", "auction", "does not report whether it has an end time");
    }

    @Test
    void shouldAdviseToEndOnlyAnAuctionWithoutAnEndTime() throws Exception {
        openConsole(overview -> {
            getPair(overview, 8)
                    .put("trading_status", "AUCTION")
                    .put("auction_end_epoch_nanos", (ScriptedVenue.NOW_MILLIS + 60_000) * 1_000_000);
            getPair(overview, 9).put("trading_status", "AUCTION").put("auction_end_epoch_nanos", 0);
        });

        assertThat(browser.getText("#problems"))
                .containsSubsequence(
                        "P8-USD cannot trade",
                        "ends by itself at 2027-01-15 08:01:00 UTC",
                        "P9-USD cannot trade",
                        "pair resume P9-USD")
                .containsOnlyOnce("pair resume");
    }

    @Test
    void shouldLabelAnAuctionAndKeepItOffAnotherPairsChart() throws Exception {
        openConsole(overview -> addHalt(overview, "P8-USD", "an auction is collecting orders"));

        assertThat(browser.getText("#history")).contains("auction, ongoing").doesNotContain("halt, ongoing");
        assertThat(browser.getText("#charts")).contains("BTC-USD");
        assertThat(browser.countElements("#charts .band.phase-outage")).isZero();
    }

    @Test
    void shouldNotShowTheCoordinatorsStartAsThatOfAHalt() throws Exception {
        openConsole(overview -> overview.putArray("halts")
                .addObject()
                .put(
                        "start_epoch_millis",
                        overview.get("history_start_epoch_millis").longValue())
                .put("end_epoch_millis", 0)
                .put("pair_count", 1)
                .put("reason", "trading is halted")
                .putArray("symbols")
                .add("P8-USD"));

        assertThat(browser.getText("#summary"))
                .contains("could not trade for at least 60 min so far, from 07:00:00 UTC or earlier");
        assertThat(browser.getText("#history")).contains("07:00:00 or earlier", "at least 60 min");
    }

    @Test
    void shouldNotClaimOnAFollowerThatNoMigrationHasHappened() throws Exception {
        openConsole(overview -> {
            overview.putArray("migrations");
            overview.withObjectProperty("status").put("leader", false).putArray("active_migrations");
        });

        assertThat(browser.getText("#migration")).contains("Unknown").doesNotContain("None yet");
    }

    @Test
    void shouldNotShowUnknownFiguresAsZero() throws Exception {
        openConsole(overview -> getPair(overview, 7)
                .put("trading_status", "UNKNOWN")
                .put("epoch", 0)
                .put("resting_order_count", 0));

        assertThat(browser.getText("#pairs tbody td:nth-child(4)")).as("epoch").isEqualTo("–");
        assertThat(browser.getText("#pairs tbody td:nth-child(10)"))
                .as("resting orders")
                .isEqualTo("–");
    }

    @Test
    void shouldNotShowACutoverAsUnavailable() throws Exception {
        openConsole(overview -> getPair(overview, 7).put("available", false).put("unavailable_reason", "in cutover"));

        assertThat(browser.getText("#pairs")).contains("moving").doesNotContain("unavailable");
    }

    @Test
    void shouldSayThatARefusedTokenMayBeMistyped() throws Exception {
        openConsole(overview -> {});
        setErrorResult("/v1/traffic", 401, "the bearer token is missing");

        browser.clickElement("#sign-in");
        browser.typeText("#token", "00");
        browser.clickElement("#sign-in-form .primary");
        browser.waitForText("#sign-in-error", "token");

        assertThat(browser.getText("#sign-in-error")).contains("mistyped").doesNotContain("missing");
    }

    @Test
    void shouldNameThePairAndThePartitionOfARefusedMigration() throws Exception {
        openConsole(overview -> {});
        setErrorResult("/v1/pairs/2/migrate", 409, "the pair has moved: pairId=2, sourcePartitionId=1");
        signIn();

        browser.typeText("#pair-filter", "P2-USD");
        browser.clickElement("#pairs [data-action=migrate]");
        browser.clickElement("#migrate-form .primary");
        browser.waitForText("#notice", "Refused");

        assertThat(browser.getText("#notice")).contains("The pair has moved: P2-USD, source partition-1.");
    }

    @Test
    void shouldNotShowAPairAsOpenWhileNoGatewayRuns() throws Exception {
        openConsole(overview -> overview.put("running_gateway_count", 0));

        assertThat(browser.getText("#problems")).contains("No pair can trade");
        assertThat(browser.countElements("#pairs .badge.good")).isZero();
        assertThat(browser.getText("#pairs")).contains("unavailable");
    }

    @Test
    void shouldFormatALagOfOneEntry() throws Exception {
        openConsole(overview ->
                ((ObjectNode) overview.requiredAt("/status/active_migrations/0/progress")).put("lag_entry_count", 1));

        assertThat(browser.getText("#migration")).contains("1 entry");
    }

    private void openConsole(Consumer<ObjectNode> changeOverview) throws InterruptedException {
        venue.overviewChange = changeOverview;
        browser.driver.get(venue.getUrl());
        browser.waitForText("#pairs", "BTC-USD");
    }

    private static void signIn() throws InterruptedException {
        browser.clickElement("#sign-in");
        browser.typeText("#token", "00");
        browser.clickElement("#sign-in-form .primary");
        browser.waitForText("#sign-in", "Sign out");
    }

    /** A driver's two clicks count as a double click only within a wall-clock interval, so the count is explicit. */
    private static void dispatchClick(String selector, int clickCount) {
        browser.driver.executeScript(
                "document.querySelector(arguments[0]).dispatchEvent("
                        + "new MouseEvent('click', {bubbles: true, cancelable: true, detail: arguments[1]}))",
                selector,
                clickCount);
    }

    private static void addHalt(ObjectNode overview, String symbol, String reason) {
        overview.withArrayProperty("halts")
                .addObject()
                .put("start_epoch_millis", ScriptedVenue.NOW_MILLIS - 60_000)
                .put("start_observed", true)
                .put("end_epoch_millis", 0)
                .put("pair_count", 1)
                .put("reason", reason)
                .putArray("symbols")
                .add(symbol);
    }

    private void setErrorResult(String path, int status, String message) {
        venue.resultsByPath.put(
                path,
                new HttpResult(
                        status,
                        "application/json",
                        Json.formatJson(Map.of("message", message)).getBytes(UTF_8)));
    }

    private static ObjectNode getPair(ObjectNode overview, int pairId) {
        return (ObjectNode) overview.requiredAt("/status/pairs/" + pairId);
    }

    private static ObjectNode getNode(ObjectNode overview, String name) {
        JsonNode node = overview.requiredAt("/status/nodes")
                .valueStream()
                .filter(candidate -> candidate.required("name").asText().equals(name))
                .findAny()
                .orElseThrow();
        return (ObjectNode) node;
    }
}
