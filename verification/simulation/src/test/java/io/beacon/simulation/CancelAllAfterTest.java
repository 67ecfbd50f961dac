package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Role;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A maker has the only bid, and its pair changes the owner while the maker's timeout runs. */
class CancelAllAfterTest {
    private static final int MAKER_ID = 900;
    private static final String EXPIRY_REPORT = "CANCELLED CANCEL_ALL_AFTER";

    private final ScriptedRun run = new ScriptedRun(1);
    private final List<String> makerReports = new ArrayList<>();
    private Trader maker;

    @BeforeEach
    void placeBid() {
        run.simulation
                .workload
                .getLiveTraders()
                .forEach(trader -> trader.sendCommand(
                        Trader.Command.createWithoutOrder(PAIR_ID, EntryType.MASS_CANCEL, Side.NONE, 0)));
        maker = run.simulation.workload.startReservedTrader(new ApiKeys.Identity(MAKER_ID, MAKER_ID, false));
        run.world.runFor(SECOND);
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == ExecutionReportDecoder.TEMPLATE_ID) {
                OutcomeDecoder outcome = Messages.wrapMessage(new ExecutionReportDecoder(), buffer, offset)
                        .outcome();
                if (outcome.sessionId() == MAKER_ID && outcome.outcomeType() != OutcomeType.ACCEPTED) {
                    makerReports.add(outcome.outcomeType() + " " + outcome.reason());
                }
            }
        });
        maker.sendCommand(ScriptedRun.createRestingOrder(1));
    }

    @Test
    void shouldKeepRenewedOrdersAfterAMigrationToASlowerClock() {
        run.world.getHost(run.source.host()).setClockSkewNanos(60 * SECOND);
        renewTimeout(2_000);
        assertThat(run.waitUntilFinished(run.startMigration()).isCompleted()).isTrue();
        run.world.runFor(100 * MILLISECOND);

        for (int count = 0; count < 10; count++) {
            renewTimeout(2_000);
        }
        run.world.runFor(1_400 * MILLISECOND);
        assertThat(makerReports).isEmpty();
        run.world.runFor(200 * MILLISECOND);

        assertThat(makerReports).containsExactly(EXPIRY_REPORT);
    }

    @Test
    void shouldCancelBeforeTheFirstOrderAfterAnOutage() {
        renewTimeout(600);
        long acceptedCount = run.trader.getAcceptedCount();
        run.cluster
                .catalog
                .getMembers(Role.PARTITION)
                .forEach(partition -> run.injectFault(partition, NodeFault.KILL, SECOND));
        for (int count = 0; count < 1_000; count++) {
            if (run.trader.canSend()) {
                run.trader.sendCommand(new Trader.Command(
                        PAIR_ID,
                        EntryType.NEW_ORDER,
                        Side.SELL,
                        OrderType.MARKET,
                        SelfTradePrevention.CANCEL_TAKER,
                        1L << 40,
                        0,
                        1,
                        0));
            }
            run.world.runFor(5 * MILLISECOND);
        }

        assertThat(run.trader.getAcceptedCount()).isGreaterThan(acceptedCount);
        assertThat(makerReports).containsExactly(EXPIRY_REPORT);
    }

    private void renewTimeout(int timeoutMillis) {
        maker.sendCommand(Trader.Command.createCancelAllAfter(PAIR_ID, timeoutMillis));
        run.world.runFor(500 * MILLISECOND);
    }
}
