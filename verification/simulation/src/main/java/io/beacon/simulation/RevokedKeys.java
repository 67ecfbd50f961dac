package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;

import io.beacon.cluster.ApiKeys;
import java.util.ArrayList;
import java.util.List;

/** Revokes the keys of further traders while they trade. */
final class RevokedKeys {
    private static final int FIRST_SESSION_ID = 500;

    private final Simulation simulation;
    private final List<Trader> traders = new ArrayList<>();

    RevokedKeys(Simulation simulation) {
        this.simulation = simulation;
    }

    static boolean isRevocable(ApiKeys.Identity identity) {
        return identity.sessionId() >= FIRST_SESSION_ID && identity.sessionId() == identity.accountId();
    }

    /** Starts a trader with a new account, whose key may be revoked. */
    Trader startTrader() {
        int sessionId = FIRST_SESSION_ID + traders.size();
        Trader trader = simulation.workload.startTrader(new ApiKeys.Identity(sessionId, sessionId, false));
        traders.add(trader);
        return trader;
    }

    void startAndRevokeTrader() {
        Trader trader = startTrader();
        simulation.injector.scheduleAction(simulation.choices.drawNanos(10 * MILLISECOND, 300 * MILLISECOND), () -> {
            simulation.workload.sendCommands(trader, simulation.workload.getPairIds(), 10);
            simulation.restrictions.revokeKey(trader.identity.sessionId());
        });
    }

    /** A request can be lost with its coordinator, so only the keys that a gateway has refused count. */
    List<Integer> getRevokedAccountIds() {
        return traders.stream()
                .filter(Trader::isKeyRevoked)
                .map(trader -> trader.identity.accountId())
                .toList();
    }
}
