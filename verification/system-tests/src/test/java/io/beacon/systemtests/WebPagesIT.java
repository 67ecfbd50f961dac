package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.bench.report.ReportHtml;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Dimension;

/** The console with a scripted state, and report.html, in a browser. */
@Timeout(240)
class WebPagesIT {
    private static final String MARKUP = "</script><img src=x onerror=alert(1)><b>&amp;";

    @Test
    void shouldAnswerTheOperatorsQuestionsOnTheFirstScreenOfAFullVenue() throws Exception {
        try (Browser browser = new Browser();
                ScriptedVenue venue = new ScriptedVenue("BTC-USD", "cannot write the journal: no space left")) {
            browser.driver.get(venue.getUrl());
            browser.waitForText("#summary", "Moving BTC-USD");
            assertThat(browser.getText("#summary"))
                    .contains(
                            "200,000 commands/s", "Yes, now: BTC-USD", "9,000 refused", "Took over P12-USD 5 min ago");
            assertThat(browser.getText("#migration")).contains("3.1 → 3.2", "48,211 entries", "191,000/s", "84 ms");
            assertThat(browser.getText("#migration .current")).startsWith("catch up");
            assertThat(browser.getText("#nodes .node-row")).contains("Group 6", "2 of 3", "journal-19");
            assertThat(browser.getText("#pairs tbody tr")).contains("BTC-USD", "hot", "moving", "refusing");
            assertThat(browser.countElements(".tile")).isEqualTo(42);
            assertThat(browser.isOnFirstScreen("#pairs tbody tr")).isTrue();
            assertThat(browser.hasHorizontalOverflow()).isFalse();
            browser.driver.manage().window().setSize(new Dimension(1440, 1800));
            browser.saveScreenshot("console-venue");

            browser.clickElement("[data-action=list-partition][data-id='12']");
            assertThat(browser.countElements("#pairs tbody tr")).isEqualTo(10);
            browser.clickElement("#pairs [data-action=select-pair][data-id='212']");
            browser.waitForText("#charts", "P212-USD");
            browser.driver.manage().window().setSize(new Dimension(500, 1400));
            browser.driver.executeScript("scrollTo(0, 0)");
            browser.saveScreenshot("console-narrow");
            assertThat(browser.hasHorizontalOverflow()).isFalse();
            assertThat(browser.takeErrors()).isEmpty();

            venue.stopServer();
            browser.waitForText("#connection", "No coordinator answers");
            assertThat(browser.countElements("main.stale")).isOne();
        }
    }

    @Test
    void shouldShowMarkupAsTextAfterSigningIn() throws Exception {
        try (Browser browser = new Browser();
                ScriptedVenue venue = new ScriptedVenue(MARKUP, MARKUP)) {
            venue.tokenRequired = true;
            browser.driver.get(venue.getUrl());
            browser.waitForText("#connection", "Sign in");
            browser.clickElement("#sign-in");
            browser.typeText("#token", "00");
            browser.clickElement("#sign-in-form .primary");
            for (String selector : new String[] {"#summary", "#problems", "#migration", "#pairs", "#history"}) {
                browser.waitForText(selector, MARKUP);
            }
            assertThat(browser.countElements("img, b")).isZero();
        }
    }

    @Test
    void shouldDrawPhasesFaultsAndInfiniteLatenciesInTheReport(@TempDir Path directory) throws Exception {
        String latencies = """
                {"command_count": 30, "baseline_p99_ms": 2, "worst_window_p99_ms": 1e999,
                 "worst_window_start_seconds": 2, "refused_fraction": 0.1}""";
        Path json = Files.writeString(
                directory.resolve("report.json"), """
                {"scenario": "MARKUP", "seed": 1, "scale": 1, "duration_seconds": 3, "violation_count": 2,
                 "surge_start_seconds": 1, "unresolved_command_count": 0, "topology": {}, "machine": {"steal_fraction": 0.25},
                 "generator": {"bottleneck": true},
                 "cutover_bound": {"bound_ms": 50, "met": false, "measured_count": 1, "missed_count": 1},
                 "populations": {"hot": LATENCIES}, "overall": LATENCIES, "events": [],
                 "migrations": [{"pair": "A", "completed": true, "start_seconds": 1, "explanation": "MARKUP",
                   "phase_start_ms": {"prepare": 0, "snapshot": 5, "catch_up": 300, "cutover": 600, "end": 604}}],
                 "faults": [{"role": "target", "action": "kill", "phase": "none", "node": "partition-1", "at_seconds": 2}],
                 "time_series": [
                   {"second": 0, "accepted_count": 10, "populations": {"hot": {"command_count": 10, "p99_ms": 2300}}},
                   {"second": 1, "accepted_count": 0, "populations": {"hot": {"command_count": 0, "p99_ms": null}}},
                   {"second": 2, "accepted_count": 9, "populations": {"hot": {"command_count": 20, "p99_ms": 1e999}}}]}
                """.replace("MARKUP", MARKUP).replace("LATENCIES", latencies));
        Path html = directory.resolve("report.html");
        ReportHtml.convertFile(json, html);
        try (Browser browser = new Browser()) {
            browser.driver.get(html.toUri().toString());
            browser.waitForText("main", "Failed");
            assertThat(browser.getText("header")).contains(MARKUP);
            assertThat(browser.getText("main")).contains(MARKUP, "never accepted", "kill partition-1");
            assertThat(browser.countElements("img, b")).isZero();
            assertThat(browser.getText("main"))
                    .contains("Missed in 1 of 1", "The generator was the limit", "Steal time 25.0%");
            assertThat(browser.countElements("svg[role=img]")).isEqualTo(3);
            assertThat(browser.countElements(".phase-bar rect")).isEqualTo(4);
            assertThat(browser.countElements("svg .band:not(.phase-worst)")).isEqualTo(3 * 4);
            assertThat(browser.countElements("svg .band.phase-worst")).isEqualTo(3);
            assertThat(browser.getText(".cards"))
                    .contains(
                            "At 2 s, of all commands from the surge at 1 s to the end.",
                            "Before the surge: 2.3 s, at 0 s.");
            assertThat(browser.countElements("svg .infinite")).isEqualTo(2);
            assertThat(browser.takeErrors()).isEmpty();
        }
    }
}
