package io.beacon.client;

/** A session or subscription has ended or could not start. As the result of a command: its status is unknown. */
public final class ClientException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ClientException(String message) {
        super(message);
    }
}
