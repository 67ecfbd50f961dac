package io.beacon.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassPreloaderTest {
    private static final class Uninitializable {
        static final int UNUSED = Integer.parseInt("not a number");
    }

    @TempDir
    private Path directory;

    @Test
    void shouldLoadOnlyTheOrderPathAndInitializeNothing() throws IOException {
        String entryName = Uninitializable.class.getName().replace('.', '/') + ".class";
        String classPath = String.join(
                File.pathSeparator,
                createJar("beacon-journal-1.0.jar", entryName, "schema.xml"),
                createJar("beacon-bench-1.0.jar", "Missing.class"),
                directory.toString());

        assertThat(ClassPreloader.loadClasses(classPath)).isEqualTo(1);
    }

    private String createJar(String fileName, String... entryNames) throws IOException {
        Path path = directory.resolve(fileName);
        try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(path))) {
            for (String entryName : entryNames) {
                jar.putNextEntry(new JarEntry(entryName));
            }
        }
        return path.toString();
    }
}
