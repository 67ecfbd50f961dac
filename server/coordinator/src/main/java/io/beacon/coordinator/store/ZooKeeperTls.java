package io.beacon.coordinator.store;

import io.beacon.cluster.ClusterTls;
import io.beacon.runtime.ClientTls;
import io.beacon.runtime.security.TlsContexts;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.common.X509Exception;
import org.apache.zookeeper.common.X509Util;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.util.PemReader;
import org.jspecify.annotations.Nullable;

/**
 * TLS for ZooKeeper's client, quorum and election connections, with the cluster's certificate. The connecting side
 * verifies the chain and the host name; {@link ZooKeeperCredentials} authenticates the other direction.
 */
public final class ZooKeeperTls {
    /** ZooKeeper creates this class by name. It would otherwise need a copy of the private key in a key store. */
    public static final class ServerContextSupplier implements Supplier<SSLContext> {
        @Override
        public SSLContext get() {
            return Objects.requireNonNull(serverContext);
        }
    }

    private static final String CLIENT_PREFIX = "zookeeper.ssl.";
    private static final String QUORUM_PREFIX = "zookeeper.ssl.quorum.";
    private static final String SUPPLIER_KEY = "context.supplier.class";
    private static final String PROTOCOLS = String.join(",", TlsContexts.PROTOCOLS);
    private static final String CIPHER_SUITES = String.join(",", TlsContexts.CIPHER_SUITES);

    private static volatile @Nullable SSLContext serverContext;

    private final ClusterTls files;
    private final ClientTls clientTls;
    private final String trustStorePath;
    private final String trustStoreType;
    private final String trustStorePassword;

    private ZooKeeperTls(ClusterTls files) {
        this.files = files;
        clientTls = Objects.requireNonNull(files.createClientTls());
        Path caFile = files.getCaFile();
        trustStorePath = caFile != null
                ? caFile.toString()
                : System.getProperty(
                        "javax.net.ssl.trustStore", System.getProperty("java.home") + "/lib/security/cacerts");
        trustStoreType = caFile != null ? "PEM" : "JKS";
        trustStorePassword = caFile != null ? "" : System.getProperty("javax.net.ssl.trustStorePassword", "changeit");
    }

    /** Returns null if the cluster does not encrypt ZooKeeper's connections. */
    public static @Nullable ZooKeeperTls createIfEnabled(ClusterTls files) {
        return files.encryptsZooKeeper() ? new ZooKeeperTls(files) : null;
    }

    ClientTls getClientTls() {
        return clientTls;
    }

    void configureClient(ZKClientConfig config) {
        config.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
        config.setProperty(ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, ClientCnxnSocketNetty.class.getName());
        config.setProperty(CLIENT_PREFIX + "enabledProtocols", PROTOCOLS);
        config.setProperty(CLIENT_PREFIX + "ciphersuites", CIPHER_SUITES);
        config.setProperty(CLIENT_PREFIX + "trustStore.location", trustStorePath);
        config.setProperty(CLIENT_PREFIX + "trustStore.type", trustStoreType);
        config.setProperty(CLIENT_PREFIX + "trustStore.password", trustStorePassword);
    }

    /** ZooKeeper reads these settings only as system properties, so they apply to every server of this process. */
    void configureServer() throws IOException {
        serverContext = createServerContext();
        System.setProperty(ServerCnxnFactory.ZOOKEEPER_SERVER_CNXN_FACTORY, NettyServerCnxnFactory.class.getName());
        for (String prefix : List.of(CLIENT_PREFIX, QUORUM_PREFIX)) {
            System.setProperty(prefix + SUPPLIER_KEY, ServerContextSupplier.class.getName());
            System.setProperty(prefix + "enabledProtocols", PROTOCOLS);
            System.setProperty(prefix + "ciphersuites", CIPHER_SUITES);
            System.setProperty(prefix + "clientAuth", "none");
        }
    }

    /** Outside FIPS mode, only ZooKeeper's own trust manager makes a member verify its peer's host name. */
    private SSLContext createServerContext() throws IOException {
        try {
            KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keys.init(
                    PemReader.loadKeyStore(
                            files.getCertificateFile().toFile(),
                            files.getKeyFile().toFile(),
                            Optional.empty()),
                    new char[0]);
            TrustManager trust = X509Util.createTrustManager(
                    trustStorePath,
                    trustStorePassword,
                    trustStoreType,
                    /* crlEnabled= */ false,
                    /* ocspEnabled= */ false,
                    /* serverHostnameVerificationEnabled= */ true,
                    /* clientHostnameVerificationEnabled= */ false,
                    /* allowReverseDnsLookup= */ false,
                    /* fipsMode= */ false);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(keys.getKeyManagers(), new TrustManager[] {trust}, null);
            return context;
        } catch (GeneralSecurityException | X509Exception e) {
            throw new IOException("cannot initialize TLS for ZooKeeper: path=" + files.getCertificateFile(), e);
        }
    }
}
