package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.Overview.Takeover;
import io.beacon.protocol.codec.TradingStatus;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.interactions.Actions;

/** What the console says during and after an incident, in a browser. */
@Timeout(240)
class ConsoleIT {
    private static final String FIRST_ROW = "#pairs tbody tr";

    @Test
    void shouldSayWhatCannotTradeAndWhatToDoOnTheFirstScreenOfAPhone(@TempDir Path directory) throws Exception {
        try (Browser browser = new Browser();
                TestCluster cluster = new TestCluster("""
                {gateways: 1, partitions: 1, spares: 2, journals: 3, feeds: 2, coordinators: 1, zookeepers: 1,
                 pairs: [{symbol: BTC-USD}, {symbol: ETH-USD}], settings: {partition: {warm_up_millis: 0}}}
                """, directory)) {
            cluster.start();
            browser.driver.manage().window().setSize(new Dimension(390, 700));
            browser.driver.get(cluster.getMembers(Role.COORDINATOR).get(0).formatHttpOrigin(false));
            browser.waitForText("#cluster-state", "Ready");
            assertThat(browser.countElements(FIRST_ROW)).isEqualTo(2);
            assertThat(browser.getText("#history")).contains("None yet", "known only since coordinator-0 started");
            assertThat(browser.getText("#summary")).contains("Not since ", "has no earlier data");

            cluster.admin.setTradingStatus(2, TradingStatus.HALTED);
            browser.waitForText("#cluster-state", "1 of 2 pairs cannot trade");
            assertThat(browser.getText("#problems"))
                    .contains("ETH-USD cannot trade", "Trading is halted.", "beacon pair resume ETH-USD");
            browser.waitForText("#history", "halt, ongoing");
            cluster.admin.setTradingStatus(2, TradingStatus.OPEN);
            browser.waitForText("#summary", "Earlier: a halt of ");

            cluster.getMembers(Role.GATEWAY).forEach(cluster.processes::killMember);
            browser.waitForText("#problems", "No gateway is running. Start gateway-0.");
            browser.waitForText("#history", "outage, ongoing");
            cluster.start();
            browser.waitForText("#summary", "Earlier: an outage of ");
            assertThat(browser.getText("#summary")).containsPattern("BTC-USD, ETH-USD could not trade for [1-9]\\d* s");
            for (int pairId = 1; pairId <= 2; pairId++) {
                browser.clickElement("#pairs [data-action=select-pair][data-id='" + pairId + "']");
                browser.waitForText("#charts h2", pairId == 1 ? "BTC-USD" : "ETH-USD");
                assertThat(browser.countElements("#charts .band.phase-outage"))
                        .as("the outage, and the halt only for ETH-USD, in two charts")
                        .isEqualTo(2 * pairId);
            }

            List<Member> spares = cluster.getMembers(Role.PARTITION).subList(1, 3);
            List.of(
                            spares,
                            cluster.getMembers(Role.FEED),
                            cluster.getMembers(Role.JOURNAL).subList(1, 3))
                    .forEach(members -> members.forEach(cluster.processes::killMember));
            browser.waitForText("#problems .headline + p", "Start journal-1 and journal-2");
            assertThat(browser.getText("#problems .headline")).isEqualTo("No pair can trade. Nobody can log in");
            assertThat(browser.countElements("#problems li")).isGreaterThanOrEqualTo(6);
            assertThat(browser.isOnFirstScreen("#problems .headline + p")).isTrue();
            assertThat(browser.getText("#cluster-state")).contains("0 commands/s on 2 pairs");
            assertThat(browser.getText("#nodes"))
                    .contains("journal-1 down", "journal-2 down")
                    .doesNotContain("journal-0 down");
            assertThat(browser.getText("#problems")).doesNotContain("pairId", "=");
            assertThat(browser.hasHorizontalOverflow()).isFalse();
            browser.saveScreenshot("console-quorum-loss");
            assertThat(browser.takeErrors()).isEmpty();
        }
    }

    @Test
    void shouldMigrateThePairUnderThePointerWhileRatesChange() throws Exception {
        try (Browser browser = new Browser();
                ScriptedVenue venue = new ScriptedVenue("BTC-USD", "no route to pairId=12")) {
            browser.driver.get(venue.getUrl());
            browser.waitForText("#problems", "journal-19 is not ready: no route to P12-USD.");
            submitToken(browser, "00");
            browser.waitForText("#sign-in", "Sign out");
            String row = FIRST_ROW + ":nth-child(2)";
            String symbol = browser.getText(row + " td");

            venue.setPairRate(1, 4000);
            assertThat(browser.getText(row + " td")).isEqualTo(symbol);

            new Actions(browser.driver)
                    .moveToElement(browser.driver.findElement(By.cssSelector(row + " [data-action=migrate]")))
                    .perform();
            venue.setPairRate(1, 50_000);
            new Actions(browser.driver).click().perform();
            assertThat(browser.getText("#migrate-title")).startsWith("Migrate " + symbol + " ");
            browser.clickElement("#migrate-form [data-action=close-dialog]");
            browser.clickElement("h1");
            browser.waitForText(row, "P1-USD");
        }
    }

