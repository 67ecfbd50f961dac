package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The simulator can control node logic only if every class that a node reaches gets the outside from Environment. */
class NodeLogicArchitectureTest {
    private static final Pattern ROOT_CLASS = Pattern.compile(
            "io\\.beacon\\.\\w+\\.(\\w+Node|CheckpointService|GatewayShard|ClientSession|OutcomeSubscriber)");
    private static final Pattern FORBIDDEN_TARGET = Pattern.compile(String.join(
            "|",
            "java\\.net\\.",
            "java\\.nio\\.(channels|file)\\.",
            "java\\.io\\.(File|RandomAccessFile)",
            "io\\.netty\\.",
            "org\\.apache\\.(zookeeper|curator)\\.",
            "io\\.beacon\\.runtime\\.(NettyEnvironment|FileDisk)",
            "java\\.lang\\.(Thread|ProcessBuilder|Runtime)\\.",
            "java\\.lang\\.Object\\.wait",
            "java\\.util\\.Timer",
            "java\\.util\\.concurrent\\.(\\w*Executor|ForkJoin|CompletableFuture\\.\\w+Async|locks|TimeUnit\\.sleep)",
            "java\\.util\\.[\\w.]+\\.parallel",
            "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode|getenv|out|err|in)\\b",
            "java\\.time\\.(Clock|\\w+\\.now)",
            "java\\.lang\\.Math\\.random",
            "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
            "java\\.util\\.(UUID\\.randomUUID|concurrent\\.ThreadLocalRandom)",
            "java\\.security\\.SecureRandom"));

    static final class ImpureExample {
        long readOutside() throws IOException {
            return new ImpureDependency().readClock() + Files.size(Path.of("")) + new Random().nextLong();
        }
    }

    static final class ImpureDependency {
        long readClock() {
            return System.nanoTime();
        }
    }

    @Test
    void shouldFindNoIoThreadClockOrUnseededRandomnessInNodeLogic() {
        JavaClasses classes = new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .importPackages("io.beacon");
        List<JavaClass> roots = classes.stream()
                .filter(type -> ROOT_CLASS.matcher(type.getName()).matches())
                .toList();
        assertThat(roots)
                .map(JavaClass::getSimpleName)
                .contains(
                        "GatewayShard", "PartitionNode", "JournalNode", "FeedNode", "CoordinatorNode", "ClientSession");
        assertThat(findViolations(roots)).isEmpty();
    }

    @Test
    void shouldReportDirectAndTransitiveViolations() {
        JavaClasses classes = new ClassFileImporter().importClasses(ImpureExample.class, ImpureDependency.class);
        assertThat(String.join("\n", findViolations(List.of(classes.get(ImpureExample.class)))))
                .contains("System.nanoTime", "Files.size", "Random.<init>");
    }

    private static List<String> findViolations(Collection<JavaClass> roots) {
        Set<JavaClass> reached = new HashSet<>(roots);
        ArrayDeque<JavaClass> pending = new ArrayDeque<>(roots);
        while (!pending.isEmpty()) {
            pending.poll().getDirectDependenciesFromSelf().forEach(dependency -> {
                JavaClass target = dependency.getTargetClass().getBaseComponentType();
                if (target.getName().startsWith("io.beacon.") && reached.add(target)) {
                    pending.add(target);
                }
            });
        }
        return reached.stream()
                .flatMap(type -> type.getAccessesFromSelf().stream())
                .filter(access -> FORBIDDEN_TARGET
                        .matcher(access.getTarget().getFullName())
                        .lookingAt())
                .map(JavaAccess::getDescription)
                .sorted()
                .toList();
    }
}
