package io.beacon.journal;

import io.beacon.cluster.Member;
import io.beacon.protocol.MessageBuffer;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Link;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Links to several replicas, which are addressed by their index in the list of members. */
final class ReplicaLinks {
    interface Listener {
        /** The link was opened or closed. Requests on its previous connection get no answer. */
        void onLinkChange(int linkIndex);

        void onFrame(int linkIndex, DirectBuffer buffer, int offset, int length);
    }

    private final List<Link> links = new ArrayList<>();

    ReplicaLinks(Environment environment, List<Member> members, Listener listener) {
        for (Member member : members) {
            int linkIndex = links.size();
            links.add(new Link(environment, member.getInternalAddress(), new ConnectionHandler() {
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
            }));
        }
    }

    int getLinkCount() {
        return links.size();
    }

    @Nullable
    Connection getConnection(int linkIndex) {
        return links.get(linkIndex).getConnection();
    }

    boolean isConnected(int linkIndex) {
        return getConnection(linkIndex) != null;
    }

    /** Sends the message, or discards it if the link is down. */
    void sendMessage(int linkIndex, MessageBuffer message) {
        links.get(linkIndex).send(message.getBuffer(), message.getLength());
    }

    void broadcastMessage(MessageBuffer message) {
        for (int linkIndex = 0; linkIndex < links.size(); linkIndex++) {
            sendMessage(linkIndex, message);
        }
    }
}