    @Test
    void shouldAttributeRefusalsToTheirOwnPair() throws Exception {
        try (Browser browser = new Browser();
                ScriptedVenue venue = new ScriptedVenue("BTC-USD", "no space left")) {
            venue.worstP99MicrosByPairId.put(3, 134_000);
            browser.driver.get(venue.getUrl());
            browser.waitForText("#summary", "worst p99 134 ms on P3-USD");
            assertThat(browser.getText("#summary")).contains("14,000 refused on BTC-USD.");
        }
    }

    @Test
    void shouldListEachTakeoverWithOnlyItsOwnPairs() throws Exception {
        try (Browser browser = new Browser();
                ScriptedVenue venue = new ScriptedVenue("BTC-USD", "no space left")) {
            long epochMillis = ScriptedVenue.NOW_MILLIS - 20_000;
            venue.takeovers.add(new Takeover(0, "sessions", 11, 13, epochMillis));
            venue.takeovers.add(new Takeover(51, "P51-USD", 11, 13, epochMillis + 10));
            venue.takeovers.add(new Takeover(91, "P91-USD", 11, 14, epochMillis + 300));
            browser.driver.get(venue.getUrl());
            browser.waitForText("#summary", "Took over P51-USD, P91-USD 20 s ago");
            assertThat(browser.getText("#history"))
                    .containsPattern("P51-USD, P91-USD\\s+partition-11 → 13, 14\\s+takeover")
                    .containsPattern("P12-USD\\s+partition-11 → 12\\s+takeover");
        }
    }

    @Test
    void shouldAbortOnlyOneMigrationOnARepeatedClick() throws Exception {
        try (Browser browser = new Browser();
                ScriptedVenue venue = new ScriptedVenue("BTC-USD", "no space left")) {
            venue.migratingPairIds.add(8);
            browser.driver.get(venue.getUrl());
            browser.waitForText("#migration", "P8-USD");
            submitToken(browser, "00");
            browser.waitForText("#sign-in", "Sign out");

            new Actions(browser.driver)
                    .click(browser.driver.findElement(By.cssSelector("[data-action=abort]")))
                    .perform();
            browser.waitForText("#notice", "Requested the abort");
            venue.waitForRendering();
            new Actions(browser.driver).click().perform();
            venue.waitForRendering();

            assertThat(venue.abortPaths).containsExactly("/v1/pairs/7/abort");
        }
    }

    @Test
    void shouldListAPairThatTradesBeforeIdleOnes() throws Exception {
        try (Browser browser = new Browser();
                ScriptedVenue venue = new ScriptedVenue("BTC-USD", "no space left")) {
            venue.idle = true;
            browser.driver.get(venue.getUrl());
            browser.waitForText(FIRST_ROW, "BTC-USD");

            venue.setPairRate(300, 50);

            assertThat(browser.getText(FIRST_ROW + ":nth-child(2) td")).isEqualTo("P300-USD");
        }
    }

    @Test
    void shouldShowTheProblemsOfAClusterWithoutACatalog() throws Exception {
        try (Browser browser = new Browser();
                ScriptedVenue venue = new ScriptedVenue("BTC-USD", "no space left")) {
            venue.catalogCommitted = false;
            browser.driver.get(venue.getUrl());

            browser.waitForText("#problems", "journal-19 is not ready");
            assertThat(browser.getText("#nodes")).containsPattern("zookeepers\\s+1 of 1");
            assertThat(browser.takeErrors()).isEmpty();
        }
    }

    @Test
    void shouldNotCountADelistedPairAsStopped() throws Exception {
        try (Browser browser = new Browser();
                ScriptedVenue venue = new ScriptedVenue("BTC-USD", "no space left")) {
            venue.stoppedDelistedPairIds.add(3);
            browser.driver.get(venue.getUrl());
            browser.waitForText(FIRST_ROW, "BTC-USD");

            assertThat(browser.getText("body")).doesNotContain("cannot trade");
        }
    }

    @Test
    void shouldListFurtherMatchesAndExplainAMalformedToken() throws Exception {
        try (Browser browser = new Browser();
                ScriptedVenue venue = new ScriptedVenue("BTC-USD", "no space left")) {
            browser.driver.get(venue.getUrl());
            browser.waitForText(FIRST_ROW, "BTC-USD");
            browser.typeText("#pair-filter", "usd");
            browser.waitForText("#pairs", "50 of 400");
            browser.clickElement("[data-action=list-more]");
            browser.waitForText("#pairs", "100 of 400");

            submitToken(browser, "token: 00");
            browser.waitForText("#sign-in-error", "hexadecimal digits");
        }
    }

    private static void submitToken(Browser browser, String token) {
        browser.clickElement("#sign-in");
        browser.typeText("#token", token);
        browser.clickElement("#sign-in-form .primary");
    }
}
