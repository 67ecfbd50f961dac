package io.beacon.systemtests;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.io.IOException;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    @ExpectedToFail(value = "the problems name only members", withExceptions = BrokenPromiseException.class)
    void shouldNameALostZone() throws Exception {
        openConsole(overview -> getNode(overview, "journal-19").put("connected", false));

        checkText("#problems", "east-a", true);
    }

    @Test
    @ExpectedToFail(value = "the page ignores status.warnings", withExceptions = BrokenPromiseException.class)
    void shouldShowTheWarningsOfTheStatus() throws Exception {
        openConsole(overview ->
                overview.withObjectProperty("status").putArray("warnings").add("two gateways are draining"));

        checkText("body", "gateways are draining", true);
    }

    @Test
    @ExpectedToFail(
            value = "the advice is the same for each restriction",
            withExceptions = BrokenPromiseException.class)
    void shouldNotAdviseToEndAnAuctionWithoutMentioningItsEndTime() throws Exception {
        openConsole(overview -> getPair(overview, 8).put("trading_status", "AUCTION"));

        String text = browser.getText("#problems");
        assertThat(text).contains("P8-USD", "auction");
        checkPromise(!text.contains("pair resume") || text.contains("end time"), text);
    }

    @Test
    @ExpectedToFail(value = "a halt starts at its first sample", withExceptions = BrokenPromiseException.class)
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

        checkText("#summary", "could not trade for 60 min", false);
    }

    @Test
    @ExpectedToFail(value = "an empty history counts as known", withExceptions = BrokenPromiseException.class)
    void shouldNotClaimOnAFollowerThatNoMigrationHasHappened() throws Exception {
        openConsole(overview -> {
            overview.putArray("migrations");
            overview.withObjectProperty("status").put("leader", false).putArray("active_migrations");
        });

        checkText("#migration", "None yet", false);
    }

    @Test
    @ExpectedToFail(value = "a row ignores the gateways", withExceptions = BrokenPromiseException.class)
    void shouldNotShowAPairAsOpenWhileNoGatewayRuns() throws Exception {
        openConsole(overview -> overview.put("running_gateway_count", 0));

        assertThat(browser.getText("#problems")).contains("No pair can trade");
        checkPromise(browser.countElements("#pairs .badge.good") == 0, browser.getText("#pairs"));
    }

    @Test
    @ExpectedToFail(value = "the unit is always plural", withExceptions = BrokenPromiseException.class)
    void shouldFormatALagOfOneEntry() throws Exception {
        openConsole(overview ->
                ((ObjectNode) overview.requiredAt("/status/active_migrations/0/progress")).put("lag_entry_count", 1));

        checkText("#migration", "1 entries", false);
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

    private static void checkText(String selector, String text, boolean expected) {
        String actualText = browser.getText(selector);
        assertThat(actualText).isNotEmpty();
        checkPromise(actualText.contains(text) == expected, "text=" + text + ", actualText=" + actualText);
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
