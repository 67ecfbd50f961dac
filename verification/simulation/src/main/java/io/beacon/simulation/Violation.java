package io.beacon.simulation;

/** A failed safety or liveness check. It is an error, so that no handler of a node catches it. */
final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    Violation(String message) {
        super(message);
    }
}
