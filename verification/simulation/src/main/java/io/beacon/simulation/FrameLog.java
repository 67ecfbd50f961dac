package io.beacon.simulation;

import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.AbortMigrationDecoder;
import io.beacon.protocol.codec.AccessUpdateDecoder;
import io.beacon.protocol.codec.CancelOrderDecoder;
import io.beacon.protocol.codec.CheckpointListDecoder;
import io.beacon.protocol.codec.CheckpointStoredDecoder;
import io.beacon.protocol.codec.CommandBatchDecoder;
import io.beacon.protocol.codec.CommandRowsDecoder;
import io.beacon.protocol.codec.DisconnectDecoder;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.FollowPairDecoder;
import io.beacon.protocol.codec.HandoffConfirmedDecoder;
import io.beacon.protocol.codec.HandoffDecoder;
import io.beacon.protocol.codec.JournalAcksDecoder;
import io.beacon.protocol.codec.JournalAppendDecoder;
import io.beacon.protocol.codec.JournalAppendProbeResultDecoder;
import io.beacon.protocol.codec.JournalAppendRefusedDecoder;
import io.beacon.protocol.codec.JournalCommitNoticeDecoder;
import io.beacon.protocol.codec.JournalFenceDecoder;
import io.beacon.protocol.codec.JournalFenceGrantedDecoder;
import io.beacon.protocol.codec.JournalPromiseConflictDecoder;
import io.beacon.protocol.codec.JournalReadDecoder;
import io.beacon.protocol.codec.JournalReadResultDecoder;
import io.beacon.protocol.codec.JournalRecoverDecoder;
import io.beacon.protocol.codec.JournalRecoveryStateDecoder;
import io.beacon.protocol.codec.JournalVectorUpdateDecoder;
import io.beacon.protocol.codec.ListCheckpointsDecoder;
import io.beacon.protocol.codec.ListOrdersDecoder;
import io.beacon.protocol.codec.LoadCheckpointDecoder;
import io.beacon.protocol.codec.LoginAcceptedDecoder;
import io.beacon.protocol.codec.LoginDecoder;
import io.beacon.protocol.codec.MassCancelDecoder;
import io.beacon.protocol.codec.MigratePairDecoder;
import io.beacon.protocol.codec.MigrationAcceptedDecoder;
import io.beacon.protocol.codec.MigrationDiscardDecoder;
import io.beacon.protocol.codec.MigrationOfferDecoder;
import io.beacon.protocol.codec.MigrationProbeDecoder;
import io.beacon.protocol.codec.MigrationProgressDecoder;
import io.beacon.protocol.codec.NewOrderDecoder;
import io.beacon.protocol.codec.OutcomeBatchDecoder;
import io.beacon.protocol.codec.OutcomeRowDecoder;
import io.beacon.protocol.codec.OutcomeRowsDecoder;
import io.beacon.protocol.codec.OutcomeStatusDecoder;
import io.beacon.protocol.codec.ReadGatewayOutcomesDecoder;
import io.beacon.protocol.codec.ReadSessionOutcomesDecoder;
import io.beacon.protocol.codec.RefusalDecoder;
import io.beacon.protocol.codec.ReleasePairDecoder;
import io.beacon.protocol.codec.ReplaceOrderDecoder;
import io.beacon.protocol.codec.RouteDecoder;
import io.beacon.protocol.codec.StoreCheckpointDecoder;
import io.beacon.protocol.codec.SubmitEntryDecoder;
import io.beacon.protocol.codec.SubscribeDecoder;
import io.beacon.protocol.codec.SubscribeOutcomesDecoder;
import io.beacon.protocol.codec.SubscriptionRejectedDecoder;
import io.beacon.protocol.codec.TakeOverPairDecoder;
import io.beacon.routing.rows.CommandRowReader;
import io.beacon.routing.rows.OutcomeRowReader;
import io.beacon.simulatedruntime.FrameObserver;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs delivered frames with their fields. It omits periodic reports and bulk data. */
final class FrameLog implements FrameObserver {
    private static final Logger LOG = LoggerFactory.getLogger(FrameLog.class);

