package io.beacon.cli;

import io.beacon.sink.Database;
import java.util.Map;
import picocli.CommandLine.Option;

/** The PostgreSQL database of the sink. */
final class DatabaseOption {
    @Option(
            names = "--url",
            required = true,
            paramLabel = "URL",
            defaultValue = "${env:BEACON_POSTGRES_URL}",
            description = "postgresql://USER@HOST:PORT/DATABASE, or a JDBC URL. Default: BEACON_POSTGRES_URL"
                    + " from the environment. Put the password in PGPASSWORD.")
    String url = "";

    Database createDatabase(Map<String, String> requiredProperties) {
        return new Database(url, System.getenv(), requiredProperties);
    }
}
