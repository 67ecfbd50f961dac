package io.beacon.fix;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.AddMembersRequest;
import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import io.beacon.fixprotocol.CustomTags;
import io.beacon.runtime.Address;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A session has a bid on a pair that was added after the backup of group 0. Only the replicas of the pair's group keep it
 * in their catalog, and they return after the session's reset.
 */
abstract class LateGroupTest extends VenueTest {
    static final int ADDED_GROUP = 3;
    private static final String SOL_BUY = "55=SOL-USD|54=1|60=<TIME>";
    private static final String RESTATEMENT_END = "150=I|37=NONE|58=JOURNAL_LOSS...|911=";

    final String apiKey = venue.createKey(1, 1);
    private final int lateGroup;
    private List<Member> lateReplicas = venue.catalog.getJournalGroup(1);

    /** lateGroup is one that the FIX gateway does not wait for. */
    LateGroupTest(SimulatedVenue venue, int lateGroup) {
        super(venue);
        this.lateGroup = lateGroup;
        venue.keyStateCurrent = true;
    }

    @Test
    void shouldRestateTheOrderToAConnectedSession() {
        restoreWithoutGroup(lateGroup);
        RawClient client = resetSession("");

        resumeLateReplicas();

        expectRecoveredOrder(client);
    }

    @Test
    void shouldRestateTheOrderAtTheNextLogon() {
        restoreWithoutGroup(lateGroup);
        RawClient client = resetSession("");
        client.disconnect();

        resumeLateReplicas();

        expectRecoveredOrder(logOnAgain(client));
    }

    @Test
    void shouldLogOutASessionWithCancelOnDisconnectAndThenRestateTheOrder() {
        restoreWithoutGroup(lateGroup);
        RawClient client = resetSession("|" + CustomTags.CANCEL_ON_DISCONNECT + "=Y");

        resumeLateReplicas();

        client.expectMessage("35=5|58=UNAVAILABLE retryable=true: the cluster has recovered a pair...");
        client.disconnect();
        expectRecoveredOrder(logOnAgain(client));
    }

    @Test
    void shouldNotRepeatTheRestatementForANewPair() {
        restoreWithoutGroup(lateGroup);
        RawClient client = resetSession("");
        resumeLateReplicas();
        client.expectMessage("150=0");
        client.expectMessage("150=D");
        client.expectMessage(RESTATEMENT_END + 1);

        venue.waitUntil(
                venue.callAdmin(admin -> admin.addPair(new AddPairRequest("DOT-USD", 1, null, null, null)))::isDone);

        venue.runForMillis(2000);
        client.expectNoMessage();
    }

    void restoreWithoutGroup(int group) {
        RawClient client = logOn(1);
        SimulatedBackup backup = new SimulatedBackup(venue, 1);
        if (group == ADDED_GROUP) {
            List<Address> addresses = Stream.of("a", "b", "c")
                    .map(host -> new Address(host, 1000))
                    .toList();
            var added =
                    venue.callAdmin(admin -> admin.addMembers(new AddMembersRequest(Role.JOURNAL, addresses, false)));
            venue.waitUntil(added::isDone);
            venue.runForMillis(1000);
            lateReplicas = added.join().members();
            lateReplicas.forEach(venue::startMember);
            venue.runForMillis(2000);
        }
        venue.waitUntil(
                venue.callAdmin(admin -> admin.addPair(new AddPairRequest("SOL-USD", group, null, null, null)))
                        ::isDone);
        venue.runForMillis(2000);
        placeOrder(client, "bid", SOL_BUY + "|44=3|38=5");
        lateReplicas.forEach(member -> venue.getProcess(member).pause());
        backup.restoreGroupsWithout(lateReplicas);
    }

    private RawClient logOnAgain(RawClient previous) {
        RawClient client = sendLogon(1, apiKey, previous.nextNumber, "");
        client.expectMessage("35=A");
        return client;
    }

    private RawClient resetSession(String extraFields) {
        RawClient client = sendLogon(0, apiKey, 1, "|141=Y" + extraFields);
        client.expectMessage("35=A|34=1|141=Y");
        client.expectMessage(RESTATEMENT_END + 0);
        return client;
    }

    void resumeLateReplicas() {
        lateReplicas.forEach(member -> venue.getProcess(member).resume());
        venue.waitUntil(() -> venue.shards.values().stream()
                .allMatch(shard -> shard.getCatalog().getTradingPairs().size() == 3));
        venue.waitUntil(() -> venue.callAdmin(admin -> admin.getStatus().ready()));
    }

    void expectRecoveredOrder(RawClient client) {
        venue.runForMillis(5000);
        checkPromise(client.hasMessage("55=SOL-USD"), "the open order on SOL-USD was not restated");
        client.expectMessage("150=0|55=SOL-USD|97=Y");
        client.expectMessage("150=D|55=SOL-USD|39=0|58=JOURNAL_LOSS");
        client.expectMessage(RESTATEMENT_END + 1);

        RawClient seller = sendLogon(1, venue.createKey(2, 2), 1, "");
        seller.expectMessage("35=A");
        seller.expectMessage(RESTATEMENT_END + 0);
        placeOrder(seller, "ask", "55=SOL-USD|54=2|60=<TIME>|44=3|38=2");
        client.expectMessage("150=F|32=2.00000000");
        placeOrder(client, "new", SOL_BUY + "|44=1|38=1");
        client.disconnect();

        restartGateways();
        logOnAgain(client).expectNoMessage();
    }
}
