package io.beacon.cli;

import io.beacon.client.Allowance;
import io.beacon.client.Transfer;
import io.beacon.client.TransferResult;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.DecimalUnit;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminMessages.Acknowledgement;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "funds", description = "Grant, recall and show the allowances of a pair with funds_check.")
final class FundsCommand {
    /** The amounts that a transfer has moved. */
    record TransferSummary(
            String symbol, int accountId, long transferNumber, String base, String quote, boolean repeated) {}

    record AccountSummary(
            int accountId,
            String freeBase,
            String reservedBase,
            String freeQuote,
            String reservedQuote,
            long lastTransferNumber) {}

    /** unreconciledGeneration is 0 for a reconciled pair. It is text because it exceeds 53 bits. */
    record FundsSummary(
            String symbol, long nextTransferNumber, String unreconciledGeneration, List<AccountSummary> accounts) {}

    static final class TransferOptions {
        @Option(names = "--account", required = true, paramLabel = "N", description = "The account. 0 holds the fees.")
        int accountId;

        @Option(
                names = "--transfer-number",
                required = true,
                paramLabel = "K",
                description =
                        "Counts the pair's grants and recalls by this command from 1. A repeat has no second effect.")
        long number;

        @Option(
                names = "--base",
                paramLabel = "AMOUNT",
                description = "A decimal amount of the base asset. Default: 0.")
        String base = "0";

        @Option(
                names = "--quote",
                paramLabel = "AMOUNT",
                description = "A decimal amount of the quote asset. Default: 0.")
        String quote = "0";
    }

    private static final String PAIR_HELP = "The pair's symbol or identifier.";

    @Command(name = "grant", description = "Add to an account's allowance.")
    int grantFunds(
            @Mixin AdminOptions options,
            @Parameters(paramLabel = "PAIR", description = PAIR_HELP) String pair,
            @Mixin TransferOptions transfer) {
        return runTransfer(options, pair, transfer, true);
    }

    @Command(name = "recall", description = "Take from the free part of an allowance, and print how much that was.")
    int recallFunds(
            @Mixin AdminOptions options,
            @Parameters(paramLabel = "PAIR", description = PAIR_HELP) String pair,
            @Mixin TransferOptions transfer) {
        return runTransfer(options, pair, transfer, false);
    }

    @Command(
            name = "show",
            description = "Print the free and reserved funds of each account, and the fees as account 0.")
    int showFunds(
            @Mixin AdminOptions options,
            @Parameters(paramLabel = "PAIR", description = PAIR_HELP) String pair,
            @Option(names = "--account", paramLabel = "N", description = "Default: every account.") @Nullable
                    Integer accountId) {
        return runRequest(options, pair, operator -> readSummary(operator, accountId), FundsCommand::formatSummary);
    }

    @Command(
            name = "reconcile",
            description = "Allow transfers again after a restore or an accepted loss. Halt the pair first.")
    int reconcileFunds(
            @Mixin AdminOptions options,
            @Parameters(paramLabel = "PAIR", description = PAIR_HELP) String pair,
            @Option(
                            names = "--history-generation",
                            required = true,
                            paramLabel = "N",
                            description = "The value that `funds show` printed when you compared the funds.")
                    long generation) {
        return runRequest(
                options,
                pair,
                operator -> {
                    operator.reconcileFunds(generation);
                    return new Acknowledgement(
                            operator.getSymbol() + " is reconciled; correct its allowances, and then resume it");
                },
                Acknowledgement::message);
    }

    private static int runTransfer(AdminOptions options, String pair, TransferOptions request, boolean grant) {
        return runRequest(
                options,
                pair,
                operator -> {
                    Transfer transfer = new Transfer(
                            request.number,
                            request.accountId,
                            parseAmount("--base", request.base, operator.baseUnit),
                            parseAmount("--quote", request.quote, operator.quoteUnit));
                    TransferResult result = operator.transferFunds(transfer, grant);
                    return new TransferSummary(
                            operator.getSymbol(),
                            request.accountId,
                            request.number,
                            operator.baseUnit.formatCount(result.baseAmount()),
                            operator.quoteUnit.formatCount(result.quoteAmount()),
                            result.repeated());
                },
                summary -> "transfer " + summary.transferNumber() + (summary.repeated() ? " had already" : "")
                        + (grant ? " granted " : " returned ") + summary.base() + " base and " + summary.quote()
                        + " quote " + (grant ? "to" : "from") + " account " + summary.accountId() + " on "
                        + summary.symbol());
    }

    private static <T> int runRequest(
            AdminOptions options, String pair, Function<FundsOperator, T> request, Function<T, String> formatText) {
        return options.runRequest(
                admin -> {
                    Catalog catalog = admin.getCatalog();
                    try (FundsOperator operator = new FundsOperator(
                            options.cluster.readFile(), catalog, PairCommand.getPair(catalog, pair))) {
                        return request.apply(operator);
                    }
                },
                formatText);
    }

    private static long parseAmount(String option, String text, DecimalUnit unit) {
        try {
            return unit.parseCount(text.strip());
        } catch (DecimalUnit.InvalidDecimalException e) {
            throw new AdminException(AdminException.Kind.INVALID_REQUEST, option + " " + e.getMessage() + ": " + text);
        }
    }

    private static FundsSummary readSummary(FundsOperator operator, @Nullable Integer accountId) {
        Allowance queriedIssuer = operator.queryFunds(FundsOperator.ISSUER_ACCOUNT_ID);
        List<Allowance> allowances =
                accountId == null ? operator.listAllowances() : List.of(operator.queryFunds(accountId));
        Allowance issuer = allowances.stream()
                .filter(allowance -> allowance.accountId() == FundsOperator.ISSUER_ACCOUNT_ID)
                .findAny()
                .orElse(queriedIssuer);
        return new FundsSummary(
                operator.getSymbol(),
                issuer.lastTransferNumber() + 1,
                Long.toString(issuer.unreconciledGeneration()),
                allowances.stream()
                        .sorted(Comparator.comparingInt(Allowance::accountId))
                        .map(allowance -> new AccountSummary(
                                allowance.accountId(),
                                operator.baseUnit.formatCount(allowance.freeBase()),
                                operator.baseUnit.formatCount(allowance.reservedBase()),
                                operator.quoteUnit.formatCount(allowance.freeQuote()),
                                operator.quoteUnit.formatCount(allowance.reservedQuote()),
                                allowance.lastTransferNumber()))
                        .toList());
    }

    private static String formatSummary(FundsSummary summary) {
        String table = AdminText.formatTable(
                "ACCOUNT FREE_BASE RESERVED_BASE FREE_QUOTE RESERVED_QUOTE LAST_ISSUED_TRANSFER",
                summary.accounts(),
                account -> List.of(
                        account.accountId(),
                        account.freeBase(),
                        account.reservedBase(),
                        account.freeQuote(),
                        account.reservedQuote(),
                        account.lastTransferNumber()));
        return table + "\nThe next --transfer-number is " + summary.nextTransferNumber() + "."
                + (summary.unreconciledGeneration().equals("0")
                        ? ""
                        : "\nThe pair may have lost entries, and neither trades nor transfers until: beacon funds reconcile "
                                + summary.symbol() + " --history-generation " + summary.unreconciledGeneration());
    }
}
