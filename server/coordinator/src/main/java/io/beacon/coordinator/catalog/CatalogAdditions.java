package io.beacon.coordinator.catalog;

import io.beacon.cluster.AccessLists;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.DisabledAccount;
import io.beacon.cluster.KeyState.SessionIdRange;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.PairSettings;
import io.beacon.cluster.Role;
import io.beacon.cluster.TradingRules;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminException.Kind;
import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import io.beacon.protocol.codec.TradingStatus;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Validates the requests that grow the catalog, fills in their defaults and enforces its limits. */
public final class CatalogAdditions {

    private static final int MAX_DISABLED_ACCOUNT_COUNT = 1_000_000;

    /** Every command is compared with each range, and this limits the registered keys to 1,000 ranges. */
    private static final int MIN_RANGE_KEY_COUNT = 1_000;

    private CatalogAdditions() {}

    public static Catalog addPair(Catalog catalog, PairDefinition pair) {
        requireCapacity("pairs", catalog.getTradingPairs().size(), Catalog.MAX_PAIR_COUNT);
        return FeedAssignment.assignFeeds(catalog.withPairs(appendElement(catalog.pairs(), pair)), catalog);
    }

    /** sessionIds ascend, and no key between the first and the last may stay valid. */
    public static Catalog revokeConsecutiveKeys(Catalog catalog, List<Integer> sessionIds) {
        AccessLists lists = AccessLists.copyFromCatalog(catalog)
                .withRevokedRanges(catalog.keys().revokedRanges());
        List<Integer> validIds = sessionIds.stream()
                .filter(sessionId -> !lists.isRevoked(sessionId))
                .collect(Collectors.toCollection(IntArrayList::new));
        if (validIds.size() < MIN_RANGE_KEY_COUNT) {
            return catalog.addRevokedSessions(validIds);
        }
        SessionIdRange range = new SessionIdRange(validIds.get(0), validIds.get(validIds.size() - 1) + 1);
        return catalog.withKeys(catalog.keys().addRevokedRanges(Stream.of(range)));
    }

    /** Records the version of catalog as that of the command, also for an account that is already disabled. */
    public static Catalog setAccountDisabled(Catalog catalog, int accountId, boolean disabled) {
        List<DisabledAccount> others = catalog.listDisabledAccounts().stream()
                .filter(account -> account.accountId() != accountId)
                .toList();
        if (!disabled) {
            return catalog.withAccountDisables(others);
        }
        requireCapacity("disabled accounts", others.size(), MAX_DISABLED_ACCOUNT_COUNT);
        return catalog.withAccountDisables(appendElement(others, new DisabledAccount(accountId, catalog.version())));
    }

    /** A pair's first owner journals the catalog's status before it admits a command. */
    public static Catalog setInitialStatus(Catalog catalog, int pairId, @Nullable TradingStatus status) {
        if (status == null || status == TradingStatus.OPEN) {
            return catalog;
        }
        Map<Integer, TradingStatus> statuses = new TreeMap<>(catalog.tradingStatusesByPairId());
        Map<Integer, Long> revisions = new TreeMap<>(catalog.statusRevisionsByPairId());
        statuses.put(pairId, status);
        revisions.put(pairId, catalog.version());
        return catalog.withTradingStatuses(statuses, revisions);
    }

    public static void requireCapacity(String description, int count, int maxCount) {
        if (count >= maxCount) {
            throw new AdminException(
                    Kind.CONFLICT, "the catalog has reached its limit of " + description + ": maxCount=" + maxCount);
        }
    }

