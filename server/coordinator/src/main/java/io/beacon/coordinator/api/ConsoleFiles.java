package io.beacon.coordinator.api;

import io.beacon.monitoring.HttpResult;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The static files of the web console, from the class path. They contain no data, so they need no token. */
public final class ConsoleFiles {
    private static final Pattern FILE_PATH = Pattern.compile("/console/([a-z-]+\\.(html|css|js|svg))");
    private static final Map<String, String> CONTENT_TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

    private ConsoleFiles() {}

    /** Returns the file for a request's path, or null. */
    public static @Nullable HttpResult findFile(String path) {
        Matcher match = FILE_PATH.matcher(path.equals("/") ? "/console/index.html" : path);
        if (!match.matches()) {
            return null;
        }
        try (InputStream input =
                ConsoleFiles.class.getResourceAsStream("/io/beacon/coordinator/console/" + match.group(1))) {
            return input == null
                    ? null
                    : new HttpResult(200, CONTENT_TYPES.get(match.group(2)) + "; charset=utf-8", input.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read a console file: path=" + path, e);
        }
    }
}
