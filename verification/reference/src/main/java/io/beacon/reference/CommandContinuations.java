package io.beacon.reference;

import io.beacon.protocol.codec.ContinuationDecoder;
import io.beacon.protocol.codec.ContinuationType;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeReason;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The entries of the section "Optional fields" of docs/matching-rules.md. */
final class CommandContinuations {
    /** The four words of a continuation. */
    record Words(long first, long second, long third, long fourth) {}

    private record Continuation(int sessionId, long requestSequence, ContinuationType type, Words words) {}

    private static final Set<EntryType> COMMANDS_WITH_TEXT =
            Set.of(EntryType.NEW_ORDER, EntryType.CANCEL, EntryType.REPLACE, EntryType.LIST_ORDERS);

    private final EntryDecoder entry;
    private final List<Continuation> pending = new ArrayList<>();
    private OutcomeReason rejection = OutcomeReason.NONE;
    private @Nullable Words text;
    private @Nullable Words newText;

    CommandContinuations(EntryDecoder entry) {
        this.entry = entry;
    }

    /** Call it for a CONTINUATION under rules version 6 or later. */
    void addEntry() {
        discardOtherCommand();
        ContinuationDecoder view = new ContinuationDecoder().wrap(entry.buffer(), entry.offset());
        Words words = new Words(view.words(0), view.words(1), view.words(2), view.words(3));
        pending.add(new Continuation(entry.sessionId(), entry.requestSequence(), view.continuationType(), words));
    }

    /** Call it for every other entry. */
    void beginEntry(int rulesVersion) {
        discardOtherCommand();
        text = null;
        newText = null;
        boolean valid = pending.size() == entry.continuationCount();
        for (Continuation continuation : pending) {
            if (continuation.type() == ContinuationType.CLIENT_ORDER_TEXT) {
                valid &= text == null && COMMANDS_WITH_TEXT.contains(entry.entryType());
                text = continuation.words();
            } else {
                valid &= continuation.type() == ContinuationType.NEW_CLIENT_ORDER_TEXT
                        && newText == null
                        && entry.entryType() == EntryType.REPLACE;
                newText = continuation.words();
            }
        }
        pending.clear();
        rejection = OutcomeReason.NONE;
        if (!valid) {
            text = null;
            newText = null;
            if (rulesVersion >= 5) {
                rejection = rulesVersion == 5 ? OutcomeReason.PAIR_NOT_CONFIGURED : OutcomeReason.INVALID_CONTINUATION;
            }
        }
    }

    /** Returns why the current command is rejected for its continuations, or NONE. */
    OutcomeReason getRejection() {
        return rejection;
    }

    @Nullable
    Words getText() {
        return text;
    }

    @Nullable
    Words getNewText() {
        return newText;
    }

    private void discardOtherCommand() {
        pending.removeIf(continuation -> continuation.sessionId() != entry.sessionId()
                || continuation.requestSequence() != entry.requestSequence());
    }
}
