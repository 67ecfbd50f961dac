package io.beacon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the beacon script of an installed release, which has a sample cluster file beside the script. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class InstalledCommandTest {
    private record CommandResult(int exitCode, String output) {}

    @TempDir
    Path releaseDirectory;

    @Test
    void shouldNotSilentlyStopTheSampleClusterFromAnotherDirectory(@TempDir Path workingDirectory) throws Exception {
        installRelease();
        CommandResult control = stopCluster(releaseDirectory);
        assertThat(control.exitCode()).as(control.output()).isZero();

        CommandResult result = stopCluster(workingDirectory);

        assertThat(result.exitCode()).as(result.output()).isNotZero();
        assertThat(result.output())
                .contains(workingDirectory.toRealPath().resolve("cluster.yaml") + "; pass --cluster");
    }

    /** The only jar in lib refers to the test's class path. */
    private void installRelease() throws IOException {
        Files.copy(Path.of("../../beacon"), releaseDirectory.resolve("beacon"));
        Files.writeString(releaseDirectory.resolve("cluster.yaml"), "gateways: 1");
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        String classPath = Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(Collectors.joining(" "));
        manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, classPath);
        Path jar = Files.createDirectory(releaseDirectory.resolve("lib")).resolve("class-path.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    }

    private CommandResult stopCluster(Path workingDirectory) throws Exception {
        ProcessBuilder builder = new ProcessBuilder(
                        "bash", releaseDirectory.resolve("beacon").toString(), "cluster", "stop")
                .directory(workingDirectory.toFile())
                .redirectErrorStream(true);
        builder.environment().remove("BEACON_CLUSTER");
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new CommandResult(process.waitFor(), output);
    }
}
