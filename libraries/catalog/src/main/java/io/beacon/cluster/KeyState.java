package io.beacon.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * What every node knows about the issued API keys. Only the leading coordinator holds a row for each key.
 *
 * @param sessionIdLimit exceeds the session identifier of every key, except of those created in the last second
 * @param unregisteredRanges may contain keys that the registry lacks: those of release 0.1.0, and those whose entries
 *     the journal has lost
 * @param revokedRanges were revoked by an operator, or were unregistered and their secret is lost
 * @param secretFingerprint identifies the secret that signs new keys, or is empty before the catalog's first entry
 * @param earlierSecretDigests the registered keys that an earlier secret or release 0.2.0 has signed
 * @param wrappedSecrets the secrets that signed the first unregistered ranges; see {@link SecretRotation}
 * @param accessRevision increases with each change of the catalog's {@link AccessLists}; each pair journals it
 * @param lostRanges were skipped after a restore, because lost entries may have issued them
 * @param legacyKeysListed whether earlierSecretDigests has every registered key of release 0.2.0
 * @param duplicateRanges were issued by two restores of one backup
 * @param loginsSuspended is true from a restore, which may have lost revocations, until {@code beacon access confirm}
 * @param groupsUnreported is true from a restore until each journal group has reported its copy of the catalog, which may have
 *     further pairs. It requires {@link Feature#UNREPORTED_GROUPS}.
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
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<DuplicateRange> duplicateRanges,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean loginsSuspended,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean groupsUnreported) {
    public static final KeyState EMPTY = new KeyState(
            0, List.of(), List.of(), "", KeyDigests.EMPTY, Map.of(), 0, List.of(), false, List.of(), false, false);

    /** A stored document may lack the last seven components. */
    public KeyState {
        wrappedSecrets = Objects.requireNonNullElse(wrappedSecrets, Map.of());
        lostRanges = Objects.requireNonNullElse(lostRanges, List.of());
        duplicateRanges = Objects.requireNonNullElse(duplicateRanges, List.of());
    }

    /** The session identifiers from first to limit - 1. */
    public record SessionIdRange(int first, int limit) {
        public boolean isEmpty() {
            return first >= limit;
        }

        public boolean containsSession(int sessionId) {
            return sessionId >= first && sessionId < limit;
        }

        SessionIdRange computeIntersection(SessionIdRange other) {
            return new SessionIdRange(Math.max(first, other.first), Math.min(limit, other.limit));
        }
    }

    /**
     * No key in sessionIds is valid. An issued key above them is valid only if it names at least keyGeneration, because
     * an earlier restore of the same backup continued above them too.
     *
     * @param restoreId is random and signed into the keys of keyGeneration, which another cluster's restore in the same second
     *     shares. It is NO_RESTORE_ID for a restore without {@link Feature#RESTORE_IDS}.
     */
    public record LostRange(
            SessionIdRange sessionIds,
            long keyGeneration,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long restoreId) {
        public static final long NO_RESTORE_ID = 0;

        public LostRange(SessionIdRange sessionIds, long keyGeneration) {
            this(sessionIds, keyGeneration, NO_RESTORE_ID);
        }
    }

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

    /** Returns whether this state has recorded the restore that started keyGeneration. Generation 0 precedes every restore. */
    public boolean includesKeyGeneration(long keyGeneration) {
        return keyGeneration == 0 || lostRanges.stream().anyMatch(known -> known.keyGeneration() == keyGeneration);
    }

    /** Returns the restoreId of the restore that started keyGeneration, or NO_RESTORE_ID. */
    public long getRestoreId(long keyGeneration) {
        return lostRanges.stream()
                .filter(range -> range.keyGeneration() == keyGeneration)
                .mapToLong(LostRange::restoreId)
                .findFirst()
                .orElse(LostRange.NO_RESTORE_ID);
    }

    /** Returns whether this state has recorded the restore that skipped range. */
    public boolean includesRestore(LostRange range) {
        return includesKeyGeneration(range.keyGeneration());
    }

    public KeyState withSessionIdLimit(int limit) {
        return copyWith(draft -> draft.sessionIdLimit = limit);
    }

    public KeyState withAccessRevision(long revision) {
        return copyWith(draft -> draft.accessRevision = revision);
    }

    public KeyState withLoginsSuspended(boolean suspended) {
        return copyWith(draft -> draft.loginsSuspended = suspended);
    }

    public KeyState withGroupsUnreported(boolean unreported) {
        return copyWith(draft -> draft.groupsUnreported = unreported);
    }

    KeyState withSecrets(String fingerprint, Map<String, String> newWrappedSecrets) {
        return copyWith(draft -> {
            draft.secretFingerprint = fingerprint;
            draft.wrappedSecrets = newWrappedSecrets;
        });
    }

    public KeyState addEarlierSecretDigests(Stream<byte[]> digests) {
        return copyWith(draft -> draft.earlierSecretDigests = earlierSecretDigests.addDigests(digests));
    }

    /**
     * Release 0.2.0 recorded no restore, so only the registry distinguishes its keys from those of lost entries. In the
     * result, its signature suffices only in an unregistered range.
     */
    public KeyState withLegacyKeys(Stream<byte[]> registeredDigests) {
        return addEarlierSecretDigests(registeredDigests).copyWith(draft -> draft.legacyKeysListed = true);
    }

    /** Adds the range from firstSessionId to sessionIdLimit, unless it is empty. */
    public KeyState withUnregisteredRange(int firstSessionId) {
        SessionIdRange range = new SessionIdRange(firstSessionId, sessionIdLimit);
        return range.isEmpty()
                ? this
                : copyWith(draft -> draft.unregisteredRanges = appendDistinct(unregisteredRanges, Stream.of(range)));
    }

    /** Puts ranges before the other unregistered ranges. The caller replaces wrappedSecrets, which follows that order. */
    KeyState withFirstUnregisteredRanges(List<SessionIdRange> ranges) {
        return copyWith(draft -> draft.unregisteredRanges = appendDistinct(ranges, unregisteredRanges.stream()));
    }

    /** New session identifiers continue after range. */
    public KeyState withLostRange(LostRange range) {
        return copyWith(draft -> {
            draft.sessionIdLimit = Math.max(sessionIdLimit, range.sessionIds().limit());
            draft.lostRanges = appendDistinct(lostRanges, Stream.of(range));
        });
    }

    public KeyState withDuplicateRange(DuplicateRange range) {
        return copyWith(draft -> draft.duplicateRanges = appendDistinct(duplicateRanges, Stream.of(range)));
    }

    /** Ignores the empty ranges. */
    public KeyState addRevokedRanges(Stream<SessionIdRange> ranges) {
        return copyWith(
                draft -> draft.revokedRanges = appendDistinct(revokedRanges, ranges.filter(range -> !range.isEmpty())));
    }

    /** Revokes each unregistered key above sessionId. That includes the lost ranges, whose keys newer journal disks have. */
    public KeyState revokeUnregisteredKeysAfter(int sessionId) {
        // Partly revoked ranges stay listed, because wrappedSecrets has one secret for each.
        KeyState changed = unregisteredRanges.stream().allMatch(range -> range.first() > sessionId)
                ? revokeUnregisteredRanges(0)
                : this;
        return changed.addRevokedRanges(
                Stream.concat(unregisteredRanges.stream(), lostRanges.stream().map(LostRange::sessionIds))
                        .map(range -> new SessionIdRange(Math.max(range.first(), sessionId + 1), range.limit())));
    }

    /** Revokes the unregistered ranges from firstIndex on. */
    public KeyState revokeUnregisteredRanges(int firstIndex) {
        return addRevokedRanges(unregisteredRanges.stream().skip(firstIndex)).copyWith(draft -> {
            draft.unregisteredRanges = unregisteredRanges.subList(0, firstIndex);
            draft.wrappedSecrets = firstIndex == 0 ? Map.of() : wrappedSecrets;
        });
    }

    private static <T> List<T> appendDistinct(List<T> elements, Stream<T> addedElements) {
        return Stream.concat(elements.stream(), addedElements).distinct().toList();
    }

    private KeyState copyWith(Consumer<Draft> change) {
        Draft draft = new Draft();
        change.accept(draft);
        return new KeyState(
                draft.sessionIdLimit,
                draft.unregisteredRanges,
                draft.revokedRanges,
                draft.secretFingerprint,
                draft.earlierSecretDigests,
                draft.wrappedSecrets,
                draft.accessRevision,
                draft.lostRanges,
                draft.legacyKeysListed,
                draft.duplicateRanges,
                draft.loginsSuspended,
                draft.groupsUnreported);
    }

    /** A mutable copy of the components, so that a method names only those that it changes. */
    private final class Draft {
        int sessionIdLimit = KeyState.this.sessionIdLimit;
        List<SessionIdRange> unregisteredRanges = KeyState.this.unregisteredRanges;
        List<SessionIdRange> revokedRanges = KeyState.this.revokedRanges;
        String secretFingerprint = KeyState.this.secretFingerprint;
        KeyDigests earlierSecretDigests = KeyState.this.earlierSecretDigests;
        Map<String, String> wrappedSecrets = KeyState.this.wrappedSecrets;
        long accessRevision = KeyState.this.accessRevision;
        List<LostRange> lostRanges = KeyState.this.lostRanges;
        boolean legacyKeysListed = KeyState.this.legacyKeysListed;
        List<DuplicateRange> duplicateRanges = KeyState.this.duplicateRanges;
        boolean loginsSuspended = KeyState.this.loginsSuspended;
        boolean groupsUnreported = KeyState.this.groupsUnreported;
    }
}
