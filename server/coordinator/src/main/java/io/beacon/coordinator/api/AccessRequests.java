package io.beacon.coordinator.api;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.KeyState;
import io.beacon.coordinator.Leader;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminException.Kind;
import io.beacon.coordinator.admin.AdminMessages.Acknowledgement;
import io.beacon.coordinator.admin.AdminMessages.CreateKeyRequest;
import io.beacon.coordinator.admin.AdminMessages.CreatedKey;
import io.beacon.coordinator.catalog.CatalogAdditions;
import io.beacon.coordinator.catalog.KeyRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's side of the requests of {@link AdminService} that create or revoke keys, or disable accounts. */
final class AccessRequests {
    private static final Logger LOG = LoggerFactory.getLogger(AccessRequests.class);

    private final Leader leader;

    AccessRequests(Leader leader) {
        this.leader = leader;
    }

    CompletableFuture<CreatedKey> createKey(CreateKeyRequest request) {
        requireIdentifier("accountId", request.accountId());
        CreatedKey key = leader.keys.createKey(request);
        CompletableFuture<CreatedKey> result = leader.requests.addRequest(AdminService.STORE);
        LOG.info("creating a key: {}", key);
        leader.keys.registerKey(key, () -> result.complete(key));
        return result;
    }

    CompletableFuture<Acknowledgement> revokeKey(int sessionId) {
        requireKey(leader, sessionId);
        Catalog changed = leader.keys.revokeKey(sessionId);
        return leader.accessChanges.revokeKeys(changed, "the key of session " + sessionId + " is revoked");
    }

    /** Revokes each key above sessionId, whether or not the registry lists it. */
    CompletableFuture<Acknowledgement> revokeKeysAfter(int sessionId) {
        if (sessionId != 0) {
            requireKey(leader, sessionId);
        }
        List<Integer> sessionIds = leader.keys.listSessionsAfter(sessionId);
        Catalog changed = CatalogAdditions.revokeConsecutiveKeys(leader.catalogs.getLatest(), sessionIds);
        KeyState keys = changed.keys().revokeUnregisteredKeysAfter(sessionId);
        return leader.accessChanges.revokeKeys(
                changed.withKeys(keys),
                "the keys after session " + sessionId + " are revoked: keyCount=" + sessionIds.size()
                        + (keys.revokedRanges().equals(changed.keys().revokedRanges())
                                ? ""
                                : ", and the unregistered ones"));
    }

    CompletableFuture<Acknowledgement> revokeUnregisteredKeys() {
        Catalog catalog = leader.catalogs.getLatest();
        return leader.accessChanges.revokeKeys(
                catalog.withKeys(catalog.keys().revokeUnregisteredKeysAfter(0)), "the unregistered keys are revoked");
    }

    CompletableFuture<Acknowledgement> setAccountDisabled(int accountId, boolean disabled) {
        requireIdentifier("accountId", accountId);
        return leader.accessChanges.setAccountDisabled(accountId, disabled);
    }

    private static void requireKey(Leader leader, int sessionId) {
        requireIdentifier("sessionId", sessionId);
        if (!leader.keys.mayHaveKey(sessionId)) {
            throw new AdminException(
                    Kind.NOT_FOUND,
                    "no key has sessionId=" + sessionId + "; it is the second field of the key, bk1.SESSION.ACCOUNT");
        }
    }

    private static void requireIdentifier(String name, int value) {
        if (value < 1 || value > KeyRegistry.MAX_ID) {
            throw new AdminException(
                    Kind.INVALID_REQUEST,
                    name + " must be from 1 to " + KeyRegistry.MAX_ID + ": " + name + "=" + value);
        }
    }
}
