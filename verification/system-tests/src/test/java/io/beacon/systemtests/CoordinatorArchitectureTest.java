package io.beacon.systemtests;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The coordinator's decisions are functions of their arguments: they reach neither its view nor its context, so they are in no cycle. */
class CoordinatorArchitectureTest {
    private static final String ROOT = "io.beacon.coordinator";
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages(ROOT);

    @ParameterizedTest
    @CsvSource({"health, health", "admin, admin", "policy, policy|health|admin"})
    void shouldDependOnlyOnThePermittedPackages(String packageName, String permittedPattern) {
        noClasses()
                .that()
                .resideInAPackage(ROOT + "." + packageName)
                .should()
                .dependOnClassesThat()
                .haveNameMatching(ROOT + "\\.(?!(" + permittedPattern + ")\\.).*")
                .check(CLASSES);
    }
}
