package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.CommandType;
import io.beacon.protocol.Records;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.routing.PairSubscription;
import io.beacon.routing.PartitionLinks;
import io.beacon.simulatedruntime.SimulatedDisk;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulation.TradingRestrictions.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing trades after a confirmed revocation, disable or halt, which {@link TradingRestrictions} checks throughout. */
class ConfirmedRestrictionTest {
    /** Each session has the account with the same identifier. */
    private static final int MAKER_ID = 700;

    private static final int TAKER_ID = 600;

    private final ScriptedRun run = new ScriptedRun(1);
    private final List<Member> coordinators = run.cluster.catalog.getMembers(Role.COORDINATOR);
    private final List<Member> partitions = run.cluster.catalog.getMembers(Role.PARTITION);
    private UncheckedShard shard = new UncheckedShard();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRejectForwardedOrderOfDisabledAccountUntilItIsEnabled(boolean hasRestingOrder) {
        if (hasRestingOrder) {
            placeMakerOrder();
        }
        waitForSuccess(run.simulation.restrictions.setAccountDisabled(MAKER_ID, true));
        run.waitUntilFinished(run.startMigration());

        assertThat(shard.makerOutcomes.contains("CANCELLED OPERATOR")).isEqualTo(hasRestingOrder);
        assertThat(placeMakerOrder()).isEqualTo("REJECTED ACCOUNT_DISABLED");

        waitForSuccess(run.simulation.restrictions.setAccountDisabled(MAKER_ID, false));
        assertThat(placeMakerOrder()).isEqualTo("ACCEPTED NONE");
    }

    /** The pair has not seen the session, so only the owner's check of each command can apply the restriction. */
    @ParameterizedTest
    @EnumSource(CommandType.class)
    void shouldApplyADisableToTheFirstCommandOfASession(CommandType type) {
        waitForSuccess(run.simulation.restrictions.setAccountDisabled(MAKER_ID, true));

        assertThat(sendMakerCommand(type).equals("REJECTED ACCOUNT_DISABLED"))
                .isEqualTo(!type.name().matches(".*CANCEL.*|LIST_ORDERS|QUERY_FUNDS"));
    }

    @ParameterizedTest
    @EnumSource(CommandType.class)
    void shouldApplyARevocationToTheFirstCommandOfASession(CommandType type) {
        stopTraders();
        waitForSuccess(new Response(run.cluster.callAdmin(admin -> admin.revokeKeysAfter(MAKER_ID - 1))));

        assertThat(sendMakerCommand(type)).isEqualTo("REJECTED KEY_REVOKED");
    }

    /** The registry lists no key of the simulation, as it lists none of release 0.1.0. */
    @ParameterizedTest
    @ValueSource(ints = {0, MAKER_ID - 1, MAKER_ID})
    void shouldRevokeUnregisteredKeysAfterSession(int sessionId) {
        stopTraders();
        waitForSuccess(new Response(run.cluster.callAdmin(admin -> admin.revokeKeysAfter(sessionId))));

        assertThat(placeMakerOrder()).isEqualTo(sessionId < MAKER_ID ? "REJECTED KEY_REVOKED" : "ACCEPTED NONE");
    }

