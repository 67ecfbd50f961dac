package io.beacon.snapshot;

import io.beacon.cluster.Member;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CheckpointInventoryDecoder;
import io.beacon.protocol.codec.InventoryCompleteDecoder;
import io.beacon.protocol.codec.WatchCheckpointsEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Follows which checkpoints several servers hold. Each sends its whole inventory once per connection, and then only the pairs that
 * change. It needs {@link io.beacon.cluster.Feature#CHECKPOINT_COPIES}. Used on the environment's thread.
 */
public final class CheckpointInventories {
    public interface Listener {
        /** An inventory has become current, or is no longer current, so any pair may have changed. */
        default void onInventoryChange() {}

        default void onPairChange(int pairId) {}
    }

    private final Environment environment;
    private final int maxCountPerPair;
    private final Listener listener;
    private final List<Inventory> inventories = new ArrayList<>();

    /** Only the newest maxCountPerPair checkpoints of each pair are followed. */
    public CheckpointInventories(Environment environment, int maxCountPerPair, Listener listener) {
        this.environment = environment;
        this.maxCountPerPair = maxCountPerPair;
        this.listener = listener;
    }

    /** Connects to servers, and leaves the others. */
    public void setServers(List<Member> servers) {
        boolean removed = inventories.removeIf(inventory -> {
            boolean unused = !servers.contains(inventory.server);
            if (unused) {
                inventory.link.close();
            }
            return unused;
        });
        if (inventories.size() < servers.size()) {
            servers.stream()
                    .filter(server -> inventories.stream().noneMatch(inventory -> inventory.server.equals(server)))
                    .forEachOrdered(server -> inventories.add(new Inventory(server)));
        }
        if (removed) {
            listener.onInventoryChange();
        }
    }

    public List<Inventory> getInventories() {
        return inventories;
    }

    public int countCurrentInventories() {
        return (int) inventories.stream().filter(Inventory::isCurrent).count();
    }

    /** Returns the pairs that any inventory has, in ascending order. */
    public Set<Integer> listPairIds() {
        Set<Integer> pairIds = new TreeSet<>();
        inventories.forEach(inventory -> pairIds.addAll(inventory.checkpointsByPairId.keySet()));
        return pairIds;
    }

    /** The checkpoints of one server. Between connections, it keeps the last ones that were current. */
    public final class Inventory implements ConnectionHandler {
        private final Member server;
        private final Link link;
        private Map<Integer, List<CheckpointId>> checkpointsByPairId = new TreeMap<>();

        /** The part of the whole inventory that has arrived on a new connection. */
        private @Nullable Map<Integer, List<CheckpointId>> receivedByPairId;

        private boolean current;
        private boolean attempted;

        private Inventory(Member server) {
            this.server = server;
            link = new Link(environment, server.getCheckpointAddress(), this);
        }

        public Member getServer() {
            return server;
        }

        public boolean isCurrent() {
            return current;
        }

        /** Returns whether the inventory has arrived, or a connection has failed, at least once. */
        public boolean isAttempted() {
            return attempted;
        }

        /** Returns them in ascending order. */
        public List<CheckpointId> getCheckpoints(int pairId) {
            return checkpointsByPairId.getOrDefault(pairId, List.of());
        }

        @Override
        public void onOpen(Connection connection) {
            receivedByPairId = new TreeMap<>();
            MessageBuffer message = new MessageBuffer();
            message.beginMessage(new WatchCheckpointsEncoder()).maxCountPerPair(maxCountPerPair);
            connection.send(message.getBuffer(), message.getLength());
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            int templateId = Messages.getTemplateId(buffer, offset);
            if (templateId == CheckpointInventoryDecoder.TEMPLATE_ID) {
                onPairInventory(Messages.wrapMessage(new CheckpointInventoryDecoder(), buffer, offset));
            } else if (templateId == InventoryCompleteDecoder.TEMPLATE_ID && receivedByPairId != null) {
                checkpointsByPairId = receivedByPairId;
                receivedByPairId = null;
                current = true;
                attempted = true;
                listener.onInventoryChange();
            }
        }

        @Override
        public void onClose(Connection connection) {
            attempted = true;
            if (current) {
                current = false;
                listener.onInventoryChange();
            }
        }

        @Override
        public void onConnectFailed() {
            attempted = true;
        }

        private void onPairInventory(CheckpointInventoryDecoder inventory) {
            int pairId = inventory.pairId();
            List<CheckpointId> checkpoints = new ArrayList<>();
            for (CheckpointInventoryDecoder.CheckpointsDecoder item : inventory.checkpoints()) {
                checkpoints.add(new CheckpointId(pairId, item.appliedSequence(), item.outcomeSequence()));
            }
            if (receivedByPairId != null) {
                receivedByPairId.put(pairId, List.copyOf(checkpoints));
            } else {
                checkpointsByPairId.put(pairId, List.copyOf(checkpoints));
                listener.onPairChange(pairId);
            }
        }
    }
}
