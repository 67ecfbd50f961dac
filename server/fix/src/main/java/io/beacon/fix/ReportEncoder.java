package io.beacon.fix;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.cluster.DecimalPair;
import io.beacon.cluster.PairIndex;
import io.beacon.fixprotocol.CustomTags;
import io.beacon.fixprotocol.QuickFixSessions;
import io.beacon.protocol.Fees;
import io.beacon.protocol.OrderTerms;
import io.beacon.protocol.codec.ExecutionReportEncoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.Placement;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.regex.Pattern;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.field.Account;
import quickfix.field.AvgPx;
import quickfix.field.ClOrdID;
import quickfix.field.CollInquiryID;
import quickfix.field.CollRptID;
import quickfix.field.CollStatus;
import quickfix.field.CommCurrency;
import quickfix.field.CommType;
import quickfix.field.Commission;
import quickfix.field.CumQty;
import quickfix.field.CxlRejReason;
import quickfix.field.CxlRejResponseTo;
import quickfix.field.ExecID;
import quickfix.field.ExecInst;
import quickfix.field.ExecRestatementReason;
import quickfix.field.ExecType;
import quickfix.field.LastLiquidityInd;
import quickfix.field.LastPx;
import quickfix.field.LastQty;
import quickfix.field.LeavesQty;
import quickfix.field.MarginExcess;
import quickfix.field.MassCancelRequestType;
import quickfix.field.MassCancelResponse;
import quickfix.field.MsgType;
import quickfix.field.OrdRejReason;
import quickfix.field.OrdStatus;
import quickfix.field.OrdStatusReqID;
import quickfix.field.OrdType;
import quickfix.field.OrderID;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.PossResend;
import quickfix.field.Price;
import quickfix.field.Quantity;
import quickfix.field.Side;
import quickfix.field.Symbol;
import quickfix.field.Text;
import quickfix.field.TimeInForce;
import quickfix.field.TotNumReports;
import quickfix.field.TransactTime;

/** Builds the answers to requests and the reports about orders. Each is valid under the standard FIX 4.4 dictionary. */
final class ReportEncoder implements TradingState.Listener {
    private static final Pattern DECIMAL = Pattern.compile("-?(\\d+\\.?\\d*|\\.\\d+)");

    private final FixSession session;
    private final PairIndex pairs;
    private final ReportIds ids;
    private final ListResponses lists;
    private final boolean outcomesIncluded;
    private int sourceTag;
    private String sourceValue = "";

    ReportEncoder(FixSession session, PairIndex pairs, ListResponses lists, ReportIds ids, boolean outcomesIncluded) {
        this.lists = lists;
        this.session = session;
        this.pairs = pairs;
        this.ids = ids;
        this.outcomesIncluded = outcomesIncluded;
    }

    /** Names the outcome that the next message reports. */
    void setOutcome(int pairId, int partitionId, long epoch, DirectBuffer outcome, int offset) {
        if (outcomesIncluded) {
            UnsafeBuffer block = new UnsafeBuffer(new byte[ExecutionReportEncoder.BLOCK_LENGTH]);
            new ExecutionReportEncoder()
                    .wrap(block, 0)
                    .pairId(pairId)
                    .partitionId(partitionId)
                    .epoch(epoch);
            block.putBytes(ExecutionReportEncoder.outcomeEncodingOffset(), outcome, offset, OUTCOME_LENGTH);
            sourceTag = CustomTags.OUTCOME;
            sourceValue = Base64.getEncoder().encodeToString(block.byteArray());
        }
    }

    /** Names the refused command that the next message reports. */
    void setRefusal(long requestSequence) {
        if (outcomesIncluded) {
            sourceTag = CustomTags.REFUSAL;
            sourceValue = Long.toString(requestSequence);
        }
    }

    void clearSource() {
        sourceTag = 0;
    }

    @Override
    public void onOrderEvent(Order order, @Nullable Request request, OutcomeDecoder outcome) {
        sendOrderReport(order, request, outcome);
        lists.onOrderEvent(order, request != null, outcome);
    }

