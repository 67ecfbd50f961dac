package io.beacon.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.beacon.runtime.Address;
import io.beacon.runtime.NetworkSecurity;
import io.beacon.runtime.network.FreePorts;
import io.beacon.runtime.security.ClusterIdentity;
import io.beacon.runtime.security.ClusterSecrets;
import io.beacon.runtime.security.LinkKey;
import io.beacon.runtime.security.ListenerOwners;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A validated cluster file. Paths in it are relative to its directory. Invalid input throws ConfigurationException. */
public final class ClusterFile {
    public static final String CHECKPOINT_SECTION = "checkpoint";
    public static final String FIX_SECTION = "fix";
    public static final String WEBSOCKET_SECTION = "websocket";
    public static final String MARKET_DATA_SECTION = "market_data";

    private static final Duration TEMPORARY_CERTIFICATE_VALIDITY = Duration.ofDays(365);
    private static final String ALL_PROCESSES_SECTION = "all";
    public static final List<String> SETTINGS_SECTIONS = listSections(
                    CHECKPOINT_SECTION, FIX_SECTION, WEBSOCKET_SECTION, MARKET_DATA_SECTION)
            .filter(section -> !section.equals(Role.ZOOKEEPER.getLabel()))
            .toList();
    private static final List<String> PROCESS_SECTIONS =
            listSections(ALL_PROCESSES_SECTION).toList();

    /** $NAME, ${name}, $(command) or %NAME%, but not a nested class such as Outer$Inner in a JVM option. */
    private static final Pattern VARIABLE_REFERENCE =
            Pattern.compile("\\$[{(]|(?<!\\w)\\$[A-Za-z_]|\\$[A-Z_]{2}|%[A-Z][A-Z_]+%");

    private final Path path;
    private final String sourceName;
    private final ClusterDocument document;
    private final Catalog catalog;
    private final Catalog declaredCatalog;
    private final ClusterTls tls;

    private ClusterFile(Path path, JsonNode content, String sourceName) {
        this.path = path.toAbsolutePath().normalize();
        this.sourceName = sourceName;
        YamlFiles.visitValues(content, "", this::rejectVariable);
        document = YamlFiles.convertNode(content, ClusterDocument.class, sourceName);
        catalog = new CatalogParser(document, sourceName).parseCatalog().withClusterId(getConfiguredClusterId());
        declaredCatalog = catalog;
        requireLiteralPath("data_directory", document.dataDirectory);
        requireLiteralPath("secret_file", document.secretFile);
        requireLiteralPath("tls.certificate_file", document.tls.certificateFile);
        requireLiteralPath("tls.key_file", document.tls.keyFile);
        requireLiteralPath("tls.ca_file", document.tls.caFile);
        requireKnownSections("settings", document.settings, SETTINGS_SECTIONS);
        requireKnownSections("processes", document.processes, PROCESS_SECTIONS);
        for (Role role : Role.values()) {
            getProcessSettings(role);
        }
        tls = new ClusterTls(
                document.tls,
                this.path,
                sourceName,
                !catalog.members().stream().map(Member::getInternalAddress).allMatch(FreePorts::isLoopback));
        catalog.members().forEach(member -> requireProtection(member.getInternalAddress()));
        requireProtectedEnsemble();
    }

    private ClusterFile(ClusterFile source, Catalog catalog) {
        path = source.path;
        sourceName = source.sourceName;
        document = source.document;
        tls = source.tls;
        declaredCatalog = source.declaredCatalog.withClusterId(catalog.clusterId());
        this.catalog = catalog;
    }

    public static ClusterFile readFile(Path file) {
        return new ClusterFile(file, YamlFiles.readTree(file), file.toString());
    }

    /**
     * Writes directory/cluster.yaml from content, with free loopback ports for the members that it gives as counts, and
     * returns that file. The data directory is directory/data unless content names another. If content enables TLS and
     * names no certificate, one is created.
     */
    public static ClusterFile createTemporary(JsonNode content, String sourceName, Path directory) {
        return createTemporary(content, sourceName, directory, false);
    }

