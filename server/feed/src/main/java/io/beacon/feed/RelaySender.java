package io.beacon.feed;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.RelayHeartbeatEncoder;
import io.beacon.protocol.codec.RelayStoppedEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.Environment;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;

/**
 * Forwards the owner's batches from a pair's first feed to its other feeds, so that the owner sends one copy. It keeps no
 * cursor: a feed that misses a batch subscribes to the owner. Used on the environment's thread.
 */
final class RelaySender {
    static final long HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final int MAX_QUEUED_BYTES = 8 << 20;

    /** pairIds are the pairs with a forwarded batch and no later RelayStopped, which the heartbeats cover. */
    private record Receiver(Connection connection, IntHashSet pairIds) {}

    private final Int2ObjectHashMap<Receiver> receiversByFeedIndex = new Int2ObjectHashMap<>();
    private final MessageBuffer message = new MessageBuffer();
    private final BatchSender sender = new BatchSender();

    RelaySender(Environment environment) {
        MessageBuffer heartbeat = new MessageBuffer();
        heartbeat.beginMessage(new RelayHeartbeatEncoder());
        environment.scheduleRepeating(HEARTBEAT_NANOS, () -> {
            receiversByFeedIndex.values().removeIf(receiver -> !receiver.connection()
                    .isOpen());
            for (Receiver receiver : receiversByFeedIndex.values()) {
                if (receiver.connection().getQueuedBytes() < MAX_QUEUED_BYTES) {
                    receiver.connection().send(heartbeat.getBuffer(), heartbeat.getLength());
                }
            }
        });
    }

    void addFeed(int feedIndex, Connection connection) {
        Receiver previous = receiversByFeedIndex.get(feedIndex);
        if (previous != null && previous.connection().equals(connection)) {
            return;
        }
        receiversByFeedIndex.put(feedIndex, new Receiver(connection, new IntHashSet()));
        if (previous != null) {
            previous.connection().close();
        }
    }

    void forwardBatch(List<PeerFeed> feeds, StreamBatch batch) {
        for (int index = 0; index < feeds.size(); index++) {
            Receiver receiver = receiversByFeedIndex.get(feeds.get(index).getFeedIndex());
            if (receiver == null) {
                continue;
            }
            if (receiver.connection().getQueuedBytes() < MAX_QUEUED_BYTES) {
                receiver.pairIds().add(batch.pairId());
                sender.sendBatch(receiver.connection(), 0, batch);
            } else {
                stopRelay(receiver, batch.pairId());
            }
        }
    }

    /** Tells the other feeds that the heartbeats do not cover the pair until its next batch. */
    void stopRelay(int pairId) {
        for (Receiver receiver : receiversByFeedIndex.values()) {
            stopRelay(receiver, pairId);
        }
    }

    private void stopRelay(Receiver receiver, int pairId) {
        if (receiver.pairIds().remove(pairId)) {
            message.beginMessage(new RelayStoppedEncoder()).pairId(pairId);
            receiver.connection().send(message.getBuffer(), message.getLength());
        }
    }
}
