package io.beacon.journal;

import static io.beacon.journal.SimulatedGroup.MILLISECOND;
import static io.beacon.journal.SimulatedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.journal.SimulatedClient.Reader;
import io.beacon.journal.SimulatedClient.Writer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Checks that the traffic follows the logs that change, not those that are open. */
class IdleLogTest {
    private static final int LOG_COUNT = 5000;

    private final SimulatedGroup group = new SimulatedGroup(1, JournalSettings.createDefault());
    private final SimulatedClient owner = new SimulatedClient(group, 0);
    private final SimulatedClient standby = new SimulatedClient(group, 1);
    private final List<Writer> writers = new ArrayList<>();
    private final List<Reader> readers = new ArrayList<>();
    private long sentBytes;

    IdleLogTest() {
        group.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> sentBytes += length);
    }

    @Test
    void shouldSendNoMoreForThousandsOfIdleLogsThanForOne() {
        openLogs(1);
        long singleLogBytes = measureBytesPerSecond();

        openLogs(LOG_COUNT);

        assertThat(measureBytesPerSecond()).isLessThan(singleLogBytes * 11 / 10);
    }

    @Test
    void shouldDeliverAnEntryOfEveryIdleLogAtOnce() {
        openLogs(LOG_COUNT);

        writers.forEach(writer -> writer.appendEntries(1));
        group.world.runFor(10 * MILLISECOND);

        assertThat(readers).allMatch(reader -> reader.nextSequence == 3);
    }

    @Test
    void shouldConfirmAnIdleLogsEndUntilItChangesOrTheQuorumIsSilent() {
        openLogs(2);
        assertThat(readers).allMatch(reader -> reader.log.computeStalenessNanos(1) < 60 * MILLISECOND);

        readers.get(0).setPaused(true);
        writers.get(0).commitEntries(1);
        group.world.runFor(SECOND);
        assertThat(readers.get(0).log.computeStalenessNanos(1)).isGreaterThan(SECOND);
        assertThat(readers.get(1).log.computeStalenessNanos(1)).isLessThan(60 * MILLISECOND);

        group.getProcess(0).pause();
        group.getProcess(1).pause();
        group.world.runFor(SECOND);
        assertThat(readers.get(1).log.computeStalenessNanos(1)).isGreaterThanOrEqualTo(SECOND);
    }

    @Test
    void shouldPaceTheProbesOfALearner() {
        openLogs(LOG_COUNT);
        group.killReplica(1);
        group.getHost(2).losePower();
        group.startReplica(2);
        group.world.runFor(6 * SECOND);

        assertThat(measureBytesPerSecond()).isLessThan(1 << 20);
    }

    private void openLogs(int logCount) {
        for (int pairId = writers.size(); pairId < logCount; pairId++) {
            writers.add(owner.startTakeover(pairId));
            readers.add(standby.startReader(pairId, 1));
        }
        group.world.runFor(3 * SECOND);
        assertThat(readers).allMatch(reader -> reader.nextSequence == 2);
    }

    private long measureBytesPerSecond() {
        sentBytes = 0;
        group.world.runFor(3 * SECOND);
        return sentBytes / 3;
    }
}
