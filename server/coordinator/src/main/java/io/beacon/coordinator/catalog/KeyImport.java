package io.beacon.coordinator.catalog;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.KeyState.DuplicateRange;
import io.beacon.cluster.KeyState.LostRange;
import io.beacon.cluster.KeyState.SessionIdRange;
import java.util.stream.Stream;

/**
 * The keys of a {@link CatalogImport}. The log has issued or skipped each session identifier below its limit, and only a revocation
 * changes those. From that limit on, the copy's state applies.
 */
final class KeyImport {
    private KeyImport() {}

    static KeyState importKeys(KeyState stored, Catalog copy, KeyRegistry registry, RunStart runStart) {
        int storedLimit = Math.max(stored.sessionIdLimit(), registry.getSessionIdLimit());
        KeyState result = stored.withSessionIdLimit(
                        Math.max(stored.sessionIdLimit(), copy.keys().sessionIdLimit()))
                .withUnregisteredRange(findFirstIssuedSession(copy.keys(), storedLimit))
                .withAccessRevision(
                        Math.max(stored.accessRevision(), copy.keys().accessRevision()))
                .addEarlierSecretDigests(copy.keys().earlierSecretDigests().streamDigests())
                .addRevokedRanges(streamRevokedRanges(copy, registry, runStart));
        for (LostRange lost : copy.keys().lostRanges()) {
            SessionIdRange range = lost.sessionIds();
            boolean unknownRestore = !stored.includesRestore(lost);
            if (unknownRestore || range.limit() > storedLimit) {
                result = result.withLostRange(new LostRange(
                        new SessionIdRange(Math.max(range.first(), storedLimit), Math.max(range.limit(), storedLimit)),
                        lost.keyGeneration(),
                        lost.restoreId()));
            }
            // Two restores of one backup continue at similar identifiers, and two keys must not share a session.
            if (unknownRestore && range.limit() < storedLimit) {
                result = result.withDuplicateRange(
                        new DuplicateRange(new SessionIdRange(range.limit(), storedLimit), lost.keyGeneration()));
                // A pair's log may hold the orders of the copy's key, so the registered key must not use that session
                // either.
                result = result.addRevokedRanges(Stream.of(
                        new SessionIdRange(range.limit(), findIssuedLimit(copy.keys(), range.limit(), storedLimit))));
            }
        }
        for (DuplicateRange duplicate : copy.keys().duplicateRanges()) {
            // The keys of a restore that the log knows may be its registered ones.
            if (!stored.includesKeyGeneration(duplicate.keyGeneration())) {
                result = result.withDuplicateRange(duplicate);
            }
        }
        return result;
    }

    /** Returns the end of the consecutive identifiers from firstSessionId on that keys may have issued, or maxLimit if that is lower. */
    private static int findIssuedLimit(KeyState keys, int firstSessionId, int maxLimit) {
        return keys.lostRanges().stream()
                .mapToInt(lost -> lost.sessionIds().first())
                .filter(skippedSessionId -> skippedSessionId >= firstSessionId)
                .reduce(Math.min(maxLimit, keys.sessionIdLimit()), Math::min);
    }

    /** Returns the lowest identifier from minSessionId on that keys has not skipped. */
    private static int findFirstIssuedSession(KeyState keys, int minSessionId) {
        int sessionId = minSessionId;
        for (LostRange lost : keys.lostRanges()) {
            if (lost.sessionIds().containsSession(sessionId)) {
                sessionId = lost.sessionIds().limit();
            }
        }
        return sessionId;
    }

    /** A revoked range of copy spares only the keys that were created after both runStart and the copy's last change. */
    private static Stream<SessionIdRange> streamRevokedRanges(Catalog copy, KeyRegistry registry, RunStart runStart) {
        SessionIdRange laterKeys = registry.findRangeCreatedAfter(copy.version(), runStart.sessionIdLimit());
        return copy.keys().revokedRanges().stream()
                .flatMap(range -> laterKeys.isEmpty()
                        ? Stream.of(range)
                        : Stream.of(
                                new SessionIdRange(range.first(), Math.min(range.limit(), laterKeys.first())),
                                new SessionIdRange(Math.max(range.first(), laterKeys.limit()), range.limit())));
    }
}
