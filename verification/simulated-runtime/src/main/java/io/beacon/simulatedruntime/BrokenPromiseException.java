package io.beacon.simulatedruntime;

/**
 * The expected failure of a known issue's test. Only the test's final check throws it, so a failed set-up step or safety
 * check still fails the build.
 */
public final class BrokenPromiseException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private BrokenPromiseException(String message) {
        super(message);
    }

    /** Throws unless condition is true. message names the observed values. */
    public static void checkPromise(boolean condition, String message) {
        if (!condition) {
            throw new BrokenPromiseException(message);
        }
    }
}
