package io.beacon.coordinator.api;

import io.beacon.cluster.Json;
import io.beacon.cluster.PairSettings;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminException.Kind;
import io.beacon.coordinator.admin.AdminMessages.AddMembersRequest;
import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import io.beacon.coordinator.admin.AdminMessages.AddPartitionRequest;
import io.beacon.coordinator.admin.AdminMessages.ApplyFileRequest;
import io.beacon.coordinator.admin.AdminMessages.ConfirmAccessRequest;
import io.beacon.coordinator.admin.AdminMessages.CreateKeyRequest;
import io.beacon.coordinator.admin.AdminMessages.MigrateRequest;
import io.beacon.coordinator.admin.AdminMessages.PolicyRequest;
import io.beacon.coordinator.admin.AdminMessages.RemoveMemberRequest;
import io.beacon.coordinator.admin.AdminMessages.ReplaceMemberRequest;
import io.beacon.coordinator.admin.AdminMessages.TradingStatusRequest;
import io.beacon.coordinator.admin.AdminMessages.ZoneRequest;
import io.beacon.coordinator.admin.MigrationRecord;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Maps the admin API's methods and paths to {@link AdminService}. docs/operations.md lists them. */
final class AdminRoutes {
    private static final Pattern IDENTIFIER = Pattern.compile("/(\\d{1,18})(?=/|$)");

    private static final Pattern MONITORING_PATH = Pattern.compile("/v1/(overview(/\\d+)?|(pairs/\\d+/)?traffic)");

    private AdminRoutes() {}

    /** Returns whether read access suffices for a GET request, instead of the admin token. */
    static boolean isMonitoringPath(String path) {
        return MONITORING_PATH.matcher(path).matches();
    }

    /** Runs on the environment's thread. Throws {@link AdminException} if the request is refused. */
    static CompletableFuture<?> routeRequest(AdminService admin, String method, String path, String body) {
        Matcher identifier = IDENTIFIER.matcher(path);
        long id = identifier.find() ? Long.parseLong(identifier.group(1)) : -1;
        // No pair, partition, session or account has the highest int as its identifier.
        int shortId = (int) Math.min(id, Integer.MAX_VALUE);
        Object result =
                switch (method + " " + identifier.replaceFirst("/{id}")) {
                    case "GET /v1/leader" -> admin.getLeadership();
                    case "GET /v1/status" -> admin.getStatus();
                    case "GET /v1/catalog" -> admin.getCatalog();
                    case "GET /v1/catalog/copy" -> admin.getCatalogCopy();
                    case "GET /v1/overview" -> admin.getOverview();
                    case "GET /v1/overview/{id}" -> admin.getOverviewPage(id);
                    case "GET /v1/traffic" -> admin.getVenueTraffic();
                    case "GET /v1/pairs/{id}/traffic" -> admin.getPairTraffic(shortId);
                    case "GET /v1/migrations" -> new MigrationRecord.History(admin.getMigrations());
                    case "GET /v1/migrations/{id}" -> admin.getMigration(id);
                    case "PUT /v1/policy" ->
                        admin.setPolicyEnabled(
                                requireKey(parseBody(body, PolicyRequest.class).enabled(), "enabled"));
                    case "POST /v1/cluster-file/apply" ->
                        admin.applyClusterFile(requireKey(
                                parseBody(body, ApplyFileRequest.class).fileDigest(), "file_digest"));
                    case "GET /v1/upgrade" -> admin.getUpgradeStatus();
                    case "POST /v1/upgrade/finalize" -> admin.finalizeUpgrade();
                    case "POST /v1/journal/accept-loss" -> admin.acceptJournalLoss();
                    case "POST /v1/pairs" -> admin.addPair(parseBody(body, AddPairRequest.class));
                    case "POST /v1/pairs/{id}/migrate" ->
                        admin.requestMigration(shortId, parseBody(body, MigrateRequest.class));
                    case "POST /v1/pairs/{id}/settings" ->
                        admin.changePairSettings(shortId, parseBody(body, PairSettings.class));
                    case "POST /v1/pairs/{id}/abort" -> admin.abortMigration(shortId);
                    case "PUT /v1/pairs/{id}/trading-status" -> {
                        TradingStatusRequest change = parseBody(body, TradingStatusRequest.class);
                        yield admin.setTradingStatus(
                                shortId,
                                requireKey(change.tradingStatus(), "trading_status"),
                                change.auctionEndEpochNanos());
                    }
                    case "POST /v1/members" -> admin.addMembers(parseBody(body, AddMembersRequest.class));
                    case "POST /v1/members/remove" ->
                        admin.removeMember(requireKey(
                                parseBody(body, RemoveMemberRequest.class).name(), "name"));
                    case "POST /v1/members/drain", "POST /v1/members/undrain" ->
                        admin.setMemberDraining(
                                requireKey(
                                        parseBody(body, RemoveMemberRequest.class)
                                                .name(),
                                        "name"),
                                path.endsWith("/drain"));
                    case "POST /v1/members/replace" -> {
                        ReplaceMemberRequest request = parseBody(body, ReplaceMemberRequest.class);
                        yield admin.replaceMember(
                                requireKey(request.name(), "name"),
                                requireKey(request.address(), "address"),
                                request.zone());
                    }
                    case "POST /v1/partitions" -> admin.addPartition(parseBody(body, AddPartitionRequest.class));
                    case "POST /v1/partitions/{id}/drain" -> admin.setDraining(shortId, true);
                    case "POST /v1/partitions/{id}/undrain" -> admin.setDraining(shortId, false);
                    case "POST /v1/zones/drain" -> admin.setZoneDraining(parseBody(body, ZoneRequest.class), true);
                    case "POST /v1/zones/undrain" -> admin.setZoneDraining(parseBody(body, ZoneRequest.class), false);
                    case "GET /v1/keys" -> admin.listKeysAfter(0);
                    case "GET /v1/keys/{id}/after" -> admin.listKeysAfter(shortId);
                    case "POST /v1/keys" -> admin.createKey(parseBody(body, CreateKeyRequest.class));
                    case "POST /v1/keys/revoke-unregistered" -> admin.revokeUnregisteredKeys();
                    case "GET /v1/access" -> admin.getAccessSummary();
                    case "POST /v1/access/confirm" -> admin.confirmAccess(parseBody(body, ConfirmAccessRequest.class));
                    case "GET /v1/secret" -> admin.getSecretStatus();
                    case "POST /v1/keys/{id}/revoke" -> admin.revokeKey(shortId);
                    case "POST /v1/keys/{id}/revoke-after" -> admin.revokeKeysAfter(shortId);
                    case "POST /v1/accounts/{id}/disable" -> admin.setAccountDisabled(shortId, true);
                    case "POST /v1/accounts/{id}/enable" -> admin.setAccountDisabled(shortId, false);
                    default -> throw new AdminException(Kind.NOT_FOUND, "unknown route: " + method + " " + path);
                };
        return result instanceof CompletableFuture<?> pending ? pending : CompletableFuture.completedFuture(result);
    }

    private static <T> T parseBody(String body, Class<T> type) {
        try {
            return Json.parseStrictJson(body.isBlank() ? "{}" : body, type);
        } catch (IllegalArgumentException e) {
            throw new AdminException(Kind.INVALID_REQUEST, String.valueOf(e.getMessage()));
        }
    }

    private static <T> T requireKey(@Nullable T value, String key) {
        if (value == null) {
            throw new AdminException(Kind.INVALID_REQUEST, "the request body lacks the key " + key);
        }
        return value;
    }
}
