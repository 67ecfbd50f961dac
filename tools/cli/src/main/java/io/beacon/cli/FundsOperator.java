package io.beacon.cli;

import io.beacon.client.Allowance;
import io.beacon.client.BeaconClient;
import io.beacon.client.ClientException;
import io.beacon.client.ClientOptions;
import io.beacon.client.CommandRefusedException;
import io.beacon.client.FundsRejectedException;
import io.beacon.client.Pair;
import io.beacon.client.Transfer;
import io.beacon.client.TransferResult;
import io.beacon.cluster.AccessLists;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.DecimalPair;
import io.beacon.cluster.DecimalUnit;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminException.Kind;
import io.beacon.coordinator.catalog.KeyRegistry;
import io.beacon.matching.FundsReader;
import io.beacon.matching.PairState;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.runtime.ClientTls;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** The session of {@code beacon funds} on one pair, with a transfer key that it derives from the secret. Failures are AdminExceptions. */
final class FundsOperator implements AutoCloseable {
    static final int ISSUER_ACCOUNT_ID = KeyRegistry.MAX_ID;

    /** A random session from this many lets commands run at the same time, and bounds the records that they add to a pair. */
    private static final int SESSION_COUNT = 1 << 16;

    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    final DecimalUnit baseUnit;
    final DecimalUnit quoteUnit;
    private final ClusterFile file;
    private final Catalog catalog;
    private final PairDefinition definition;
    private final BeaconClient client;
    private final Pair pair;

    FundsOperator(ClusterFile file, Catalog catalog, PairDefinition definition) {
        if (!definition.isTradingPair()) {
            throw new AdminException(Kind.NOT_FOUND, "not a trading pair: " + definition.symbol());
        }
        this.file = file;
        this.catalog = catalog;
        this.definition = definition;
        baseUnit = new DecimalUnit(definition.lotSize());
        quoteUnit = new DecimalPair(definition).createQuoteUnit();
        client = connectClient(file, catalog);
        pair = client.getPair(definition.symbol());
    }

    String getSymbol() {
        return pair.symbol();
    }

    TransferResult transferFunds(Transfer transfer, boolean grant) {
        return awaitResult(grant ? client.grantFunds(pair, transfer) : client.recallFunds(pair, transfer));
    }

    Allowance queryFunds(int accountId) {
        return awaitResult(client.queryFunds(pair, accountId));
    }

    void reconcileFunds(long historyGeneration) {
        awaitResult(client.reconcileFunds(pair, historyGeneration));
    }

    /** Replays the journal to its end, because queries for one account after another would describe different moments. */
    List<Allowance> listAllowances() {
        List<Allowance> allowances = new ArrayList<>();
        try (JournalScanner scanner = new JournalScanner(file, catalog, (int) TIMEOUT.toSeconds())) {
            scanner.scanPair(definition, new JournalScanner.Query() {
                @Override
                public boolean canStartFrom(PairState checkpoint) {
                    return true;
                }

                @Override
                public boolean visitOutcome(OutcomeDecoder outcome) {
                    return true;
                }

                @Override
                public void visitFinalState(PairState state) {
                    long unreconciledGeneration = FundsReader.getUnreconciledGeneration(state);
                    for (FundsReader.AccountFunds funds : FundsReader.listAccounts(state)) {
                        allowances.add(new Allowance(
                                funds.accountId(),
                                funds.freeBase(),
                                funds.reservedBase(),
                                funds.freeQuote(),
                                funds.reservedQuote(),
                                funds.lastTransferNumber(),
                                unreconciledGeneration));
                    }
                }
            });
        } catch (CompletionException e) {
            throw new AdminException(Kind.UNAVAILABLE, "cannot replay the pair: " + e.getCause());
        }
        return allowances;
    }

    @Override
    public void close() {
        client.close();
    }

    private static BeaconClient connectClient(ClusterFile file, Catalog catalog) {
        if (catalog.keys().loginsSuspended()) {
            throw new AdminException(Kind.CONFLICT, AccessLists.SUSPENSION_REASON);
        }
        int sessionId = KeyRegistry.FIRST_SESSION_ID - 1 - new SecureRandom().nextInt(SESSION_COUNT);
        String key = ApiKeys.createForTool(file.readSecret(), catalog)
                .createKey(ApiKeys.Identity.createIssuer(sessionId, ISSUER_ACCOUNT_ID));
        ClientTls tls = file.createClientSecurity(catalog).clientTls();
        ClientOptions options = ClientOptions.createDefault();
        try {
            return BeaconClient.connect(
                    catalog.getMembers(Role.GATEWAY).stream()
                            .map(Member::getClientAddress)
                            .toList(),
                    key,
                    tls == null ? options.withPlaintextOnTrustedNetwork() : options.withTls(tls),
                    report -> {});
        } catch (ClientException e) {
            throw new AdminException(Kind.UNAVAILABLE, "nothing was sent: " + e.getMessage());
        }
    }

    private <T> T awaitResult(CompletableFuture<T> result) {
        try {
            return result.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof FundsRejectedException rejection) {
                throw describeRejection(rejection.getReason());
            }
            if (e.getCause() instanceof CommandRefusedException refusal) {
                throw new AdminException(
                        refusal.isRetryable() ? Kind.UNAVAILABLE : Kind.CONFLICT, String.valueOf(refusal.getMessage()));
            }
            throw new AdminException(
                    Kind.TIMEOUT,
                    "the result is unknown, so repeat the command with the same arguments: " + e.getCause());
        }
    }

    private AdminException describeRejection(OutcomeReason reason) {
        String explanation =
                switch (reason) {
                    case FUNDS_CHECK_OFF -> "the pair does not have funds_check";
                    case FUNDS_NOT_RECONCILED -> "the pair may have lost entries; see `beacon funds show`";
                    case INVALID_ACCOUNT -> "--account must be positive, or 0 to recall or show the fees";
                    case INVALID_AMOUNT -> "--base or --quote must be positive";
                    case INVALID_TRANSFER_NUMBER ->
                        "the next --transfer-number is "
                                + (queryFunds(ISSUER_ACCOUNT_ID).lastTransferNumber() + 1);
                    case TRANSFER_EXPIRED -> "this --transfer-number was used, and its result is no longer stored";
                    case TRANSFER_MISMATCH -> "this --transfer-number was used with other contents";
                    case FUNDS_OVERFLOW ->
                        "the pair holds at most " + baseUnit.formatCount(Long.MAX_VALUE) + " base and "
                                + quoteUnit.formatCount(Long.MAX_VALUE) + " quote";
                    case HISTORY_MISMATCH -> "the pair has another --history-generation; see `beacon funds show`";
                    case PAIR_OPEN -> "run `beacon pair halt` first, so that nobody trades before the corrections";
                    default -> "the pair rejected the command";
                };
        boolean invalid = reason == OutcomeReason.INVALID_ACCOUNT || reason == OutcomeReason.INVALID_AMOUNT;
        return new AdminException(
                invalid ? Kind.INVALID_REQUEST : Kind.CONFLICT,
                explanation + ": symbol=" + pair.symbol() + ", reason="
                        + reason.name().toLowerCase(Locale.ROOT));
    }
}
