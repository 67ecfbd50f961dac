package io.beacon.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.OpenSsl;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a node checks about its TLS files before it listens. */
@SuppressWarnings("NullAway.Init") // Set by JUnit and createCluster.
class ClusterTlsTest {
    @TempDir
    Path directory;

    private ClusterFile file;
    private ClusterTls tls;

    @BeforeEach
    void createCluster() {
        file = ClusterFile.createTemporary("tls: {enabled: true}", directory);
        tls = file.getTls();
    }

    @Test
    void shouldKeepTheCaOnRenewalAndRestrictPrivateKeysToTheOwner() throws IOException {
        String ca = Files.readString(directory.resolve("tls/ca.pem"));
        String certificate = Files.readString(tls.getCertificateFile());

        tls.createCertificate(List.of("gateway.example"), Duration.ofDays(30));

        assertThat(directory.resolve("tls/ca.pem")).hasContent(ca);
        assertThat(Files.readString(tls.getCertificateFile())).isNotEqualTo(certificate);
        assertThat(file.createNodeSecurity(file.getMember("gateway-0")).serverTls())
                .isNotNull();
        for (String name : List.of("tls/key.pem", "tls/ca-key.pem")) {
            assertThat(Files.getPosixFilePermissions(directory.resolve(name)))
                    .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        }
    }

    @Test
    void shouldNeedTheKeyOnlyOnNodesWithATlsPort() throws IOException {
        Files.delete(tls.getKeyFile());

        assertThat(file.createClientSecurity().clientTls()).isNotNull();
        assertThat(file.createNodeSecurity(file.getMember("journal-0")).linkKey())
                .isNotNull();
        assertGatewayRefused("tls.key_file", "does not exist");
    }

    @Test
    void shouldRefuseMissingCertificate() throws IOException {
        Files.delete(tls.getCertificateFile());

        assertGatewayRefused("tls.certificate_file", "does not exist", "beacon tls create");
    }

    @Test
    void shouldRefuseMalformedKeyWithoutQuotingIt() throws IOException {
        Files.writeString(tls.getKeyFile(), "private-text");

        assertThatThrownBy(() -> file.createNodeSecurity(file.getMember("gateway-0")))
                .hasMessageContainingAll("private key", "key.pem")
                .hasMessageNotContaining("private-text");
    }

    @ParameterizedTest
    @CsvSource({"EC, 256, SHA256withECDSA", "EC, 384, SHA384withECDSA", "RSA, 2048, SHA256withRSA"})
    void shouldAcceptEveryDocumentedKeyType(String algorithm, int keySize, String signature) throws Exception {
        useSelfSignedCertificate(algorithm, keySize, signature);
        assertThat(file.createNodeSecurity(file.getMember("gateway-0")).serverTls())
                .isNotNull();
    }

    @Test
    void shouldRefuseKeyTypeThatLinksBetweenNodesCannotUse() throws Exception {
        useSelfSignedCertificate("EC", 521, "SHA512withECDSA");
        if (OpenSsl.isAvailable()) {
            assertGatewayRefused("tls.certificate_file", "ECDSA P-256");
        } else {
            // The links then use the JDK's implementation, which supports P-521.
            assertThat(file.createNodeSecurity(file.getMember("gateway-0")).serverTls())
                    .isNotNull();
        }
    }

    @Test
    void shouldRefuseExpiredCertificate() throws IOException {
        tls.createCertificate(List.of(), Duration.ofHours(-1));

        assertGatewayRefused("tls.certificate_file", "has expired");
    }

    @Test
    void shouldRefuseKeyOfAnotherCertificate() throws IOException {
        Files.writeString(tls.getKeyFile(), Files.readString(directory.resolve("tls/ca-key.pem")));

        assertGatewayRefused("key.pem is not the certificate's key");
    }