    private final Int2ObjectHashMap<MessageDecoderFlyweight> decodersByTemplateId = new Int2ObjectHashMap<>();

    private final CommandRowReader commandRows = new CommandRowReader();
    private final OutcomeRowReader outcomeRows = new OutcomeRowReader();

    FrameLog() {
        for (MessageDecoderFlyweight decoder : List.of(
                new LoginDecoder(),
                new LoginAcceptedDecoder(),
                new DisconnectDecoder(),
                new ExecutionReportDecoder(),
                new RefusalDecoder(),
                new NewOrderDecoder(),
                new CancelOrderDecoder(),
                new ReplaceOrderDecoder(),
                new MassCancelDecoder(),
                new ListOrdersDecoder(),
                new SubscribeOutcomesDecoder(),
                new RouteDecoder(),
                new SubscribeDecoder(),
                new CommandBatchDecoder(),
                new OutcomeBatchDecoder(),
                new SubscriptionRejectedDecoder(),
                new ReadGatewayOutcomesDecoder(),
                new ReadSessionOutcomesDecoder(),
                new TakeOverPairDecoder(),
                new FollowPairDecoder(),
                new ReleasePairDecoder(),
                new MigratePairDecoder(),
                new AbortMigrationDecoder(),
                new SubmitEntryDecoder(),
                new AccessUpdateDecoder(),
                new MigrationOfferDecoder(),
                new MigrationAcceptedDecoder(),
                new MigrationProbeDecoder(),
                new MigrationProgressDecoder(),
                new MigrationDiscardDecoder(),
                new HandoffDecoder(),
                new HandoffConfirmedDecoder(),
                new JournalFenceDecoder(),
                new JournalFenceGrantedDecoder(),
                new JournalAppendDecoder(),
                new JournalAcksDecoder(),
                new JournalAppendRefusedDecoder(),
                new JournalPromiseConflictDecoder(),
                new JournalCommitNoticeDecoder(),
                new JournalAppendProbeResultDecoder(),
                new JournalReadDecoder(),
                new JournalReadResultDecoder(),
                new JournalRecoverDecoder(),
                new JournalRecoveryStateDecoder(),
                new JournalVectorUpdateDecoder(),
                new ListCheckpointsDecoder(),
                new CheckpointListDecoder(),
                new StoreCheckpointDecoder(),
                new CheckpointStoredDecoder(),
                new LoadCheckpointDecoder())) {
            decodersByTemplateId.put(decoder.sbeTemplateId(), decoder);
        }
    }

    @Override
    public void onFrame(
            SimulatedProcess sender, SimulatedProcess receiver, DirectBuffer buffer, int offset, int length) {
        int templateId = Messages.getTemplateId(buffer, offset);
        String host = sender.getHost().getName();
        MessageDecoderFlyweight decoder = decodersByTemplateId.get(templateId);
        if (templateId == CommandRowsDecoder.TEMPLATE_ID) {
            commandRows.readFrame(
                    buffer, offset, length, row -> LOG.info("from {}: [CommandRow] {}", host, row.toString()));
        } else if (templateId == OutcomeRowsDecoder.TEMPLATE_ID) {
            outcomeRows.readFrame(buffer, offset, length, new OutcomeRowReader.Handler() {
                @Override
                public void onRow(OutcomeRowDecoder row, DirectBuffer outcomes, int outcomeOffset) {
                    LOG.info("from {}: [OutcomeRow] {}", host, row.toString());
                }

                @Override
                public void onStatus(OutcomeRowDecoder row, OutcomeStatusDecoder status) {
                    LOG.info("from {}: [OutcomeStatus] {} {}", host, row.toString(), status.toString());
                }
            });
        } else if (decoder != null) {
            // A message may end before its optional text, whose length then reads as 0.
            UnsafeBuffer paddedFrame = new UnsafeBuffer(new byte[length + 2 * Integer.BYTES]);
            paddedFrame.putBytes(0, buffer, offset, length);
            String text = Messages.wrapMessage(decoder, paddedFrame, 0).toString();
            LOG.info("from {}: {} length={}", host, text.replaceFirst("\\(sbeTemplateId[^)]*\\):", " "), length);
        }
    }
}
