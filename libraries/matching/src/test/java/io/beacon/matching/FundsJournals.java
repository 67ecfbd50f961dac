package io.beacon.matching;

import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.FundsRulesEntryEncoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.reference.ReferenceMatcher;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Converts a part of a random journal's commands to the entries of docs/funds.md, valid and invalid. */
final class FundsJournals {
    private final SplittableRandom random;
    private final EntryGenerator.Profile profile;
    private final long maxBaseAmount;

    /** Follows the journal, so that most transfers get the next number of their issuer. */
    private final ReferenceMatcher reference = new ReferenceMatcher();

    private final Map<Integer, OutcomeDecoder> lastTransfersByIssuer = new HashMap<>();
    private long historyGeneration;
    private int restoreIndex = -1_000;

    private FundsJournals(SplittableRandom random, EntryGenerator.Profile profile) {
        this.random = random;
        this.profile = profile;
        maxBaseAmount = 16L << random.nextInt(6);
    }

    /** Changes journal in place. */
    static void addFundsEntries(DirectBuffer journal, SplittableRandom random, EntryGenerator.Profile profile) {
        new FundsJournals(random, profile).convertEntries(new UnsafeBuffer(journal));
    }

    private void convertEntries(UnsafeBuffer journal) {
        for (int index = 0; index < journal.capacity() / Records.ENTRY_LENGTH; index++) {
            int offset = index * Records.ENTRY_LENGTH;
            EntryDecoder fields = new EntryDecoder().wrap(journal, offset);
            EntryEncoder control = drawControlEntry(index);
            if (control != null) {
                journal.putBytes(offset, control.buffer(), 0, Records.ENTRY_LENGTH);
            } else if (fields.entryTypeRaw() == EntryType.NEW_ORDER.value()) {
                convertOrder(new EntryEncoder().wrap(journal, offset), fields, index);
            }
            for (byte[] bytes : reference.applyEntry(index + 1, journal, offset)) {
                OutcomeDecoder outcome = new OutcomeDecoder().wrap(new UnsafeBuffer(bytes), 0);
                if (Records.isFundsCommand(outcome.entryTypeRaw()) && outcome.orderId() == outcome.entrySequence()) {
                    lastTransfersByIssuer.put(outcome.accountId(), outcome);
                }
            }
        }
    }

    private @Nullable EntryEncoder drawControlEntry(int index) {
        if (index == restoreIndex + 20 || index == restoreIndex + 40) {
            return Entries.createStatus(index == restoreIndex + 20 ? TradingStatus.CANCEL_ONLY : TradingStatus.OPEN);
        }
        if (random.nextInt(1_500) == 0) {
            restoreIndex = index;
            historyGeneration += random.nextInt(2);
            return Entries.createEpochStartAfterRestore(historyGeneration);
        }
        if (index % 500 == 9) {
            return Entries.createUnlimitedConfiguration();
        }
        if (random.nextInt(150) > 0) {
            return null;
        }
        EntryEncoder rules = Entries.createFundsRules(
                random.nextInt(4) > 0,
                drawFeePpm(),
                drawFeePpm(),
                random.nextInt(4) > 0 ? 0 : random.nextLong(-1, 3 * profile.levelCount()));
        new FundsRulesEntryEncoder().wrap(rules.buffer(), 0).enabledEpochNanos(index % 2);
        return rules;
    }

    private void convertOrder(EntryEncoder entry, EntryDecoder fields, int index) {
        int percentile = random.nextInt(100);
        if (percentile == 0 || (index < restoreIndex + 40 && percentile < 70)) {
            entry.entryType(EntryType.RECONCILE_FUNDS).relatedId(historyGeneration + random.nextInt(5) / 4);
        } else if (percentile < 5) {
            entry.entryType(EntryType.QUERY_FUNDS)
                    .clientOrderId(random.nextBoolean() ? 0 : drawAccountId())
                    .relatedId(drawAccountId());
        } else if (percentile < 20) {
            convertToTransfer(entry, lastTransfersByIssuer.get(fields.accountId()));
        } else if (fields.orderTypeRaw() == OrderType.MARKET.value() && random.nextBoolean()) {
            entry.orderType(OrderType.QUOTE_MARKET).relatedId(drawAmount(20 * profile.levelCount()));
        }
    }

    private void convertToTransfer(EntryEncoder entry, @Nullable OutcomeDecoder last) {
        long lastNumber = last == null ? 0 : last.clientOrderId();
        if (last != null && random.nextInt(10) == 0) {
            entry.entryType(last.entryType())
                    .clientOrderId(lastNumber)
                    .relatedId(last.relatedId())
                    .quantity(last.quantity())
                    .price(last.price());
            return;
        }
        entry.entryType(random.nextInt(3) > 0 ? EntryType.GRANT_FUNDS : EntryType.RECALL_FUNDS)
                .clientOrderId(lastNumber + (random.nextInt(10) > 0 ? 1 : random.nextInt(-2, 3)))
                .relatedId(drawAccountId())
                .quantity(drawAmount(maxBaseAmount))
                .price(drawAmount(maxBaseAmount * profile.levelCount()));
    }

    private long drawAccountId() {
        return random.nextInt(30) > 0 ? random.nextInt(profile.accountCount() + 1) : random.nextLong() >> 31;
    }

    private long drawAmount(long maxAmount) {
        return random.nextInt(500) > 0 ? random.nextLong(-1, maxAmount) : Long.MAX_VALUE >> random.nextInt(2);
    }

    private int drawFeePpm() {
        return random.nextInt(-1, 2 << random.nextInt(21));
    }
}
