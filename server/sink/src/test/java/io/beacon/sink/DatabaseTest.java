package io.beacon.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.Driver;

/** No test opens a connection. */
class DatabaseTest {
    @ParameterizedTest
    @CsvSource(delimiter = ' ', textBlock = """
            postgresql://ledger:secret%2B+1@db:5433/venue db 5433 venue secret++1
            postgres://ledger:secret@db_1/venue?sslmode=require db_1 5432 venue secret
            postgresql://ledger:secret@db1:5433,db2:5434/venue db1,db2 5433,5434 venue secret
            postgresql://ledger:secret@[::1]:5433/venue [::1] 5433 venue secret
            postgresql://db:5433?user=ledger&password=secret db 5433 ledger secret
            jdbc:postgresql://ledger:secret@db/venue db 5432 venue secret
            jdbc:postgresql://db/venue?user=ledger&password=secret%261&ssl& db 5432 venue secret&1
            jdbc:postgresql:venue?user=ledger&password=secret localhost 5432 venue secret
            """)
    void shouldKeepThePasswordOutOfTheDriversUrl(String url, String hosts, String ports, String name, String password) {
        Database database = new Database(url, Map.of("PGPASSWORD", "overridden"));

        assertThat(database.getJdbcUrl()).doesNotContain("secret");
        assertThat(resolveProperties(database))
                .containsAllEntriesOf(Map.of(
                        "PGHOST", hosts, "PGPORT", ports, "PGDBNAME", name, "user", "ledger", "password", password));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "jdbc:postgresql://db/venue?user=ledger&password=secret%xy",
                "postgresql://ledger:secret%@db/venue",
                "postgresql://ledger:secret/1@db/venue",
                "postgresql://ledger:1/secret@db/venue",
                "postgresql://ledger:1?secret@db/venue",
                "postgresql://ledger:secret@1@db/venue",
                "postgresql://ledger:secret@db:99999/venue",
                "jdbc:mysql://db/venue?password=secret",
                "host=db password=secret"
            })
    void shouldRefuseAnInvalidUrlWithoutItsPassword(String url) {
        assertThatThrownBy(() -> new Database(url, Map.of()))
                .hasMessageContaining("the database URL must")
                .hasMessageNotContaining("secret")
                .hasNoCause();
    }

    @Test
    void shouldApplyTheTlsVariablesUnlessTheUrlOverridesThem() {
        Map<String, String> environment =
                Map.of("PGSSLMODE", "verify-full", "PGSSLROOTCERT", "ca.pem", "PGPASSWORD", "secret", "PGSSLCERT", "");

        assertThat(resolveProperties(new Database("postgresql://ledger@db/venue", environment)))
                .containsAllEntriesOf(Map.of("sslmode", "verify-full", "sslrootcert", "ca.pem", "password", "secret"))
                .doesNotContainKey("sslcert");
        assertThat(resolveProperties(new Database("postgresql://ledger@db/venue?sslmode=disable", environment)))
                .containsEntry("sslmode", "disable");
    }

    @Test
    void shouldProtectTheConnectionAsLibpqDoes() {
        String url = "postgresql://ledger@db/venue";

        assertThat(resolveProperties(new Database(url + "?channel_binding=require", Map.of())))
                .containsEntry("channelBinding", "require");
        assertThat(resolveProperties(new Database(url + "?sslmode=require", Map.of("PGSSLROOTCERT", "ca.pem"))))
                .containsEntry("sslmode", "verify-ca");
        assertThat(resolveProperties(new Database(url + "?sslrootcert=ca.pem", Map.of("PGSSLMODE", "require"))))
                .containsEntry("sslmode", "verify-ca");
        assertThat(resolveProperties(new Database(url + "?sslmode=require", Map.of())))
                .containsEntry("sslmode", "require");
    }

    @Test
    void shouldVerifyTheServerIfTheDefaultRootCertificateExists(@TempDir Path home) throws Exception {
        Path rootFile = Files.createFile(
                Files.createDirectory(home.resolve(".postgresql")).resolve("root.crt"));

        assertThat(resolveProperties(
                        new Database("postgresql://db/venue?sslmode=require", Map.of("HOME", home.toString()))))
                .containsAllEntriesOf(Map.of("sslmode", "verify-ca", "sslrootcert", rootFile.toString()));
    }

    @Test
    void shouldNotLetAVariableTurnOffTheTlsOfTheUrl() {
        assertThat(resolveProperties(new Database("postgresql://db/venue?ssl=true", Map.of("PGSSLMODE", "prefer"))))
                .doesNotContainKey("sslmode");
    }

    @Test
    void shouldRefuseAProtectionThatTheDriverWouldIgnore() {
        assertThatThrownBy(() -> new Database("postgresql://db/venue?sslcrl=revoked.pem", Map.of()))
                .hasMessageContaining("parameter=sslcrl");
        assertThatThrownBy(() -> new Database("postgresql://db/venue?requiressl=1", Map.of()))
                .hasMessageContaining("parameter=requiressl");
        assertThatThrownBy(() -> new Database("postgresql://db/venue", Map.of("PGSSLCRL", "revoked.pem")))
                .hasMessageContaining("variable=PGSSLCRL");
    }

    @ParameterizedTest
    @CsvSource({
        "PGGSSENCMODE, require",
        "PGSERVICE, venue",
        "PGSSLNEGOTIATION, direct",
        "PGSSLCERTMODE, require",
        "PGREQUIREPEER, postgres",
        "PGSSLOFALATERRELEASE, 1"
    })
    void shouldRefuseEveryVariableThatCanRequireAProtection(String variable, String value) {
        assertThatThrownBy(() -> new Database("postgresql://db/venue", Map.of(variable, value)))
                .hasMessageContaining("variable=" + variable);
    }

    @ParameterizedTest
    @CsvSource({"PGGSSENCMODE, disable", "PGGSSENCMODE, prefer", "PGSSLSNI, 1", "PGSERVICEFILE, services", "PGTZ, UTC"})
    void shouldAcceptAVariableThatRequiresNoProtection(String variable, String value) {
        assertThat(new Database("postgresql://db/venue", Map.of(variable, value)).getJdbcUrl())
                .isEqualTo("jdbc:postgresql://db/venue");
    }

    @ParameterizedTest
    @CsvSource({"service, venue", "SSLMODE, require", "sslrootcert, system"})
    void shouldRefuseAParameterWhoseProtectionTheDriverLacks(String name, String value) {
        assertThatThrownBy(() -> new Database("postgresql://db/venue?" + name + "=" + value, Map.of()))
                .hasMessageContaining("parameter=" + name);
    }

    @Test
    void shouldRefuseToVerifyTheServerWithoutTheDefaultRevocationList(@TempDir Path home) throws Exception {
        Files.createFile(Files.createDirectory(home.resolve(".postgresql")).resolve("root.crl"));

        assertThatThrownBy(() ->
                        new Database("postgresql://db/venue?sslmode=verify-full", Map.of("HOME", home.toString())))
                .hasMessageContaining("root.crl");
    }

    @Test
    void shouldTakeOnlyTheServerAndTheAccessToItFromTheUrl() {
        Properties properties = resolveProperties(new Database(
                "postgresql://db1,db2/venue?targetServerType=any&prepareThreshold=1&ApplicationName=x&tcpKeepAlive=false"
                        + "&autosave=always&preferQueryMode=simple&socketTimeout=300&options=-c%20role%3Dledger&dbname=other",
                Map.of()));

        assertThat(properties)
                .containsAllEntriesOf(Map.of(
                        "targetServerType", "primary",
                        "prepareThreshold", "0",
                        "ApplicationName", "beacon",
                        "tcpKeepAlive", "true",
                        "socketTimeout", "300",
                        "options", "-c role=ledger",
                        "PGDBNAME", "other"))
                .doesNotContainKeys("autosave", "preferQueryMode");
    }

    @Test
    void shouldReadOnlyThePrimaryAmongSeveralHosts() {
        assertThat(resolveProperties(new Database("postgresql://db1,db2/venue", Map.of())))
                .containsEntry("targetServerType", "primary");
        assertThat(resolveProperties(new Database("postgresql://standby/venue", Map.of())))
                .doesNotContainKey("targetServerType");
    }

    private static Properties resolveProperties(Database database) {
        return Driver.parseURL(database.getJdbcUrl(), database.copyProperties());
    }
}
