package io.beacon.systemtests;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nothing in libraries/ or server/ depends on tools/ or verification/, and no library depends on server/. */
class ModuleArchitectureTest {
    private static final Path ROOT = Path.of("../..");
    private static final Path PACKAGE_ROOT = Path.of("src/main/java/io/beacon");
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.beacon");

    @Test
    void shouldFindNoDependencyOnToolsOrVerification() throws IOException {
        assertThat(findDependencies(listPackages("libraries", "server"), listPackages("tools", "verification")))
                .isEmpty();
    }

    @Test
    void shouldFindNoDependencyOfLibrariesOnServer() throws IOException {
        assertThat(findDependencies(listPackages("libraries"), listPackages("server")))
                .isEmpty();
    }

    @Test
    void shouldFindDependenciesInThePermittedDirection() throws IOException {
        assertThat(findDependencies(listPackages("tools"), listPackages("server")))
                .isNotEmpty();
    }

    /** A package in both sets counts as an origin: a microbenchmark may share the package of the class it measures. */
    private static List<String> findDependencies(Set<String> originPackages, Set<String> targetPackages) {
        return noClasses()
                .that()
                .resideInAnyPackage(originPackages.toArray(String[]::new))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(targetPackages.stream()
                        .filter(name -> !originPackages.contains(name))
                        .toArray(String[]::new))
                .evaluate(CLASSES)
                .getFailureReport()
                .getDetails();
    }

    /** Returns an ArchUnit pattern for each top-level package of the modules in the directories. */
    private static Set<String> listPackages(String... directoryNames) throws IOException {
        Set<String> patterns = new TreeSet<>();
        for (String directoryName : directoryNames) {
            try (Stream<Path> paths = Files.walk(ROOT.resolve(directoryName), PACKAGE_ROOT.getNameCount() + 2)) {
                paths.filter(path -> path.getParent().endsWith(PACKAGE_ROOT))
                        .forEach(path -> patterns.add("io.beacon." + path.getFileName() + ".."));
            }
        }
        return patterns;
    }
}
