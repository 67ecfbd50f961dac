package io.beacon.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Role;
import io.beacon.runtime.Address;
import io.beacon.sink.Database;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the Java examples from their sources, against a cluster with its own CA. */
@Timeout(300)
class ExampleTlsIT {
    private static TestCluster cluster;

    @BeforeAll
    @Timeout(300)
    static void startCluster(@TempDir Path directory) {
        cluster = new TestCluster("""
                {gateways: 1, partitions: 1, spares: 0, journals: 3, feeds: 1, coordinators: 1, zookeepers: 1,
                 pairs: [{symbol: BTC-USD}], tls: {enabled: true}, settings: {partition: {warm_up_millis: 0}}}
                """, directory);
        cluster.start();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void shouldConnectTheTradingExample() throws IOException {
        assertThat(runExample("libraries/client/src/main/java/io/beacon/client/example/TradingExample.java", Map.of()))
                .containsPattern("NEW_ORDER.* ACCEPTED|CommandRefusedException");
    }

    /** The database has no outbox, so the relay exits at its first query, which follows the login. */
    @Test
    void shouldConnectTheFundsRelay(@TempDir Path databaseDirectory) throws IOException {
        try (PostgresServer database = new PostgresServer(databaseDirectory)) {
            String jdbcUrl = new Database(database.url, Map.of()).getJdbcUrl() + "?user=beacon";

            assertThat(runExample("examples/postgres-funds/FundsRelay.java", Map.of("JDBC_URL", jdbcUrl)))
                    .contains("relation \"transfer_outbox\" does not exist");
        }
    }

    private static String runExample(String sourcePath, Map<String, String> variables) throws IOException {
        Address gateway = cluster.getClientAddresses(Role.GATEWAY).get(0);
        ProcessBuilder builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                "../../" + sourcePath,
                gateway.host(),
                Integer.toString(gateway.port()),
                "BTC-USD");
        builder.environment().putAll(variables);
        builder.environment()
                .put("BEACON_API_KEY", cluster.admin.createKey(1, false).key());
        builder.environment()
                .put("BEACON_CA_FILE", cluster.file.getTls().getCaFile().toString());
        return new String(
                builder.redirectErrorStream(true).start().getInputStream().readAllBytes(), UTF_8);
    }
}
