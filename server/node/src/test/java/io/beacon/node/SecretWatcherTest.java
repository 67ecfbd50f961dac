package io.beacon.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.security.ClusterSecrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretWatcherTest {
    private static final byte[] OLD_SECRET = "a".repeat(32).getBytes(UTF_8);
    private static final byte[] NEW_SECRET = "b".repeat(32).getBytes(UTF_8);

    @Test
    void shouldKeepTheLoadedSecretIfItsFileIsTruncatedOrOverwritten(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("secret"), "");
        ClusterSecrets secrets = new ClusterSecrets(OLD_SECRET);
        SecretWatcher watcher = new SecretWatcher(file, secrets);

        watcher.reloadSecrets();
        assertThat(secrets.listAccepted()).containsExactly(OLD_SECRET);

        Files.write(file, NEW_SECRET);
        watcher.reloadSecrets();
        watcher.reloadSecrets();
        assertThat(secrets.listAccepted()).containsExactly(NEW_SECRET, OLD_SECRET);
    }
}
