package io.beacon.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.runtime.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterFileTest {
    public record Limits(int maxCount, double maxFraction) {}

    public record ExampleSettings(long timeoutMillis, boolean enabled, Limits limits) {
        public long getTimeoutNanos() {
            return timeoutMillis * 1_000_000;
        }
    }

    private static final ExampleSettings DEFAULTS = new ExampleSettings(5, true, new Limits(7, 0.5));

    @TempDir
    Path directory;

    @Test
    void shouldUseLoopbackAndNumberSparesAfterPartitions() throws IOException {
        Catalog catalog =
                readText("{partitions: 2, spares: 2, journals: 6, pairs: 3}").getCatalog();
        assertThat(catalog.members()).allMatch(member -> member.host().equals("127.0.0.1"));
        assertThat(catalog.getMembers(Role.PARTITION))
                .map(member -> member.getName() + ":" + member.spare())
                .containsExactly("partition-0:false", "partition-1:false", "partition-2:true", "partition-3:true");
        assertThat(catalog.pairs())
                .containsExactly(
                        PairDefinition.createSessionRegistry(0),
                        PairDefinition.createDefault(1, "PAIR-1", 0, 0),
                        PairDefinition.createDefault(2, "PAIR-2", 1, 1),
                        PairDefinition.createDefault(3, "PAIR-3", 0, 0));
    }

    @Test
    void shouldReadExplicitMembersAndPairsWithAnyLineEnding() throws IOException {
        String text = """
                secret_file: secret
                tls: {enabled: true}
                gateways: [first.example:7000, second.example]
                pairs:
                  - {symbol: BTC-USD, partition: 1, tick_size: 0.50, max_quantity_lots: 1_000_000}
                  - {count: 2, partition: 0}
                """;
        Catalog catalog = readText(text).getCatalog();
        assertThat(catalog.getMembers(Role.GATEWAY))
                .map(Member::getClientAddress)
                .containsExactly(new Address("first.example", 7001), new Address("second.example", 10_009));
        assertThat(catalog.getTradingPairs())
                .map(PairDefinition::homePartitionId)
                .containsExactly(1, 0, 0);
        assertThat(catalog.findPair(1).tickSize()).hasToString("0.50");
        assertThat(catalog.findPair(1).maxQuantity()).isEqualTo(1_000_000);
        assertThat(readText("\uFEFF" + text.replace("\n", "\r\n")).getCatalog()).isEqualTo(catalog);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            gatways: 2                                   | gatways: unknown key; expected one of [allow_plaintext_on_trusted_network,
            gateways:                                    | gateways: the key has no value
            gateways: many                               | gateways: expected a count or a list, found "many"
            gateways: 0                                  | gateways: expected 1 to 1000, found 0
            {feeds: 1, feeds: 2}                         | line 1: Duplicate field
            journals: 4                                  | journals: expected a multiple of 3 members, found 4
            base_port: 1.5                               | base_port: expected an integer, found 1.5
            base_port: 99999999999                       | base_port: Numeric value (99999999999) out of range
            gateways: ["127.0.0.1:10403"]                | gateways[0]: gateway-0 at 127.0.0.1:10403 overlaps feed-0
            gateways: ["127.0.0.1:70000"]                | gateways[0]: port: expected 1 to 65528, found 70000
            gateways: [other.example]                    | secret_file: required because other.example is not a loopback
            host: 192.0.2.1                              | secret_file: required because 192.0.2.1 is not a loopback
            {host: 192.0.2.1, secret_file: secret}       | tls.enabled: required because 192.0.2.1 is not a loopback
            data_directory: ~/beacon                     | data_directory: ~ is not expanded
            data_directory: $HOME/x                      | data_directory: variables are not expanded
            data_directory: /srv/beacon$ID               | data_directory: variables are not expanded
            secret_file: "%APPDATA%/secret"              | secret_file: variables are not expanded
            settings: {fix: {comp_id: "${venue}"}}       | settings.fix.comp_id: variables are not expanded
            data_directory: ""                           | data_directory: the path is empty
            data_directory: 2024_01                      | data_directory: expected a string, found 202401; put it in quotes
            gateways: [7000, 7008]                       | gateways[0]: expected a string, found 7000
            pairs: [{max_price: 1000000}]                | pairs[0].max_price: the unit is ambiguous; use max_price_ticks
            pairs: [{min_quantity: 0.01}]                | pairs[0].min_quantity: the unit is ambiguous; use min_quantity_lots
            pairs: [{max_quantity: 100}]                 | pairs[0].max_quantity: the unit is ambiguous; use max_quantity_lots
            pairs: [{max_price_ticks: 100.5}]            | pairs[0].max_price_ticks: expected an integer, found 100.5
            tls: {between_nodes: true}                   | tls.enabled: must be true
            tls: {certificate_file: server.pem}          | tls.enabled: must be true
            pairs: [{symbol: A}, {symbol: A}]            | pairs[1].symbol: another pair is called A
            pairs: [{partition: 2}]                      | pairs[0].partition: expected 0 to 1, found 2
            pairs: [{tick_size: 0}]                      | pairs[0]: tick_size must be positive
            pairs: [{lot_size: 0.1000000000}]            | pairs[0]: lot_size must be positive, with at most 9
            pairs: [{symbol: 2-10}]                      | pairs[0]: symbol must be
            pairs: [{symbol: True}]                      | pairs[0].symbol: expected a string, found true
            pairs: [{tick_size: 0,01}]                   | pairs[0].01: the key has no value; write numbers without commas
            pairs: [{tick_size:0.01}]                    | pairs[0].tick_size:0.01: the key has no value; put a space after the colon
            host: 127.0.0.1:8000                         | host: expected a host without a port
            pairs: 010                                   | line 1: a leading zero would make 010 octal
            pairs: [{symbol: &a A}, {symbol: *a}]        | line 1: aliases are not supported
            base_port: "null"                            | base_port: expected an integer, found "null"
            host: !env HOME                              | line 1: tags are not supported
            pairs: !include [{symbol: A}]                | line 1: tags are not supported
            base_port: ""                                | base_port: expected an integer, found ""
            pairs: [{tick: 1}]                           | pairs[0].tick: unknown key
            settings: {gateways: {}}                     | settings.gateways: unknown key
            settings: {feed: {limits: {max_cuont: 1}}}   | settings.feed.limits.max_cuont: unknown key
            settings: {feed: {enabled: perhaps}}         | settings.feed.enabled: expected true or false
            settings: {feed: 3}                          | settings.feed: expected a mapping, found 3
            processes: {feed: {heap_mebibytes: -1}}      | processes.feed: expected no negative value
            [1, 2]                                       | expected a mapping at the top level
            """)
    void shouldNameFileKeyAndCause(String text, String expectedMessage) {
        assertThatThrownBy(() -> readText(text).getSettings("feed", DEFAULTS))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageStartingWith(directory.resolve("cluster.yaml") + ": " + expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "host:\u00A0localhost",
                "host: \u00A0localhost",
                "host: localhost\u00A0",
                "host: localhost\u00A0# comment",
                "\u00A0host: localhost"
            })
    void shouldNameLineOfMisplacedNoBreakSpace(String line) {
        assertThatThrownBy(() -> readText("# a comment:\u00A0\n" + line + "\ngateways: 1\n"))
                .hasMessageEndingWith("line 2: replace the no-break space (U+00A0) with a space");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\n", "\uFEFF", "# gateways: 2\n", "---\n"})
    void shouldRejectFileWithoutKeys(String text) {
        assertThatThrownBy(() -> readText(text)).hasMessageContaining("cluster.yaml: the file has no keys");
    }

    @Test
    void shouldAcceptJvmOptionsThatResembleVariables() throws IOException {
        ClusterFile file = readText("processes: {all: {jvm_options: ['-Da=Outer$Inner', '-Xlog:gc:gc-%p_%t.log']}}");
        assertThat(file.getProcessSettings(Role.FEED).jvmOptions())
                .containsExactly("-Da=Outer$Inner", "-Xlog:gc:gc-%p_%t.log");
    }

    @Test
    void shouldNameLineOfSyntaxError() {
        assertThatThrownBy(() -> readText("spares: 1\npairs:\n\t- {symbol: A}\n"))
                .hasMessageContainingAll("line 3: ", "TAB");
        assertThatThrownBy(() -> readText("spares: 1\nfeeds:\u00A02\ngateways: 1\n"))
                .hasMessageEndingWith("line 2: replace the no-break space (U+00A0) with a space");
    }

    @Test
    void shouldReadSymbolsAsWritten() throws IOException {
        assertThat(readText("pairs: [{symbol: ON}, {symbol: 1INCH-USD}]")
                        .getCatalog()
                        .getTradingPairs())
                .extracting(PairDefinition::symbol)
                .containsExactly("ON", "1INCH-USD");
    }

    @Test
    void shouldOverrideOnlyNamedSettings() throws IOException {
        ClusterFile file = readText("""
                settings: {feed: {enabled: false, limits: {max_count: 9}}}
                processes: {all: {heap_mebibytes: 100}, feed: {jvm_options: [-ea]}}
                """);
        assertThat(file.getSettings("feed", DEFAULTS)).isEqualTo(new ExampleSettings(5, false, new Limits(9, 0.5)));
        assertThat(file.getSettings("gateway", DEFAULTS)).isEqualTo(DEFAULTS);
        assertThat(file.getProcessSettings(Role.FEED)).isEqualTo(new ProcessSettings(100, 0, 0, 500, List.of("-ea")));
    }

    @Test
    void shouldLengthenDefaultBatchIntervalWhereNodesCompeteForCores() throws IOException {
        ClusterFile file = readText("""
                partitions: 9
                spares: 1
                gateways: 1
                processes: {journal: {batch_micros: 50}}
                """);
        Member partition = file.getMember("partition-0");
        assertThat(file.getProcessSettings(partition, 64).batchMicros()).isZero();
        assertThat(file.getProcessSettings(partition, 16).batchMicros()).isEqualTo(600);
        assertThat(file.getProcessSettings(partition, 1).batchMicros()).isEqualTo(2000);
        assertThat(file.getProcessSettings(file.getMember("partition-9"), 1).batchMicros())
                .isZero();
        assertThat(file.getProcessSettings(file.getMember("gateway-0"), 1).batchMicros())
                .isZero();
        assertThat(file.getProcessSettings(file.getMember("journal-0"), 1).batchMicros())
                .isEqualTo(50);
    }

    @Test
    void shouldCreateOneSecretThatOnlyTheOwnerCanRead() throws IOException {
        byte[] secret = readText("{}").readSecret();
        assertThat(readText("{}").readSecret()).hasSize(64).isEqualTo(secret);
        assertThat(Files.getPosixFilePermissions(directory.resolve("data/cluster-secret")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void shouldRejectMissingOrShortSecretFileWithoutQuotingIt() throws IOException {
        ClusterFile file = readText("secret_file: secret.txt");
        assertThatThrownBy(file::readSecret).hasMessageContaining("secret_file: cannot use");
        Files.writeString(directory.resolve("secret.txt"), "abc123\n");
        assertThatThrownBy(file::readSecret).hasMessageContaining("too short").hasMessageNotContaining("abc123");
    }

    @Test
    void shouldWriteTemporaryClusterThatReadsBackEqual() {
        ClusterFile file = ClusterFile.createTemporary("{spares: 0, pairs: [{lot_size: 0.00000001}]}", directory);
        assertThat(ClusterFile.readFile(file.getPath()).getCatalog()).isEqualTo(file.getCatalog());
        assertThat(file.getCatalog().members()).allMatch(member -> member.port() >= 12_000);
        assertThat(file.getDataDirectory()).isEqualTo(directory.resolve("data"));
    }

    private ClusterFile readText(String text) throws IOException {
        return ClusterFile.readFile(Files.writeString(directory.resolve("cluster.yaml"), text));
    }
}