    public static PairDefinition createPair(
            Catalog catalog, Set<Integer> drainingPartitionIds, IntPredicate hasJournalQuorum, AddPairRequest request) {
        String symbol = request.symbol() == null ? "" : request.symbol();
        try {
            PairDefinition.requireValidSymbol(symbol);
        } catch (IllegalArgumentException e) {
            throw createInvalidRequest(String.valueOf(e.getMessage()));
        }
        if (catalog.pairs().stream().anyMatch(pair -> pair.symbol().equalsIgnoreCase(symbol))) {
            throw new AdminException(Kind.CONFLICT, "the pair exists: symbol=" + symbol);
        }
        // A pair keeps its group, so the default is never one that may not have started. The leader itself needs group
        // 0.
        List<Integer> groups = IntStream.range(0, catalog.getJournalGroupCount())
                .filter(group -> request.journalGroup() != null || group == 0 || hasJournalQuorum.test(group))
                .boxed()
                .toList();
        List<Member> partitions = catalog.getMembers(Role.PARTITION);
        List<Integer> homes = partitions.stream()
                .filter(member -> !member.spare() && !drainingPartitionIds.contains(member.index()))
                .map(Member::index)
                .toList();
        int pairId = catalog.computeNextPairId();
        PairDefinition defaults = PairDefinition.createDefault(
                pairId,
                symbol,
                chooseValue("journalGroup", request.journalGroup(), groups, catalog, PairDefinition::journalGroup),
                chooseValue(
                        "homePartitionId", request.homePartitionId(), homes, catalog, PairDefinition::homePartitionId));
        if (request.tradingStatus() != null
                && request.tradingStatus() != TradingStatus.AUCTION
                && request.tradingStatus().value() > TradingStatus.HALTED.value()) {
            throw createInvalidRequest("a new pair must be open, in auction, cancel-only or halted: tradingStatus="
                    + request.tradingStatus());
        }
        PairDefinition pair = new PairDefinition(
                pairId,
                symbol,
                defaults.journalGroup(),
                defaults.homePartitionId(),
                requireIncrement("tickSize", request.tickSize() == null ? defaults.tickSize() : request.tickSize()),
                requireIncrement("lotSize", request.lotSize() == null ? defaults.lotSize() : request.lotSize()),
                defaults.maxPrice(),
                defaults.minQuantity(),
                defaults.maxQuantity(),
                defaults.maxAccountOrderCount(),
                defaults.maxRestingOrderCount());
        PairSettings settings = request.settings();
        if (settings != null) {
            pair = settings.applyTo(pair, TradingRules.CLUSTER_FILE_REVISION + 1);
            PairSettingsChanges.requireValidSettings(settings, pair);
        }
        return pair;
    }

    /** Returns the requested value if it is allowed, and without a request the allowed value with the fewest pairs. */
    private static int chooseValue(
            String name,
            @Nullable Integer requested,
            List<Integer> allowed,
            Catalog catalog,
            ToIntFunction<PairDefinition> getValue) {
        return allowed.stream()
                .filter(value -> requested == null || requested.equals(value))
                .min(Comparator.comparingLong(value -> catalog.pairs().stream()
                        .filter(pair -> getValue.applyAsInt(pair) == value)
                        .count()))
                .orElseThrow(() -> createInvalidRequest("invalid " + name + "=" + requested + ", allowed=" + allowed));
    }

    /** A PAIR_CONFIGURATION entry holds an increment as a 32-bit unscaled value and an 8-bit scale. */
    private static BigDecimal requireIncrement(String name, BigDecimal value) {
        BigDecimal stripped = value.stripTrailingZeros();
        try {
            PairDefinition.requireValidIncrement(name, stripped);
        } catch (IllegalArgumentException e) {
            throw createInvalidRequest(String.valueOf(e.getMessage()));
        }
        return stripped.setScale(Math.max(0, stripped.scale()));
    }

    private static <T> List<T> appendElement(List<T> elements, T element) {
        return elements.contains(element)
                ? elements
                : Stream.concat(elements.stream(), Stream.of(element)).toList();
    }

    private static AdminException createInvalidRequest(String message) {
        return new AdminException(Kind.INVALID_REQUEST, message);
    }
}
