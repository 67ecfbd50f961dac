package io.beacon.sink;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;
import org.postgresql.PGProperty;

/** Gives a connection the protection that libpq would, or refuses a setting that the JDBC driver would ignore. */
final class ConnectionProtection {
    private static final Map<String, String> PROPERTIES_BY_VARIABLE = Map.of(
            "PGPASSWORD", "password",
            "PGSSLMODE", "sslmode",
            "PGSSLROOTCERT", "sslrootcert",
            "PGSSLCERT", "sslcert",
            "PGSSLKEY", "sslkey",
            "PGCHANNELBINDING", "channelBinding");

    /** Matches the settings of libpq that can require a protection, also those of its later releases. A service can set any of them. */
    private static final Pattern PROTECTION =
            Pattern.compile("(?i)(?!ssl(?:sni|compression)$)(?:ssl|require|gssenc|channel).*|service");

    private static final Set<String> UNPROTECTED_VALUES = Set.of("", "disable", "allow", "prefer");

    private ConnectionProtection() {}

    /** Returns the driver's properties for the variables of environment, overridden by the URL's parameters. */
    static Properties resolveProperties(Map<String, String> parameters, Map<String, String> environment) {
        Properties properties = new Properties();
        environment.forEach((variable, value) -> {
            if (PROPERTIES_BY_VARIABLE.containsKey(variable) && !value.isEmpty()) {
                properties.setProperty(PROPERTIES_BY_VARIABLE.get(variable), value);
            } else if (variable.startsWith("PG") && requiresProtection(variable.substring(2), value)) {
                throw createRefusal("variable=" + variable);
            }
        });
        // The driver prefers sslmode to ssl, also if only the latter is the URL's.
        if (parameters.getOrDefault("ssl", "false").matches("(?i)(true)?")) {
            properties.remove("sslmode");
        }
        parameters.forEach((name, value) -> {
            // The driver reads a service, but not the protections in it that only libpq has.
            if (name.equals("service") || (PGProperty.forName(name) == null && requiresProtection(name, value))) {
                throw createRefusal("parameter=" + name);
            }
            properties.setProperty(name, value);
        });
        applyRootCertificate(properties, Path.of(environment.getOrDefault("HOME", "/"), ".postgresql"));
        return properties;
    }

    private static void applyRootCertificate(Properties properties, Path defaultDirectory) {
        if ("system".equals(properties.getProperty("sslrootcert"))) {
            throw createRefusal("parameter=sslrootcert, value=system");
        }
        if (Files.exists(defaultDirectory.resolve("root.crt"))) {
            properties.putIfAbsent(
                    "sslrootcert", defaultDirectory.resolve("root.crt").toString());
        }
        // With a root certificate, libpq verifies the server's in the mode "require" too, and the driver does not.
        if ("require".equalsIgnoreCase(properties.getProperty("sslmode")) && properties.containsKey("sslrootcert")) {
            properties.setProperty("sslmode", "verify-ca");
        }
        Path revocationFile = defaultDirectory.resolve("root.crl");
        if (properties.getProperty("sslmode", "").matches("(?i)verify-.*") && Files.exists(revocationFile)) {
            throw createRefusal("file=" + revocationFile);
        }
    }

    private static boolean requiresProtection(String name, String value) {
        return PROTECTION.matcher(name).matches() && !UNPROTECTED_VALUES.contains(value);
    }

    private static IllegalArgumentException createRefusal(String setting) {
        return new IllegalArgumentException(
                "a database setting can require a protection that the JDBC driver does not implement: " + setting);
    }
}
