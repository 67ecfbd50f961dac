package io.beacon.fix;

import io.beacon.cluster.DecimalPair;
import io.beacon.cluster.FundsRules;
import io.beacon.cluster.PairIndex;
import io.beacon.cluster.TradingRules;
import io.beacon.fixprotocol.QuickFixSessions;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.Placement;
import io.beacon.protocol.codec.Side;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import quickfix.Group;
import quickfix.Message;
import quickfix.field.BusinessRejectReason;
import quickfix.field.BusinessRejectRefID;
import quickfix.field.ExecType;
import quickfix.field.LastFragment;
import quickfix.field.LastRptRequested;
import quickfix.field.MassStatusReqID;
import quickfix.field.MinTradeVol;
import quickfix.field.MsgType;
import quickfix.field.NoRelatedSym;
import quickfix.field.RefMsgType;
import quickfix.field.RoundLot;
import quickfix.field.SecurityReqID;
import quickfix.field.SecurityRequestResult;
import quickfix.field.SecurityResponseID;
import quickfix.field.Symbol;
import quickfix.field.Text;
import quickfix.field.TotNoRelatedSym;
import quickfix.field.TotNumReports;

/**
 * Responds to mass status and security list requests, no faster than the client reads. A response is not part of the
 * session's durable state, so the end of the connection ends it.
 */
final class ListResponses {
    /** messageFactory takes an index, and runs when that message is sent, so that no report is older than an earlier one. */
    private record Response(int messageCount, IntFunction<Message> messageFactory) {}

    private static final int MAX_QUEUED_BYTES = 16 << 10;
    private static final int FRAGMENT_PAIR_COUNT = 10;
    private static final Failure STATUS_INCOMPLETE = new Failure(
            "STATUS_INCOMPLETE",
            false,
            "the key has more open orders from other protocols than the session stores; list them there, or send a mass cancel");

    private final FixSession session;
    private final PairIndex pairs;
    private final TradingState state;
    private final ArrayDeque<Response> responses = new ArrayDeque<>(1);

    /** The orders between the ack of a crossing request and its last report, which says whether they rest. */
    private final Set<Order> incomingOrders = new HashSet<>();

    /** A request that waits for those reports, and the requests after it. */
    private final ArrayDeque<Request> waitingRequests = new ArrayDeque<>(1);

    private int nextMessageIndex;
    private long sentMessageCount;

    ListResponses(FixSession session, PairIndex pairs, TradingState state) {
        this.session = session;
        this.pairs = pairs;
        this.state = state;
    }

    static Message createRejection(Request request, Failure failure) {
        Message reject = QuickFixSessions.createMessage(MsgType.BUSINESS_MESSAGE_REJECT);
        reject.setString(
                RefMsgType.FIELD,
                switch (request.type) {
                    case Request.MASS_STATUS -> MsgType.ORDER_MASS_STATUS_REQUEST;
                    case Request.QUERY_FUNDS -> MsgType.COLLATERAL_INQUIRY;
                    default -> MsgType.SECURITY_LIST_REQUEST;
                });
        ReportEncoder.setIfPresent(reject, BusinessRejectRefID.FIELD, request.qualifier);
        reject.setInt(
                BusinessRejectReason.FIELD,
                failure.code().equals(Failure.UNKNOWN_SYMBOL)
                        ? BusinessRejectReason.UNKNOWN_SECURITY
                        : BusinessRejectReason.OTHER);
        return reject;
    }

    void startResponse(Request request) {
        waitingRequests.addLast(request);
        startWaitingResponses();
    }

    /** Call after the outcome's report, if it has one. requested is whether the outcome is the ack of a request. */
    void onOrderEvent(Order order, boolean requested, OutcomeDecoder outcome) {
        if (order.isClosed() || outcome.placement() == Placement.RESTING) {
            incomingOrders.remove(order);
            startWaitingResponses();
        } else if (requested) {
            incomingOrders.add(order);
        }
    }

    boolean isSending() {
        return !responses.isEmpty() || !waitingRequests.isEmpty();
    }

    long getSentMessageCount() {
        return sentMessageCount;
    }

    void sendMessages() {
        while (!responses.isEmpty() && session.getQueuedBytes() < MAX_QUEUED_BYTES) {
            Response response = responses.getFirst();
            session.sendMessage(response.messageFactory().apply(nextMessageIndex++));
            sentMessageCount++;
            if (nextMessageIndex == response.messageCount()) {
                nextMessageIndex = 0;
                responses.removeFirst();
            }
        }
    }

