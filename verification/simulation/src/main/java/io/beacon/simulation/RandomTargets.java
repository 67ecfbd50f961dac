package io.beacon.simulation;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.protocol.Records;

/** Draws the member, journal group or pair that a fault or a request applies to. */
record RandomTargets(Catalog catalog, Workload workload, Choices choices) {
    Member pickMember(Role role) {
        return choices.pickElement(catalog.getMembers(role));
    }

    int pickGroup() {
        return choices.drawInt(0, catalog.getJournalGroupCount() - 1);
    }

    int pickTradingPairId() {
        return choices.pickElement(workload.getPairIds());
    }

    int pickPairId() {
        return choices.drawPercent(10) ? Records.SESSION_REGISTRY_PAIR_ID : pickTradingPairId();
    }
}
