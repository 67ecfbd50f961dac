package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The tables of docs/architecture.md that lead through one order and one migration must follow the code. */
class ArchitectureDocumentationTest {
    private static final Path ROOT = Path.of("../..");
    private static final Pattern STEP_ROW = Pattern.compile("\\|[^|`\\n]+\\|( `[a-z]+/[^|]+)\\|([^|]+)\\|");
    private static final Pattern CODE_SPAN = Pattern.compile("`([^`]+)`");

    @Test
    void shouldNameOnlyClassesAndMethodsOfTheListedModules() throws IOException {
        var rows = STEP_ROW.matcher(Files.readString(ROOT.resolve("docs/architecture.md")))
                .results()
                .toList();

        assertThat(rows).hasSizeGreaterThan(10);
        for (var row : rows) {
            for (String reference : listCodeSpans(row.group(2))) {
                String[] names = reference.split("\\.", -1);
                assertThat(readSource(listCodeSpans(row.group(1)), names[0]))
                        .as("the source of %s in%s", reference, row.group(1))
                        .contains(names.length == 1 ? "class " + names[0] : " " + names[1] + "(");
            }
        }
    }

    private static List<String> listCodeSpans(String cell) {
        return CODE_SPAN.matcher(cell).results().map(span -> span.group(1)).toList();
    }

    /** Returns "" if none of the modules has the class. */
    private static String readSource(List<String> modules, String className) throws IOException {
        for (String module : modules) {
            try (Stream<Path> paths = Files.walk(ROOT.resolve(module).resolve("src/main/java"))) {
                List<Path> files =
                        paths.filter(path -> path.endsWith(className + ".java")).toList();
                if (!files.isEmpty()) {
                    return Files.readString(files.get(0));
                }
            }
        }
        return "";
    }
}
