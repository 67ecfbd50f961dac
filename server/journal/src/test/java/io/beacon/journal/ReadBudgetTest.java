package io.beacon.journal;

import static io.beacon.journal.SimulatedGroup.MILLISECOND;
import static io.beacon.journal.SimulatedGroup.SECOND;
import static io.beacon.protocol.Records.ENTRY_LENGTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.journal.client.JournalClientSettings;
import io.beacon.journal.client.Takeover;
import io.beacon.journal.client.WriterChannel;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.JournalReadEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.io.Writer;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Checks the memory that slow readers and replicas can hold. */
class ReadBudgetTest {
    @Test
    void shouldBoundResultsForManyConnectionsThatDoNotRead() {
        SimulatedGroup group = new SimulatedGroup(
                1, new JournalSettings(1 << 20, 1 << 20, 4 << 20, 1 << 20, 1 << 20, 0, 1024, 4096, 200, 8));
        group.world.getNetwork().setSocketBufferBytes(4096);
        new SimulatedClient(group, 0).takeOver(1).commitEntries(4096);
        AtomicLong sentBytes = new AtomicLong();
        group.world
                .getNetwork()
                .addSendObserver((sender, receiver, buffer, offset, length) -> sentBytes.addAndGet(length));

        group.world.startProcess("reader", environment -> {
            for (int index = 0; index < 400; index++) {
                environment.connect(
                        group.catalog.members().get(0).getInternalAddress(),
                        ConnectionKind.INTERNAL,
                        new StalledReader(environment));
            }
        });
        group.world.runFor(SECOND);

        // The requests ask for 1.1 GB.
        assertThat(sentBytes.get()).isBetween(200L << 20, 300L << 20);
    }

    @Test
    void shouldBoundEntriesThatManyWritersRetainForStalledReplica() {
        SimulatedGroup group = SimulatedGroup.startGroup(1);
        SimulatedProcess process = group.world.startProcess("partition-0", environment -> {});
        process.getHost().setDirectMemoryLimitBytes(32 << 20);
        WriterChannel channel = new WriterChannel(
                process.getEnvironment(), group.catalog::members, new JournalClientSettings(1 << 16, 8 << 10, 48, 4));
        group.getDisk(2).setSyncLatencyNanos(100 * SECOND, 100 * SECOND);
        SimulatedClient listeners = new SimulatedClient(group, 1);
        UnsafeBuffer entries = new UnsafeBuffer(new byte[500 * ENTRY_LENGTH]);

        for (int pairId = 0; pairId < 400; pairId++) {
            SimulatedClient.Writer listener = listeners.new Writer(pairId, 0);
            Takeover writer = new Takeover(channel, pairId, 0, 0, 1, listener);
            listener.log = writer;
            process.execute(writer::startTerm);
            group.waitUntil("the takeover starts", () -> listener.started);
            process.execute(() -> writer.appendEntries(entries, 0, 500));
            group.waitUntil("the entries commit", () -> listener.committedSequence == 501);
        }

        assertThat(channel.getPool().getUsedRecordCount() * ENTRY_LENGTH).isBetween(1L << 19, 2L << 20);
    }

    private record StalledReader(Environment environment) implements ConnectionHandler {
        @Override
        public void onOpen(Connection connection) {
            connection.setReadPaused(true);
            MessageBuffer message = new MessageBuffer();
            message.beginMessage(new JournalReadEncoder())
                    .requestId(1)
                    .pairId(1)
                    .maxEntryCount(4096)
                    .firstSequence(1)
                    .targetSequence(0)
                    .targetEpoch(0);
            environment.schedule(100 * MILLISECOND, () -> {
                for (int count = 0; count < 100; count++) {
                    connection.send(message.getBuffer(), message.getLength());
                }
            });
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {}
    }
}