    /** With distinctHosts, each such member that carries orders gets its own address in 127.0.0.0/8. */
    public static ClusterFile createTemporary(
            JsonNode content, String sourceName, Path directory, boolean distinctHosts) {
        ClusterDocument document = YamlFiles.convertNode(content, ClusterDocument.class, sourceName);
        CatalogParser parser = new CatalogParser(document, sourceName);
        ObjectNode resolved = content.deepCopy();
        for (MemberGroup group : MemberGroup.values()) {
            if (!group.getValue(document).isArray()) {
                ArrayNode addresses = resolved.putArray(group.getKey());
                for (int index = 0; index < parser.countMembers(group); index++) {
                    String host = distinctHosts && group.role.carriesOrders()
                            ? "127." + (1 + group.portOffset / 100) + "." + index / 250 + "." + (1 + index % 250)
                            : FreePorts.LOOPBACK_HOST;
                    addresses.add(host + ":" + FreePorts.findRange(Member.PORT_COUNT));
                }
            }
        }
        ClusterFile file = new ClusterFile(directory.resolve("cluster.yaml"), resolved, sourceName);
        try {
            Files.createDirectories(directory);
            YamlFiles.writeFile(file.path, resolved);
            if (document.tls.enabled && document.tls.certificateFile == null) {
                file.tls.createCertificate(file.listHosts(), TEMPORARY_CERTIFICATE_VALIDITY);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write the cluster file: path=" + file.path + ", cause=" + e, e);
        }
        return file;
    }

    /** Calls {@link #createTemporary(JsonNode, String, Path)} with the text of a cluster file. */
    public static ClusterFile createTemporary(String yaml, Path directory) {
        return createTemporary(YamlFiles.parseTree(yaml, "cluster"), "cluster", directory);
    }

    /** Returns the URL of the first coordinator's console, which follows the leader. */
    public String formatConsoleUrl() {
        return getCatalog().getMembers(Role.COORDINATOR).get(0).formatHttpOrigin(getTls().isEnabled()) + "/";
    }

    /** Returns the absolute path of the file. */
    public Path getPath() {
        return path;
    }

    public Catalog getCatalog() {
        return catalog;
    }

    /** Returns a copy with the members' names in stored, and with the changes that commands have made to them. */
    public ClusterFile withMembersOf(Catalog stored) {
        return new ClusterFile(this, MemberNumbering.resolveFile(catalog, stored));
    }

    /** Returns a copy whose catalogs and links have clusterId. */
    public ClusterFile withClusterId(String clusterId) {
        return new ClusterFile(this, catalog.withClusterId(clusterId));
    }

    /** Returns cluster_id, or {@link ClusterIdentity#NONE} without that key. */
    public String getConfiguredClusterId() {
        JsonNode value = document.clusterId;
        if (value == null) {
            return ClusterIdentity.NONE;
        }
        String clusterId = value.asText().strip().toLowerCase(Locale.ROOT);
        if (value.isFloatingPointNumber() || !ClusterIds.isValid(clusterId)) {
            throw new ConfigurationException(
                    sourceName,
                    "cluster_id",
                    "expected 16 hexadecimal digits in quotes, such as the output of 'openssl rand -hex 8', but got "
                            + value);
        }
        return clusterId;
    }

    /** Returns cluster_id, or else the content of the {@link ClusterIdFile}, or else {@link ClusterIdentity#NONE}. */
    public String findAssignedClusterId() {
        return document.clusterId != null
                ? getConfiguredClusterId()
                : new ClusterIdFile(getDataDirectory()).readClusterId();
    }

    /**
     * Returns a random clusterId for a command that creates this machine's part of a cluster. Throws ConfigurationException if the
     * members are on several hosts, because each machine would get another value.
     */
    public String createClusterId() {
        if (listHosts().size() > 1) {
            throw new ConfigurationException(
                    sourceName,
                    "cluster_id",
                    "required because the members are on several hosts; " + ClusterIds.CONFIGURATION_HINT);
        }
        return ClusterIds.createRandomId();
    }

    /** Returns the members and pairs as the file lists them, also after {@link #withMembersOf}. */
    public Catalog getDeclaredCatalog() {
        return declaredCatalog;
    }

    /** Returns the member with a name such as "partition-3". */
    public Member getMember(String name) {
        List<String> names = catalog.members().stream().map(Member::getName).toList();
        if (!names.contains(name)) {
            throw new ConfigurationException(sourceName, "", "no member is called " + name + "; members: " + names);
        }
        return catalog.members().get(names.indexOf(name));
    }

    public Path getDataDirectory() {
        return path.resolveSibling(document.dataDirectory).normalize();
    }

    public Path getDataDirectory(Member member) {
        return getDataDirectory().resolve(member.getName());
    }

    /** Reads secret_file. Without that key, reads the secret in the data directory, which the first call creates. */
    public byte[] readSecret() {
        List<byte[]> secrets = readSecrets().listAccepted();
        return secrets.get(secrets.size() - 1);
    }

    /** As {@link #readSecret}, together with a staged secret. */
    public ClusterSecrets readSecrets() {
        Path file = getSecretFile();
        try {
            if (document.secretFile == null) {
                SecretFiles.createIfAbsent(getDataDirectory(), file);
            }
            return new ClusterSecrets(SecretFiles.readSecrets(file));
        } catch (IOException e) {
            throw new ConfigurationException(sourceName, "secret_file", "cannot use " + file + ": " + e);
        }
    }

    /** Returns the users whose loopback ports get this cluster's credentials without TLS, or null if any user's do. */
    public @Nullable ListenerOwners getPlaintextOwners() {
        return document.tls.enabled || document.allowPlaintextOnTrustedNetwork
                ? null
                : ListenerOwners.trustOwnersOf(List.of(getSecretFile(), getDataDirectory()));
    }

    public Path getSecretFile() {
        return document.secretFile == null
                ? getDataDirectory().resolve("cluster-secret")
                : path.resolveSibling(document.secretFile);
    }

    public ClusterTls getTls() {
        return tls;
    }

    /** Returns the distinct hosts of the members. */
    public List<String> listHosts() {
        return catalog.members().stream().map(Member::host).distinct().toList();
    }

    /** Returns what a command needs to connect to the nodes' internal and client ports. It reads no private key. */
    public NetworkSecurity createClientSecurity() {
        return createClientSecurity(catalog.withClusterId(resolveClusterId()));
    }

    /** Links only with members of the cluster that storedCatalog names. */
    public NetworkSecurity createClientSecurity(Catalog storedCatalog) {
        ClusterIdentity identity = ClusterIdentity.createForTool(storedCatalog.clusterId());
        identity.setCreationMillis(storedCatalog.creationMillis());
        LinkKey linkKey = new LinkKey(readSecrets(), identity);
        return new NetworkSecurity(linkKey, null, tls.createClientTls(), tls.encryptsLinks());
    }

    /** Returns what a node needs. A role that has no TLS port reads no TLS file. */
    public NetworkSecurity createNodeSecurity(Member member) {
        return createNodeSecurity(member, readSecrets(), new ClusterIdentity(member.getName(), resolveClusterId()));
    }

    public NetworkSecurity createNodeSecurity(Member member, ClusterSecrets secrets, ClusterIdentity identity) {
        requireProtection(member.getInternalAddress());
        LinkKey linkKey = new LinkKey(secrets, identity);
        return tls.isUsedBy(member.role())
                ? new NetworkSecurity(linkKey, tls.createServerTls(member), tls.createClientTls(), tls.encryptsLinks())
                : new NetworkSecurity(linkKey, null, null, false);
    }

    /** Returns defaults with the values of settings.section, where section is a role's label or a constant above. */
    public <T extends Record> T getSettings(String section, T defaults) {
        return applySection("settings", document.settings, section, defaults);
    }

    /** Returns the value of settings.section.key as the file gives it, or a missing node. */
    public JsonNode findSetting(String section, String key) {
        return document.settings
                .getOrDefault(section, MissingNode.getInstance())
                .path(key);
    }

    public ProcessSettings getProcessSettings(Role role) {
        return getProcessSettings(role, ProcessSettings.createDefault(role, 0, 1));
    }

    /** Returns member's settings on a machine with coreCount cores, which determine the default batch interval. */
    public ProcessSettings getProcessSettings(Member member, int coreCount) {
        // Spares are few and receive the hot pairs, so they keep the shortest interval.
        long otherNodeCount = member.spare()
                ? 0
                : catalog.getMembers(member.role()).stream()
                        .filter(other -> other.host().equals(member.host()) && !other.spare() && !other.equals(member))
                        .count();
        return getProcessSettings(
                member.role(), ProcessSettings.createDefault(member.role(), otherNodeCount, coreCount));
    }

    private ProcessSettings getProcessSettings(Role role, ProcessSettings defaults) {
        ProcessSettings common = applySection("processes", document.processes, ALL_PROCESSES_SECTION, defaults);
        return applySection("processes", document.processes, role.getLabel(), common);
    }

    /** Returns the clusterId of the links that this instance configures. With NONE, every member refuses them. */
    public String resolveClusterId() {
        return catalog.clusterId().equals(ClusterIdentity.NONE) ? findAssignedClusterId() : catalog.clusterId();
    }

    /** Only a shell expands "~". Either value would silently name a directory beside the cluster file. */
    private void requireLiteralPath(String key, @Nullable String value) {
        if (value != null && value.startsWith("~")) {
            throw new ConfigurationException(sourceName, key, "~ is not expanded; write the full path of " + value);
        }
        if (value != null && value.isBlank()) {
            throw new ConfigurationException(sourceName, key, "the path is empty");
        }
    }

    private void rejectVariable(String key, JsonNode value) {
        if (value.isTextual() && VARIABLE_REFERENCE.matcher(value.asText()).find()) {
            throw new ConfigurationException(
                    sourceName, key, "variables are not expanded; write the value of " + value.asText());
        }
    }

    private void requireProtection(Address address) {
        if (FreePorts.isLoopback(address)) {
            return;
        }
        String cause = "required because " + address.host() + " is not a loopback address";
        if (document.secretFile == null) {
            throw new ConfigurationException(sourceName, "secret_file", cause);
        }
        if (!document.tls.enabled && !document.allowPlaintextOnTrustedNetwork) {
            throw new ConfigurationException(
                    sourceName,
                    "tls.enabled",
                    cause + ", so API keys and the admin token would cross the network in"
                            + " plaintext; enable it and run 'beacon tls create', or set allow_plaintext_on_trusted_network: true");
        }
    }

    /** An external ensemble receives a password with which its records can be changed. */
    private void requireProtectedEnsemble() {
        String connectString = findSetting(Role.COORDINATOR.getLabel(), "zookeeper_connect_string")
                .asText();
        if (connectString.isEmpty() || document.tls.enabled || document.allowPlaintextOnTrustedNetwork) {
            return;
        }
        for (String server : connectString.split(",", -1)) {
            String host = server.strip().replaceFirst("(:\\d+)?(/.*)?$", "");
            if (!FreePorts.isLoopback(new Address(host, 0))) {
                throw new ConfigurationException(
                        sourceName,
                        "tls.enabled",
                        "required because the ZooKeeper server " + host + " is not a loopback address; enable it and"
                                + " run 'beacon tls create', or set allow_plaintext_on_trusted_network: true");
            }
        }
    }

    private <T extends Record> T applySection(String key, Map<String, JsonNode> sections, String section, T defaults) {
        JsonNode overrides = sections.getOrDefault(section, MissingNode.getInstance());
        return overrides.isMissingNode()
                ? defaults
                : YamlFiles.applyOverrides(defaults, overrides, sourceName, key + "." + section);
    }

    private static Stream<String> listSections(String... extraSections) {
        return Stream.concat(Arrays.stream(Role.values()).map(Role::getLabel), Stream.of(extraSections));
    }

    private void requireKnownSections(String key, Map<String, JsonNode> sections, List<String> knownSections) {
        for (String section : sections.keySet()) {
            if (!knownSections.contains(section)) {
                throw new ConfigurationException(
                        sourceName, key + "." + section, DocumentErrors.describeUnknownKey(knownSections));
            }
        }
    }
}