    private void sendOrderReport(Order order, @Nullable Request request, OutcomeDecoder outcome) {
        char execType = getExecType(outcome);
        if (execType == ExecType.ORDER_STATUS && !outcomesIncluded) {
            return; // FIX has no event for an order that enters the book after crossing it.
        }
        Message report = createOrderReport(pairs, order, execType, ids.formatOutcomeId(order.pairId, outcome));
        if (session.getHistory().restatementDue()) {
            report.getHeader().setBoolean(PossResend.FIELD, true); // The lost entries may have had this report.
        }
        if (request != null) {
            setIfPresent(report, OrigClOrdID.FIELD, request.origClOrdId);
            setIfPresent(report, Account.FIELD, order.account.isEmpty() ? request.account : "");
        }
        if (execType == ExecType.TRADE) {
            DecimalPair pair = pairs.getPair(order.pairId);
            report.setString(LastPx.FIELD, pair.tick().formatCount(outcome.price()));
            report.setString(LastQty.FIELD, pair.lot().formatCount(outcome.quantity()));
            report.setInt(
                    LastLiquidityInd.FIELD,
                    outcome.placement() == Placement.RESTING
                            ? LastLiquidityInd.ADDED_LIQUIDITY
                            : LastLiquidityInd.REMOVED_LIQUIDITY);
            if (Fees.getFee(outcome) != 0) {
                report.setString(Commission.FIELD, pair.getFeeUnit(order.side).formatCount(Fees.getFee(outcome)));
                report.setChar(CommType.FIELD, CommType.ABSOLUTE);
                setIfPresent(
                        report,
                        CommCurrency.FIELD,
                        IgnoredFields.findCurrency(
                                pair.getSymbol(), order.side == io.beacon.protocol.codec.Side.BUY ? 0 : 1));
            }
        }
        if (outcome.reason() != OutcomeReason.NONE) {
            report.setString(Text.FIELD, outcome.reason().name());
        }
        Instant time = Instant.ofEpochSecond(0, outcome.timestampNanos());
        report.setUtcTimeStamp(TransactTime.FIELD, LocalDateTime.ofInstant(time, ZoneOffset.UTC), true);
        sendMessage(report);
    }

    /** Reports the state of an order after its pair has lost entries. */
    void sendCorrection(Order order) {
        sendLossReport(order, ids.formatCorrectionId(order));
    }

    /** Reports an open order after the session's log may have lost entries. */
    void sendRestatement(Order order) {
        sendLossReport(order, ids.formatRestatementId(order));
    }

    /** The report has the form of an empty mass status, which every engine accepts. */
    void sendRestatementEnd(int orderCount) {
        Message report = createRejection(new Request(Request.MASS_STATUS), ExecType.ORDER_STATUS, "0");
        report.setInt(TotNumReports.FIELD, orderCount);
        report.setString(
                Text.FIELD,
                "JOURNAL_LOSS: restated open_order_count=" + orderCount
                        + "; no other order of this session is open, and earlier fills may be lost");
        sendMessage(report);
    }

    private void sendLossReport(Order order, String execId) {
        boolean cancelled = order.status == OrdStatus.CANCELED;
        Message report = createOrderReport(pairs, order, cancelled ? ExecType.CANCELED : ExecType.RESTATED, execId);
        report.setInt(ExecRestatementReason.FIELD, ExecRestatementReason.OTHER);
        report.setString(Text.FIELD, "JOURNAL_LOSS");
        sendMessage(report);
    }

    @Override
    public void onStatus(Request request, Order order) {
        Message report = order.pairId == 0
                ? createRejection(request, ExecType.ORDER_STATUS, "0")
                : createOrderReport(pairs, order, ExecType.ORDER_STATUS, "0");
        if (!order.clOrdId.equals(request.clOrdId)) {
            report.setString(OrigClOrdID.FIELD, request.clOrdId);
        }
        setIfPresent(report, OrdStatusReqID.FIELD, request.type == Request.STATUS ? request.qualifier : "");
        sendMessage(report);
    }

    @Override
    public void onAccountCommand(Request request, OutcomeDecoder ack) {
        sendMessage(
                request.type == Request.QUERY_FUNDS
                        ? createCollateralReport(request, ack)
                        : createMassCancelReport(request, request.qualifier));
    }

    @Override
    public void onListRequest(Request request) {
        lists.startResponse(request);
    }

    @Override
    public void onFailure(Request request, Failure failure) {
        Message answer =
                switch (request.type) {
                    case Request.NEW_ORDER, Request.STATUS -> createOrderFailure(request, failure);
                    case Request.MASS_CANCEL, Request.CANCEL_ALL_AFTER -> createMassCancelReport(request, "0");
                    case Request.MASS_STATUS, Request.SECURITY_LIST, Request.QUERY_FUNDS ->
                        ListResponses.createRejection(request, failure);
                    default -> createCancelReject(request, failure);
                };
        answer.setString(Text.FIELD, failure.formatText());
        sendMessage(answer);
    }

