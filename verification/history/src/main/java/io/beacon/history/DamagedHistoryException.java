package io.beacon.history;

import java.io.IOException;

/** A history file is missing, truncated, unreadable or corrupt. */
final class DamagedHistoryException extends IOException {
    private static final long serialVersionUID = 1;

    DamagedHistoryException(String message) {
        super(message);
    }

    DamagedHistoryException(String message, Throwable cause) {
        super(message + ", cause=" + cause, cause);
    }
}
