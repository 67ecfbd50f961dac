package io.beacon.feed;

import io.beacon.cluster.Member;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.RelayHeartbeatEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.Environment;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Forwards the owner's batches from a pair's first feed to its other feeds, so that the owner sends one copy. It keeps no
 * cursor: a feed that misses a batch subscribes to the owner. Used on the environment's thread.
 */
final class RelaySender {
    static final long HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final int MAX_QUEUED_BYTES = 8 << 20;

    private final Int2ObjectHashMap<Connection> connectionsByFeedIndex = new Int2ObjectHashMap<>();
    private final BatchSender sender = new BatchSender();

    RelaySender(Environment environment) {
        MessageBuffer heartbeat = new MessageBuffer();
        heartbeat.beginMessage(new RelayHeartbeatEncoder());
        environment.scheduleRepeating(HEARTBEAT_NANOS, () -> {
            connectionsByFeedIndex.values().removeIf(connection -> !connection.isOpen());
            for (Connection connection : connectionsByFeedIndex.values()) {
                if (connection.getQueuedBytes() < MAX_QUEUED_BYTES) {
                    connection.send(heartbeat.getBuffer(), heartbeat.getLength());
                }
            }
        });
    }

    void addFeed(int feedIndex, Connection connection) {
        Connection previous = connectionsByFeedIndex.put(feedIndex, connection);
        if (previous != null) {
            previous.close();
        }
    }

    void forwardBatch(List<Member> feeds, StreamBatch batch) {
        for (int index = 0; index < feeds.size(); index++) {
            Connection connection = connectionsByFeedIndex.get(feeds.get(index).index());
            if (connection != null && connection.getQueuedBytes() < MAX_QUEUED_BYTES) {
                sender.sendBatch(connection, 0, batch);
            }
        }
    }
}
