package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Bursts fill the books of one partition in turn. */
class FullPartitionTest {
    private static final int PAIR_COUNT = 8;
    private static final int BURST_ORDER_COUNT = 4_000;

    private final ScriptedRun run = new ScriptedRun(1, createPlan());
    private int nextSessionId = 10_000;

    @Test
    void shouldKeepEveryPairWhenEachBookReachesItsLimit() {
        Member owner = restartPartitionsWithLimit();

        fillBooks();

        checkOwners(owner);
    }

    @Test
    void shouldKeepEveryPairWhenFewNewKeysLogIn() {
        checkLoginsOnFullPartition(50);
    }

    @Test
    void shouldKeepEveryPairWhenManyNewKeysLogIn() {
        checkLoginsOnFullPartition(2_000);
    }

    @Test
    void shouldKeepEveryPairWhenFewNewKeysUseThem() {
        checkCancelsOfNewKeys(50);
    }

    @Test
    void shouldKeepEveryPairWhenManyNewKeysUseThem() {
        checkCancelsOfNewKeys(2_000);
    }

    private void checkCancelsOfNewKeys(int keyCount) {
        Member owner = restartPartitionsWithLimit();
        fillBooks();

        for (int sessionId = nextSessionId; sessionId < nextSessionId + keyCount; sessionId++) {
            Trader trader =
                    run.simulation.workload.startReservedTrader(new ApiKeys.Identity(sessionId, sessionId, false));
            assertThat(run.world.runUntil(trader::canSend, 2 * SECOND)).isTrue();
            for (int pairId = 1; pairId <= PAIR_COUNT; pairId++) {
                trader.sendCommand(Trader.Command.createWithoutOrder(pairId, EntryType.CANCEL, Side.NONE, 1));
            }
            boolean resolved =
                    run.world.runUntil(() -> trader.getAckCount() + trader.getRefusalCount() == PAIR_COUNT, SECOND);
            checkOwners(owner);
            assertThat(resolved).as("sessionId=%d", sessionId).isTrue();
            trader.stopProcess(false);
        }
    }

    private void checkLoginsOnFullPartition(int keyCount) {
        Member owner = restartPartitionsWithLimit();
        logInNewKeys(1, owner); // Allocates the first pages of each session table.
        fillBooks();

        logInNewKeys(keyCount, owner);
    }

    /** A fence of each key's second login would add the session to the pair's table. */
    private void logInNewKeys(int keyCount, Member expectedOwner) {
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            int sessionId = nextSessionId++;
            for (int loginIndex = 0; loginIndex < 2; loginIndex++) {
                Trader trader =
                        run.simulation.workload.startReservedTrader(new ApiKeys.Identity(sessionId, sessionId, false));
                boolean loggedIn = run.world.runUntil(trader::canSend, 2 * SECOND);
                checkOwners(expectedOwner);
                assertThat(loggedIn).as("sessionId=%d", sessionId).isTrue();
                trader.stopProcess(false);
            }
        }
    }

    /** Returns the owner of all pairs. */
    private Member restartPartitionsWithLimit() {
        for (Member partition : run.cluster.catalog.getMembers(Role.PARTITION)) {
            run.world.getHost(partition.host()).setDirectMemoryLimitBytes(6 << 20);
            run.cluster.getProcess(partition).kill();
            run.cluster.startMember(partition);
        }
        run.world.runFor(3 * SECOND);
        run.simulation.waitUntilReady();
        run.cluster.callAdmin(admin -> admin.setPolicyEnabled(false));
        return run.cluster.findOwner(PAIR_ID);
    }

    private void fillBooks() {
        for (int pairId = 1; pairId <= PAIR_COUNT; pairId++) {
            fillBook(pairId);
        }
    }

    private void checkOwners(Member expectedOwner) {
        for (int pairId = 1; pairId <= PAIR_COUNT; pairId++) {
            Member owner = run.cluster.findOwner(pairId);
            BrokenPromiseException.checkPromise(expectedOwner.equals(owner), "pairId=" + pairId + ", owner=" + owner);
        }
    }

    private void fillBook(int pairId) {
        long refusalCount = run.trader.getRefusalCount();
        for (int index = 1; index <= 5 * BURST_ORDER_COUNT && run.trader.getRefusalCount() == refusalCount; index++) {
            run.trader.sendCommand(new Trader.Command(
                    pairId,
                    EntryType.NEW_ORDER,
                    Side.SELL,
                    OrderType.GOOD_TILL_CANCELLED,
                    SelfTradePrevention.CANCEL_TAKER,
                    5_000_000 + index,
                    1_000 + index,
                    1,
                    0));
            if (index % BURST_ORDER_COUNT == 0) {
                run.world.runFor(200 * MILLISECOND);
            }
        }
        assertThat(run.trader.getRefusalCount()).isGreaterThan(refusalCount);
    }

    private static ClusterPlan createPlan() {
        Catalog fixed = ClusterPlan.createFixed().catalog();
        List<PairDefinition> pairs = new ArrayList<>(fixed.pairs());
        for (int pairId = 2; pairId <= PAIR_COUNT; pairId++) {
            pairs.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, 0));
        }
        return TestPlans.createPlan(new Catalog(0, fixed.members(), pairs, 1, List.of(), List.of()), "{}");
    }
}
