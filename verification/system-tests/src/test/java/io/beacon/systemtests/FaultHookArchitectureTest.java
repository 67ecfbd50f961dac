package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.beacon.bench.fault.FaultControlFile;
import io.beacon.bench.fault.NodeFaultHooks;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The code of beacon node does not contain the fault hooks, so no configuration can enable them. */
class FaultHookArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.beacon");

    @Test
    void shouldReachTheHooksOnlyFromTheHarnessEntryPoint() {
        List<String> hookClasses = List.of(FaultControlFile.class.getName(), NodeFaultHooks.class.getName());

        assertThat(findReachableClasses("io.beacon.cli.FaultHookMain")).containsAll(hookClasses);
        assertThat(findReachableClasses("io.beacon.cli.NodeCommand")).doesNotContainAnyElementsOf(hookClasses);
        assertThat(findReachableClasses("io.beacon.cli.Main"))
                .doesNotContain("io.beacon.cli.FaultHookMain", NodeFaultHooks.class.getName());
    }

    private static Set<String> findReachableClasses(String rootClassName) {
        Set<String> names = new HashSet<>();
        ArrayDeque<JavaClass> pending = new ArrayDeque<>(List.of(CLASSES.get(rootClassName)));
        while (!pending.isEmpty()) {
            JavaClass next = pending.remove();
            if (next.getName().startsWith("io.beacon.") && names.add(next.getName())) {
                next.getDirectDependenciesFromSelf().forEach(dependency -> pending.add(dependency.getTargetClass()));
            }
        }
        return names;
    }
}
