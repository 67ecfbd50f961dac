package io.beacon.simulation;

import io.beacon.cluster.Feature;
import io.beacon.simulatedruntime.ReleaseNodes;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The classes of another release. They share only the runtime's interfaces, their simulation and the third-party libraries with this one. */
public final class PreviousRelease {
    private final ClassLoader loader;
    private final int featureLevel;

    /** libraryDirectory has the release's jars. */
    public PreviousRelease(Path libraryDirectory) throws IOException {
        List<URL> urls = new ArrayList<>();
        try (DirectoryStream<Path> jars = Files.newDirectoryStream(libraryDirectory, "beacon-*.jar")) {
            for (Path jar : jars) {
                urls.add(jar.toUri().toURL());
            }
        }
        loader = new URLClassLoader(urls.toArray(URL[]::new), new SharedClasses());
        try {
            featureLevel = loader.loadClass(Feature.class.getName())
                    .getField("NEWEST_LEVEL")
                    .getInt(null);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException(
                    "expected the jars of the previous release: directory=" + libraryDirectory, e);
        }
    }

    int getFeatureLevel() {
        return featureLevel;
    }

    ReleaseNodes createNodes(SimulatedWorld world, String planJson) {
        try {
            return loader.loadClass(ExportedNodes.class.getName())
                    .asSubclass(ReleaseNodes.class)
                    .getConstructor(SimulatedWorld.class, String.class)
                    .newInstance(world, planJson);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot create the previous release's nodes: cause=" + e.getCause(), e);
        }
    }

    private static final class SharedClasses extends ClassLoader {
        SharedClasses() {
            super(PreviousRelease.class.getClassLoader());
        }

        @Override
        protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            if (name.startsWith("io.beacon.")
                    && !name.startsWith("io.beacon.runtime.")
                    && !name.startsWith("io.beacon.simulatedruntime.")) {
                throw new ClassNotFoundException(name);
            }
            return super.loadClass(name, resolve);
        }
    }
}
