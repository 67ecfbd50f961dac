package io.beacon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Json;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsCommandTest {
    @Test
    void shouldKeepTheModeOfAReplacedKey(@TempDir Path directory) throws IOException {
        Path path = Files.writeString(directory.resolve("cluster.yaml"), "gateways: 1");
        Path keyFile = ClusterFile.readFile(path).getTls().getKeyFile();
        String[] arguments = {"tls", "create", "--replace", "--cluster", path.toString()};
        assertThat(Main.createCommandLine().execute(arguments)).isZero();
        Files.setPosixFilePermissions(keyFile, PosixFilePermissions.fromString("rw-r-----"));

        assertThat(Main.createCommandLine().execute(arguments)).isZero();

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(keyFile)))
                .isEqualTo("rw-r-----");
    }

    @Test
    void shouldRefuseToServeTheApiWithTheKeyOfAnotherCertificate(@TempDir Path directory) throws IOException {
        Path path = Files.writeString(directory.resolve("cluster.yaml"), "gateways: 1");
        assertThat(Main.createCommandLine().execute("tls", "create", "--cluster", path.toString()))
                .isZero();
        StringWriter errors = new StringWriter();

        int exitCode = Main.createCommandLine()
                .setErr(new PrintWriter(errors))
                .execute(
                        "api",
                        "--url=invalid",
                        "--cluster=" + path,
                        "--certificate-file=" + directory.resolve("tls/certificate.pem"),
                        "--key-file=" + directory.resolve("tls/ca-key.pem"));

        assertThat(exitCode).isNotZero();
        assertThat(errors.toString()).contains("ca-key.pem is not the certificate's key");
    }

    @Test
    void shouldCoverTheHostOfAnAddedMember(@TempDir Path directory) throws IOException {
        Path path = Files.writeString(directory.resolve("cluster.yaml"), "gateways: 1");
        ClusterFile file = ClusterFile.readFile(path);
        Catalog stored = file.getCatalog()
                .changeMembers(List.of(), List.of(new Member(Role.GATEWAY, 1, "127.0.0.9", 9_000, false)))
                .withVersion(Catalog.MIN_COMMITTED_VERSION);
        Path memberDirectory = Files.createDirectories(file.getDataDirectory().resolve("gateway-0"));
        Files.writeString(memberDirectory.resolve(".catalog"), "beacon-catalog 2\n" + Json.formatJson(stored));
        StringWriter output = new StringWriter();

        int exitCode = Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .execute("tls", "create", "--replace", "--cluster", path.toString());

        assertThat(exitCode).isZero();
        assertThat(output.toString()).contains("127.0.0.9");
    }
}