    @Test
    void shouldNotConfirmRevocationWithoutOwnerThatNoCoordinatorHears() {
        placeMakerOrder();
        partitions.stream()
                .skip(1)
                .forEach(successor -> run.injectFault(successor, NodeFault.CUT, 3 * SECOND, run.journals));
        run.injectFault(run.source, NodeFault.CUT, 5 * SECOND, coordinators);
        run.simulation.waitUntil(
                "the heartbeat timeout", () -> run.cluster.findOwner(PAIR_ID) == null ? null : "the owner is heard");

        run.simulation.restrictions.revokeKey(MAKER_ID);
        sendTakerOrders(8 * SECOND);

        assertThat(shard.makerOutcomes).contains("FILL NONE").endsWith("CANCELLED KEY_REVOKED");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldCancelOrderBeforeNextOwnerAdmitsCommands(boolean revokesKey) {
        for (int sessionId = 1_000; sessionId < 10_000; sessionId++) {
            shard.sendEntry(createEntry(EntryType.SESSION_FENCE, sessionId));
            run.world.runFor(MILLISECOND / 5);
        }
        placeMakerOrder();
        partitions.forEach(partition -> run.injectFault(partition, NodeFault.KILL, 2 * SECOND));
        run.world.runFor(SECOND);

        Response response = revokesKey
                ? run.simulation.restrictions.revokeKey(MAKER_ID)
                : run.simulation.restrictions.setAccountDisabled(MAKER_ID, true);
        sendTakerOrders(5 * SECOND);

        waitForSuccess(response);
        assertThat(shard.makerOutcomes)
                .containsExactly("ACCEPTED NONE", revokesKey ? "CANCELLED KEY_REVOKED" : "CANCELLED OPERATOR");
    }

    @Test
    void shouldNotConfirmHaltWhileAnEarlierResumeAwaitsItsCommit() {
        waitForSuccess(run.simulation.restrictions.setTradingStatus(PAIR_ID, TradingStatus.HALTED));
        partitions.forEach(partition -> run.injectFault(partition, NodeFault.CUT, 12 * SECOND, run.journals));
        Response resume = run.simulation.restrictions.setTradingStatus(PAIR_ID, TradingStatus.OPEN);
        run.world.runFor(11 * SECOND);
        assertThat(resume.result()).isCompletedExceptionally();

        Response halt = run.simulation.restrictions.setTradingStatus(PAIR_ID, TradingStatus.HALTED);
        run.world.runFor(500 * MILLISECOND);
        assertThat(halt.result()).isNotDone();

        waitForSuccess(halt);
        assertThat(placeMakerOrder()).isEqualTo("REJECTED PAIR_HALTED");
    }

    @Test
    void shouldPassRevokedRangesToShardWithoutCoordinator() {
        stopTraders();
        waitForSuccess(new Response(run.cluster.callAdmin(AdminService::revokeUnregisteredKeys)));

        assertThat(shard.links.getAccessLists().isRevoked(MAKER_ID)).isTrue();
    }

    @Test
    void shouldPassOnRepeatedDisableAfterPartitionsMissedTheEnable() {
        waitForSuccess(run.simulation.restrictions.setAccountDisabled(MAKER_ID, true));
        partitions.forEach(partition -> run.injectFault(partition, NodeFault.CUT, 300 * MILLISECOND, coordinators));
        run.simulation.restrictions.setAccountDisabled(MAKER_ID, false);
        run.world.runFor(100 * MILLISECOND);
        shard.process.execute(() ->
                shard.links.updateCatalog(run.cluster.listGatewayCatalogs().get(0)));
        assertThat(shard.links.getAccessLists().disabledAccountIds()).isEmpty();

        run.simulation.restrictions.setAccountDisabled(MAKER_ID, true);
        run.world.runFor(100 * MILLISECOND);
        partitions.forEach(partition -> run.injectFault(partition, NodeFault.RESET, 0, coordinators));
        run.world.runFor(3 * SECOND);

        assertThat(shard.links.getAccessLists().disabledAccountIds()).containsExactly(MAKER_ID);
    }

    @Test
    void shouldCancelOrdersOfSecondDisabledAccountAfterLeaderChange() {
        placeMakerOrder();
        run.journals.stream().skip(1).forEach(replica -> run.injectFault(replica, NodeFault.PAUSE, 8 * SECOND));
        run.simulation.restrictions.setAccountDisabled(MAKER_ID + 1, true);
        Response response = run.simulation.restrictions.setAccountDisabled(MAKER_ID, true);

        run.world.runFor(5 * SECOND);
        run.cluster.ensemble.expireLeaderSession();
        run.world.runFor(15 * SECOND);

        assertThat(response.isSuccess()).isFalse();
        assertThat(run.cluster.listGatewayCatalogs().get(0).disabledAccountIds())
                .contains(MAKER_ID);
        assertThat(shard.makerOutcomes).containsExactly("ACCEPTED NONE", "CANCELLED OPERATOR");
    }

    @Test
    void shouldCancelOrdersOfDisabledAccountAgainAfterAcceptedLoss() {
        placeMakerOrder();

        loseEntriesOf(() -> run.simulation.restrictions.setAccountDisabled(MAKER_ID, true));
        sendTakerOrders(200 * MILLISECOND);

        assertThat(shard.takerOutcomeTypes).contains(OutcomeType.CANCELLED).doesNotContain(OutcomeType.FILL);
    }

    @ParameterizedTest
    @EnumSource(names = {"HALTED", "DELISTED"})
    void shouldKeepTradingStatusAfterAcceptedLoss(TradingStatus status) {
        loseEntriesOf(() -> run.simulation.restrictions.setTradingStatus(PAIR_ID, status));

        assertThat(placeMakerOrder()).isEqualTo("REJECTED PAIR_" + status);
    }

    /** Only the coordinators keep their state. A new shard is subscribed afterwards. */
    private void loseEntriesOf(Supplier<Response> request) {
        stopTraders();
        run.world.runFor(SECOND);
        List<SimulatedDisk.Image> images = run.journals.stream()
                .map(replica -> run.cluster.getDisk(replica).copyImage())
                .toList();
        waitForSuccess(request.get());
        run.world.runFor(SECOND);

        run.simulation.monitor.recordEntryLoss();
        shard.process.kill();
        run.cluster.catalog.members().stream()
                .filter(member -> member.role() != Role.COORDINATOR)
                .forEach(member -> run.injectFault(member, NodeFault.KILL, SECOND));
        run.journals.forEach(replica -> run.cluster.getDisk(replica).restoreImage(images.get(replica.index())));
        run.world.runFor(10 * SECOND);
        shard = new UncheckedShard();
        waitForSuccess(new Response(run.cluster.callAdmin(AdminService::acceptJournalLoss)));
        run.simulation.waitUntil("the subscription", () -> shard.subscription.isActive() ? null : "it is inactive");
    }

    private void stopTraders() {
        run.simulation.workload.getLiveTraders().forEach(trader -> trader.stopProcess(false));
    }

    private void waitForSuccess(Response response) {
        run.simulation.waitUntil("the request's success", () -> response.isSuccess() ? null : response.toString());
    }

    /** Returns the order's last outcome. */
    private String placeMakerOrder() {
        return sendMakerCommand(CommandType.NEW_ORDER);
    }

    private String sendMakerCommand(CommandType type) {
        run.simulation.waitUntil("the subscription", () -> shard.subscription.isActive() ? null : "it is inactive");
        shard.sendEntry(createEntry(EntryType.valueOf(type.name()), MAKER_ID)
                .side(Side.BUY)
                .orderType(OrderType.GOOD_TILL_CANCELLED)
                .quantity(1_000_000));
        run.world.runFor(200 * MILLISECOND);
        return shard.makerOutcomes.get(shard.makerOutcomes.size() - 1);
    }

    private void sendTakerOrders(long durationNanos) {
        for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += MILLISECOND) {
            if (shard.subscription.canSendCommands()) {
                shard.sendEntry(createEntry(EntryType.NEW_ORDER, TAKER_ID)
                        .side(Side.SELL)
                        .orderType(OrderType.IMMEDIATE_OR_CANCEL)
                        .quantity(100));
            }
            run.world.runFor(MILLISECOND);
        }
    }

