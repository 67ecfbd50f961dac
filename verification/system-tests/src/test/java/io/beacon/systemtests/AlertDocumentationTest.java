package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.YamlFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

class AlertDocumentationTest {
    @Test
    void shouldLinkEachAlertToASectionOfTheRunbooks() throws IOException {
        List<String> sectionUrls = Files.readAllLines(Path.of("../../docs/runbooks.md")).stream()
                .filter(line -> line.startsWith("#"))
                .map(line -> "docs/runbooks.md#"
                        + line.replaceFirst("#+ ", "").toLowerCase(Locale.ROOT).replace(' ', '-'))
                .toList();
        assertThat(YamlFiles.readTree(Path.of("../../deploy/prometheus/alerts.yml"))
                        .requiredAt("/groups/0/rules"))
                .isNotEmpty()
                .map(rule -> rule.at("/annotations/runbook_url").asText())
                .isSubsetOf(sectionUrls);
    }
}
