package io.beacon.coordinator.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.runtime.security.Hmac;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import javax.security.auth.login.AppConfigurationEntry;
import javax.security.auth.login.AppConfigurationEntry.LoginModuleControlFlag;
import javax.security.auth.login.Configuration;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.framework.api.ACLProvider;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.server.auth.DigestLoginModule;
import org.apache.zookeeper.server.auth.SASLAuthenticationProvider;
import org.jspecify.annotations.Nullable;

/**
 * Authentication to and within ZooKeeper, with passwords that derive from the cluster secret and exist only in memory.
 * The cluster's own members use SASL DIGEST-MD5, which does not send the password. An external ensemble gets the digest
 * scheme, which needs no server configuration.
 */
public final class ZooKeeperCredentials {
    private static final String USER_NAME = "beacon";
    private static final String SASL_CLIENT_LABEL = "beacon-zookeeper-client-1";
    /** FIPS mode is on by default, and excludes DIGEST-MD5. */
    private static final String FIPS_MODE_PROPERTY = "zookeeper.fips-mode";

    /** ZooKeeper reads SASL credentials only from the process's JAAS configuration. */
    private static final Map<String, Map<String, String>> JAAS_SECTIONS = new ConcurrentHashMap<>();

    private static final AtomicInteger CLIENT_COUNT = new AtomicInteger();

    private final String clientSection = "BeaconClient" + CLIENT_COUNT.incrementAndGet();
    private final String clientPassword;
    private final String quorumPassword;
    private final boolean externalEnsemble;

    private final @Nullable ZooKeeperTls tls;

    public ZooKeeperCredentials(byte[] clusterSecret, boolean externalEnsemble, @Nullable ZooKeeperTls tls) {
        this.tls = tls;
        String clientLabel = externalEnsemble ? "beacon-zookeeper-external-1" : SASL_CLIENT_LABEL;
        clientPassword = derivePassword(clusterSecret, clientLabel);
        quorumPassword = derivePassword(clusterSecret, "beacon-zookeeper-quorum-1");
        this.externalEnsemble = externalEnsemble;
    }

    /** Makes the client authenticate, and restricts the nodes that it creates from rootPath down to its identity. */
    public CuratorFrameworkFactory.Builder configureClient(CuratorFrameworkFactory.Builder builder, String rootPath) {
        ZKClientConfig config = new ZKClientConfig();
        config.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, Boolean.toString(!externalEnsemble));
        if (externalEnsemble) {
            builder.authorization("digest", (USER_NAME + ":" + clientPassword).getBytes(UTF_8));
        } else {
            setSaslPassword(clientPassword);
            config.setProperty(ZKClientConfig.LOGIN_CONTEXT_NAME_KEY, clientSection);
            // DIGEST-MD5 ignores the principal. Without one, each connection waits for a reverse lookup of the server.
            config.setProperty(ZKClientConfig.ZOOKEEPER_SERVER_PRINCIPAL, "zookeeper/beacon");
            config.setProperty(FIPS_MODE_PROPERTY, "false");
        }
        if (tls != null) {
            tls.configureClient(config);
        }
        return builder.zkClientConfig(config).aclProvider(new RootAclProvider(rootPath));
    }

    /** Applies to the client's later sessions with the cluster's own members. An external ensemble is unaffected. */
    public void replaceSaslSecret(byte[] clusterSecret) {
        setSaslPassword(derivePassword(clusterSecret, SASL_CLIENT_LABEL));
    }

    /** Makes the servers of this process close each client session that does not authenticate. */
    void configureServer() {
        System.setProperty("zookeeper.authProvider.sasl", SASLAuthenticationProvider.class.getName());
        System.setProperty("zookeeper.sessionRequireClientSASLAuth", "true");
        addJaasSection("Server", Map.of("user_" + USER_NAME, clientPassword));
        addJaasSection("QuorumServer", Map.of("user_" + USER_NAME, quorumPassword));
        addJaasSection("QuorumLearner", Map.of("username", USER_NAME, "password", quorumPassword));
    }

    private void setSaslPassword(String password) {
        addJaasSection(clientSection, Map.of("username", USER_NAME, "password", password));
    }

    private static String derivePassword(byte[] clusterSecret, String label) {
        return HexFormat.of().formatHex(Hmac.deriveKey(clusterSecret, label));
    }

    private static void addJaasSection(String name, Map<String, String> options) {
        System.setProperty(FIPS_MODE_PROPERTY, "false");
        JAAS_SECTIONS.put(name, options);
        Configuration.setConfiguration(new JaasConfiguration());
    }

    private static final class JaasConfiguration extends Configuration {
        @Override
        public AppConfigurationEntry @Nullable [] getAppConfigurationEntry(String name) {
            Map<String, String> options = JAAS_SECTIONS.get(name);
            return options == null
                    ? null
                    : new AppConfigurationEntry[] {
                        new AppConfigurationEntry(
                                DigestLoginModule.class.getName(), LoginModuleControlFlag.REQUIRED, options)
                    };
        }
    }

    /** Other clusters may create their roots in the ancestors of rootPath, but nobody may delete one. */
    private record RootAclProvider(String rootPath) implements ACLProvider {
        @Override
        public List<ACL> getDefaultAcl() {
            return ZooDefs.Ids.CREATOR_ALL_ACL;
        }

        /** ZooKeeper calls contains(null), which an immutable list rejects. */
        @Override
        public List<ACL> getAclForPath(String path) {
            return rootPath.startsWith(path + "/")
                    ? Collections.singletonList(
                            new ACL(ZooDefs.Perms.READ | ZooDefs.Perms.CREATE, ZooDefs.Ids.ANYONE_ID_UNSAFE))
                    : getDefaultAcl();
        }
    }
}