    private Message createOrderFailure(Request request, Failure failure) {
        Message report;
        if (request.type == Request.STATUS) {
            report = createRejection(request, ExecType.ORDER_STATUS, "0");
            setIfPresent(report, OrdStatusReqID.FIELD, request.qualifier);
        } else {
            report = createRejection(request, ExecType.REJECTED, ids.formatAnswerId());
            repeatQuantityAndPrice(report, request);
        }
        report.setInt(
                OrdRejReason.FIELD,
                switch (failure.code()) {
                    case Failure.UNKNOWN_SYMBOL, "UNKNOWN_PAIR" -> OrdRejReason.UNKNOWN_SYMBOL;
                    case "PAIR_HALTED", "PAIR_CANCEL_ONLY", "PAIR_DELISTED", "PAIR_AUCTION", "PAIR_UNCROSSING" ->
                        OrdRejReason.EXCHANGE_CLOSED;
                    case "ACCOUNT_ORDER_LIMIT",
                            "SESSION_ORDER_LIMIT",
                            "BOOK_FULL",
                            "NOTIONAL_OVERFLOW",
                            "INSUFFICIENT_FUNDS" -> OrdRejReason.ORDER_EXCEEDS_LIMIT;
                    case Failure.UNKNOWN_ORDER -> OrdRejReason.UNKNOWN_ORDER;
                    case Failure.DUPLICATE_CL_ORD_ID -> OrdRejReason.DUPLICATE_ORDER;
                    case Failure.UNSUPPORTED_VALUE -> OrdRejReason.UNSUPPORTED_ORDER_CHARACTERISTIC;
                    case Failure.INVALID_QUANTITY, "QUANTITY_INCREMENT" -> OrdRejReason.INCORRECT_QUANTITY;
                    default -> OrdRejReason.OTHER;
                });
        return report;
    }

    private void repeatQuantityAndPrice(Message report, Request request) {
        if (request.isCommand()) {
            DecimalPair pair = pairs.getPair(request.pairId);
            report.setString(OrderQty.FIELD, pair.lot().formatCount(request.quantity));
            setIfPresent(
                    report,
                    Price.FIELD,
                    OrderTerms.isUnpriced(request.orderType) ? "" : pair.tick().formatCount(request.price));
        } else {
            // A value that is no FIX decimal would make the client reject the report.
            setIfPresent(
                    report,
                    OrderQty.FIELD,
                    DECIMAL.matcher(request.quantityText).matches() ? request.quantityText : "");
            setIfPresent(report, Price.FIELD, DECIMAL.matcher(request.priceText).matches() ? request.priceText : "");
        }
    }

    private static Message createCancelReject(Request request, Failure failure) {
        Order order = request.order;
        Message reject = QuickFixSessions.createMessage(MsgType.ORDER_CANCEL_REJECT);
        reject.setString(OrderID.FIELD, order == null ? Order.NO_ORDER_ID : order.formatOrderId());
        reject.setString(ClOrdID.FIELD, request.clOrdId);
        setIfPresent(reject, Account.FIELD, order == null || order.account.isEmpty() ? request.account : order.account);
        reject.setString(OrigClOrdID.FIELD, request.origClOrdId);
        reject.setChar(OrdStatus.FIELD, order == null ? OrdStatus.REJECTED : order.status);
        reject.setChar(
                CxlRejResponseTo.FIELD,
                request.type == Request.CANCEL
                        ? CxlRejResponseTo.ORDER_CANCEL_REQUEST
                        : CxlRejResponseTo.ORDER_CANCEL_REPLACE_REQUEST);
        reject.setInt(
                CxlRejReason.FIELD,
                switch (failure.code()) {
                    case Failure.UNKNOWN_ORDER ->
                        order == null ? CxlRejReason.UNKNOWN_ORDER : CxlRejReason.TOO_LATE_TO_CANCEL;
                    case Failure.DUPLICATE_CL_ORD_ID -> CxlRejReason.DUPLICATE_CLORDID_RECEIVED;
                    default -> CxlRejReason.OTHER;
                });
        return reject;
    }

    private Message createMassCancelReport(Request request, String response) {
        Message report = QuickFixSessions.createMessage(MsgType.ORDER_MASS_CANCEL_REPORT);
        report.setString(OrderID.FIELD, ids.formatAnswerId());
        report.setString(ClOrdID.FIELD, request.clOrdId);
        report.setString(MassCancelRequestType.FIELD, request.qualifier);
        report.setString(MassCancelResponse.FIELD, response);
        setIfPresent(report, Symbol.FIELD, request.symbol);
        setIfPresent(report, Side.FIELD, request.sideText);
        return report;
    }

    private Message createCollateralReport(Request request, OutcomeDecoder ack) {
        DecimalPair pair = pairs.getPair(request.pairId);
        String freeBase = pair.lot().formatCount(ack.quantity());
        String freeQuote = pair.createQuoteUnit().formatCount(ack.price());
        Message report = QuickFixSessions.createMessage(MsgType.COLLATERAL_REPORT);
        report.setString(CollRptID.FIELD, ids.formatAnswerId());
        setIfPresent(report, CollInquiryID.FIELD, request.qualifier);
        report.setInt(CollStatus.FIELD, CollStatus.ASSIGNED);
        report.setString(Symbol.FIELD, pair.getSymbol());
        report.setString(Quantity.FIELD, freeBase);
        report.setString(MarginExcess.FIELD, freeQuote);
        report.setString(
                Text.FIELD,
                "free_base=" + freeBase + " reserved_base=" + pair.lot().formatCount(ack.filledQuantity())
                        + " free_quote=" + freeQuote + " reserved_quote="
                        + pair.createQuoteUnit().formatCount(ack.remainingQuantity()));
        return report;
    }

