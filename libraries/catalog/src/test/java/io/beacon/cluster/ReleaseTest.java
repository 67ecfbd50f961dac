package io.beacon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ReleaseTest {
    @Test
    void shouldHaveTheVersionOfTheBuild() {
        assertThat(Path.of("pom.xml")).content().contains("<version>" + Release.CURRENT.version() + "</version>");
    }
}
