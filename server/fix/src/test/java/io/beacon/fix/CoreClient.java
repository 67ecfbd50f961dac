package io.beacon.fix;

import io.beacon.gateway.CommandFields;
import io.beacon.gateway.LoginRequest;
import io.beacon.gateway.PairCursor;
import io.beacon.gateway.Session;
import io.beacon.gateway.SessionTransport;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.RefusalReason;
import io.beacon.protocol.codec.Side;
import java.util.List;
import org.agrona.DirectBuffer;

/** A login of another protocol on gateway-1, which trades BTC-USD through the session core. */
final class CoreClient implements SessionTransport {
    private static final long UNIT_LOT_COUNT = 100_000_000;

    private final SimulatedVenue venue;
    private final long loginNonce;
    private Session session;
    private boolean accepted;

    CoreClient(SimulatedVenue venue, String apiKey) {
        this(venue, apiKey, 1);
    }

    CoreClient(SimulatedVenue venue, String apiKey, long loginNonce) {
        this(venue, new LoginRequest(apiKey, false, 0, 0, 0, List.of(), 0), loginNonce);
    }

    CoreClient(SimulatedVenue venue, LoginRequest request, long loginNonce) {
        this.loginNonce = loginNonce;
        this.venue = venue;
        runOnGateway(() -> {
            session = venue.shards.get(venue.getGateway(1)).openSession(this);
            session.startLogin(request);
        });
        venue.waitUntil(() -> accepted);
    }

    void placeBid(long clientOrderId) {
        placeBid(clientOrderId, 100, UNIT_LOT_COUNT);
    }

    void placeBid(long clientOrderId, long price, long quantity) {
        CommandFields fields = createCommand(EntryType.NEW_ORDER, clientOrderId);
        fields.side = Side.BUY.value();
        fields.orderType = OrderType.GOOD_TILL_CANCELLED.value();
        fields.price = price;
        fields.quantity = quantity;
        submitCommand(fields);
    }

    void replaceBid(long clientOrderId, long price, long quantity) {
        CommandFields fields = createCommand(EntryType.REPLACE, clientOrderId);
        fields.price = price;
        fields.quantity = quantity;
        submitCommand(fields);
    }

    void renameOrder(long clientOrderId, long newClientOrderId) {
        CommandFields fields = createCommand(EntryType.REPLACE, clientOrderId);
        fields.relatedId = newClientOrderId;
        submitCommand(fields);
    }

    void cancelOrder(long clientOrderId) {
        submitCommand(createCommand(EntryType.CANCEL, clientOrderId));
    }

    void grantFunds(long transferNumber, int accountId, long baseAmount, long quoteAmount) {
        CommandFields fields = createCommand(EntryType.GRANT_FUNDS, transferNumber);
        fields.relatedId = accountId;
        fields.quantity = baseAmount * UNIT_LOT_COUNT;
        fields.price = quoteAmount * 100 * UNIT_LOT_COUNT;
        submitCommand(fields);
    }

    boolean isClosed() {
        return session.isClosed();
    }

    void closeSession() {
        venue.runForMillis(100);
        runOnGateway(session::close);
    }

    @Override
    public long selectLoginNonce(long positiveRandomNonce) {
        return loginNonce;
    }

    @Override
    public void sendLoginAccepted(Session source, List<PairCursor> cursors) {
        accepted = true;
    }

    @Override
    public void sendReport(int pairId, int partitionId, long epoch, DirectBuffer outcome, int offset) {}

    @Override
    public void sendRefusal(long requestSequence, RefusalReason reason, boolean retryable) {
        throw new AssertionError("command was refused: reason=" + reason);
    }

    @Override
    public void disconnect(DisconnectReason reason, boolean retryable, String text) {}

    @Override
    public long getQueuedBytes() {
        return 0;
    }

    /** The price and the quantity are 1. */
    private CommandFields createCommand(EntryType type, long clientOrderId) {
        CommandFields fields = new CommandFields().reset(type, session.getNextRequestSequence(), 1);
        fields.clientOrderId = clientOrderId;
        fields.price = type == EntryType.CANCEL ? 0 : 100;
        fields.quantity = type == EntryType.CANCEL ? 0 : UNIT_LOT_COUNT;
        return fields;
    }

    private void submitCommand(CommandFields fields) {
        runOnGateway(() -> {
            session.recordInput();
            session.submitCommand(fields);
        });
        venue.world.runFor(100_000);
    }

    private void runOnGateway(Runnable action) {
        venue.getProcess(venue.getGateway(1)).execute(action);
    }
}