    static Message createOrderReport(PairIndex pairs, Order order, char execType, String execId) {
        DecimalPair pair = pairs.getPair(order.pairId);
        Message report = createExecutionReport(order.formatOrderId(), execId, execType, order.status, order.clOrdId);
        setIfPresent(report, Account.FIELD, order.account);
        report.setString(Symbol.FIELD, pair.getSymbol());
        report.setChar(Side.FIELD, order.side == io.beacon.protocol.codec.Side.BUY ? Side.BUY : Side.SELL);
        OrderTerms terms = OrderTerms.getTerms(order.orderType);
        report.setChar(
                OrdType.FIELD,
                switch (terms.pricing()) {
                    case LIMIT -> OrdType.LIMIT;
                    case MARKET -> OrdType.MARKET;
                });
        report.setChar(
                TimeInForce.FIELD,
                switch (terms.timeInForce()) {
                    case GOOD_TILL_CANCELLED -> TimeInForce.GOOD_TILL_CANCEL;
                    case IMMEDIATE_OR_CANCEL -> TimeInForce.IMMEDIATE_OR_CANCEL;
                    case FILL_OR_KILL -> TimeInForce.FILL_OR_KILL;
                });
        if (terms.postOnly()) {
            report.setString(ExecInst.FIELD, "6");
        }
        // Until its ack, the price of a QUOTE_MARKET order is its amount.
        if (order.price != 0 && !terms.hasQuoteAmount()) {
            report.setString(Price.FIELD, pair.tick().formatCount(order.price));
        }
        report.setString(OrderQty.FIELD, pair.lot().formatCount(order.quantity));
        report.setString(
                LeavesQty.FIELD, pair.lot().formatCount(order.isClosed() ? 0 : order.quantity - order.filledQuantity));
        report.setString(CumQty.FIELD, pair.lot().formatCount(order.filledQuantity));
        // The average of only some fills would be a plausible but wrong price.
        report.setString(
                AvgPx.FIELD,
                order.observedQuantity < order.filledQuantity
                        ? "0"
                        : pair.tick().formatAverage(order.observedNotional, order.observedQuantity));
        return report;
    }

    static Message createRejection(Request request, char execType, String execId) {
        Message report =
                createExecutionReport(Order.NO_ORDER_ID, execId, execType, OrdStatus.REJECTED, request.clOrdId);
        report.setString(Symbol.FIELD, request.symbol.isEmpty() ? "[N/A]" : request.symbol);
        report.setString(Side.FIELD, request.sideText.isEmpty() ? String.valueOf(Side.UNDISCLOSED) : request.sideText);
        setIfPresent(report, Account.FIELD, request.account);
        report.setString(LeavesQty.FIELD, "0");
        report.setString(CumQty.FIELD, "0");
        report.setString(AvgPx.FIELD, "0");
        return report;
    }

    private static Message createExecutionReport(
            String orderId, String execId, char execType, char status, String clOrdId) {
        Message report = QuickFixSessions.createMessage(MsgType.EXECUTION_REPORT);
        report.setString(OrderID.FIELD, orderId);
        report.setString(ExecID.FIELD, execId);
        report.setChar(ExecType.FIELD, execType);
        report.setChar(OrdStatus.FIELD, status);
        setIfPresent(report, ClOrdID.FIELD, clOrdId);
        return report;
    }

    private static char getExecType(OutcomeDecoder outcome) {
        return switch (outcome.outcomeType()) {
            case FILL -> ExecType.TRADE;
            case CANCELLED -> ExecType.CANCELED;
            case REPLACED -> ExecType.REPLACED;
            case RESTED -> ExecType.ORDER_STATUS;
            default ->
                switch (outcome.entryType()) {
                    case CANCEL -> ExecType.CANCELED;
                    case REPLACE -> ExecType.REPLACED;
                    default -> ExecType.NEW;
                };
        };
    }

    static void setIfPresent(Message message, int tag, String value) {
        if (!value.isEmpty()) {
            message.setString(tag, value);
        }
    }

    private void sendMessage(Message message) {
        if (sourceTag != 0) {
            message.setString(sourceTag, sourceValue);
            clearSource();
        }
        session.sendMessage(message);
    }
}
