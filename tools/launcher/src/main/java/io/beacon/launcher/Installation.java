package io.beacon.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.node.Machine;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The build of Beacon from which nodes start: its classes, and the JVM options that it chooses. Thread safe. */
public final class Installation {
    /** The build that this JVM runs. */
    public static final Installation CURRENT = new Installation(null, System.getProperty("java.class.path"));

    /** In the output of -XshowSettings:properties, each further element of a path has its own line. */
    private static final Pattern CLASS_PATH = Pattern.compile("java\\.class\\.path = (.+(?:\\R {8}.+)*)");

    private final @Nullable Path launcher;
    private final String classPath;

    /** Keeps the launcher's start-up time out of a restart. */
    private final Map<Member, List<String>> jvmOptionsByMember = new ConcurrentHashMap<>();

    private Installation(@Nullable Path launcher, String classPath) {
        this.launcher = launcher;
        this.classPath = classPath;
    }

    /** launcher is the beacon script of a checkout or a release. A checkout builds its sources first. */
    public static Installation inspectLauncher(Path launcher) {
        Matcher matcher = CLASS_PATH.matcher(runLauncher(launcher, "-XshowSettings:properties", "--version"));
        if (!matcher.find()) {
            throw new IllegalStateException("the launcher started no JVM: launcher=" + launcher);
        }
        return new Installation(
                launcher, matcher.group(1).lines().map(String::strip).collect(Collectors.joining(File.pathSeparator)));
    }

    String getClassPath() {
        return classPath;
    }

    List<String> createJvmOptions(ClusterFile file, Member member, Machine machine) {
        if (launcher == null) {
            return JvmOptions.createOptions(file, member, machine);
        }
        String[] arguments = {
            "node", member.getName(), "--cluster", file.getPath().toString(), "--print-jvm-options"
        };
        return jvmOptionsByMember.computeIfAbsent(member, ignored -> runLauncher(launcher, "", arguments)
                .lines()
                .filter(line -> line.startsWith("-"))
                .toList());
    }

    /** Returns the standard output and the standard error. */
    private static String runLauncher(Path launcher, String javaOptions, String... arguments) {
        List<String> command = new ArrayList<>(List.of(launcher.toAbsolutePath().toString()));
        command.addAll(List.of(arguments));
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("BEACON_JAVA_OPTIONS", javaOptions);
        try {
            Process process = builder.start();
            String output = new String(process.getInputStream().readAllBytes(), UTF_8);
            int exitCode = process.onExit().join().exitValue();
            if (exitCode != 0) {
                throw new IllegalStateException(
                        "the launcher failed: command=" + command + ", exitCode=" + exitCode + "\n" + output.strip());
            }
            return output;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot run the launcher: launcher=" + launcher + ", cause=" + e, e);
        }
    }
}
