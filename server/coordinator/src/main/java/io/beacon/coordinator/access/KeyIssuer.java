package io.beacon.coordinator.access;

import io.beacon.cluster.AccessLists;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.KeyState;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminException.Kind;
import io.beacon.coordinator.admin.AdminMessages.CreateKeyRequest;
import io.beacon.coordinator.admin.AdminMessages.CreatedKey;
import io.beacon.coordinator.admin.AdminMessages.KeyPage;
import io.beacon.coordinator.admin.AdminMessages.KeySummary;
import io.beacon.coordinator.catalog.CatalogAdditions;
import io.beacon.coordinator.catalog.CatalogKeeper;
import io.beacon.coordinator.catalog.CatalogLog;
import io.beacon.coordinator.catalog.KeyRegistry;
import io.beacon.coordinator.catalog.KeyRegistry.IssuedKey;
import io.beacon.coordinator.loss.JournalLosses;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.runtime.RunClock;
import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates API keys and registers them. A new key is one append, and no message to any other node. */
public final class KeyIssuer {
    private static final Logger LOG = LoggerFactory.getLogger(KeyIssuer.class);
    private static final long LIMIT_UPDATE_INTERVAL_MILLIS = 1_000;
    private static final int PAGE_KEY_COUNT = 10_000;

    private final RunClock clock;
    private final RandomGenerator nonceSource;
    private final CatalogLog log;
    private final CatalogKeeper catalogs;

    private final JournalLosses losses;
    private final ApiKeys apiKeys;
    private long limitUpdateNanos = RunClock.NEVER;

    public KeyIssuer(CoordinatorContext context, CatalogLog log, CatalogKeeper catalogs, ApiKeys apiKeys) {

        losses = context.losses;
        clock = context.clock;
        nonceSource = context.keyNonceSource;
        this.log = log;
        this.catalogs = catalogs;
        this.apiKeys = apiKeys;
    }

    /** Returns a key with the next session identifier, and changes nothing. Throws AdminException at a limit. */
    public CreatedKey createKey(CreateKeyRequest request) {
        if (request.privileged() && request.readOnly()) {
            throw new AdminException(Kind.INVALID_REQUEST, "a key cannot be both privileged and read-only");
        }
        if (request.transfer() && (request.privileged() || request.readOnly())) {
            throw new AdminException(Kind.INVALID_REQUEST, "a transfer key cannot be privileged or read-only");
        }
        if (losses.hasEvidence(CatalogLog.JOURNAL_GROUP)) {
            throw new AdminException(
                    Kind.CONFLICT, "journal group 0, which registers the keys, has lost committed entries");
        }
        if (catalogs.isRestorePending()) {
            throw new AdminException(Kind.UNAVAILABLE, "the leader is revoking the keys of lost entries");
        }
        catalogs.requireUniqueIdentifiers();
        int usedLimit = Math.max(
                log.getKeys().getSessionIdLimit(), log.getCatalog().keys().sessionIdLimit());
        int sessionId = Math.max(usedLimit, KeyRegistry.computeClockSessionId(clock.getEpochNanos()));
        if (sessionId > KeyRegistry.MAX_ID) {
            throw new AdminException(
                    Kind.CONFLICT, "no session identifier is left: maxSessionId=" + KeyRegistry.MAX_ID);
        }
        CatalogAdditions.requireCapacity("keys", log.getKeys().getKeyCount(), KeyRegistry.MAX_KEY_COUNT);
        ApiKeys.Identity identity = new ApiKeys.Identity(
                sessionId, request.accountId(), request.privileged(), request.readOnly(), request.transfer());
        KeyState keys = log.getCatalog().keys();
        long keyGeneration = keys.getKeyGeneration(sessionId);
        return new CreatedKey(
                apiKeys.issueKey(identity, keyGeneration, keys.getRestoreId(keyGeneration), nonceSource),
                sessionId,
                request.accountId(),
                request.privileged(),
                request.readOnly(),
                request.transfer());
    }

