package io.beacon.routing;

import io.beacon.cluster.KeyState;
import io.beacon.cluster.Member;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.CommitStatusDecoder;
import io.beacon.protocol.codec.CommitStatusRequestEncoder;
import io.beacon.protocol.codec.ConsumerHelloEncoder;
import io.beacon.protocol.codec.PingEncoder;
import io.beacon.routing.rows.CommandRowWriter;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Connector;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Link;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A consumer's connection to one partition, with the evidence that the partition runs and can commit. */
final class PartitionLink implements ConnectionHandler {
    /** The fields of ConsumerHello. */
    record Hello(int gatewayId, int feedIndex) {
        boolean isGateway() {
            return gatewayId != Records.NO_GATEWAY_ID;
        }
    }

    interface Listener {
        /** The link has connected, or the partition has applied a restore that it had missed. */
        void onConnect(PartitionLink link);

        void onDisconnect(PartitionLink link);

        /** Receives every frame except CommitStatus. */
        void onFrame(PartitionLink link, Connection connection, DirectBuffer buffer, int offset, int length);

        /** The partition has missed a restore, and counts as disconnected. */
        void onRestoreMissed(PartitionLink link);

        /** Returns the roundTripNanos of a CommitStatusRequest. */
        long getRoundTripNanos();
    }

    final int partitionId;
    final Address address;
    final CommitEvidence commitEvidence;
    final FrameAge frameAge;
    private final Environment environment;
    private final Hello hello;
    private final OwnerRequests requests;
    private final Listener listener;
    private final Link link;
    private final MessageBuffer message = new MessageBuffer();

    /** Wraps the open connection. */
    private @Nullable CommandRowWriter writer;

    /** Those of the consumer's catalog. Is empty unless the link sends commands. */
    private List<KeyState.LostRange> lostRanges = List.of();

    /** Those of the last AccessUpdate on the current connection. */
    private List<KeyState.SessionIdRange> deniedRanges = List.of();

    private boolean restoreMissed;

    PartitionLink(
            Environment environment,
            Connector connector,
            Member partition,
            Hello hello,
            OwnerRequests requests,
            Listener listener) {
        this.environment = environment;
        this.hello = hello;
        this.requests = requests;
        this.listener = listener;
        partitionId = partition.index();
        address = partition.getInternalAddress();
        commitEvidence = new CommitEvidence(environment.getMonotonicNanos(), this::requestCommitStatus);
        frameAge = new FrameAge(environment);
        link = new Link(environment, connector, address, this);
    }

    @Nullable
    Connection findConnection() {
        return writer;
    }

    /** A partition that has missed a restore counts as disconnected, because it would fill the orders of lost keys. */
    @Nullable
    CommandRowWriter findUsableConnection() {
        return restoreMissed ? null : writer;
    }

    boolean isConnected() {
        return writer != null;
    }

    /** The listener gets no further event. */
    void close() {
        link.close();
    }

    /** Has no effect while a ping is outstanding on the current connection. A feed requests the commit status instead. */
    void sendPing() {
        if (!frameAge.tryStartPing()) {
            return;
        }
        if (hello.isGateway()) {
            message.beginMessage(new PingEncoder());
            sendMessage();
        } else {
            requestCommitStatus();
        }
    }

    void setLostRanges(List<KeyState.LostRange> ranges) {
        lostRanges = ranges;
        checkRestores();
    }

    void setDeniedRanges(List<KeyState.SessionIdRange> ranges) {
        deniedRanges = ranges;
        checkRestores();
    }

    @Override
    public void onOpen(Connection connection) {
        writer = requests.createWriter(connection);
        frameAge.recordOpen();
        deniedRanges = List.of();
        restoreMissed = !lostRanges.isEmpty();
        message.beginMessage(new ConsumerHelloEncoder())
                .gatewayId(hello.gatewayId())
                .feedIndex(hello.feedIndex())
                .directMemoryBytes(environment.getDirectMemoryLimitBytes());
        sendMessage();
        if (hello.isGateway()) {
            commitEvidence.onConnect(environment.getMonotonicNanos());
        }
        listener.onConnect(this);
    }

    @Override
    public void onClose(Connection connection) {
        writer = null;
        listener.onDisconnect(this);
    }

    @Override
    public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
        if (Messages.getTemplateId(buffer, offset) != CommitStatusDecoder.TEMPLATE_ID) {
            listener.onFrame(this, connection, buffer, offset, length);
        } else if (hello.isGateway()) {
            // The frame listeners time single pings, and these pipelined responses would hide a link's delay from them.
            commitEvidence.recordStatus(
                    Messages.wrapMessage(new CommitStatusDecoder(), buffer, offset), environment.getMonotonicNanos());
        } else {
            frameAge.recordPingResponse();
        }
    }

    private void requestCommitStatus() {
        message.beginMessage(new CommitStatusRequestEncoder()).roundTripNanos(listener.getRoundTripNanos());
        sendMessage();
    }

    private void sendMessage() {
        if (writer != null) {
            writer.send(message.getBuffer(), message.getLength());
        }
    }

    private void checkRestores() {
        boolean missed = !lostRanges.stream().allMatch(range -> deniedRanges.contains(range.sessionIds()));
        if (missed == restoreMissed) {
            return;
        }
        restoreMissed = missed;
        if (missed) {
            listener.onRestoreMissed(this);
        } else {
            listener.onConnect(this);
        }
    }
}
