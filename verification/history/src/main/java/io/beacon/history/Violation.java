package io.beacon.history;

/** One failed check. The message names the pair, sequence and session, and the expected and actual values. */
public record Violation(ViolationKind kind, String message) {}
