package io.beacon.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.fixprotocol.FixInitiator;
import io.beacon.runtime.Address;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.ClOrdID;
import quickfix.field.CumQty;
import quickfix.field.ExecID;
import quickfix.field.ExecType;
import quickfix.field.LastQty;
import quickfix.field.LeavesQty;
import quickfix.field.OrdType;
import quickfix.field.OrderID;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.Password;
import quickfix.field.PossDupFlag;
import quickfix.field.Price;
import quickfix.field.Symbol;
import quickfix.field.Text;
import quickfix.field.TransactTime;

/** Two QuickFIX/J initiators trade with each other while gateways, connections, owners and journal replicas fail. */
class RandomFaultTest {
    private static final int SEED_COUNT = Integer.getInteger("seedCount", 15);

    private int resentCount;
    private int notSequencedCount;

    @Test
    void shouldAnswerEachRequestAndReportEachFillOnceAndInOrder() {
        for (long seed = 1; seed <= SEED_COUNT; seed++) {
            try (SimulatedVenue venue = SimulatedVenue.startCluster(seed, VenueTest.SETTINGS)) {
                runSeed(venue, new SplittableRandom(seed));
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed=" + seed, e);
            }
        }
        assertThat(resentCount).isPositive();
        assertThat(notSequencedCount).isPositive();
    }

    private void runSeed(SimulatedVenue venue, SplittableRandom random) {
        List<Trader> traders = List.of(new Trader(venue, 1), new Trader(venue, 2));
        for (int faultIndex = 0; faultIndex < 12; faultIndex++) {
            sendRequests(venue, traders, random);
            Runnable repair = injectFault(venue, traders, random);
            sendRequests(venue, traders, random);
            venue.runForMillis(random.nextInt(4) == 0 ? random.nextInt(14_000) : random.nextInt(100));
            repair.run();
            venue.waitUntil(() -> traders.stream().allMatch(trader -> trader.initiator.isLoggedOn()));
        }
        venue.runForMillis(30_000);
        for (Trader trader : traders) {
            List.copyOf(trader.filledByOpenId.keySet()).forEach(clOrdId -> trader.sendRequest("F", clOrdId, 0));
        }
        venue.runForMillis(5000);
        for (Trader trader : traders) {
            assertThat(trader.errors).isEmpty();
            assertThat(trader.unansweredIds).isEmpty();
            assertThat(trader.filledByOpenId).isEmpty();
            venue.clientProcess.execute(trader.initiator::close);
        }
        assertThat(traders.get(0).filledQuantity).isPositive().isEqualTo(traders.get(1).filledQuantity);
    }

    private static void sendRequests(SimulatedVenue venue, List<Trader> traders, SplittableRandom random) {
        for (int count = random.nextInt(60); count > 0; count--) {
            Trader trader = traders.get(random.nextInt(2));
            String target = trader.filledByOpenId.keySet().stream().findFirst().orElse("");
            String type = target.isEmpty() ? "D" : List.of("D", "D", "F", "G").get(random.nextInt(4));
            trader.sendRequest(type, type.equals("D") ? "" : target, random.nextInt(1, 6));
            venue.world.runFor(random.nextLong(400_000));
        }
    }

    /** Returns the action that ends the fault. */
    private static Runnable injectFault(SimulatedVenue venue, List<Trader> traders, SplittableRandom random) {
        Role role = List.of(Role.GATEWAY, Role.GATEWAY, Role.GATEWAY, Role.JOURNAL, Role.PARTITION)
                .get(random.nextInt(5));
        Member member = venue.catalog.findMember(role, random.nextInt(2));
        switch (random.nextInt(4)) {
            case 0 -> {
                venue.getProcess(member).kill();
                return () -> venue.startMember(member);
            }
            case 1 -> {
                venue.getProcess(member).pause();
                return () -> venue.getProcess(member).resume();
            }
            case 2 -> venue.clientProcess.execute(traders.get(random.nextInt(2)).initiator::reconnect);
            default ->
                venue.callAdmin(admin -> {
                    try {
                        return admin.migratePair(
                                1, admin.getStatus().findPair(1).ownerPartitionId() == 0 ? 1 : 0);
                    } catch (AdminException e) {
                        return e; // An earlier fault can leave no ready target.
                    }
                });
        }
        return () -> {};
    }

