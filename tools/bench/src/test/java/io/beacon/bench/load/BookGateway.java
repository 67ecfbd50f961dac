package io.beacon.bench.load;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.Records;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.CancelOrderDecoder;
import io.beacon.protocol.codec.ConfigurationEntryEncoder;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.ExecutionReportEncoder;
import io.beacon.protocol.codec.HeartbeatDecoder;
import io.beacon.protocol.codec.LoginAcceptedEncoder;
import io.beacon.protocol.codec.LoginDecoder;
import io.beacon.protocol.codec.NewOrderDecoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.RefusalEncoder;
import io.beacon.protocol.codec.RefusalReason;
import io.beacon.protocol.codec.ReplaceOrderDecoder;
import io.beacon.reference.ReferenceMatcher;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A gateway for first logins that applies the commands of pair 1 to the reference matcher, or refuses them. */
final class BookGateway {
    final ReferenceMatcher matcher = new ReferenceMatcher();
    boolean refusing;
    long fillCount;

    private final MessageBuffer message = new MessageBuffer();
    private final List<Connection> connections = new ArrayList<>();
    private long entrySequence;

    BookGateway() {
        UnsafeBuffer entry = new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]);
        new ConfigurationEntryEncoder()
                .wrap(entry, 0)
                .entryType(EntryType.PAIR_CONFIGURATION)
                .rulesVersion(Records.RULES_VERSION)
                .maxPrice(Long.MAX_VALUE)
                .minQuantity(1)
                .maxQuantity(Long.MAX_VALUE)
                .maxAccountOrderCount(Integer.MAX_VALUE)
                .maxRestingOrderCount(Integer.MAX_VALUE);
        matcher.applyEntry(++entrySequence, entry, 0);
    }

    ConnectionHandler createHandler() {
        return (connection, buffer, offset, length) -> {
            switch (Messages.getTemplateId(buffer, offset)) {
                case LoginDecoder.TEMPLATE_ID -> acceptLogin(connection);
                case HeartbeatDecoder.TEMPLATE_ID -> connection.send(new UnsafeBuffer(buffer, offset, length), length);
                default -> handleCommand(connection, buffer, offset);
            }
        };
    }

    private void acceptLogin(Connection connection) {
        connections.add(connection);
        message.beginMessage(new LoginAcceptedEncoder())
                .sessionId(connections.size())
                .generation(1)
                .firstRequestSequence(RequestSequences.createRequestSequence(1, 1))
                .maxUnresolvedCount(16)
                .cursorsCount(0);
        connection.send(message.getBuffer(), message.getLength());
    }

    private void handleCommand(Connection connection, DirectBuffer buffer, int offset) {
        // Every command starts with the same two fields.
        CancelOrderDecoder command = Messages.wrapMessage(new CancelOrderDecoder(), buffer, offset);
        if (refusing) {
            message.beginMessage(new RefusalEncoder())
                    .requestSequence(command.requestSequence())
                    .reason(RefusalReason.OVERLOADED)
                    .retryable(BooleanType.TRUE);
            connection.send(message.getBuffer(), message.getLength());
            return;
        }
        int sessionId = connections.indexOf(connection) + 1;
        UnsafeBuffer bytes = new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]);
        EntryEncoder entry = new EntryEncoder()
                .wrap(bytes, 0)
                .sessionId(sessionId)
                .accountId(sessionId)
                .requestSequence(command.requestSequence());
        switch (Messages.getTemplateId(buffer, offset)) {
            case NewOrderDecoder.TEMPLATE_ID -> {
                NewOrderDecoder order = Messages.wrapMessage(new NewOrderDecoder(), buffer, offset);
                entry.entryType(EntryType.NEW_ORDER)
                        .side(order.side())
                        .orderType(order.orderType())
                        .selfTradePrevention(order.selfTradePrevention())
                        .clientOrderId(order.clientOrderId())
                        .price(order.price())
                        .quantity(order.quantity());
            }
            case ReplaceOrderDecoder.TEMPLATE_ID -> {
                ReplaceOrderDecoder replace = Messages.wrapMessage(new ReplaceOrderDecoder(), buffer, offset);
                entry.entryType(EntryType.REPLACE)
                        .clientOrderId(replace.clientOrderId())
                        .price(replace.price())
                        .quantity(replace.quantity());
            }
            default -> entry.entryType(EntryType.CANCEL).clientOrderId(command.clientOrderId());
        }
        matcher.applyEntry(++entrySequence, bytes, 0).forEach(this::sendOutcome);
    }

    private void sendOutcome(byte[] bytes) {
        OutcomeDecoder outcome = new OutcomeDecoder().wrap(new UnsafeBuffer(bytes), 0);
        fillCount += outcome.outcomeType() == OutcomeType.FILL ? 1 : 0;
        ExecutionReportEncoder report =
                message.beginMessage(new ExecutionReportEncoder()).pairId(1);
        report.buffer().putBytes(report.outcome().offset(), bytes);
        connections.get(outcome.sessionId() - 1).send(message.getBuffer(), message.getLength());
    }
}
