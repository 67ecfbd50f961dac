package io.beacon.bench.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.coordinator.api.ConsoleFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** Converts report.json to one HTML file that loads nothing else. It draws with the console's chart code. */
public final class ReportHtml {
    @SuppressWarnings("InlineFormatString") // Too long for an argument.
    private static final String TEMPLATE = """
            <!doctype html>
            <html lang="en">
            <head>
            <meta charset="utf-8">
            <meta name="viewport" content="width=device-width, initial-scale=1">
            <meta http-equiv="Content-Security-Policy"
              content="default-src 'none'; style-src 'unsafe-inline'; script-src 'unsafe-inline'">
            <title>Beacon benchmark</title>
            <style>%s</style>
            </head>
            <body>
            <header><h1>Beacon benchmark</h1></header>
            <noscript>This report needs JavaScript. report.json has the same figures.</noscript>
            <main></main>
            <script id="report-data" type="application/json">%s</script>
            <script type="module">%s</script>
            </body>
            </html>
            """;

    private ReportHtml() {}

    public static void convertFile(Path jsonFile, Path htmlFile) throws IOException {
        // In JSON a less-than sign occurs only inside strings. Escaped, it cannot end the script element.
        String json = Files.readString(jsonFile).replace("<", "\\u003c");
        String library = readConsoleFile("dom.js") + readConsoleFile("format.js") + readConsoleFile("chart.js");
        try (InputStream input = Objects.requireNonNull(ReportHtml.class.getResourceAsStream("report.js"))) {
            String script = library.replaceAll("(?m)^import .*$", "") + new String(input.readAllBytes(), UTF_8);
            Files.writeString(htmlFile, TEMPLATE.formatted(readConsoleFile("base.css"), json, script));
        }
    }

    private static String readConsoleFile(String name) {
        return new String(
                Objects.requireNonNull(ConsoleFiles.findFile("/console/" + name), name)
                        .body(),
                UTF_8);
    }
}
