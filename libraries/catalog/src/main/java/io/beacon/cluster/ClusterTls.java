package io.beacon.cluster;

import io.beacon.runtime.ClientTls;
import io.beacon.runtime.network.FreePorts;
import io.beacon.runtime.security.ServerTls;
import io.beacon.runtime.security.TlsProtocol;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tls section of a cluster file. An unusable file throws ConfigurationException. */
public final class ClusterTls {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterTls.class);
    private static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(21);

    private final ClusterDocument.TlsSection section;
    private final Path clusterFile;
    private final String sourceName;
    private final boolean encryptsLinks;

    ClusterTls(ClusterDocument.TlsSection section, Path clusterFile, String sourceName, boolean usesNetwork) {
        encryptsLinks = Objects.requireNonNullElse(section.betweenNodes, section.enabled && usesNetwork);
        this.section = section;
        this.clusterFile = clusterFile;
        this.sourceName = sourceName;
        if (!section.enabled && (encryptsLinks || section.certificateFile != null || section.caFile != null)) {
            throw new ConfigurationException(sourceName, "tls.enabled", "must be true if tls has other keys");
        }
    }

    public boolean isEnabled() {
        return section.enabled;
    }

    public boolean encryptsZooKeeper() {
        return section.enabled && section.zookeeper;
    }

    boolean encryptsLinks() {
        return encryptsLinks;
    }

    public Path getCertificateFile() {
        return clusterFile.resolveSibling(Objects.requireNonNullElse(section.certificateFile, "tls/certificate.pem"));
    }

    public Path getKeyFile() {
        return clusterFile.resolveSibling(section.keyFile);
    }

    /** Returns null if the JDK's trust store verifies the certificate. */
    public @Nullable Path getCaFile() {
        if (section.caFile != null) {
            return clusterFile.resolveSibling(section.caFile);
        }
        return section.certificateFile == null ? clusterFile.resolveSibling("tls/ca.pem") : null;
    }

    /** Writes a key and a certificate for hosts and loopback, and the CA unless it exists. Returns the CA's file. */
    public Path createCertificate(List<String> hosts, Duration validity) throws IOException {
        Path caFile = getCaFile();
        if (caFile == null) {
            throw new ConfigurationException(sourceName, "tls.ca_file", "required to create tls.certificate_file");
        }
        List<String> names = Stream.concat(hosts.stream(), Stream.of("localhost", FreePorts.LOOPBACK_HOST))
                .distinct()
                .toList();
        CertificateAuthority.openAuthority(caFile)
                .issueCertificate(names, validity, getCertificateFile(), getKeyFile());
        return caFile;
    }

    /** Returns null if TLS is off. */
    public @Nullable ClientTls createClientTls() {
        return section.enabled ? readAuthorities() : null;
    }

    public boolean isUsedBy(Role role) {
        return switch (role) {
            case GATEWAY, FEED, COORDINATOR -> section.enabled;
            case PARTITION, JOURNAL -> encryptsLinks;
            case ZOOKEEPER -> encryptsZooKeeper();
        };
    }

    /** Reads the certificate and key, and verifies them as a client of member would. */
    ServerTls createServerTls(Member member) {
        requireFile("tls.certificate_file", getCertificateFile());
        requireFile("tls.key_file", getKeyFile());
        ClientTls client = readAuthorities();
        try {
            ServerTls server = ServerTls.readFiles(getCertificateFile(), getKeyFile());
            client.verifyServer(server, member.getClientAddress());
            if (encryptsLinks) {
                verifyLinks(client, server, member);
            }
            Instant expiry = server.getExpiry();
            if (expiry.isBefore(Instant.now().plus(EXPIRY_WARNING_PERIOD))) {
                LOG.warn("the certificate expires soon: path={}, notAfter={}", getCertificateFile(), expiry);
            }
            return server;
        } catch (IllegalArgumentException e) {
            throw new ConfigurationException(sourceName, "tls", String.valueOf(e.getMessage()));
        } catch (SSLException e) {
            throw new ConfigurationException(
                    sourceName,
                    "tls.certificate_file",
                    "clients of " + member.getName() + " would reject " + getCertificateFile() + ": "
                            + TlsProtocol.describeFailure(e));
        }
    }

    private void verifyLinks(ClientTls client, ServerTls server, Member member) {
        try {
            client.verifyLinkServer(server, member.getInternalAddress());
        } catch (SSLException e) {
            throw new ConfigurationException(
                    sourceName,
                    "tls.certificate_file",
                    "other nodes would reject " + getCertificateFile()
                            + "; its key must be RSA, ECDSA P-256 or ECDSA P-384: " + TlsProtocol.describeFailure(e));
        }
    }

    private ClientTls readAuthorities() {
        Path caFile = getCaFile();
        if (caFile == null) {
            return ClientTls.trustSystemAuthorities();
        }
        requireFile("tls.ca_file", caFile);
        try {
            return ClientTls.trustAuthorities(caFile);
        } catch (IllegalArgumentException e) {
            throw new ConfigurationException(sourceName, "tls.ca_file", String.valueOf(e.getMessage()));
        }
    }

    private void requireFile(String key, Path file) {
        if (!Files.exists(file)) {
            throw new ConfigurationException(
                    sourceName, key, file + " does not exist; copy it here, or create it with 'beacon tls create'");
        }
    }
}
