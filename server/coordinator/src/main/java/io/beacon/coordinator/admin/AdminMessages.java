package io.beacon.coordinator.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairSettings;
import io.beacon.cluster.Role;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.runtime.Address;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The small request and response bodies of the admin API. A request's component is null if its key is absent. */
public final class AdminMessages {
    /** Without targetPartitionId the coordinator chooses, and prefers an empty spare. */
    public record MigrateRequest(
            @Nullable Integer targetPartitionId, @Nullable Integer sourcePartitionId) {}

    public record TradingStatusRequest(
            @Nullable TradingStatus tradingStatus,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long auctionEndEpochNanos) {}

    public record PolicyRequest(@Nullable Boolean enabled) {}

    /** fileDigest identifies the members, pairs and zones of the operator's cluster file. */
    public record ApplyFileRequest(@Nullable Long fileDigest) {}

    /** Only symbol is required. The coordinator chooses the least used journal group and home partition. */
    public record AddPairRequest(
            @Nullable String symbol,
            @Nullable Integer journalGroup,
            @Nullable Integer homePartitionId,
            @Nullable BigDecimal tickSize,
            @Nullable BigDecimal lotSize,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            TradingStatus tradingStatus,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            PairSettings settings) {
        /** Requests an open pair with the default settings. */
        public AddPairRequest(
                @Nullable String symbol,
                @Nullable Integer journalGroup,
                @Nullable Integer homePartitionId,
                @Nullable BigDecimal tickSize,
                @Nullable BigDecimal lotSize) {
            this(symbol, journalGroup, homePartitionId, tickSize, lotSize, null, null);
        }
    }

    public record AddPartitionRequest(@Nullable String host, int port, boolean spare) {}

    /** Each address is the first of a member's ports. zones has one name for all addresses, or one for each. */
    public record AddMembersRequest(
            @Nullable Role role,
            @Nullable List<Address> addresses,
            boolean spare,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
            List<String> zones) {
        public AddMembersRequest(Role role, List<Address> addresses, boolean spare) {
            this(role, addresses, spare, null);
        }
    }

    /** force drains a zone whose work the others could not do. */
    public record ZoneRequest(@Nullable String zone, boolean force) {}

    public record RemoveMemberRequest(@Nullable String name) {}

    public record ReplaceMemberRequest(
            @Nullable String name,
            @Nullable Address address,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String zone) {}

    public record MemberList(List<Member> members) {}

    public record KeySummary(
            int sessionId, int accountId, boolean privileged, boolean readOnly, boolean transfer, boolean revoked) {}

    /**
     * Consecutive keys, in the order of their creation.
     *
     * @param hasMore whether keys follow the last of this page
     * @param unregisteredRanges may contain valid keys that no page lists, such as those of release 0.1.0
     */
    public record KeyPage(List<KeySummary> keys, boolean hasMore, List<KeyState.SessionIdRange> unregisteredRanges) {}

    /**
     * What {@code beacon access confirm} confirms. The counts are those of the registered keys.
     *
     * @param outdatedMembers have not reported these lists, so their copies of the catalog may have further revocations
     */
    public record AccessSummary(
            boolean loginsSuspended,
            int validKeyCount,
            int revokedKeyCount,
            List<KeyState.SessionIdRange> unregisteredRanges,
            List<Integer> disabledAccountIds,
            List<String> outdatedMembers,
            List<String> fundedSymbols) {}

    /** unfundedPairCount is the number of listed pairs that the operator expects to have no funds check, or null if it is not stated. */
    public record ConfirmAccessRequest(@Nullable Integer unfundedPairCount) {}

    public record CreateKeyRequest(
            int accountId,
            boolean privileged,
            boolean readOnly,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean transfer) {
        public CreateKeyRequest(int accountId, boolean privileged, boolean readOnly) {
            this(accountId, privileged, readOnly, false);
        }
    }

    public record CreatedKey(
            String key, int sessionId, int accountId, boolean privileged, boolean readOnly, boolean transfer) {
        /** Omits the key, which must not reach a log. */
        @Override
        public String toString() {
            return "CreatedKey[sessionId=" + sessionId + ", accountId=" + accountId + ", privileged=" + privileged
                    + ", readOnly=" + readOnly + ", transfer=" + transfer + "]";
        }
    }

    /** fingerprint identifies the secret that the catalog is prepared for; outdatedMembers lack that catalog. */
    public record SecretStatus(String fingerprint, List<String> outdatedMembers) {}

    public record Acknowledgement(String message) {}

    public record Leadership(String coordinator, boolean leader) {}

    public record ErrorResponse(AdminException.Kind error, String message) {}

    private AdminMessages() {}
}
