package io.beacon.coordinator.admin;

/** An admin request that failed. Unless the kind is TIMEOUT, the request changed nothing. */
public final class AdminException extends RuntimeException {
    public enum Kind {
        INVALID_REQUEST(400),
        UNAUTHORIZED(401),
        NOT_FOUND(404),
        /** The request is valid, but not in the cluster's current state. */
        CONFLICT(409),
        /** No leader is reachable. */
        UNAVAILABLE(503),
        /** The result is unknown: the request may still take effect. */
        TIMEOUT(504);

        private final int httpStatus;

        Kind(int httpStatus) {
            this.httpStatus = httpStatus;
        }

        public int getHttpStatus() {
            return httpStatus;
        }
    }

    private static final long serialVersionUID = 1;

    private final Kind kind;

    public AdminException(Kind kind, String message) {
        super(message);
        this.kind = kind;
    }

    public Kind getKind() {
        return kind;
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }
}
