package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static io.beacon.simulation.SmallPartitionFixture.BURST_ORDER_COUNT;
import static io.beacon.simulation.SmallPartitionFixture.MEMORY_BYTES;
import static io.beacon.simulation.SmallPartitionFixture.PAIR_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairSettings;
import io.beacon.coordinator.api.AdminService;
import io.beacon.partition.memory.MemoryBudget;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.Side;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An issuer's commands must respect the memory limits that orders respect. */
class FundsMemoryTest {
    private static final int EMPTY_PAIR_ID = 2;
    private static final int GRANT_COUNT = 36_000;
    private static final int RECALL_COUNT = 2_000;
    private static final int MAX_SESSION_COUNT = 3_000;

    private final SmallPartitionFixture fixture = new SmallPartitionFixture();
    private final ScriptedRun run = fixture.run;
    private final Trader issuer = run.simulation.workload.startReservedTrader(ApiKeys.Identity.createIssuer(998, 998));

    /** The number of the issuer's last accepted transfer on each pair. */
    private final long[] transferNumbers = new long[PAIR_COUNT + 1];

    @Test
    void shouldStopGrantsToNewAccountsAtThePairsLimit() {
        enableFundsCheck(EMPTY_PAIR_ID);

        for (int sentCount = 0; sentCount < GRANT_COUNT; sentCount += BURST_ORDER_COUNT) {
            int firstAccountId = 10_000 + sentCount;
            if (!trySendBurst(EMPTY_PAIR_ID, EntryType.GRANT_FUNDS, index -> firstAccountId + index)) {
                break;
            }
        }

        checkSizeLimit();
        assertThat(fixture.trySendCommands(EMPTY_PAIR_ID, EntryType.NEW_ORDER, BURST_ORDER_COUNT))
                .isTrue();
    }

    @Test
    void shouldStopOrdersAtThePairsLimit() {
        enableFundsCheck(EMPTY_PAIR_ID);

        fixture.fillBook(EMPTY_PAIR_ID);

        assertThat(run.trader.getRefusalCount()).isPositive();
        checkSizeLimit();
    }

    @Test
    void shouldKeepEveryPairWhenAnIssuerRecallsOnAFullPartition() {
        checkOwnersAfterBursts(EntryType.RECALL_FUNDS);
    }

    @Test
    void shouldAcceptEveryRecallOfOneIssuerAfterOrdersHaveFilledThePartition() {
        int fundedPairCount = 3;
        IntStream.rangeClosed(1, fundedPairCount).forEach(this::enableFundsCheck);
        IntStream.rangeClosed(1, PAIR_COUNT).forEach(fixture::fillBook);

        for (int pairId = 1; pairId <= fundedPairCount; pairId++) {
            while (transferNumbers[pairId] <= Records.RETAINED_TRANSFER_COUNT) {
                assertThat(trySendCommands(
                                pairId, EntryType.RECALL_FUNDS, 250, index -> run.trader.identity.accountId()))
                        .as("pairId=%d, transferNumber=%d", pairId, transferNumbers[pairId])
                        .isTrue();
            }
        }
    }

    @Test
    void shouldTakeOverAPairThatTheRecallsOfManyIssuersHaveFilled() {
        enableFundsCheck(EMPTY_PAIR_ID);
        fixture.fillBook(EMPTY_PAIR_ID);

        int issuerId = 2_000;
        while (trySendAllRecalls(issuerId)) {
            issuerId++;
        }

        assertThat(issuerId).as("the first issuer with a refused recall").isGreaterThan(2_000);
        assertThat(fixture.trySendCommands(EMPTY_PAIR_ID, EntryType.CANCEL, 1)).isTrue();
        Member owner = run.cluster.findOwner(EMPTY_PAIR_ID);
        run.injectFault(owner, NodeFault.KILL, 100 * SECOND);
        run.world.runFor(3 * SECOND);
        assertThat(run.cluster.findOwner(EMPTY_PAIR_ID)).isNotNull().isNotEqualTo(owner);
    }

    @Test
    void shouldRefuseNewSessionsButNotOneIssuersRecallsOnAPairAboveItsLimit() {
        enableFundsCheck(EMPTY_PAIR_ID);
        fixture.fillBook(EMPTY_PAIR_ID);

        int sessionCount = 0;
        while (sessionCount < MAX_SESSION_COUNT && tryAddSession(10_000 + sessionCount)) {
            sessionCount++;
        }

        assertThat(sessionCount).isBetween(100, MAX_SESSION_COUNT - 1);
        assertThat(fixture.trySendCommands(EMPTY_PAIR_ID, EntryType.CANCEL, 1)).isTrue();
        while (transferNumbers[EMPTY_PAIR_ID] <= Records.RETAINED_TRANSFER_COUNT) {
            assertThat(trySendCommands(
                            EMPTY_PAIR_ID, EntryType.RECALL_FUNDS, 250, index -> run.trader.identity.accountId()))
                    .as("transferNumber=%d", transferNumbers[EMPTY_PAIR_ID])
                    .isTrue();
        }
    }

    /** Returns false if the first command of a new key is refused. */
    private boolean tryAddSession(int sessionId) {
        Trader trader = startTrader(new ApiKeys.Identity(sessionId, sessionId, false));
        trader.sendCommand(Trader.Command.createWithoutOrder(EMPTY_PAIR_ID, EntryType.CANCEL, Side.NONE, 1));
        run.world.runFor(10 * MILLISECOND);
        trader.stopProcess(false);
        return trader.getRefusalCount() == 0;
    }

