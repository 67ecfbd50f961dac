package io.beacon.systemtests;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The packages of the partition depend on each other in one direction. */
class PartitionArchitectureTest {
    private static final String ROOT = "io.beacon.partition";

    /** Each package may use only those before it. */
    private static final List<String> PACKAGES = Stream.of(
                    "memory",
                    "context",
                    "matcher",
                    "admission",
                    "checkpoint",
                    "sequencer",
                    "publisher",
                    "ingress",
                    "migration",
                    "lifecycle")
            .map(name -> ROOT + "." + name)
            .toList();

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages(ROOT);

    @Test
    void shouldDependOnlyOnEarlierPackages() {
        for (int index = 0; index < PACKAGES.size() - 1; index++) {
            noClasses()
                    .that()
                    .resideInAPackage(PACKAGES.get(index))
                    .should()
                    .dependOnClassesThat()
                    .resideInAnyPackage(
                            PACKAGES.subList(index + 1, PACKAGES.size()).toArray(String[]::new))
                    .check(CLASSES);
        }
    }

    @Test
    void shouldUseOnlyTheSettingsAndTheObserverOfTheRootPackage() {
        noClasses()
                .that()
                .resideOutsideOfPackage(ROOT)
                .should()
                .dependOnClassesThat()
                .haveNameMatching(Pattern.quote(ROOT) + "\\.(?!PartitionSettings|MigrationObserver)[^.]+")
                .check(CLASSES);
    }

    @Test
    void shouldApplyEntriesAndFreezeOnlyOnTheMatchingThread() {
        noClasses()
                .that()
                .doNotHaveSimpleName("MatchedPair")
                .should()
                .callMethodWhere(DescribedPredicate.describe(
                        "changes a PairState",
                        call -> call.getTargetOwner().getSimpleName().equals("PairState")
                                && List.of("applyEntries", "freeze").contains(call.getName())))
                .check(CLASSES);
    }
}
