package io.beacon.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cli.Main;
import io.beacon.cluster.ClusterFile;
import io.beacon.runtime.network.FreePorts;
import io.beacon.sink.Database;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/** A temporary server from Debian's postgresql package. */
final class PostgresServer implements AutoCloseable {
    private static final boolean IS_ROOT = "root".equals(System.getProperty("user.name"));

    private final int port = FreePorts.findRange(1);
    final String url = "postgresql://beacon@127.0.0.1:" + port + "/postgres";
    private final Path programDirectory;
    private final Path dataDirectory;

    /** dataDirectory must be empty, and other users must be able to enter its parent. */
    PostgresServer(Path dataDirectory) throws IOException {
        File[] versions =
                new File("/usr/lib/postgresql").listFiles(version -> new File(version, "bin/initdb").exists());
        Prerequisites.requireProgram(versions != null && versions.length > 0, "postgresql is not installed");
        programDirectory = versions[0].toPath().resolve("bin");
        this.dataDirectory = dataDirectory;
        if (IS_ROOT) {
            Files.setOwner(
                    dataDirectory,
                    dataDirectory
                            .getFileSystem()
                            .getUserPrincipalLookupService()
                            .lookupPrincipalByName("postgres"));
        }
        runProgram("initdb", "--username=beacon", "--auth=trust", "--no-sync", "--no-locale", "--encoding=UTF8");
        startServer();
    }

    void startServer() throws IOException {
        runProgram(
                "pg_ctl", "start", "--log=" + dataDirectory.resolve("log"), "--options=-h 127.0.0.1 -k '' -p " + port);
    }

    /** The next start runs crash recovery. */
    void killServer() throws IOException {
        runProgram("pg_ctl", "stop", "--mode=immediate");
    }

    /** Returns each row's values, separated by commas. */
    List<String> queryRows(String sql) throws SQLException {
        try (var connection = new Database(url, Map.of()).openConnection();
                var statement = connection.createStatement();
                var result = statement.executeQuery(sql)) {
            List<String> rows = new ArrayList<>();
            while (result.next()) {
                StringJoiner row = new StringJoiner(",");
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    row.add(result.getString(column));
                }
                rows.add(row.toString());
            }
            connection.commit();
            return rows;
        }
    }

    /** Prepares the beacon command with arguments, such as those of a sink, for this database and the cluster. */
    ProcessBuilder createReaderProcess(ClusterFile cluster, String... arguments) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        command.addAll(List.of(arguments));
        command.add("--cluster=" + cluster.getPath());
        if (command.stream().noneMatch(argument -> argument.startsWith("--url="))) {
            command.add("--url=" + url);
        }
        return new ProcessBuilder(command);
    }

    @Override
    public void close() throws IOException {
        killServer();
    }

    /** Starts a PgBouncer in transaction mode on poolerPort. Its clients take turns on two server connections. */
    Process startPooler(int poolerPort) throws IOException {
        Path program = Path.of("/usr/sbin/pgbouncer");
        Prerequisites.requireProgram(Files.exists(program), "pgbouncer is not installed");
        Path usersFile = Files.writeString(dataDirectory.resolve("pgbouncer-users.txt"), "\"beacon\" \"\"\n");
        Path settingsFile =
                Files.writeString(dataDirectory.resolve("pgbouncer.ini"), """
                [databases]
                postgres = host=127.0.0.1 port=%d
                [pgbouncer]
                listen_addr = 127.0.0.1
                listen_port = %d
                unix_socket_dir =
                auth_type = trust
                auth_file = %s
                pool_mode = transaction
                default_pool_size = 2
                server_round_robin = 1
                """.formatted(port, poolerPort, usersFile));
        List<String> command = createUnprivilegedCommand();
        command.addAll(List.of(program.toString(), "--quiet", settingsFile.toString()));
        return new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    /** PostgreSQL and PgBouncer do not run as root, so root uses the package's account. */
    private static List<String> createUnprivilegedCommand() {
        return new ArrayList<>(
                IS_ROOT ? List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--init-groups") : List.of());
    }

    private void runProgram(String name, String... arguments) throws IOException {
        List<String> command = createUnprivilegedCommand();
        command.addAll(List.of(programDirectory.resolve(name).toString(), "--pgdata=" + dataDirectory));
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command)
                .directory(dataDirectory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.onExit().join().exitValue()).as(output).isZero();
    }
}
