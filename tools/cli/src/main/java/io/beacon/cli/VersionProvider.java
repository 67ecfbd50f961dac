package io.beacon.cli;

import java.io.IOException;
import java.io.InputStream;
import java.util.Properties;
import picocli.CommandLine.IVersionProvider;

/** Reads the release version from the Maven descriptor in this module's jar. */
final class VersionProvider implements IVersionProvider {
    private static final String DESCRIPTOR = "/META-INF/maven/io.beacon/beacon-cli/pom.properties";

    @Override
    public String[] getVersion() throws IOException {
        Properties properties = new Properties();
        try (InputStream descriptor = VersionProvider.class.getResourceAsStream(DESCRIPTOR)) {
            if (descriptor != null) {
                properties.load(descriptor);
            }
        }
        return new String[] {"beacon " + properties.getProperty("version", "(not packaged)")};
    }
}
