package io.beacon.bench.load;

import io.beacon.bench.scenario.SessionPlan;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.runtime.Address;
import io.beacon.runtime.NetworkSecurity;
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

    String createSessionKey(SessionPlan session) {
        return apiKeys.createKey(
                new ApiKeys.Identity(firstSessionId + session.index(), firstSessionId + session.accountIndex(), false));
    }

    String createSubscriberKey() {
        return apiKeys.createKey(new ApiKeys.Identity(firstSessionId - 1, firstSessionId - 1, true));
    }

    /** Returns the group's gateways, rotated so that the sessions spread evenly over them. */
    List<Address> listGateways(SessionPlan session) {
        List<Address> addresses = new ArrayList<>();
        List<Integer> indexes = session.group().gateways;
        for (Member gateway : catalog.getMembers(Role.GATEWAY)) {
            if (indexes.isEmpty() || indexes.contains(gateway.index())) {
                addresses.add(session.group().protocol.getAddress(gateway));
            }
        }
        if (addresses.isEmpty()) {
            throw new IllegalArgumentException("the cluster has none of the gateways " + indexes
                    + " of the session group " + session.group().name);
        }
        // Pairs are assigned round robin too; the second term keeps a gateway from getting only some of
        // them.
        int index = session.index();
        Collections.rotate(addresses, index + Integer.bitCount(index / addresses.size()));
        return addresses;
    }

    List<Address> listFeeds(int pairId) {
        return catalog.getFeeds(pairId).stream().map(Member::getClientAddress).toList();
    }
}
