package io.beacon.systemtests;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

/** Programs that a test needs and that Maven does not install. */
final class Prerequisites {
    private Prerequisites() {}

    /** Skips the test if the program is not installed, or fails it if the environment variable CI is true. */
    static void requireProgram(boolean installed, String message) {
        assertTrue(installed || !Boolean.parseBoolean(System.getenv("CI")), message);
        assumeTrue(installed, message);
    }
}
