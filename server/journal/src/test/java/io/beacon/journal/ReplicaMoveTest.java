package io.beacon.journal;

import static io.beacon.journal.SimulatedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.journal.SimulatedClient.Writer;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaMoveTest {
    private final SimulatedGroup group = SimulatedGroup.startGroup(1);

    /** A takeover with the replacement and replica 1 would miss an entry that the other two processes had committed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldNotCommitWithReplacedProcessThatHasOldCatalog(boolean restarted) {
        Writer staleWriter = new SimulatedClient(group, 0).takeOver(1);
        staleWriter.commitEntries(10);
        Member replaced = group.catalog.members().get(2);
        SimulatedProcess replacedProcess = group.getProcess(2);
        Catalog moved = group.catalog.changeMembers(
                List.of(replaced), List.of(new Member(Role.JOURNAL, 2, "new-host", 7000, false)));
        group.killReplica(0);
        group.killReplica(1);
        moved.members().forEach(member -> group.startReplica(member, moved));
        group.waitUntilReady();
        if (restarted) {
            replacedProcess.kill();
            group.startReplica(replaced);
        }
        group.world.getNetwork().cut("partition-0", "journal-1");

        staleWriter.appendEntries(1);
        group.world.runFor(5 * SECOND);

        assertThat(staleWriter.getUncommittedCount()).isOne();
        group.world.getNetwork().healAll();
        staleWriter.waitUntilCommitted();
    }

    @Test
    void shouldNotCountAReplicaTwiceIfACatalogListsItsAddressTwice() {
        List<Member> members = group.catalog.members();
        Member alias = new Member(
                Role.JOURNAL, 0, members.get(1).host(), members.get(1).port(), false);
        Catalog catalog = group.catalog.withMembers(List.of(alias, members.get(1), members.get(2)));
        Writer writer = new SimulatedClient(group, 0, catalog).takeOver(1);
        writer.commitEntries(10);

        group.getProcess(0).pause();
        group.getProcess(2).pause();
        writer.appendEntries(1);
        group.world.runFor(5 * SECOND);

        assertThat(writer.getUncommittedCount()).isOne();
        group.getProcess(2).resume();
        writer.waitUntilCommitted();
    }
}
