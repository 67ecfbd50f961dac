package io.beacon.node.warmup;

import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * Loads and verifies the classes of the order path when a node starts. Each of them otherwise costs an event loop about a
 * millisecond at its first use, which for many is the first cutover or takeover. See journal/latency.md.
 */
public final class ClassPreloader {
    private static final Pattern ORDER_PATH_JAR =
            Pattern.compile("beacon-(protocol|runtime|cluster|journal|matching|snapshot|partition|gateway)-.*\\.jar");
    private static final String CLASS_SUFFIX = ".class";

    private ClassPreloader() {}

    /**
     * Loads the classes on a new thread. Call before the warm-up: the second implementation of an interface discards all code that was
     * compiled for the first.
     */
    public static void startLoading(String classPath) {
        Thread thread = new Thread(
                () -> {
                    try {
                        loadClasses(classPath);
                    } catch (IOException e) {
                        LoggerFactory.getLogger(ClassPreloader.class)
                                .warn("cannot preload classes, so the first cutover will be slower", e);
                    }
                },
                "class-preloader");
        thread.setDaemon(true);
        thread.start();
    }

    /** Returns the number of classes that it loaded from the jars of classPath. No static initializer runs. */
    static int loadClasses(String classPath) throws IOException {
        int classCount = 0;
        for (String entry : classPath.split(File.pathSeparator, -1)) {
            File file = new File(entry);
            if (ORDER_PATH_JAR.matcher(file.getName()).matches()) {
                for (String className : listClassNames(file)) {
                    linkClass(className);
                    classCount++;
                }
            }
        }
        return classCount;
    }

    private static List<String> listClassNames(File file) throws IOException {
        try (JarFile jar = new JarFile(file)) {
            return jar.stream()
                    .map(JarEntry::getName)
                    .filter(name -> name.endsWith(CLASS_SUFFIX))
                    .map(name -> name.substring(0, name.length() - CLASS_SUFFIX.length())
                            .replace('/', '.'))
                    .toList();
        }
    }

    private static void linkClass(String className) throws IOException {
        try {
            // Reflection links the class, and so verifies it.
            var unused = Class.forName(className, false, ClassPreloader.class.getClassLoader())
                    .getDeclaredConstructors();
        } catch (ClassNotFoundException e) {
            throw new IOException("class of a jar is not on the class path: className=" + className, e);
        }
    }
}
