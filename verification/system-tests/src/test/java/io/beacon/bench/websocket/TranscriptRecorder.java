package io.beacon.bench.websocket;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.cluster.DecimalPair;
import io.beacon.cluster.PairIndex;
import io.beacon.history.HistoryWriter;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.websocketprotocol.Field;
import io.beacon.websocketprotocol.JsonInput;
import io.beacon.websocketprotocol.Labels;
import io.beacon.websocketprotocol.MessageException;

/** Converts the messages that one WebSocket client with a new key sent and received to history records. */
public final class TranscriptRecorder {
    private final HistoryWriter history;
    private final PairIndex pairs;
    private final JsonInput input = new JsonInput();
    private final MessageBuffer frame = new MessageBuffer();
    private final ReportDecoder reports;
    private int sessionId;
    private int accountId;
    private int generation;

    public TranscriptRecorder(HistoryWriter history, PairIndex pairs) {
        this.history = history;
        this.pairs = pairs;
        reports = new ReportDecoder(input, pairs);
    }

    public void recordMessage(String text) throws MessageException {
        byte[] bytes = text.getBytes(UTF_8);
        input.parseMessage(bytes, 0, bytes.length);
        switch (input.getString(Field.TYPE)) {
            case "list_pairs", "pairs", "disconnect" -> {}
            case "login_accepted" -> recordLogin();
            case "new_order", "cancel", "replace", "mass_cancel", "list_orders" -> recordCommand();
            case "refused" ->
                history.recordRefusal(
                        0, 0, reports.decodeRequestSequence(), input.getConstant(Field.CODE, Labels.REFUSAL_REASONS));
            default -> {
                reports.decodeReport(input.getConstant(Field.TYPE, Labels.OUTCOME_TYPES), sessionId, accountId, frame);
                ExecutionReportDecoder report =
                        Messages.wrapMessage(new ExecutionReportDecoder(), frame.getBuffer(), 0);
                history.recordReport(
                        0,
                        0,
                        report.pairId(),
                        report.partitionId(),
                        report.epoch(),
                        frame.getBuffer(),
                        report.outcome().offset());
            }
        }
    }

    private void recordLogin() throws MessageException {
        sessionId = (int) input.getInteger(Field.SESSION_ID, Integer.MAX_VALUE);
        accountId = (int) input.getInteger(Field.ACCOUNT_ID, Integer.MAX_VALUE);
        generation = (int) input.getInteger(Field.GENERATION, Integer.MAX_VALUE);
        history.recordLoginAccepted(
                0, 0, sessionId, accountId, generation, RequestSequences.createRequestSequence(generation, 1));
    }

    private void recordCommand() throws MessageException {
        DecimalPair pair = pairs.findPair(input.getString(Field.SYMBOL));
        history.recordCommand(
                0,
                0,
                0,
                RequestSequences.createRequestSequence(
                        generation, input.getInteger(Field.REQUEST_ID, Integer.MAX_VALUE)),
                pair.getPairId(),
                input.getConstant(Field.TYPE, Labels.ENTRY_TYPES),
                input.getConstant(Field.SIDE, Labels.SIDES, Side.NONE),
                input.getString(Field.TYPE).equals("new_order") ? OrderType.GOOD_TILL_CANCELLED : OrderType.NONE,
                SelfTradePrevention.CANCEL_TAKER,
                input.getOptionalIdentifier(Field.CLIENT_ORDER_ID),
                input.getOptionalDecimal(Field.PRICE, pair.tick()),
                input.getOptionalDecimal(Field.QUANTITY, pair.lot()),
                0);
    }
}
