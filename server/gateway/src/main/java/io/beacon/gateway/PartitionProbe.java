package io.beacon.gateway;

import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.PingEncoder;
import io.beacon.protocol.codec.UnreachablePartitionsEncoder;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Tells the coordinators which partitions this gateway cannot reach. The pings have their own connections, so that a
 * backlog of commands or outcomes is not taken for a network cut.
 */
final class PartitionProbe {
    private static final long TICK_NANOS = CoordinatorClient.OTHER_HEARTBEAT_INTERVAL_NANOS;

    /** Counts ticks instead of time, so that a pause of this process is not taken for a partition's silence. */
    private static final int MAX_SILENT_TICK_COUNT = 5;

    private final Environment environment;
    private final CoordinatorClient coordinators;
    private final Map<Integer, Target> targetsByPartitionId = new TreeMap<>();
    private final MessageBuffer ping = new MessageBuffer();
    private final MessageBuffer report = new MessageBuffer();

    PartitionProbe(Environment environment, CoordinatorClient coordinators) {
        this.environment = environment;
        this.coordinators = coordinators;
        ping.beginMessage(new PingEncoder());
    }

    void start() {
        environment.scheduleRepeating(TICK_NANOS, this::onTick);
    }

    private void onTick() {
        coordinators.getCatalog().getMembers(Role.PARTITION).forEach(this::probePartition);
        List<Integer> unreachableIds = targetsByPartitionId.entrySet().stream()
                .filter(entry -> entry.getValue().silentTickCount > MAX_SILENT_TICK_COUNT)
                .map(Map.Entry::getKey)
                .toList();
        UnreachablePartitionsEncoder.PartitionsEncoder rows =
                report.beginMessage(new UnreachablePartitionsEncoder()).partitionsCount(unreachableIds.size());
        unreachableIds.forEach(partitionId -> rows.next().partitionId(partitionId));
        coordinators.broadcast(report.getBuffer(), report.getLength());
    }

    private void probePartition(Member partition) {
        targetsByPartitionId
                .computeIfAbsent(partition.index(), partitionId -> new Target())
                .sendPing(partition.getInternalAddress());
    }

    /**
     * While a partition is silent, each tick starts another connection, because an attempt or a retransmission from the
     * time of a cut can outlast it by a second. The transport closes the ones that stay silent.
     */
    private final class Target implements ConnectionHandler {
        private @Nullable Connection current;
        private long silentTickCount;

        void sendPing(Address address) {
            if (silentTickCount++ == 0 && current != null && current.isOpen()) {
                current.send(ping.getBuffer(), ping.getLength());
            } else {
                environment.connect(address, ConnectionKind.INTERNAL, this);
            }
        }

        @Override
        public void onOpen(Connection connection) {
            connection.send(ping.getBuffer(), ping.getLength());
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            silentTickCount = 0;
            if (current != null && current != connection) {
                current.close();
            }
            current = connection;
        }

        @Override
        public void onClose(Connection connection) {
            if (current == connection) {
                current = null;
            }
        }
    }
}
