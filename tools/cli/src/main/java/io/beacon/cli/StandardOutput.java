package io.beacon.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;

/** Detects the write errors that a PrintWriter hides. */
final class StandardOutput {
    private StandardOutput() {}

    /** Throws UncheckedIOException if any write has failed. System.out, which output normally wraps, does not pass its errors on. */
    static void flushOutput(PrintWriter output) {
        if (output.checkError() || System.out.checkError()) {
            throw new UncheckedIOException(
                    "the output is incomplete: standard output is closed, or its disk is full", new IOException());
        }
    }
}
