package io.beacon.matching;

import static io.beacon.protocol.Records.ENTRY_LENGTH;

import io.beacon.protocol.CommandType;
import io.beacon.protocol.OptionalFields;
import io.beacon.protocol.codec.ContinuationType;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Gives the commands of a journal continuations, of which some are invalid or split from their command. */
final class ContinuationJournals {
    private static final int TEXT = ContinuationType.CLIENT_ORDER_TEXT.value();
    private static final int NEW_TEXT = ContinuationType.NEW_CLIENT_ORDER_TEXT.value();

    private ContinuationJournals() {}

    /** Returns a longer journal. The entry sequences in scoped commands then rarely name an order. */
    static DirectBuffer addContinuations(DirectBuffer journal, SplittableRandom random) {
        int textPercent = 5 + random.nextInt(90);
        List<UnsafeBuffer> entries = new ArrayList<>();
        for (int offset = 0; offset < journal.capacity(); offset += ENTRY_LENGTH) {
            UnsafeBuffer entry = new UnsafeBuffer(new byte[ENTRY_LENGTH]);
            entry.putBytes(0, journal, offset, ENTRY_LENGTH);
            EntryDecoder fields = new EntryDecoder().wrap(entry, 0);
            CommandType command = CommandType.findForEntry(fields.entryType());
            List<UnsafeBuffer> records = new ArrayList<>();
            if (random.nextInt(100) < (command != null && command.namesOrder() ? textPercent : 2)) {
                records.add(createContinuation(TEXT, fields.clientOrderId(), entry, random));
            }
            if (random.nextInt(200) < (command == CommandType.REPLACE ? textPercent : 1)) {
                records.add(createContinuation(NEW_TEXT, fields.relatedId(), entry, random));
            }
            if (!records.isEmpty()) {
                new EntryEncoder().wrap(entry, 0).continuationCount((short) records.size());
                damageRarely(records, random);
            }
            entries.addAll(records);
            entries.add(entry);
        }
        UnsafeBuffer result = new UnsafeBuffer(new byte[entries.size() * ENTRY_LENGTH]);
        for (int index = 0; index < entries.size(); index++) {
            result.putBytes(index * ENTRY_LENGTH, entries.get(index), 0, ENTRY_LENGTH);
        }
        return result;
    }

    /** One text in 20 differs from the others of its clientOrderId in one word. */
    private static UnsafeBuffer createContinuation(
            int type, long clientOrderId, DirectBuffer command, SplittableRandom random) {
        OptionalFields fields = new OptionalFields();
        int changedIndex = random.nextInt(20 * OptionalFields.WORD_COUNT);
        for (int wordIndex = 0; wordIndex < OptionalFields.WORD_COUNT; wordIndex++) {
            fields.setWord(
                    type, wordIndex, Hashes.appendValue(clientOrderId, wordIndex == changedIndex ? -1 : wordIndex));
        }
        UnsafeBuffer record = new UnsafeBuffer(new byte[ENTRY_LENGTH]);
        fields.writeContinuation(type, command, record);
        return record;
    }

    private static void damageRarely(List<UnsafeBuffer> records, SplittableRandom random) {
        UnsafeBuffer first = records.get(0);
        switch (random.nextInt(200)) {
            case 0 -> records.remove(0);
            case 1 -> records.add(first);
            case 2 -> records.set(records.size() - 1, first);
            case 3 -> first.putByte(OptionalFields.TYPE_OFFSET, (byte) random.nextInt());
            case 4 -> new EntryEncoder().wrap(first, 0).requestSequence(0);
            case 5 -> new EntryEncoder().wrap(first, 0).sessionId(-1);
            case 6 ->
                records.add(new UnsafeBuffer(
                        Entries.createEntry(EntryType.EPOCH_START).buffer()));
            case 7 -> {
                // An epoch has ended inside the command, and its gateway has resent it.
                records.add(
                        0,
                        new UnsafeBuffer(
                                Entries.createEntry(EntryType.EPOCH_START).buffer()));
                records.add(0, first);
            }
            default -> {}
        }
    }
}
