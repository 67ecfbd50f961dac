package io.beacon.matching;

import static io.beacon.matching.AllowanceTable.BASE;
import static io.beacon.matching.AllowanceTable.QUOTE;

import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;

/** Reads the allowances of a state without changing it. Used between entries, on the state's thread. */
public final class FundsReader {
    /** An account's funds in lots and quote units, and the number of the last transfer that it has issued. */
    public record AccountFunds(
            int accountId,
            long freeBase,
            long reservedBase,
            long freeQuote,
            long reservedQuote,
            long lastTransferNumber) {}

    private FundsReader() {}

    /** Returns the history generation that the pair waits to be reconciled for, or 0. */
    public static long getUnreconciledGeneration(PairState state) {
        return state.isUnreconciled() ? state.getHistoryBounds().getGeneration() : 0;
    }

    /** Returns the list of accounts, which is empty while the funds check is off. */
    public static List<AccountFunds> listAccounts(PairState state) {
        state.requireOpen();
        try {
            List<AccountFunds> accounts = new ArrayList<>();
            FundsLedger funds = state.getBook().getFunds();
            if (funds == null) {
                return accounts;
            }
            AllowanceTable table = funds.allowances;
            for (int index = table.findPosition(1);
                    index != RecordPool.NO_RECORD;
                    index = table.findPosition(accounts.size() + 1L)) {
                accounts.add(new AccountFunds(
                        table.getAccountId(index),
                        table.getFreeAmount(index, BASE),
                        table.getReservedAmount(index, BASE),
                        table.getFreeAmount(index, QUOTE),
                        table.getReservedAmount(index, QUOTE),
                        table.getLastTransferNumber(index)));
            }
            return accounts;
        } finally {
            Reference.reachabilityFence(state);
        }
    }
}
