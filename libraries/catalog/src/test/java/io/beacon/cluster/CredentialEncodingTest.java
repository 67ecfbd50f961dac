package io.beacon.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.runtime.security.ServerTls;
import io.beacon.runtime.security.TlsProtocol;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialEncodingTest {
    @TempDir
    Path directory;

    @Test
    void shouldIgnoreAByteOrderMarkInPemFiles() throws IOException {
        Path caFile = directory.resolve("ca.pem");
        Path certificateFile = directory.resolve("certificate.pem");
        Path keyFile = directory.resolve("key.pem");
        CertificateAuthority.openAuthority(caFile)
                .issueCertificate(List.of("localhost"), Duration.ofDays(1), certificateFile, keyFile);
        var expectedAuthorities = TlsProtocol.readCertificates(caFile);
        var expectedExpiry = ServerTls.readFiles(certificateFile, keyFile).getExpiry();

        for (Path file : List.of(caFile, CertificateAuthority.getKeyFile(caFile), certificateFile, keyFile)) {
            Files.writeString(file, "\uFEFF" + Files.readString(file));
        }

        assertThat(TlsProtocol.readCertificates(caFile)).isEqualTo(expectedAuthorities);
        assertThat(ServerTls.readFiles(certificateFile, keyFile).getExpiry()).isEqualTo(expectedExpiry);
        assertThat(CertificateAuthority.openAuthority(caFile)).isNotNull();
    }

    @Test
    void shouldNameTheEncodingOfAUtf16Secret() throws IOException {
        Path file = Files.writeString(directory.resolve("secret"), "0".repeat(64), StandardCharsets.UTF_16);

        assertThatThrownBy(() -> SecretFiles.readSecrets(file)).hasMessageContaining("not UTF-8 text");
    }
}
