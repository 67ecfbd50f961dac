package io.beacon.runtime.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;

/** Ties the handshake's protocol version to the schemas, so that no message changes without a decision about it. */
class ProtocolVersionTest {
    private static final Path SCHEMA_DIRECTORY = Path.of("../../libraries/protocol/src/main/resources/sbe");

    @Test
    void shouldRecordTheSchemasOfTheProtocolVersion() throws IOException {
        CRC32 checksum = new CRC32();
        for (String name : List.of("cluster.xml", "journal.xml", "snapshot.xml")) {
            String schema = Files.readString(SCHEMA_DIRECTORY.resolve(name));
            checksum.update(schema.replaceAll("(?s)<!--.*?-->|\\s", "").getBytes(UTF_8));
        }

        assertThat("version=" + ProtocolVersions.NEWEST_VERSION + ", checksum=" + checksum.getValue())
                .as("increment ProtocolVersions.NEWEST_VERSION if the last release would misread the changed messages,"
                        + " and record the new values here")
                .isEqualTo("version=8, checksum=3882488468");
    }
}
