package io.beacon.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.PGProperty;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens connections to the sink's database, and migrates its schema. A connection pooler can run each transaction on another server
 * connection, so no caller may leave a setting, a lock or a named statement in a session. Thread safe.
 */
public final class Database {
    static final String LOCK_TIMEOUT_STATE = "55P03";

    /**
     * The classes connection exception, transaction rollback, insufficient resources, operator intervention and system error, and the states
     * of a standby's read-only transaction, the idle timeout and the lock timeout.
     */
    private static final String[] TRANSIENT_STATE_PREFIXES = {
        "08", "40", "53", "57", "58", "25006", "25P03", LOCK_TIMEOUT_STATE
    };

    private static final Logger LOG = LoggerFactory.getLogger(Database.class);

    /**
     * Matches the driver's properties that decide how a server is reached, authenticated and protected. Any other could change how
     * statements run. Each transaction overrides the settings of "options" that it relies on.
     */
    private static final Pattern ACCESS_PROPERTY = Pattern.compile(
            "user|password|options|(?:ssl|gss|jaas|sspi|socketFactory).*|channelBinding|requireAuth|authenticationPluginClassName"
                    + "|kerberosServerName|useSpnego|pemKeyAlgorithm|scramMaxIterations|localSocketAddress|(?:connect|login|socket)Timeout");

    private final String jdbcUrl;
    private final Properties properties = new Properties();

    /** url is a libpq URI or a JDBC URL. Its values override those of the environment variables. */
    public Database(String url, Map<String, String> environment) {
        this(url, environment, Map.of());
    }

    /** requiredProperties are those of the driver that the caller relies on. Each parameter of url that has no effect is logged. */
    public Database(String url, Map<String, String> environment, Map<String, String> requiredProperties) {
        DatabaseUrl parsedUrl = DatabaseUrl.parseUrl(url);
        jdbcUrl = parsedUrl.jdbcUrl();
        properties.setProperty("ApplicationName", "beacon");
        properties.setProperty("tcpKeepAlive", "true");
        properties.setProperty("socketTimeout", "120");
        // An unnamed statement is also planned for its arguments, and for the tables' current sizes.
        properties.setProperty("prepareThreshold", "0");
        // Connections to servers with different lags would let a later read be older than an earlier one.
        if (Objects.requireNonNull(Driver.parseURL(jdbcUrl, null))
                .getProperty("PGHOST")
                .contains(",")) {
            properties.setProperty("targetServerType", "primary");
        }
        properties.putAll(requiredProperties);
        Properties configured = ConnectionProtection.resolveProperties(parsedUrl.parameters(), environment);
        for (String name : configured.stringPropertyNames()) {
            String value = configured.getProperty(name);
            if (ACCESS_PROPERTY.matcher(name).matches()
                    && PGProperty.forName(name) != null
                    && !requiredProperties.containsKey(name)) {
                properties.setProperty(name, value);
            } else if (!value.equals(properties.getProperty(name))) {
                LOG.warn("ignoring a parameter of the database URL: parameter={}", name);
            }
        }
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

    /** Starts a transaction of the sink. Without the idle timeout, a paused process would keep its cursors locked against its replacement. */
    static void beginTransaction(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("""
                    SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
                    SET LOCAL idle_in_transaction_session_timeout = '10s';
                    SET LOCAL lock_timeout = '5s'
                    """);
        }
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
        connection.commit();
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
            beginTransaction(connection);
            statement.execute(
                    "SET LOCAL lock_timeout = 0; SELECT pg_advisory_xact_lock(hashtext('beacon.schema_versions'))");
            // IF NOT EXISTS needs the privilege to create the object, also if it exists.
            if (!hasRow(statement, "SELECT FROM pg_namespace WHERE nspname = 'beacon'")) {
                statement.execute("CREATE SCHEMA beacon");
            }
            if (!hasRow(
                    statement, "SELECT FROM pg_tables WHERE schemaname = 'beacon' AND tablename = 'schema_versions'")) {
                statement.execute("CREATE TABLE beacon.schema_versions (version integer PRIMARY KEY)");
            }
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

    private static boolean hasRow(Statement statement, String query) throws SQLException {
        try (ResultSet row = statement.executeQuery(query)) {
            return row.next();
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
