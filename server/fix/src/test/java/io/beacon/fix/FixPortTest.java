package io.beacon.fix;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** QuickFIX/J uses its next address only if the TCP connection to gateway-0 fails. */
class FixPortTest extends VenueTest {
    private final Member gateway = venue.getGateway(0);
    private final String apiKey = venue.createKey(1, 1);

    @ParameterizedTest
    @ValueSource(strings = {"COORDINATOR,JOURNAL,FEED,PARTITION,GATEWAY", "JOURNAL", "PARTITION"})
    void shouldRefuseConnectionsWhileCutOffSoThatQuickFixUsesItsNextAddress(String roleNames) {
        venue.runForMillis(1000);
        Set<String> roles = Set.of(roleNames.split(","));
        venue.catalog.members().stream()
                .filter(member ->
                        !member.equals(gateway) && roles.contains(member.role().name()))
                .forEach(this::cutLinks);
        venue.runForMillis(10_000);
        assertThat(Stream.generate(this::probePort).limit(100)).containsOnly(false);

        venue.world.getNetwork().healAll();
        venue.runForMillis(5000);

        sendLogon(0, apiKey, 1, "").expectMessage("35=A");
    }

    @Test
    void shouldRefuseConnectionsForHalfOfTheTimeWhileCutOffFromOneOwner() {
        RawClient client = sendLogon(0, apiKey, 1, "");
        client.expectMessage("35=A");
        placeOrder(client, "bid", "55=ETH-USD|54=1|60=<TIME>|44=99|38=1");
        cutLinks(venue.catalog.findMember(Role.PARTITION, 1));
        venue.runForMillis(8000);

        assertThat(Stream.generate(this::probePort)
                        .limit(120)
                        .filter(accepted -> accepted)
                        .count())
                .isBetween(50L, 70L);
    }

    @Test
    void shouldRefuseConnectionsWhenADrainEndsASession() {
        RawClient client = sendLogon(0, apiKey, 1, "");
        client.expectMessage("35=A");

        var unused = venue.callAdmin(admin -> admin.setMemberDraining("gateway-0", true));
        client.expectMessage("35=5|58=UNAVAILABLE retryable=true: the gateway is draining; resume on another");

        assertThat(Stream.generate(this::probePort).limit(20)).containsOnly(false);
    }

    @Test
    @ExpectedToFail(
            value = "the kernel accepts connections for a paused process",
            withExceptions = BrokenPromiseException.class)
    void shouldRefuseConnectionsWhilePaused() {
        assertThat(probePort()).isTrue();
        venue.getProcess(gateway).pause();
        venue.runForMillis(10_000);

        checkPromise(!probePort(), "a paused gateway has accepted a FIX connection");
    }

    private void cutLinks(Member member) {
        venue.world.getNetwork().cut(gateway.host(), member.host());
        venue.world.getNetwork().cut(member.host(), gateway.host());
    }

    /** Takes 100 ms. */
    private boolean probePort() {
        AtomicBoolean accepted = new AtomicBoolean();
        venue.clientProcess.execute(() ->
                venue.clientProcess.getEnvironment().probePort(gateway.getFixAddress(), () -> accepted.set(true)));
        venue.runForMillis(100);
        return accepted.get();
    }
}
