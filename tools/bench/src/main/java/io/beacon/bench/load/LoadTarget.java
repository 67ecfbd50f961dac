package io.beacon.bench.load;

import io.beacon.bench.scenario.GeneratorSettings;
import io.beacon.bench.scenario.Protocol;
import io.beacon.bench.scenario.SessionPlan;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.ProcessSettings;
import io.beacon.cluster.Role;
import io.beacon.runtime.Address;
import io.beacon.runtime.NetworkSecurity;
import io.beacon.runtime.network.FreePorts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Where a run's clients connect, and as whom.
 *
 * @param firstSessionId the session and account identifier of the session with index 0; the subscribers' is one lower
 */
public record LoadTarget(Catalog catalog, ApiKeys apiKeys, int firstSessionId, NetworkSecurity security) {
    /** For a cluster without TLS. */
    public LoadTarget(Catalog catalog, ApiKeys apiKeys, int firstSessionId) {
        this(catalog, apiKeys, firstSessionId, NetworkSecurity.NONE);
    }

    int choosePacingMicros(GeneratorSettings settings) {
        if (settings.pacingMicros != null) {
            return settings.pacingMicros;
        }
        long localGatewayCount = catalog.getMembers(Role.GATEWAY).stream()
                .filter(gateway -> FreePorts.isLoopback(gateway.getInternalAddress()))
                .count();
        return ProcessSettings.createDefault(
                        Role.GATEWAY,
                        localGatewayCount - 1,
                        Runtime.getRuntime().availableProcessors())
                .batchMicros();
    }

    String createSessionKey(SessionPlan session) {
        return apiKeys.createKey(
                new ApiKeys.Identity(firstSessionId + session.index(), firstSessionId + session.accountIndex(), false));
    }

    String createSubscriberKey() {
        return apiKeys.createKey(new ApiKeys.Identity(firstSessionId - 1, firstSessionId - 1, true));
    }

    List<Address> listGateways(SessionPlan session) {
        return listGatewayMembers(session).stream()
                .map(gateway -> session.group().protocol.getAddress(gateway))
                .toList();
    }

    /** Returns the index of the gateway that serves protocol at address. */
    int findGatewayIndex(Protocol protocol, Address address) {
        return catalog.getMembers(Role.GATEWAY).stream()
                .filter(gateway -> protocol.getAddress(gateway).equals(address))
                .findAny()
                .orElseThrow()
                .index();
    }

    /** Returns the group's gateways, ordered so that the sessions spread evenly over them, also after a failover. */
    List<Member> listGatewayMembers(SessionPlan session) {
        List<Integer> indexes = session.group().gateways;
        List<Member> gateways = new ArrayList<>(catalog.getMembers(Role.GATEWAY));
        gateways.removeIf(gateway -> !indexes.isEmpty() && !indexes.contains(gateway.index()));
        if (gateways.isEmpty()) {
            throw new IllegalArgumentException("the cluster has none of the gateways " + indexes
                    + " of the session group " + session.group().name);
        }
        // Pairs are assigned round robin too; the second term keeps a gateway from getting only some of them.
        int cycleIndex = session.index() / gateways.size();
        Collections.rotate(gateways, session.index() + Integer.bitCount(cycleIndex));
        Collections.rotate(gateways.subList(1, gateways.size()), cycleIndex);
        return gateways;
    }

    List<Address> listFeeds(int pairId) {
        return catalog.getFeeds(pairId).stream().map(Member::getClientAddress).toList();
    }
}
