package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.YamlFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

class AlertDocumentationTest {
    @Test
    void shouldLinkEachAlertToASectionOfTheRunbooks() throws IOException {
        List<String> sectionUrls = new ArrayList<>();
        for (String page : List.of("docs/runbooks.md", "docs/postgres.md")) {
            Files.readAllLines(Path.of("../..", page)).stream()
                    .filter(line -> line.startsWith("#"))
                    .forEach(line -> sectionUrls.add(page + "#"
                            + line.replaceFirst("#+ ", "")
                                    .toLowerCase(Locale.ROOT)
                                    .replace(' ', '-')));
        }
        assertThat(YamlFiles.readTree(Path.of("../../deploy/prometheus/alerts.yml"))
                        .requiredAt("/groups/0/rules"))
                .isNotEmpty()
                .map(rule -> rule.at("/annotations/runbook_url").asText())
                .isSubsetOf(sectionUrls);
    }
}
