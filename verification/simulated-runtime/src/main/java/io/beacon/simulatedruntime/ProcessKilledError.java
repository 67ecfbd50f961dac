package io.beacon.simulatedruntime;

/** Unwinds the stack of a process that was killed in the middle of a callback or task. */
final class ProcessKilledError extends Error {
    private static final long serialVersionUID = 1;

    ProcessKilledError() {
        super("disk operation of a killed process");
    }
}
