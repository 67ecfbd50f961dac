package io.beacon.gateway;

import io.beacon.cluster.AccessLists;
import io.beacon.cluster.ApiKeys;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** API keys, with the revocations and disabled accounts of the newest catalog. */
final class AccessControl {
    private final ApiKeys apiKeys;

    private IntPredicate disabled = accountId -> false;
    private IntPredicate revoked = sessionId -> false;
    private boolean loginsSuspended;
    private List<Object> appliedContent = List.of();

    AccessControl(ApiKeys apiKeys) {
        this.apiKeys = apiKeys;
    }

    /** Returns false if only the version of the lists has changed, as with each new key. */
    boolean updateLists(AccessLists lists) {
        List<Object> content = List.of(
                lists.revokedSessionIds(), lists.revokedRanges(), lists.disabledAccountIds(), lists.loginsSuspended());
        if (content.equals(appliedContent)) {
            return false;
        }
        appliedContent = content;
        revoked = lists::isRevoked;
        disabled = lists::isDisabled;
        loginsSuspended = lists.loginsSuspended();
        return true;
    }

    ApiKeys.@Nullable Identity authenticateKey(String apiKey) {
        return apiKeys.authenticateKey(apiKey);
    }

    @Nullable
    String findRetryReason(String apiKey) {
        return apiKeys.findRetryReason(apiKey);
    }

    boolean areLoginsSuspended() {
        return loginsSuspended;
    }

    boolean isSessionRevoked(int sessionId) {
        return revoked.test(sessionId);
    }

    boolean isAccountDisabled(int accountId) {
        return disabled.test(accountId);
    }
}
