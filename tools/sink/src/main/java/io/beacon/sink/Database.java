package io.beacon.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Objects;
import java.util.Properties;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;

/** Opens connections to the sink's database, and migrates its schema. Thread safe. */
public final class Database {
    /** Connection exception, transaction rollback, insufficient resources and operator intervention. */
    private static final String[] TRANSIENT_STATE_CLASSES = {"08", "40", "53", "57"};

    private static final String URL_ERROR =
            "the database URL must have the form postgresql://USER:PASSWORD@HOST:PORT/DATABASE, with special characters"
                    + " percent-encoded, or start with jdbc:postgresql:";

    private final String jdbcUrl;
    private final Properties properties = new Properties();

    /** url is a libpq URI or a JDBC URL. A password in it overrides defaultPassword. */
    public Database(String url, @Nullable String defaultPassword) {
        properties.setProperty("ApplicationName", "beacon");
        properties.setProperty("tcpKeepAlive", "true");
        properties.setProperty("socketTimeout", "120");
        // A paused process would otherwise keep its cursors locked against its replacement.
        properties.setProperty("options", "-c idle_in_transaction_session_timeout=10s");
        if (defaultPassword != null) {
            properties.setProperty("password", defaultPassword);
        }
        jdbcUrl = url.strip().startsWith("jdbc:") ? url.strip() : convertUri(url.strip());
        if (!jdbcUrl.startsWith("jdbc:postgresql:")) {
            throw new IllegalArgumentException(URL_ERROR);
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
        Connection connection = Objects.requireNonNull(new Driver().connect(jdbcUrl, properties));
        connection.setAutoCommit(false);
        return connection;
    }

    /** Applies the missing files of migrations/ in one transaction. */
    void migrateSchema() throws SQLException {
        try (Connection connection = openConnection();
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
        return Stream.of(TRANSIENT_STATE_CLASSES).anyMatch(String.valueOf(failure.getSQLState())::startsWith);
    }

    private String convertUri(String url) {
        URI uri;
        try {
            uri = new URI(url).parseServerAuthority();
        } catch (URISyntaxException containsPassword) {
            throw new IllegalArgumentException(URL_ERROR);
        }
        if (uri.getUserInfo() != null) {
            String[] credentials = uri.getUserInfo().split(":", 2);
            properties.setProperty("user", credentials[0]);
            if (credentials.length == 2) {
                properties.setProperty("password", credentials[1]);
            }
        }
        return url.replaceFirst("^postgres(ql)?://([^/@]*@)?", "jdbc:postgresql://");
    }

    private static @Nullable String readMigration(int version) {
        try (InputStream input = Database.class.getResourceAsStream("migrations/" + version + ".sql")) {
            return input == null ? null : new String(input.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