    /** Returns whether every recall of a new issuer that adds a transfer record was accepted. */
    private boolean trySendAllRecalls(int issuerId) {
        Trader newIssuer = startTrader(ApiKeys.Identity.createIssuer(issuerId, issuerId));
        for (int number = 1; number <= Records.RETAINED_TRANSFER_COUNT && newIssuer.getRefusalCount() == 0; number++) {
            newIssuer.sendCommand(FundsWorkload.createCommand(
                    EMPTY_PAIR_ID, EntryType.RECALL_FUNDS, number, run.trader.identity.accountId(), 1, 0));
            // A full book queues no recall behind a key's first command.
            if (number == 1 || number % 128 == 0) {
                long sentCount = number;
                assertThat(run.world.runUntil(
                                () -> newIssuer.getAckCount() + newIssuer.getRefusalCount() == sentCount, 2 * SECOND))
                        .isTrue();
            }
        }
        assertThat(newIssuer.getRejectionCounts().isEmpty() || newIssuer.getRefusalCount() > 0)
                .as("rejectionCounts=%s", newIssuer.getRejectionCounts())
                .isTrue();
        return newIssuer.getRefusalCount() == 0;
    }

    private Trader startTrader(ApiKeys.Identity identity) {
        Trader trader = run.simulation.workload.startReservedTrader(identity);
        assertThat(run.world.runUntil(trader::canSend, 2 * SECOND)).isTrue();
        return trader;
    }

    @Test
    void shouldKeepEveryPairWhenAnIssuerQueriesOnAFullPartition() {
        checkOwnersAfterBursts(EntryType.QUERY_FUNDS);
    }

    /** One pair gets half of the books' share, and a feed can replay 1.16 times that limit. */
    private void checkSizeLimit() {
        long limitBytes = MemoryBudget.divideLimit(MEMORY_BYTES).pageBytes() / 2;
        long sizeBytes = run.cluster
                .callAdmin(AdminService::getStatus)
                .findPair(EMPTY_PAIR_ID)
                .sizeBytes();
        assertThat(sizeBytes).isGreaterThan(limitBytes / 2);
        checkPromise(sizeBytes <= limitBytes * 1.16, "sizeBytes=" + sizeBytes + ", limitBytes=" + limitBytes);
    }

    private void checkOwnersAfterBursts(EntryType type) {
        Member expectedOwner = run.cluster.findOwner(PAIR_ID);
        IntStream.rangeClosed(1, PAIR_COUNT).forEach(this::enableFundsCheck);
        IntStream.rangeClosed(1, PAIR_COUNT).forEach(fixture::fillBook);
        assertThat(run.trader.getRefusalCount()).isGreaterThanOrEqualTo(PAIR_COUNT);
        assertThat(listOwners()).containsOnly(expectedOwner);

        for (int pairId = 1; pairId <= PAIR_COUNT && listOwners().stream().allMatch(expectedOwner::equals); pairId++) {
            int sentCount = 0;
            while (sentCount < RECALL_COUNT && trySendBurst(pairId, type, index -> run.trader.identity.accountId())) {
                sentCount += BURST_ORDER_COUNT;
            }
        }

        List<Member> owners = listOwners();
        checkPromise(
                owners.stream().allMatch(expectedOwner::equals),
                "keptPairCount=" + Collections.frequency(owners, expectedOwner) + ", pairCount=" + PAIR_COUNT);
    }

    private List<Member> listOwners() {
        return IntStream.rangeClosed(1, PAIR_COUNT)
                .mapToObj(run.cluster::findOwner)
                .toList();
    }

    /** Also funds the sell orders of the fixture's trader. */
    private void enableFundsCheck(int pairId) {
        run.simulation.workload.getLiveTraders().stream()
                .filter(trader -> trader != issuer)
                .forEach(trader -> trader.sendCommand(
                        Trader.Command.createWithoutOrder(pairId, EntryType.MASS_CANCEL, Side.NONE, 0)));
        PairSettings settings = PairSettings.createFromMap(Map.of(PairSettings.FUNDS_CHECK_KEY, 1L));
        run.cluster.callAdmin(admin -> admin.changePairSettings(pairId, settings));
        run.world.runFor(300 * MILLISECOND);
        long acceptedCount = issuer.getAcceptedCount();
        issuer.sendCommand(FundsWorkload.createCommand(
                pairId,
                EntryType.GRANT_FUNDS,
                ++transferNumbers[pairId],
                run.trader.identity.accountId(),
                1_000_000,
                0));
        assertThat(run.world.runUntil(() -> issuer.getAcceptedCount() > acceptedCount, SECOND))
                .isTrue();
    }

    /** Returns whether every command of the burst was accepted. */
    private boolean trySendBurst(int pairId, EntryType type, IntUnaryOperator computeAccountId) {
        return trySendCommands(pairId, type, BURST_ORDER_COUNT, computeAccountId);
    }

    private boolean trySendCommands(int pairId, EntryType type, int commandCount, IntUnaryOperator computeAccountId) {
        long expectedCount = issuer.getAcceptedCount() + commandCount;
        boolean query = type == EntryType.QUERY_FUNDS;
        for (int index = 0; index < commandCount; index++) {
            issuer.sendCommand(FundsWorkload.createCommand(
                    pairId,
                    type,
                    query ? 0 : ++transferNumbers[pairId],
                    computeAccountId.applyAsInt(index),
                    query ? 0 : 1,
                    0));
        }
        run.world.runFor(200 * MILLISECOND);
        return issuer.getAcceptedCount() == expectedCount;
    }
}