    private final class Trader implements FixInitiator.Listener {
        private final SimulatedVenue venue;
        private final int side;
        private final FixInitiator initiator;
        private final ArrayDeque<String> unansweredIds = new ArrayDeque<>();
        private final Map<String, Long> filledByOpenId = new LinkedHashMap<>();
        private final Set<String> execIds = new HashSet<>();
        private final List<String> errors = new ArrayList<>();
        private final Map<String, String> idsByOrderId = new HashMap<>();
        private long filledQuantity;
        private int requestCount;

        Trader(SimulatedVenue venue, int side) {
            this.venue = venue;
            this.side = side;
            List<Address> gateways = List.of(
                    venue.getGateway(side - 1).getFixAddress(),
                    venue.getGateway(2 - side).getFixAddress());
            initiator = new FixInitiator(
                    venue.clientProcess.getEnvironment(),
                    gateways,
                    "BEACON",
                    Map.of(Password.FIELD, venue.createKey(side, side)),
                    this);
            venue.clientProcess.execute(initiator::start);
        }

        void sendRequest(String type, String origClOrdId, int quantity) {
            Message request = FixInitiator.createMessage(type);
            unansweredIds.addLast("id-" + ++requestCount);
            request.setString(ClOrdID.FIELD, unansweredIds.getLast());
            request.setString(Symbol.FIELD, "BTC-USD");
            request.setInt(quickfix.field.Side.FIELD, side);
            request.setField(new TransactTime());
            if (!type.equals("D")) {
                request.setString(OrigClOrdID.FIELD, origClOrdId);
            }
            if (!type.equals("F")) {
                request.setChar(OrdType.FIELD, OrdType.LIMIT);
                request.setInt(Price.FIELD, 100);
                request.setInt(OrderQty.FIELD, quantity);
            }
            venue.clientProcess.execute(() -> initiator.sendMessage(request));
        }

        @Override
        public void onReject(String description) {
            errors.add(description);
        }

        @Override
        public void onMessage(Message message) throws FieldNotFound {
            resentCount += message.getHeader().isSetField(PossDupFlag.FIELD) ? 1 : 0;
            notSequencedCount +=
                    message.getOptionalString(Text.FIELD).orElse("").startsWith("NOT_SEQUENCED") ? 1 : 0;
            String clOrdId = message.getString(ClOrdID.FIELD);
            String execType = message.getOptionalString(ExecType.FIELD).orElse("8");
            String orderId = message.getString(OrderID.FIELD);
            boolean fill = execType.equals("F");
            checkMessage(clOrdId.equals(fill ? idsByOrderId.get(orderId) : unansweredIds.pollFirst()), message);
            if (execType.equals("8")) {
                return;
            }
            checkMessage(execIds.add(message.getString(ExecID.FIELD)), message);
            Long previouslyFilled =
                    execType.equals("0") ? Long.valueOf(0) : filledByOpenId.remove(idsByOrderId.get(orderId));
            long lastQuantity = fill ? message.getDecimal(LastQty.FIELD).longValueExact() : 0;
            long filled = message.getDecimal(CumQty.FIELD).longValueExact();
            checkMessage(previouslyFilled != null && filled == previouslyFilled + lastQuantity, message);
            filledQuantity += lastQuantity;
            idsByOrderId.put(orderId, clOrdId);
            if (message.getDecimal(LeavesQty.FIELD).signum() > 0) {
                filledByOpenId.put(clOrdId, filled);
            }
        }

        private void checkMessage(boolean expected, Message message) {
            if (!expected) {
                errors.add("unexpected message: " + message);
            }
        }
    }
}
