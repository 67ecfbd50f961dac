package io.beacon.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;

/** Opens connections to the sink's database, and migrates its schema. Thread safe. */
public final class Database {
    static final String LOCK_TIMEOUT_STATE = "55P03";

    /**
     * The classes connection exception, transaction rollback, insufficient resources, operator intervention and system error, and the states
     * of a standby's read-only transaction, the idle timeout and the lock timeout.
     */
    private static final String[] TRANSIENT_STATE_PREFIXES = {
        "08", "40", "53", "57", "58", "25006", "25P03", LOCK_TIMEOUT_STATE
    };

    /** The variables of libpq that decide how a connection is authenticated and protected, with the driver's properties. */
    private static final Map<String, String> PROPERTIES_BY_VARIABLE = Map.of(
            "PGPASSWORD", "password",
            "PGSSLMODE", "sslmode",
            "PGSSLROOTCERT", "sslrootcert",
            "PGSSLCERT", "sslcert",
            "PGSSLKEY", "sslkey",
            "PGCHANNELBINDING", "channelBinding");

    /** The variables of libpq whose protection the driver does not implement. */
    private static final List<String> UNSUPPORTED_VARIABLES =
            List.of("PGSSLCRL", "PGSSLCRLDIR", "PGREQUIRESSL", "PGREQUIREAUTH", "PGSSLMINPROTOCOLVERSION");

    private final String jdbcUrl;
    private final Properties properties = new Properties();

    /** url is a libpq URI or a JDBC URL. Its values override those of the environment variables. */
    public Database(String url, Map<String, String> environment) {
        properties.setProperty("ApplicationName", "beacon");
        properties.setProperty("tcpKeepAlive", "true");
        properties.setProperty("socketTimeout", "120");
        // A paused process would otherwise keep its cursors locked against its replacement.
        properties.setProperty("options", "-c idle_in_transaction_session_timeout=10s");
        PROPERTIES_BY_VARIABLE.forEach((variable, property) -> {
            if (!environment.getOrDefault(variable, "").isEmpty()) {
                properties.setProperty(property, environment.get(variable));
            }
        });
        for (String variable : UNSUPPORTED_VARIABLES) {
            if (!environment.getOrDefault(variable, "").isEmpty()) {
                throw new IllegalArgumentException(
                        "the environment has a protection that the JDBC driver does not implement: variable="
                                + variable);
            }
        }
        DatabaseUrl parsedUrl = DatabaseUrl.parseUrl(url);
        // The driver prefers sslmode to ssl, also if only the latter is the URL's.
        if (Objects.requireNonNull(Driver.parseURL(parsedUrl.jdbcUrl(), null))
                .getProperty("ssl", "false")
                .matches("(?i)(true)?")) {
            properties.remove("sslmode");
        }
        properties.putAll(parsedUrl.credentials());
        // With a root certificate, libpq verifies the server's in the mode "require" too, and the driver does not.
        Properties resolved = Objects.requireNonNull(Driver.parseURL(parsedUrl.jdbcUrl(), properties));
        Path defaultRootFile = Path.of(environment.getOrDefault("HOME", "/"), ".postgresql", "root.crt");
        if (!resolved.containsKey("sslrootcert") && Files.exists(defaultRootFile)) {
            properties.setProperty("sslrootcert", defaultRootFile.toString());
        }
        boolean verifies = "require".equalsIgnoreCase(resolved.getProperty("sslmode"))
                && (resolved.containsKey("sslrootcert") || properties.containsKey("sslrootcert"));
        // Connections to servers with different lags would let a later read be older than an earlier one.
        if (resolved.getProperty("PGHOST").contains(",")) {
            properties.setProperty("targetServerType", "primary");
        }
        jdbcUrl = parsedUrl.jdbcUrl()
                + (verifies ? (parsedUrl.jdbcUrl().contains("?") ? "&" : "?") + "sslmode=verify-ca" : "");
    }

    public String getJdbcUrl() {
        return jdbcUrl;
    }

    public Properties copyProperties() {
        return (Properties) properties.clone();
    }

    /** The connection does not commit automatically. */
    public Connection openConnection() throws SQLException {
        return openConnection(properties);
    }

    /** As {@link #openConnection}, but skips the standbys among the URL's hosts. */
    Connection openPrimaryConnection() throws SQLException {
        Properties primaryProperties = copyProperties();
        primaryProperties.setProperty("targetServerType", "primary");
        return openConnection(primaryProperties);
    }

    /**
     * Ends the connections of sinks that have locked a cursor and then sent no complete statement for 10 s. PostgreSQL's idle timeout
     * does not apply in the middle of a statement, so a lost machine would keep its locks for hours.
     */
    static void terminateStalledSinks(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("""
                    SELECT pg_terminate_backend(pid) FROM pg_stat_activity
                    WHERE datname = current_database() AND usename = session_user AND application_name = current_setting('application_name')
                        AND wait_event = 'ClientRead' AND state_change < now() - interval '10 s'
                        AND pid IN (SELECT pid FROM pg_locks WHERE relation = 'beacon.pairs'::regclass AND mode = 'RowExclusiveLock')
                    """);
        }
    }

    private Connection openConnection(Properties connectionProperties) throws SQLException {
        Connection connection = Objects.requireNonNull(new Driver().connect(jdbcUrl, connectionProperties));
        connection.setAutoCommit(false);
        return connection;
    }

    /** Applies the missing files of migrations/ in one transaction. */
    void migrateSchema() throws SQLException {
        try (Connection connection = openPrimaryConnection();
                Statement statement = connection.createStatement()) {
            statement.execute("""
                    SELECT pg_advisory_xact_lock(hashtext('beacon.schema_versions'));
                    CREATE SCHEMA IF NOT EXISTS beacon;
                    CREATE TABLE IF NOT EXISTS beacon.schema_versions (version integer PRIMARY KEY)
                    """);
            int version;
            try (ResultSet row = statement.executeQuery("SELECT max(version) FROM beacon.schema_versions")) {
                row.next();
                version = row.getInt(1);
            }
            if (version > 0 && readMigration(version) == null) {
                throw new IllegalStateException("a newer release has migrated the database: schemaVersion=" + version);
            }
            for (String sql = readMigration(++version); sql != null; sql = readMigration(++version)) {
                statement.execute(sql);
                statement.execute("INSERT INTO beacon.schema_versions VALUES (" + version + ")");
            }
            connection.commit();
        }
    }

    static boolean isTransient(SQLException failure) {
        return Stream.of(TRANSIENT_STATE_PREFIXES).anyMatch(String.valueOf(failure.getSQLState())::startsWith);
    }

    private static @Nullable String readMigration(int version) {
        try (InputStream input = Database.class.getResourceAsStream("migrations/" + version + ".sql")) {
            return input == null ? null : new String(input.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
