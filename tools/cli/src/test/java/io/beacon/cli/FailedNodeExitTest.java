package io.beacon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailedNodeExitTest {
    /** Runs a command whose standard error blocks, like a full pipe. */
    static final class BlockedErrorMain {
        public static void main(String[] arguments) {
            System.setErr(new PrintStream(
                    new OutputStream() {
                        @Override
                        public void write(int value) {
                            new Semaphore(0).acquireUninterruptibly();
                        }
                    },
                    true,
                    StandardCharsets.UTF_8));
            Main.main(arguments);
        }
    }

    @Test
    void shouldExitAlthoughStandardErrorBlocks(@TempDir Path directory) throws Exception {
        Process node = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        BlockedErrorMain.class.getName(),
                        "node",
                        "feed-0",
                        "--cluster",
                        directory.resolve("missing.yaml").toString())
                .start();
        try {
            assertThat(node.waitFor(60, TimeUnit.SECONDS)).isTrue();
            assertThat(node.exitValue()).isEqualTo(1);
            assertThat(node.getErrorStream()).isEmpty();
        } finally {
            node.destroyForcibly();
        }
    }
}
