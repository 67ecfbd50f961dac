package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.catalog.CatalogAdditions;
import io.beacon.protocol.codec.PeerStatus;
import io.beacon.protocol.codec.TradingStatus;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The catalog has a halt of a pair in journal group 1. Group 0 then cannot commit the end of another pair's auction. */
class LostHaltTest {
    private static final int HALTED_PAIR_ID = ScriptedCluster.PAIR_COUNT + 1;
    private static final int FIRST_AUCTION_PAIR_ID = HALTED_PAIR_ID + 1;
    private static final int SECOND_AUCTION_PAIR_ID = HALTED_PAIR_ID + 2;

    private final ScriptedCluster cluster = new ScriptedCluster(1);
    private final List<Member> stoppedReplicas =
            cluster.fileCatalog.getMembers(Role.JOURNAL).subList(0, 2);

    @BeforeEach
    void stopGroup0() {
        Stream<Member> secondGroup =
                IntStream.range(3, 6).mapToObj(index -> ScriptedCluster.createMember(Role.JOURNAL, index, false));
        cluster.fileCatalog =
                cluster.fileCatalog.withMembers(Stream.concat(cluster.fileCatalog.members().stream(), secondGroup)
                        .toList());
        for (int pairId = HALTED_PAIR_ID; pairId <= SECOND_AUCTION_PAIR_ID; pairId++) {
            cluster.fileCatalog = CatalogAdditions.addPair(
                    cluster.fileCatalog, PairDefinition.createDefault(pairId, "PAIR-" + pairId, 1, 0));
        }
        cluster.getLog(FIRST_AUCTION_PAIR_ID).tradingStatus = TradingStatus.AUCTION;
        cluster.getLog(SECOND_AUCTION_PAIR_ID).tradingStatus = TradingStatus.AUCTION;
        ScriptedCluster.startCluster(cluster);
        cluster.completeRequest(admin -> admin.setTradingStatus(HALTED_PAIR_ID, TradingStatus.HALTED));
        cluster.runMillis(1_000);

        stoppedReplicas.forEach(replica -> cluster.getProcess(replica.getName()).kill());
        cluster.reportGroupStatus(0, PeerStatus.UNREACHABLE);
        cluster.getLog(FIRST_AUCTION_PAIR_ID).tradingStatus = TradingStatus.OPEN;
        cluster.runMillis(1_000);
        assertThat(getPublishedStatus(FIRST_AUCTION_PAIR_ID)).isEqualTo(TradingStatus.AUCTION);
    }

    @Test
    void shouldSendTheHaltToAnOwnerThatLacksIt() {
        cluster.getLog(HALTED_PAIR_ID).tradingStatus = TradingStatus.OPEN;
        cluster.getLog(HALTED_PAIR_ID).statusRevision = 0;
        cluster.runMillis(1_000);

        assertThat(cluster.getLog(HALTED_PAIR_ID).tradingStatus).isEqualTo(TradingStatus.HALTED);
    }

    @Test
    void shouldPublishAStatusFromTheOutageAfterIt() {
        cluster.getLog(SECOND_AUCTION_PAIR_ID).tradingStatus = TradingStatus.OPEN;
        cluster.runMillis(1_000);
        String leaderName = cluster.findLeaderName();

        stoppedReplicas.forEach(cluster::startMember);
        cluster.runMillis(3_000);

        assertThat(cluster.findLeaderName()).isEqualTo(leaderName);
        assertThat(getPublishedStatus(FIRST_AUCTION_PAIR_ID)).isEqualTo(TradingStatus.OPEN);
        assertThat(getPublishedStatus(SECOND_AUCTION_PAIR_ID)).isEqualTo(TradingStatus.OPEN);
    }

    private TradingStatus getPublishedStatus(int pairId) {
        return cluster.gatewayShards.get(0).getCatalog().getTradingStatus(pairId);
    }
}