    @Test
    void shouldRefuseCertificateForAnotherHost() throws IOException {
        Files.writeString(file.getPath(), "{tls: {enabled: true}, host: 127.0.0.2}");
        file = ClusterFile.readFile(file.getPath());

        assertGatewayRefused("not valid for this host", "127.0.0.2");
    }

    @Test
    void shouldAllowPlaintextOnOtherAddressesOnlyWithTheOptOut() throws IOException {
        Files.writeString(file.getPath(), "host: 192.0.2.1\nsecret_file: secret\n");
        assertThatThrownBy(() -> ClusterFile.readFile(file.getPath()))
                .hasMessageContaining("allow_plaintext_on_trusted_network");

        Files.writeString(
                file.getPath(), "host: 192.0.2.1\nsecret_file: secret\nallow_plaintext_on_trusted_network: true\n");
        assertThat(ClusterFile.readFile(file.getPath()).getTls().isEnabled()).isFalse();
    }

    /** Only the configuration is read; nothing connects to the documentation address. */
    @Test
    void shouldEncryptLinksBetweenMachinesUnlessTheFileOptsOut() throws IOException {
        Files.writeString(directory.resolve("secret"), "s".repeat(32));
        String layout = "journals: [192.0.2.1, 192.0.2.2, 192.0.2.3]\nsecret_file: secret\n";

        Files.writeString(file.getPath(), layout + "tls: {enabled: true}");
        assertThat(ClusterFile.readFile(file.getPath()).createClientSecurity().encryptsLinks())
                .isTrue();

        Files.writeString(file.getPath(), layout + "tls: {enabled: true, between_nodes: false}");
        assertThat(ClusterFile.readFile(file.getPath()).createClientSecurity().encryptsLinks())
                .isFalse();
    }

    @Test
    void shouldRequireTlsForAnExternalEnsembleOnAnotherMachine() throws IOException {
        String content = "{zookeepers: 0, settings: {coordinator: {zookeeper_connect_string: '127.0.0.1:1,%s:2/a'}}}";
        Files.writeString(file.getPath(), content.formatted("192.0.2.1"));
        assertThatThrownBy(() -> ClusterFile.readFile(file.getPath()))
                .hasMessageContainingAll("tls.enabled", "192.0.2.1");

        Files.writeString(file.getPath(), content.formatted("localhost"));
        assertThat(ClusterFile.readFile(file.getPath()).getTls().isEnabled()).isFalse();
    }

    private void assertGatewayRefused(String... expectedTexts) {
        assertThatThrownBy(() -> file.createNodeSecurity(file.getMember("gateway-0")))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll(expectedTexts);
    }

    private void useSelfSignedCertificate(String algorithm, int keySize, String signature) throws Exception {
        KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
        generator.initialize(keySize);
        KeyPair keys = generator.generateKeyPair();
        X500Name name = new X500Name("CN=test");
        Instant now = Instant.now();
        byte[] certificate = new JcaX509v3CertificateBuilder(
                        name,
                        BigInteger.ONE,
                        Date.from(now.minusSeconds(60)),
                        Date.from(now.plus(Duration.ofDays(30))),
                        name,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectAlternativeName,
                        false,
                        new GeneralNames(new GeneralName(GeneralName.iPAddress, "127.0.0.1")))
                .build(new JcaContentSignerBuilder(signature).build(keys.getPrivate()))
                .getEncoded();
        writePem(tls.getCertificateFile(), "CERTIFICATE", certificate);
        writePem(tls.getCaFile(), "CERTIFICATE", certificate);
        writePem(tls.getKeyFile(), "PRIVATE KEY", keys.getPrivate().getEncoded());
        Files.writeString(file.getPath(), "tls: {enabled: true, between_nodes: true}");
        file = ClusterFile.readFile(file.getPath());
    }

    private static void writePem(Path path, String type, byte[] content) throws IOException {
        try (PemWriter writer = new PemWriter(Files.newBufferedWriter(path))) {
            writer.writeObject(new PemObject(type, content));
        }
    }
}
