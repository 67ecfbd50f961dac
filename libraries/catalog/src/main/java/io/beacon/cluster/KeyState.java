package io.beacon.cluster;

import java.util.List;
import java.util.stream.Stream;

/**
 * What every node knows about the issued API keys. Only the leading coordinator holds a row for each key.
 *
 * @param sessionIdLimit exceeds the session identifier of every key, except of those created in the last second
 * @param unregisteredRanges may contain keys that the registry lacks: those of release 0.1.0, and those whose entries
 *     the journal has lost
 * @param revokedRanges the unregistered ranges of earlier secrets
 * @param secretFingerprint identifies the secret that signs new keys, or is empty before the catalog's first entry
 * @param earlierSecretDigests the registered keys that an earlier secret has signed
 */
public record KeyState(
        int sessionIdLimit,
        List<SessionIdRange> unregisteredRanges,
        List<SessionIdRange> revokedRanges,
        String secretFingerprint,
        KeyDigests earlierSecretDigests) {
    public static final KeyState EMPTY = new KeyState(0, List.of(), List.of(), "", KeyDigests.EMPTY);

    /** The session identifiers from first to limit - 1. */
    public record SessionIdRange(int first, int limit) {
        public boolean containsSession(int sessionId) {
            return sessionId >= first && sessionId < limit;
        }
    }

    public KeyState withSessionIdLimit(int limit) {
        return new KeyState(limit, unregisteredRanges, revokedRanges, secretFingerprint, earlierSecretDigests);
    }

    /** Adds the range from firstSessionId to sessionIdLimit, unless it is empty. */
    public KeyState withUnregisteredRange(int firstSessionId) {
        if (firstSessionId >= sessionIdLimit) {
            return this;
        }
        List<SessionIdRange> ranges = Stream.concat(
                        unregisteredRanges.stream(), Stream.of(new SessionIdRange(firstSessionId, sessionIdLimit)))
                .toList();
        return new KeyState(sessionIdLimit, ranges, revokedRanges, secretFingerprint, earlierSecretDigests);
    }

    /** After a change of the secret, only the keys in digests stay valid, so the unregistered ranges are revoked. */
    public KeyState withSecret(String fingerprint, KeyDigests digests) {
        if (secretFingerprint.isEmpty()) {
            return new KeyState(sessionIdLimit, unregisteredRanges, revokedRanges, fingerprint, digests);
        }
        List<SessionIdRange> ranges = Stream.concat(revokedRanges.stream(), unregisteredRanges.stream())
                .toList();
        return new KeyState(sessionIdLimit, List.of(), ranges, fingerprint, digests);
    }
}
