package io.beacon.journal;

import io.beacon.cluster.Member;
import io.beacon.protocol.MessageBuffer;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Links to several replicas, which are addressed by their index in the list of members. They follow a replica that moves. */
public final class ReplicaLinks {
    public interface Listener {
        /** The link was opened or closed. Requests on its previous connection get no answer. */
        void onLinkChange(int linkIndex);

        void onFrame(int linkIndex, DirectBuffer buffer, int offset, int length);
    }

    private static final long ADDRESS_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Environment environment;
    private final Listener listener;
    private final List<Link> links = new ArrayList<>();
    private List<Member> members;

    public ReplicaLinks(Environment environment, Supplier<List<Member>> memberSource, Listener listener) {
        this.environment = environment;
        this.listener = listener;
        members = memberSource.get();
        members.forEach(member -> links.add(openLink(links.size(), member.getInternalAddress())));
        environment.scheduleRepeating(ADDRESS_CHECK_NANOS, () -> updateMembers(memberSource.get()));
    }

    public int getLinkCount() {
        return links.size();
    }

    public @Nullable Connection getConnection(int linkIndex) {
        return links.get(linkIndex).getConnection();
    }

    public boolean isConnected(int linkIndex) {
        return getConnection(linkIndex) != null;
    }

    /** Sends the message, or discards it if the link is down. */
    public void sendMessage(int linkIndex, MessageBuffer message) {
        links.get(linkIndex).send(message.getBuffer(), message.getLength());
    }

    public void broadcastMessage(MessageBuffer message) {
        for (int linkIndex = 0; linkIndex < links.size(); linkIndex++) {
            sendMessage(linkIndex, message);
        }
    }

    private void updateMembers(List<Member> newMembers) {
        for (int index = 0; index < links.size(); index++) {
            if (!newMembers.get(index).equals(members.get(index))) {
                links.set(index, openLink(index, newMembers.get(index).getInternalAddress()))
                        .close();
                listener.onLinkChange(index);
            }
        }
        members = newMembers;
    }

    private Link openLink(int linkIndex, Address address) {
        return new Link(environment, address, new ConnectionHandler() {
            @Override
            public void onOpen(Connection connection) {
                listener.onLinkChange(linkIndex);
            }

            @Override
            public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
                listener.onFrame(linkIndex, buffer, offset, length);
            }

            @Override
            public void onClose(Connection connection) {
                listener.onLinkChange(linkIndex);
            }
        });
    }
}
