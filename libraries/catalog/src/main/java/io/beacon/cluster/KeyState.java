package io.beacon.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What every node knows about the issued API keys. Only the leading coordinator holds a row for each key.
 *
 * @param sessionIdLimit exceeds the session identifier of every key, except of those created in the last second
 * @param unregisteredRanges may contain keys that the registry lacks: those of release 0.1.0, and those whose entries
 *     the journal has lost
 * @param revokedRanges were unregistered, and an operator has revoked them or their secret is lost
 * @param secretFingerprint identifies the secret that signs new keys, or is empty before the catalog's first entry
 * @param earlierSecretDigests the registered keys that an earlier secret or release 0.2.0 has signed
 * @param wrappedSecrets the secrets that signed the first unregistered ranges; see {@link SecretRotation}
 * @param accessRevision increases with each change of the catalog's {@link AccessLists}; each pair journals it
 * @param lostRanges were skipped after a restore, because lost entries may have issued them
 * @param legacyKeysListed whether earlierSecretDigests has every registered key of release 0.2.0
 * @param duplicateRanges were issued by two restores of one backup
 */
public record KeyState(
        int sessionIdLimit,
        List<SessionIdRange> unregisteredRanges,
        List<SessionIdRange> revokedRanges,
        String secretFingerprint,
        KeyDigests earlierSecretDigests,
        Map<String, String> wrappedSecrets,
        long accessRevision,
        List<LostRange> lostRanges,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean legacyKeysListed,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<DuplicateRange> duplicateRanges) {
    public static final KeyState EMPTY =
            new KeyState(0, List.of(), List.of(), "", KeyDigests.EMPTY, Map.of(), 0, List.of(), false, List.of());

    /** A stored document may lack the last five components. */
    public KeyState {
        wrappedSecrets = Objects.requireNonNullElse(wrappedSecrets, Map.of());
        lostRanges = Objects.requireNonNullElse(lostRanges, List.of());
        duplicateRanges = Objects.requireNonNullElse(duplicateRanges, List.of());
    }

    /** The session identifiers from first to limit - 1. */
    public record SessionIdRange(int first, int limit) {
        public boolean containsSession(int sessionId) {
            return sessionId >= first && sessionId < limit;
        }
    }

    /**
     * No key in sessionIds is valid. An issued key above them is valid only if it names at least keyGeneration, because
     * an earlier restore of the same backup continued above them too.
     */
    public record LostRange(SessionIdRange sessionIds, long keyGeneration) {}

    /** No key in sessionIds that names keyGeneration is valid, because a registered key has its session. */
    public record DuplicateRange(SessionIdRange sessionIds, long keyGeneration) {}

    /** Returns the revoked and the lost ranges. */
    public List<SessionIdRange> listDeniedRanges() {
        return Stream.concat(revokedRanges.stream(), lostRanges.stream().map(LostRange::sessionIds))
                .toList();
    }

    /** Returns the generation that an issued key of sessionId must name, or 0 if no restore precedes it. */
    public long getKeyGeneration(int sessionId) {
        return lostRanges.stream()
                .filter(range -> range.sessionIds().limit() <= sessionId)
                .mapToLong(LostRange::keyGeneration)
                .max()
                .orElse(0);
    }

    public KeyState withSessionIdLimit(int limit) {
        return new KeyState(
                limit,
                unregisteredRanges,
                revokedRanges,
                secretFingerprint,
                earlierSecretDigests,
                wrappedSecrets,
                accessRevision,
                lostRanges,
                legacyKeysListed,
                duplicateRanges);
    }

    public KeyState withAccessRevision(long revision) {
        return new KeyState(
                sessionIdLimit,
                unregisteredRanges,
                revokedRanges,
                secretFingerprint,
                earlierSecretDigests,
                wrappedSecrets,
                revision,
                lostRanges,
                legacyKeysListed,
                duplicateRanges);
    }

    /**
     * Release 0.2.0 recorded no restore, so only the registry distinguishes its keys from those of lost entries. In the
     * result, its signature suffices only in an unregistered range.
     */
    public KeyState withLegacyKeys(Stream<byte[]> registeredDigests) {
        return new KeyState(
                sessionIdLimit,
                unregisteredRanges,
                revokedRanges,
                secretFingerprint,
                earlierSecretDigests.addDigests(registeredDigests),
                wrappedSecrets,
                accessRevision,
                lostRanges,
                true,
                duplicateRanges);
    }

    /** Adds the range from firstSessionId to sessionIdLimit, unless it is empty. */
    public KeyState withUnregisteredRange(int firstSessionId) {
        if (firstSessionId >= sessionIdLimit) {
            return this;
        }
        List<SessionIdRange> ranges = Stream.concat(
                        unregisteredRanges.stream(), Stream.of(new SessionIdRange(firstSessionId, sessionIdLimit)))
                .toList();
        return new KeyState(
                sessionIdLimit,
                ranges,
                revokedRanges,
                secretFingerprint,
                earlierSecretDigests,
                wrappedSecrets,
                accessRevision,
                lostRanges,
                legacyKeysListed,
                duplicateRanges);
    }

    /** Adds a range that starts at or above sessionIdLimit, and continues after it. */
    public KeyState withLostRange(LostRange range) {
        return new KeyState(
                range.sessionIds().limit(),
                unregisteredRanges,
                revokedRanges,
                secretFingerprint,
                earlierSecretDigests,
                wrappedSecrets,
                accessRevision,
                Stream.concat(lostRanges.stream(), Stream.of(range)).toList(),
                legacyKeysListed,
                duplicateRanges);
    }

    /** Revokes each unregistered key above sessionId. That includes the lost ranges, which a merge can make valid again. */
    public KeyState revokeUnregisteredKeysAfter(int sessionId) {
        // Partly revoked ranges stay listed, because wrappedSecrets has one secret for each.
        KeyState changed = unregisteredRanges.stream().allMatch(range -> range.first() > sessionId)
                ? revokeUnregisteredRanges(0)
                : revokeRangesAfter(sessionId, unregisteredRanges.stream());
        return changed.revokeRangesAfter(sessionId, lostRanges.stream().map(LostRange::sessionIds));
    }

    private KeyState revokeRangesAfter(int sessionId, Stream<SessionIdRange> candidateRanges) {
        Stream<SessionIdRange> laterRanges = candidateRanges
                .filter(range -> range.limit() > Math.max(range.first(), sessionId + 1))
                .map(range -> new SessionIdRange(Math.max(range.first(), sessionId + 1), range.limit()));
        List<SessionIdRange> ranges =
                Stream.concat(revokedRanges.stream(), laterRanges).distinct().toList();
        return new KeyState(
                sessionIdLimit,
                unregisteredRanges,
                ranges,
                secretFingerprint,
                earlierSecretDigests,
                wrappedSecrets,
                accessRevision,
                lostRanges,
                legacyKeysListed,
                duplicateRanges);
    }

    /** Revokes the unregistered ranges from firstIndex on. */
    public KeyState revokeUnregisteredRanges(int firstIndex) {
        List<SessionIdRange> ranges = Stream.concat(
                        revokedRanges.stream(), unregisteredRanges.stream().skip(firstIndex))
                .toList();
        return new KeyState(
                sessionIdLimit,
                unregisteredRanges.subList(0, firstIndex),
                ranges,
                secretFingerprint,
                earlierSecretDigests,
                firstIndex == 0 ? Map.of() : wrappedSecrets,
                accessRevision,
                lostRanges,
                legacyKeysListed,
                duplicateRanges);
    }
}
