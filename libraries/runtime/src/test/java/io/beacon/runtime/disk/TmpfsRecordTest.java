package io.beacon.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TmpfsRecordTest {
    private static final String NAME = "record";

    private Path directory;

    @BeforeEach
    void writeRecord() throws IOException {
        directory = Files.createTempDirectory(Path.of("/dev/shm"), "beacon-test-");
        openRecord().writeContent(new byte[] {1, 2, 3});
    }

    @AfterEach
    void deleteDirectory() throws IOException {
        Files.deleteIfExists(directory.resolve(NAME));
        Files.delete(directory);
    }

    @Test
    void shouldReturnTheLastContentToAnotherInstance() {
        openRecord().writeContent(new byte[] {4});
        assertThat(openRecord().readContent()).containsExactly(4);

        openRecord().writeContent(new byte[0]);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void shouldCreateItsDirectoryAgain() throws IOException {
        BootRecord record = openRecord();
        deleteDirectory();

        record.writeContent(new byte[] {4});

        assertThat(openRecord().readContent()).containsExactly(4);
    }

    @Test
    void shouldReturnNoEarlierContentAfterADeletionAndCreateTheFileAgain() throws IOException {
        AtomicLong nowNanos = new AtomicLong();
        BootRecord record = TmpfsRecord.openRecord(directory, NAME, nowNanos::get);
        record.writeContent(new byte[] {4});
        deleteDirectory();

        record.writeContent(new byte[] {5});
        assertThat(openRecord().readContent()).isEmpty();

        nowNanos.addAndGet(TmpfsRecord.REOPEN_INTERVAL_NANOS);
        record.writeContent(new byte[] {6});
        assertThat(openRecord().readContent()).containsExactly(6);
    }

    @Test
    void shouldReplaceContentOfAnyLengthThroughOneInstance() {
        BootRecord record = openRecord();
        for (byte[] content : new byte[][] {{4, 5}, {6, 7}, {8}, {}, {9}, {1, 2, 3}}) {
            record.writeContent(content);
            assertThat(openRecord().readContent()).isEqualTo(content);
        }
    }

    @Test
    void shouldHoldOneWholeContentAfterAKill() throws Exception {
        for (int killCount = 0; killCount < 5; killCount++) {
            Process writer = new ProcessBuilder(createWriterCommand("loop")).start();
            long confirmedValue = Long.parseLong(writer.inputReader().readLine());
            writer.destroyForcibly().waitFor();

            long[] values = new long[ChildWriter.VALUE_COUNT];
            ByteBuffer.wrap(openRecord().readContent()).asLongBuffer().get(values);
            assertThat(values).containsOnly(values[0]);
            assertThat(values[0]).isGreaterThanOrEqualTo(confirmedValue);
        }
    }

    @Test
    void shouldReturnTheLastContentOrNoneInAFullTmpfs() throws Exception {
        List<String> command = new ArrayList<>(List.of("unshare", "--map-root-user", "--mount", "sh", "-c"));
        command.addAll(List.of("mount -t tmpfs -o size=8k,mode=700 tmpfs \"$0\" && exec \"$@\"", directory.toString()));
        Process probe = new ProcessBuilder(
                        Stream.concat(command.stream(), Stream.of("true")).toList())
                .start();
        assumeTrue(probe.waitFor() == 0, "this user cannot mount a tmpfs");
        command.addAll(createWriterCommand("fill"));

        Process writer = new ProcessBuilder(command).start();

        assertThat(writer.inputReader().lines().filter(line -> line.startsWith("content=")))
                .containsExactly("content=[2]", "content=[]", "content=[4]");
        assertThat(writer.waitFor()).isZero();
    }

    @Test
    void shouldIgnoreTheContentOfAnotherBoot() throws IOException {
        byte[] bytes = Files.readAllBytes(directory.resolve(NAME));
        bytes[0] ^= 1;
        Files.write(directory.resolve(NAME), bytes);

        assertThat(openRecord().readContent()).isEmpty();
    }

    @Test
    void shouldIgnoreADirectoryThatOtherUsersCanWrite() throws IOException {
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));

        assertThat(openRecord()).isSameAs(BootRecord.NONE);
    }

    private BootRecord openRecord() {
        return TmpfsRecord.openRecord(directory, NAME);
    }

    private List<String> createWriterCommand(String mode) {
        return List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                ChildWriter.class.getName(),
                directory.toString(),
                mode);
    }

    static final class ChildWriter {
        static final int VALUE_COUNT = 8;

        private ChildWriter() {}

        public static void main(String[] arguments) throws IOException {
            Path directory = Path.of(arguments[0]);
            AtomicLong nowNanos = new AtomicLong();
            BootRecord record = TmpfsRecord.openRecord(directory, NAME, nowNanos::get);
            if (arguments[1].equals("loop")) {
                writeValues(record);
                return;
            }
            record.writeContent(new byte[] {1});
            Path filler = Files.write(directory.resolve("filler"), new byte[4096]);
            writeAndPrint(record, 2);

            Files.delete(directory.resolve(NAME));
            nowNanos.addAndGet(TmpfsRecord.REOPEN_INTERVAL_NANOS);
            record.writeContent(new byte[0]);
            Files.write(filler, new byte[8192]);
            writeAndPrint(record, 3);

            Files.delete(filler);
            writeAndPrint(record, 4);
        }

        private static void writeAndPrint(BootRecord record, int value) {
            record.writeContent(new byte[] {(byte) value});
            System.out.println("content=" + Arrays.toString(record.readContent()));
        }

        private static void writeValues(BootRecord record) {
            long[] values = new long[VALUE_COUNT];
            ByteBuffer content = ByteBuffer.allocate(VALUE_COUNT * Long.BYTES);
            for (long value = 1; value < 100_000_000; value++) {
                Arrays.fill(values, value);
                content.asLongBuffer().put(values);
                record.writeContent(content.array());
                if (value == 10_000) {
                    System.out.println(value);
                }
            }
        }
    }
}
