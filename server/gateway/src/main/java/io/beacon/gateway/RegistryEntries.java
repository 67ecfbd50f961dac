package io.beacon.gateway;

import static io.beacon.protocol.PairBitmaps.BLOCK_PAIR_COUNT;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.beacon.protocol.PairBitmaps;
import io.beacon.protocol.Records;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/** Names the general fields that the session registry's entries and outcomes use. See docs/matching-rules.md. */
final class RegistryEntries {
    /** The relatedId of a login without an instanceId. Releases that ignored instanceId wrote 0. */
    private static final long NO_INSTANCE = -1;

    private RegistryEntries() {}

    static void setLoginNonce(CommandFields login, long nonce, LoginRequest request) {
        login.clientOrderId = nonce;
        login.relatedId = request.instanceId() > 0 ? request.previousGeneration() + 1L : NO_INSTANCE;
    }

    /** connectionPosition is the registry's first outcome sequence that may be newer than the login's connection. */
    static void setConnectionPosition(CommandFields login, long connectionPosition, LoginRequest request) {
        login.price = connectionPosition;
        login.quantity = request.previousGeneration();
    }

    static boolean isOvertakenLogin(OutcomeDecoder login) {
        return login.reason() == OutcomeReason.DISCONNECTED && login.previousSessionSequence() > 0;
    }

    /** The registry uses the historyId only at the session's first login. */
    static void setHistory(CommandFields login, RegistryHistory history, int sessionId) {
        login.requestSequence = history.getFirstHistoryId(sessionId);
        login.side = (short) history.countRestores(sessionId);
    }

    /** Returns the history in which the session's recorded pairs are complete. */
    static long getHistoryId(OutcomeDecoder login) {
        return login.orderId();
    }

    /** Returns the number of USED_PAIRS outcomes that follow. */
    static long getBlockCount(OutcomeDecoder login) {
        return login.remainingQuantity();
    }

    /** Passes one SESSION_USE for each block of pairIds to consumer, each time in fields. */
    static void encodeUses(CommandFields fields, int generation, IntStream pairIds, Consumer<CommandFields> consumer) {
        int[] sortedPairIds = pairIds.sorted().toArray();
        for (int index = 0; index < sortedPairIds.length; ) {
            int blockIndex = sortedPairIds[index] / BLOCK_PAIR_COUNT;
            long[] words = new long[PairBitmaps.WORD_COUNT];
            for (; index < sortedPairIds.length && sortedPairIds[index] / BLOCK_PAIR_COUNT == blockIndex; index++) {
                int bitIndex = sortedPairIds[index] % BLOCK_PAIR_COUNT;
                words[bitIndex / Long.SIZE] |= 1L << (bitIndex % Long.SIZE);
            }
            resetUse(fields, generation, blockIndex);
            fields.clientOrderId = words[0];
            fields.price = words[1];
            fields.quantity = words[2];
            fields.relatedId = words[3];
            consumer.accept(fields);
        }
    }

    static CommandFields encodeCompletion(CommandFields fields, int generation, int historyId) {
        resetUse(fields, generation, PairBitmaps.COMPLETION_COUNTER);
        fields.clientOrderId = historyId;
        return fields;
    }

    static void forEachPairId(OutcomeDecoder block, IntConsumer consumer) {
        int firstPairId = Math.toIntExact(RequestSequences.getCounter(block.requestSequence()) * BLOCK_PAIR_COUNT);
        for (int wordIndex = 0; wordIndex < PairBitmaps.WORD_COUNT; wordIndex++) {
            for (long word = getWord(block.buffer(), block.offset(), wordIndex); word != 0; word &= word - 1) {
                consumer.accept(firstPairId + wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word));
            }
        }
    }

    /** Requires that entry and outcome have the same session. */
    static boolean isAnsweredBy(Slot entry, OutcomeDecoder outcome) {
        if (entry.record.getByte(EntryDecoder.entryTypeEncodingOffset()) != outcome.entryTypeRaw()) {
            return false;
        }
        if (outcome.entryType() == EntryType.SESSION_LOGIN) {
            return entry.record.getLong(EntryDecoder.clientOrderIdEncodingOffset(), LITTLE_ENDIAN)
                    == outcome.clientOrderId();
        }
        for (int wordIndex = 0; wordIndex < PairBitmaps.WORD_COUNT; wordIndex++) {
            if (getWord(entry.record, 0, wordIndex) != getWord(outcome.buffer(), outcome.offset(), wordIndex)) {
                return false;
            }
        }
        return entry.requestSequence == outcome.requestSequence();
    }

    private static void resetUse(CommandFields fields, int generation, long counter) {
        fields.reset(
                EntryType.SESSION_USE,
                RequestSequences.createRequestSequence(generation, counter),
                Records.SESSION_REGISTRY_PAIR_ID);
    }

    private static long getWord(DirectBuffer buffer, int recordOffset, int wordIndex) {
        return buffer.getLong(recordOffset + PairBitmaps.BITMAP_OFFSET + wordIndex * Long.BYTES, LITTLE_ENDIAN);
    }
}