    private void startWaitingResponses() {
        while (incomingOrders.isEmpty() && !waitingRequests.isEmpty()) {
            Request request = waitingRequests.removeFirst();
            responses.addLast(
                    request.type == Request.MASS_STATUS ? createOrderStatuses(request) : createSecurityList(request));
            sendMessages();
        }
    }

    private Response createOrderStatuses(Request request) {
        if (state.unstoredOrders.mayHaveOpenOrder(request.pairId)) {
            Message rejection = createRejection(request, STATUS_INCOMPLETE);
            rejection.setString(Text.FIELD, STATUS_INCOMPLETE.formatText());
            return new Response(1, index -> rejection);
        }
        List<Order> orders = state.listLiveOrders(order ->
                selectsPair(request, order.pairId) && (request.side == Side.NONE || order.side == request.side));
        return new Response(Math.max(1, orders.size()), index -> {
            Message report = orders.isEmpty()
                    ? ReportEncoder.createRejection(request, ExecType.ORDER_STATUS, "0")
                    : ReportEncoder.createOrderReport(pairs, orders.get(index), ExecType.ORDER_STATUS, "0");
            report.setString(MassStatusReqID.FIELD, request.qualifier);
            report.setInt(TotNumReports.FIELD, orders.size());
            report.setBoolean(LastRptRequested.FIELD, index + 1 >= orders.size());
            return report;
        });
    }

    private Response createSecurityList(Request request) {
        List<DecimalPair> selected = pairs.listPairs().stream()
                .filter(pair -> selectsPair(request, pair.getPairId()))
                .toList();
        String responseId = Long.toString(state.getAnswerCount());
        int fragmentCount = Math.max(1, (selected.size() + FRAGMENT_PAIR_COUNT - 1) / FRAGMENT_PAIR_COUNT);
        return new Response(fragmentCount, fragmentIndex -> {
            int firstIndex = fragmentIndex * FRAGMENT_PAIR_COUNT;
            int endIndex = Math.min(selected.size(), firstIndex + FRAGMENT_PAIR_COUNT);
            Message list = QuickFixSessions.createMessage(MsgType.SECURITY_LIST);
            list.setString(SecurityReqID.FIELD, request.qualifier);
            list.setString(SecurityResponseID.FIELD, responseId);
            list.setInt(SecurityRequestResult.FIELD, SecurityRequestResult.VALID_REQUEST);
            list.setInt(TotNoRelatedSym.FIELD, selected.size());
            list.setBoolean(LastFragment.FIELD, endIndex == selected.size());
            selected.subList(firstIndex, endIndex).forEach(pair -> list.addGroup(describePair(pair)));
            return list;
        });
    }

    /** FIX 4.4 has no field for a tick size or a maximum, so Text has them. */
    private Group describePair(DecimalPair pair) {
        TradingRules rules = pair.definition().rules();
        int[] fieldOrder = {Symbol.FIELD, RoundLot.FIELD, MinTradeVol.FIELD, Text.FIELD};
        Group group = new Group(NoRelatedSym.FIELD, Symbol.FIELD, fieldOrder);
        group.setString(Symbol.FIELD, pair.getSymbol());
        group.setString(RoundLot.FIELD, pair.lot().formatCount(rules.quantityIncrement()));
        group.setString(
                MinTradeVol.FIELD, pair.lot().formatCount(pair.definition().minQuantity()));
        group.setString(
                Text.FIELD,
                "trading_status=" + pairs.getListedStatus(pair) + " tick_size="
                        + pair.tick().formatCount(rules.priceIncrement()) + " price_band_basis_points="
                        + rules.priceBandBasisPoints()
                        + " max_price="
                        + pair.tick().formatCount(pair.definition().maxPrice())
                        + " max_quantity="
                        + pair.lot().formatCount(pair.definition().maxQuantity()) + describeFunds(pair));
        return group;
    }

    private static String describeFunds(DecimalPair pair) {
        FundsRules funds = pair.definition().rules().funds();
        return funds == null
                ? ""
                : " funds_check=" + funds.fundsCheck() + " maker_fee_ppm=" + funds.makerFeePpm() + " taker_fee_ppm="
                        + funds.takerFeePpm() + " min_notional="
                        + pair.createQuoteUnit().formatCount(funds.minNotional());
    }

    private static boolean selectsPair(Request request, int pairId) {
        return request.pairId == 0 || request.pairId == pairId;
    }
}
