package io.beacon.coordinator.catalog;

import io.beacon.cluster.KeyState;
import io.beacon.cluster.KeyState.DuplicateRange;
import io.beacon.cluster.KeyState.LostRange;
import io.beacon.cluster.KeyState.SessionIdRange;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.Stream;

/**
 * The keys of {@link DivergedCatalogs}. An operator's revocation on either side stays. A range that one side has skipped as lost
 * is valid again where the other side has issued it.
 */
record DivergedKeys(KeyState ancestor, KeyState stored, KeyState copy, long copyVersion) {
    /** registry is that of the log, which holds stored. */
    KeyState mergeChanges(KeyRegistry registry) {
        KeyState registered =
                stored.withSessionIdLimit(Math.max(stored.sessionIdLimit(), registry.getSessionIdLimit()));
        Stream<SessionIdRange> unregisteredRanges =
                listIssuedRanges(copy).stream().flatMap(range -> subtractRegisteredKeys(range, registry).stream());
        return new KeyState(
                Math.max(registered.sessionIdLimit(), copy.sessionIdLimit()),
                Stream.concat(stored.unregisteredRanges().stream(), unregisteredRanges)
                        .toList(),
                Stream.concat(stored.revokedRanges().stream(), streamCopyRevocations(registry))
                        .distinct()
                        .toList(),
                stored.secretFingerprint(),
                stored.earlierSecretDigests()
                        .addDigests(copy.earlierSecretDigests().streamDigests()),
                stored.wrappedSecrets(),
                Math.max(stored.accessRevision(), copy.accessRevision()),
                Stream.concat(
                                listRemainingLostRanges(registered, copy).stream(),
                                listRemainingLostRanges(copy, registered).stream()
                                        .map(lost -> exemptRegisteredKeys(lost, registry)))
                        .distinct()
                        .toList(),
                stored.legacyKeysListed(),
                Stream.concat(stored.duplicateRanges().stream(), streamDuplicateRanges(registry))
                        .distinct()
                        .toList());
    }

    /** A revoked range of the copy does not cover the keys that were created after the copy's last change. */
    private Stream<SessionIdRange> streamCopyRevocations(KeyRegistry registry) {
        SessionIdRange laterKeys = registry.findRangeCreatedAfter(copyVersion);
        return hasSessions(laterKeys)
                ? copy.revokedRanges().stream().flatMap(range -> subtractRanges(range, List.of(laterKeys)).stream())
                : copy.revokedRanges().stream();
    }

    /** Returns the session identifiers that side may have issued since the ancestor. */
    private List<SessionIdRange> listIssuedRanges(KeyState side) {
        return subtractRanges(
                new SessionIdRange(
                        Math.max(ancestor.sessionIdLimit(), KeyRegistry.FIRST_SESSION_ID), side.sessionIdLimit()),
                side.lostRanges().stream().map(LostRange::sessionIds).toList());
    }

    private List<LostRange> listRemainingLostRanges(KeyState side, KeyState otherSide) {
        List<LostRange> remaining = new ArrayList<>();
        for (LostRange lost : side.lostRanges()) {
            subtractRanges(lost.sessionIds(), listIssuedRanges(otherSide))
                    .forEach(range -> remaining.add(new LostRange(range, 0)));
            int limit = lost.sessionIds().limit();
            // The generation does not apply if only otherSide has issued keys above the range.
            if (lost.keyGeneration() > 0 && (side.sessionIdLimit() > limit || otherSide.sessionIdLimit() <= limit)) {
                remaining.add(new LostRange(new SessionIdRange(limit, limit), lost.keyGeneration()));
            }
        }
        return remaining;
    }

    /** Two restores of one backup continue at similar identifiers. The copy's later generation starts above the registered keys. */
    private LostRange exemptRegisteredKeys(LostRange copyRange, KeyRegistry registry) {
        int limit = registry.getSessionIdLimit();
        return copyRange.sessionIds().limit() < limit && copyRange.keyGeneration() > stored.getKeyGeneration(limit - 1)
                ? new LostRange(new SessionIdRange(limit, limit), copyRange.keyGeneration())
                : copyRange;
    }

    /** Returns the registered session identifiers that the copy has issued again. Two keys must not share a session. */
    private Stream<DuplicateRange> streamDuplicateRanges(KeyRegistry registry) {
        return listIssuedRanges(copy).stream()
                .filter(range -> copy.getKeyGeneration(range.first()) > stored.getKeyGeneration(range.first()))
                .flatMap(range -> subtractRanges(range, subtractRegisteredKeys(range, registry)).stream())
                .map(range -> new DuplicateRange(range, copy.getKeyGeneration(range.first())));
    }

    private static List<SessionIdRange> subtractRegisteredKeys(SessionIdRange range, KeyRegistry registry) {
        IntSummaryStatistics sessionIds = registry.listSessionsAfter(range.first() - 1).stream()
                .mapToInt(Integer::intValue)
                .filter(range::containsSession)
                .summaryStatistics();
        return sessionIds.getCount() == 0
                ? List.of(range)
                : subtractRanges(range, List.of(new SessionIdRange(sessionIds.getMin(), sessionIds.getMax() + 1)));
    }

    /** Returns the parts of range that are in no element of excludedRanges. None is empty. */
    private static List<SessionIdRange> subtractRanges(SessionIdRange range, List<SessionIdRange> excludedRanges) {
        Stream<SessionIdRange> parts = Stream.of(range).filter(DivergedKeys::hasSessions);
        for (SessionIdRange excluded : excludedRanges) {
            parts = parts.flatMap(part -> Stream.of(
                            new SessionIdRange(part.first(), Math.min(part.limit(), excluded.first())),
                            new SessionIdRange(Math.max(part.first(), excluded.limit()), part.limit())))
                    .filter(DivergedKeys::hasSessions);
        }
        return parts.toList();
    }

    private static boolean hasSessions(SessionIdRange range) {
        return range.first() < range.limit();
    }
}
