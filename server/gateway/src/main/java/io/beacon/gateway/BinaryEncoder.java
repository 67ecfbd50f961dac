package io.beacon.gateway;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.OpenedAuctions;
import io.beacon.cluster.PairListMessage;
import io.beacon.protocol.ClientOrderTexts;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.OptionalFields;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.ContinuationType;
import io.beacon.protocol.codec.DisconnectEncoder;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.ExecutionReportEncoder;
import io.beacon.protocol.codec.GatewayDrainingEncoder;
import io.beacon.protocol.codec.GatewayInfoEncoder;
import io.beacon.protocol.codec.HeartbeatEncoder;
import io.beacon.protocol.codec.LoginAcceptedEncoder;
import io.beacon.protocol.codec.ReadinessCheckEncoder;
import io.beacon.protocol.codec.RefusalEncoder;
import io.beacon.protocol.codec.RefusalReason;
import io.beacon.runtime.Connection;
import java.util.List;
import org.agrona.DirectBuffer;

/** Sends the gateway's messages of the binary protocol. One instance serves all connections of a shard. */
final class BinaryEncoder {
    /** The outcome is the last field of a report, so it is sent from where it lies, as the frame's payload. */
    private static final int REPORT_PREFIX_LENGTH =
            Messages.HEADER_LENGTH + ExecutionReportEncoder.outcomeEncodingOffset();

    private final MessageBuffer message = new MessageBuffer();
    private final MessageBuffer reportMessage = new MessageBuffer();
    private final PairListMessage pairList;
    private final ExecutionReportEncoder report = reportMessage.beginMessage(new ExecutionReportEncoder());
    private final ExecutionReportEncoder extendedReport = new ExecutionReportEncoder();
    private final byte[] textBytes = new byte[ClientOrderTexts.MAX_LENGTH];
    private final RefusalEncoder refusal = new RefusalEncoder();
    private final HeartbeatEncoder heartbeat = new HeartbeatEncoder();

    private Catalog catalog = Catalog.EMPTY;

    BinaryEncoder(OpenedAuctions openedAuctions) {
        pairList = new PairListMessage(openedAuctions);
    }

    void updateCatalog(Catalog catalog) {
        this.catalog = catalog;
    }

    void sendPairList(Connection connection) {
        pairList.sendPairList(connection, catalog);
    }

    void sendReport(Connection connection, int pairId, int partitionId, long epoch, DirectBuffer outcome, int offset) {
        report.pairId(pairId).partitionId(partitionId).epoch(epoch);
        connection.send(reportMessage.getBuffer(), REPORT_PREFIX_LENGTH, outcome, offset, OUTCOME_LENGTH);
    }

    void sendReport(
            Connection connection,
            int pairId,
            int partitionId,
            long epoch,
            DirectBuffer outcome,
            int offset,
            OptionalFields fields) {
        message.beginMessage(extendedReport)
                .pairId(pairId)
                .partitionId(partitionId)
                .epoch(epoch);
        extendedReport.buffer().putBytes(REPORT_PREFIX_LENGTH, outcome, offset, OUTCOME_LENGTH);
        extendedReport.putClientOrderText(
                textBytes, 0, ClientOrderTexts.decodeText(fields, ContinuationType.CLIENT_ORDER_TEXT, textBytes));
        extendedReport.putNewClientOrderText(
                textBytes, 0, ClientOrderTexts.decodeText(fields, ContinuationType.NEW_CLIENT_ORDER_TEXT, textBytes));
        sendMessage(connection);
    }

    void sendRefusal(Connection connection, long requestSequence, RefusalReason reason, boolean retryable) {
        message.beginMessage(refusal)
                .requestSequence(requestSequence)
                .reason(reason)
                .retryable(encodeBoolean(retryable));
        sendMessage(connection);
    }

    void sendHeartbeat(Connection connection) {
        message.beginMessage(heartbeat);
        sendMessage(connection);
    }

    void sendGatewayDraining(Connection connection) {
        message.beginMessage(new GatewayDrainingEncoder());
        connection.send(message.getBuffer(), message.getLength());
    }

    void sendGatewayInfo(Connection connection, String zone) {
        message.beginMessage(new GatewayInfoEncoder()).zone(zone);
        connection.send(message.getBuffer(), message.getLength());
    }

    void sendReadinessCheck(Connection connection) {
        message.beginMessage(new ReadinessCheckEncoder());
        sendMessage(connection);
    }

    void sendLoginAccepted(Connection connection, Session session, List<PairCursor> cursors, boolean withTimestamps) {
        LoginAcceptedEncoder login = message.beginMessage(new LoginAcceptedEncoder())
                .sessionId(session.getSessionId())
                .accountId(session.getAccountId())
                .generation(session.getGeneration())
                .firstRequestSequence(session.getNextRequestSequence())
                .maxUnresolvedCount(session.getMaxUnresolvedCount());
        LoginAcceptedEncoder.CursorsEncoder group = login.cursorsCount(cursors.size());
        for (PairCursor cursor : cursors) {
            group.next().pairId(cursor.pairId()).sequence(cursor.sequence());
        }
        if (withTimestamps) {
            LoginAcceptedEncoder.CursorTimestampsEncoder timestamps = login.cursorTimestampsCount(cursors.size());
            cursors.forEach(cursor -> timestamps.next().timestampNanos(cursor.timestampNanos()));
        }
        sendMessage(connection);
    }

    void sendDisconnect(Connection connection, DisconnectReason reason, boolean retryable, String text) {
        message.beginMessage(new DisconnectEncoder())
                .reason(reason)
                .retryable(encodeBoolean(retryable))
                .text(text);
        sendMessage(connection);
    }

    private void sendMessage(Connection connection) {
        connection.send(message.getBuffer(), message.getLength());
    }

    private static BooleanType encodeBoolean(boolean value) {
        return value ? BooleanType.TRUE : BooleanType.FALSE;
    }
}
