package io.beacon.simulation;

import io.beacon.client.Report;
import io.beacon.protocol.ClientOrderTexts;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;

/** Gives a part of the orders a text identifier, which makes their commands and reports span several records, and checks those. */
final class TextIdentifiers {
    private static final long MIN_DERIVED_ID = 1L << 61;
    private static final long MAX_DERIVED_ID = (1L << 62) - 1;

    private TextIdentifiers() {}

    /** Returns command with the texts of its identifiers. A few cancels name a text's order by its number instead. */
    static Trader.Command addTexts(Trader.Command command) {
        String text = createText(command.clientOrderId());
        boolean isReplace = command.type() == EntryType.REPLACE;
        String newText = isReplace ? createText(command.newClientOrderId()) : "";
        boolean usesNumber = command.type() == EntryType.CANCEL && command.clientOrderId() % 7 == 0;
        return new Trader.Command(
                command.pairId(),
                command.type(),
                command.side(),
                command.orderType(),
                command.selfTradePrevention(),
                text.isEmpty() ? command.clientOrderId() : ClientOrderTexts.computeId(text),
                command.price(),
                command.quantity(),
                newText.isEmpty() ? command.newClientOrderId() : ClientOrderTexts.computeId(newText),
                usesNumber ? "" : text,
                newText);
    }

    /** Throws Violation if report or its command was separated from a continuation, or has that of another order. */
    static void checkReport(Report report) {
        boolean isAck = report.isAccepted() || report.outcomeType() == OutcomeType.REJECTED;
        boolean namedByNumber = !report.isAccepted() && isAck && report.entryType() == EntryType.CANCEL;
        boolean hasRightText = isTextOf(report.clientOrderId(), report.clientOrderText())
                || (namedByNumber && report.clientOrderText().isEmpty());
        boolean hasNewId = isAck && report.entryType() == EntryType.REPLACE;
        if (report.reason() == OutcomeReason.INVALID_CONTINUATION
                || !hasRightText
                || !isTextOf(hasNewId ? report.relatedId() : 0, report.newClientOrderText())) {
            throw new Violation("a command or a report lacks its continuation: " + report);
        }
    }

    private static boolean isTextOf(long clientOrderId, String text) {
        return (clientOrderId >= MIN_DERIVED_ID && clientOrderId <= MAX_DERIVED_ID)
                ? ClientOrderTexts.computeId(text) == clientOrderId
                : text.isEmpty();
    }

    /** Returns an empty text for 0, and for every third number. */
    private static String createText(long number) {
        return switch ((int) (number % 3)) {
            case 1 -> "00" + number;
            case 2 -> (number + "-Az09._:/".repeat(4)).substring(0, ClientOrderTexts.MAX_LENGTH);
            default -> "";
        };
    }
}
