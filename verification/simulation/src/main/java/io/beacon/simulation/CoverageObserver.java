package io.beacon.simulation;

import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.CopyCheckpointDecoder;
import io.beacon.protocol.codec.DisconnectDecoder;
import io.beacon.protocol.codec.LoadCheckpointDecoder;
import io.beacon.protocol.codec.MigrationAcceptedDecoder;
import io.beacon.protocol.codec.MigrationPhase;
import io.beacon.protocol.codec.MigrationStatusDecoder;
import io.beacon.protocol.codec.ReadGatewayOutcomesDecoder;
import io.beacon.protocol.codec.ReadSessionOutcomesDecoder;
import io.beacon.protocol.codec.RefusalDecoder;
import io.beacon.protocol.codec.StoreCheckpointDecoder;
import io.beacon.protocol.codec.SubscriptionRejectedDecoder;
import io.beacon.simulatedruntime.FrameObserver;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.agrona.DirectBuffer;

/** Counts the protocol paths that frames reveal. */
final class CoverageObserver implements FrameObserver {
    private final Coverage coverage;
    private final FaultInjector injector;
    private final MigrationStatusDecoder status = new MigrationStatusDecoder();
    private final Set<List<Long>> endedMigrations = new HashSet<>();
    private final Set<List<Integer>> formerSources = new HashSet<>();

    CoverageObserver(Coverage coverage, FaultInjector injector) {
        this.injector = injector;
        this.coverage = coverage;
    }

    @Override
    public void onFrame(
            SimulatedProcess sender, SimulatedProcess receiver, DirectBuffer buffer, int offset, int length) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case MigrationStatusDecoder.TEMPLATE_ID -> countMigrationEnd(Messages.wrapMessage(status, buffer, offset));
            case MigrationAcceptedDecoder.TEMPLATE_ID -> {
                if (Messages.wrapMessage(new MigrationAcceptedDecoder(), buffer, offset)
                                .needsSnapshot()
                        == BooleanType.FALSE) {
                    coverage.countEvent("migration onto a standby");
                }
            }
            case SubscriptionRejectedDecoder.TEMPLATE_ID ->
                coverage.countEvent("subscription rejected: "
                        + Messages.wrapMessage(new SubscriptionRejectedDecoder(), buffer, offset)
                                .reason());
            case RefusalDecoder.TEMPLATE_ID ->
                coverage.countEvent("command refused: "
                        + Messages.wrapMessage(new RefusalDecoder(), buffer, offset)
                                .reason());
            case DisconnectDecoder.TEMPLATE_ID ->
                coverage.countEvent("client disconnected: "
                        + Messages.wrapMessage(new DisconnectDecoder(), buffer, offset)
                                .reason());
            case ReadSessionOutcomesDecoder.TEMPLATE_ID -> coverage.countEvent("feed read for a resuming session");
            case ReadGatewayOutcomesDecoder.TEMPLATE_ID -> coverage.countEvent("feed read for a lagging gateway");
            case StoreCheckpointDecoder.TEMPLATE_ID -> coverage.countEvent("checkpoint upload");
            case CopyCheckpointDecoder.TEMPLATE_ID -> coverage.countEvent("checkpoint copied by a replica or backup");
            case LoadCheckpointDecoder.TEMPLATE_ID -> coverage.countEvent("checkpoint download");
            default -> {}
        }
    }

    private void countMigrationEnd(MigrationStatusDecoder report) {
        MigrationPhase phase = report.phase();
        if ((phase != MigrationPhase.COMPLETED && phase != MigrationPhase.ABORTED)
                || !endedMigrations.add(List.of(report.migrationId(), report.epoch()))) {
            return;
        }
        if (phase == MigrationPhase.ABORTED) {
            coverage.countEvent("migration aborted: " + report.abortReason());
            return;
        }
        coverage.countEvent("migration completed");
        if (report.throttled() == BooleanType.TRUE) {
            coverage.countEvent(
                    "migration completed: throttled, " + (injector.isStopped() ? "after the faults" : "among faults"));
        }
        if (formerSources.contains(List.of(report.pairId(), report.targetPartitionId()))) {
            coverage.countEvent("migration completed: to an earlier owner");
        }
        formerSources.add(List.of(report.pairId(), report.sourcePartitionId()));
    }
}
