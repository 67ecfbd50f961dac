package io.beacon.simulation;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.PairSettings;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * A venue that turns on one pair's funds check under load, and grants and recalls allowances. It sends each transfer until that
 * is accepted, also from a restarted client, and mixes in earlier transfers, other contents and gaps.
 */
final class FundsWorkload {
    private static final ApiKeys.Identity ISSUER = ApiKeys.Identity.createIssuer(998, 998);

    /** A transfer, and the entry and the amounts of its first accepted ack. */
    private record AppliedTransfer(Trader.Command command, long entrySequence, long baseAmount, long quoteAmount) {}

    private final Simulation simulation;
    private final Choices choices;
    private final int pairId;
    private final List<AppliedTransfer> appliedTransfers = new ArrayList<>();
    private Trader issuer;
    private Trader.Command nextTransfer;
    private boolean stopped;

    FundsWorkload(Simulation simulation, int pairId) {
        this.simulation = simulation;
        this.pairId = pairId;
        choices = simulation.choices;
        nextTransfer = createCommand(pairId, EntryType.GRANT_FUNDS, 1, Workload.PROBE_ACCOUNT_ID, 0, 1_000_000);
        issuer = startIssuer();
        sendPeriodically();
    }

    int getAppliedTransferCount() {
        return appliedTransfers.size();
    }

    /** Ends the transfers, and queries every account, so that the history checker sees the pair's funds. */
    void finishWithQueries() {
        stopped = true;
        Set<Integer> accountIds = new TreeSet<>(List.of(Records.FEE_ACCOUNT_ID, Workload.PROBE_ACCOUNT_ID));
        simulation.workload.identities.forEach(identity -> accountIds.add(identity.accountId()));
        for (int accountId : accountIds) {
            simulation.waitUntil("an idle issuer", () -> pollIssuerIdle() ? null : "it has no result");
            long ackCount = issuer.getAckCount();
            simulation.waitUntil("the funds of accountId=" + accountId, () -> {
                if (issuer.getAckCount() == ackCount && pollIssuerIdle()) {
                    issuer.sendCommand(createCommand(pairId, EntryType.QUERY_FUNDS, 0, accountId, 0, 0));
                }
                return issuer.getAckCount() > ackCount ? null : "the query has no ack";
            });
        }
    }

    /** Restarts a client that the delayed login of its predecessor has superseded. */
    private boolean pollIssuerIdle() {
        if (!issuer.process.isAlive()) {
            issuer = startIssuer();
        }
        return issuer.canSend() && issuer.session.getUnresolvedCount() == 0;
    }

    private Trader startIssuer() {
        Trader started = simulation.workload.startReservedTrader(ISSUER);
        started.setAckListener(this::onAck);
        return started;
    }

    /** After the faults, it sends only the first grant, which the orders of the recovery check need. */
    private void sendPeriodically() {
        if (stopped || (simulation.injector.isStopped() && !appliedTransfers.isEmpty())) {
            return;
        }
        if (issuer.session.getUnresolvedCount() > 0 && !simulation.injector.isStopped() && choices.drawPercent(2)) {
            issuer.stopProcess(false);
        } else if (pollIssuerIdle()) {
            issuer.sendCommand(
                    appliedTransfers.isEmpty() || choices.drawPercent(60) ? nextTransfer : drawOtherCommand());
        }
        simulation.world.schedule(
                choices.drawNanos(Choices.MILLISECOND, 20 * Choices.MILLISECOND), this::sendPeriodically);
    }

    private Trader.Command drawOtherCommand() {
        return switch (choices.drawInt(0, 6)) {
            case 0 -> choices.pickElement(appliedTransfers).command();
            case 1 -> createCommand(pairId, EntryType.GRANT_FUNDS, appliedTransfers.size(), ISSUER.accountId(), 1, 1);
            case 2 -> drawTransfer(appliedTransfers.size() + 1_000_000L);
            default -> createCommand(pairId, EntryType.QUERY_FUNDS, choices.drawInt(0, 8), drawAccountId(), 0, 0);
        };
    }

    private Trader.Command drawTransfer(long number) {
        boolean grant = choices.drawPercent(60);
        int accountId = !grant && choices.drawPercent(10) ? Records.FEE_ACCOUNT_ID : drawAccountId();
        return createCommand(
                pairId,
                grant ? EntryType.GRANT_FUNDS : EntryType.RECALL_FUNDS,
                number,
                accountId,
                choices.drawInt(1, 30),
                choices.drawInt(0, 30 * CommandGenerator.MIDDLE_PRICE));
    }

    private int drawAccountId() {
        return choices.pickElement(simulation.workload.identities).accountId();
    }

    private void onAck(OutcomeDecoder ack) {
        simulation.coverage.countEvent("funds: " + ack.entryType() + " " + ack.reason());
        if (ack.reason() == OutcomeReason.FUNDS_CHECK_OFF) {
            simulation.injector.scheduleAction(0, this::enableCheck);
        } else if (ack.outcomeType() == OutcomeType.ACCEPTED && ack.entryType() != EntryType.QUERY_FUNDS) {
            recordTransfer(ack);
        }
    }

    private void recordTransfer(OutcomeDecoder ack) {
        Trader.Command command = createCommand(
                pairId, ack.entryType(), ack.clientOrderId(), ack.relatedId(), ack.quantity(), ack.price());
        AppliedTransfer actual =
                new AppliedTransfer(command, ack.orderId(), ack.filledQuantity(), ack.remainingQuantity());
        if (command.equals(nextTransfer)) {
            appliedTransfers.add(actual);
            nextTransfer = drawTransfer(appliedTransfers.size() + 1L);
        } else if (!appliedTransfers.contains(actual)) {
            throw new Violation("a transfer is neither the next one nor an equal repeat: " + actual + ", nextTransfer="
                    + nextTransfer);
        }
    }

    private void enableCheck() {
        PairSettings settings = PairSettings.createFromMap(Map.of(
                PairSettings.FUNDS_CHECK_KEY,
                1L,
                "maker_fee_ppm",
                (long) choices.pickInt(0, 1_000),
                "taker_fee_ppm",
                (long) choices.pickInt(2_500, 200_000)));
        simulation.cluster.callAdmin(admin -> admin.changePairSettings(pairId, settings));
    }

    static Trader.Command createCommand(
            int pairId, EntryType type, long number, long accountId, long baseAmount, long quoteAmount) {
        return new Trader.Command(
                pairId,
                type,
                Side.NONE,
                OrderType.NONE,
                SelfTradePrevention.CANCEL_TAKER,
                number,
                quoteAmount,
                baseAmount,
                accountId);
    }
}