    private static EntryEncoder createEntry(EntryType type, int sessionId) {
        return new EntryEncoder()
                .wrap(new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]), 0)
                .entryType(type)
                .sessionId(sessionId)
                .accountId(sessionId)
                .clientOrderId(1)
                .price(1);
    }

    /** Forwards every command, like a gateway that admitted it before a change. It reaches no coordinator. */
    private final class UncheckedShard implements PairSubscription.Listener {
        private static final int GATEWAY_ID = Integer.MAX_VALUE;

        final List<String> makerOutcomes = new ArrayList<>();
        final List<OutcomeType> takerOutcomeTypes = new ArrayList<>();
        final SimulatedProcess process;
        PartitionLinks links;
        PairSubscription subscription;
        private long entryCount;

        UncheckedShard() {
            process = run.world.startProcess("unchecked-shard", environment -> {
                links = new PartitionLinks(environment, run.cluster.catalog, GATEWAY_ID);
                subscription = links.subscribe(PAIR_ID, Records.NEWEST_CURSOR, this);
            });
            run.world.runFor(100 * MILLISECOND);
        }

        void sendEntry(EntryEncoder entry) {
            entry.gatewayId(GATEWAY_ID).requestSequence(RequestSequences.createRequestSequence(1, ++entryCount));
            process.execute(() -> subscription.sendCommands(entry.buffer(), 1, 1, 0, 1));
        }

        @Override
        public void onOutcomes(int partitionId, long epoch, DirectBuffer buffer, int offset, int outcomeCount) {
            for (int index = 0; index < outcomeCount; index++) {
                OutcomeDecoder outcome = new OutcomeDecoder().wrap(buffer, offset + index * Records.OUTCOME_LENGTH);
                if (outcome.sessionId() == MAKER_ID) {
                    makerOutcomes.add(outcome.outcomeType() + " " + outcome.reason());
                } else if (outcome.sessionId() == TAKER_ID && outcome.price() == 1) {
                    takerOutcomeTypes.add(outcome.outcomeType());
                }
            }
        }

        @Override
        public void onCursorNotRetained(long firstRetainedSequence) {
            subscription.advanceCursor(firstRetainedSequence - 1);
        }
    }
}