    public void registerKey(CreatedKey key, Runnable onCommitted) {
        ApiKeys.Identity identity = new ApiKeys.Identity(
                key.sessionId(), key.accountId(), key.privileged(), key.readOnly(), key.transfer());
        log.appendKey(IssuedKey.describeKey(identity, key.key(), clock.getEpochNanos() / 1_000_000), onCommitted);
        updateSessionIdLimit();
    }

    /** Returns whether sessionId is registered, or lies in a range whose keys the registry does not list. */
    public boolean mayHaveKey(int sessionId) {
        KeyState keys = log.getCatalog().keys();
        return log.getKeys().containsSession(sessionId)
                || Stream.concat(
                                keys.unregisteredRanges().stream(),
                                keys.lostRanges().stream().map(KeyState.LostRange::sessionIds))
                        .anyMatch(range -> range.containsSession(sessionId));
    }

    /** Returns the latest catalog with the revocation. The limit applies only to a key that a range can revoke instead. */
    public Catalog revokeKey(int sessionId) {
        Catalog catalog = log.getCatalog();
        if (!hasRevocationCapacity(sessionId) && !catalog.revokedSessionIds().contains(sessionId)) {
            throw new AdminException(
                    Kind.CONFLICT,
                    "the catalog lists no further unregistered key; run `beacon key revoke-unregistered`: revokedKeyCount="
                            + catalog.revokedSessionIds().size());
        }
        return catalog.addRevokedSessions(List.of(sessionId));
    }

    /** Stores the revocations that only a pair's log has, so that no key counts as valid while that pair rejects it. */
    public void importPairRevocations(Collection<PartitionView> partitions) {
        for (PartitionView partition : partitions) {
            if (partition.unlistedRevocations.isEmpty()) {
                continue;
            }
            AccessLists lists = AccessLists.copyFromCatalog(log.getCatalog());
            List<Integer> sessionIds = partition.unlistedRevocations.stream()
                    .filter(sessionId ->
                            !lists.isRevoked(sessionId) && mayHaveKey(sessionId) && hasRevocationCapacity(sessionId))
                    .toList();
            partition.unlistedRevocations.clear();
            if (!sessionIds.isEmpty()) {
                LOG.warn(
                        "revoking keys that a pair has revoked in a discarded history of the catalog: sessionIds={}",
                        sessionIds);
                catalogs.storeCatalog(log.getCatalog().addRevokedSessions(sessionIds), () -> {});
            }
        }
    }

    private boolean hasRevocationCapacity(int sessionId) {
        return log.getKeys().containsSession(sessionId)
                || log.getCatalog().revokedSessionIds().size() < KeyRegistry.MAX_KEY_COUNT;
    }

    public KeyPage listKeysAfter(int sessionId) {
        IntPredicate revoked = AccessLists.copyFromCatalog(log.getCatalog())::isRevoked;
        List<KeySummary> keys = log.getKeys()
                .streamKeysAfter(sessionId)
                .limit(PAGE_KEY_COUNT)
                .map(key -> new KeySummary(
                        key.sessionId(),
                        key.accountId(),
                        key.privileged(),
                        key.readOnly(),
                        key.transfer(),
                        revoked.test(key.sessionId())))
                .toList();
        boolean hasMore = !keys.isEmpty()
                && keys.get(keys.size() - 1).sessionId() + 1 < log.getKeys().getSessionIdLimit();
        return new KeyPage(keys, hasMore, log.getCatalog().keys().unregisteredRanges());
    }

    public List<Integer> listSessionsAfter(int sessionId) {
        return log.getKeys().listSessionsAfter(sessionId);
    }

    /** The nodes' copies of the limit keep keys revocable, and identifiers unique, after a restore of the journal. */
    public void updateSessionIdLimit() {
        Catalog catalog = log.getCatalog();
        int limit = log.getKeys().getSessionIdLimit();
        if (log.getKeys().getKeyCount() > 0
                && limit > catalog.keys().sessionIdLimit()
                && clock.hasElapsed(limitUpdateNanos, LIMIT_UPDATE_INTERVAL_MILLIS)) {
            limitUpdateNanos = clock.getNanos();
            catalogs.storeCatalog(catalog.withKeys(catalog.keys().withSessionIdLimit(limit)), () -> {});
        }
    }
}
