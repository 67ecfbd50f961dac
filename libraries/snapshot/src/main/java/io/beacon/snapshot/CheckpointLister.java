package io.beacon.snapshot;

import io.beacon.cluster.Member;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CheckpointListDecoder;
import io.beacon.protocol.codec.ListCheckpointsEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Sends ListCheckpoints requests in batches: those that are made while a connection to their server opens share it. A
 * takeover of a thousand pairs would otherwise start with three thousand handshakes.
 */
final class CheckpointLister {
    /** An older connection attempt may be backing off after a cut that has ended. */
    private static final long MAX_BATCH_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** onResponse receives null if the connection fails first. */
    record Request(int pairId, long maxOutcomeSequence, Consumer<@Nullable List<CheckpointId>> onResponse) {}

    private final Environment environment;
    private final Map<Member, Batch> connectingBatchesByServer = new HashMap<>();
    private final MessageBuffer message = new MessageBuffer();

    CheckpointLister(Environment environment) {
        this.environment = environment;
    }

    void sendRequest(Member server, Request request) {
        Batch batch = connectingBatchesByServer.get(server);
        if (batch == null || environment.getMonotonicNanos() - batch.startNanos > MAX_BATCH_AGE_NANOS) {
            batch = new Batch(server);
            connectingBatchesByServer.put(server, batch);
        }
        batch.requestsById.put(batch.requestsById.size(), request);
        if (batch.requestsById.size() == 1) {
            environment.connect(server.getCheckpointAddress(), ConnectionKind.INTERNAL, batch);
        }
    }

    private final class Batch implements ConnectionHandler {
        private final Member server;
        private final long startNanos = environment.getMonotonicNanos();
        private final Map<Integer, Request> requestsById = new LinkedHashMap<>();

        private Batch(Member server) {
            this.server = server;
        }

        @Override
        public void onOpen(Connection connection) {
            connectingBatchesByServer.remove(server, this);
            requestsById.forEach((requestId, request) -> {
                message.beginMessage(new ListCheckpointsEncoder())
                        .requestId(requestId)
                        .pairId(request.pairId())
                        .maxOutcomeSequence(request.maxOutcomeSequence());
                connection.send(message.getBuffer(), message.getLength());
            });
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            if (Messages.getTemplateId(buffer, offset) != CheckpointListDecoder.TEMPLATE_ID) {
                connection.close();
                failRequests();
                return;
            }
            CheckpointListDecoder list = Messages.wrapMessage(new CheckpointListDecoder(), buffer, offset);
            Request request = requestsById.remove(list.requestId());
            if (request == null) {
                return;
            }
            List<CheckpointId> checkpoints = new ArrayList<>();
            for (CheckpointListDecoder.CheckpointsDecoder item : list.checkpoints()) {
                checkpoints.add(new CheckpointId(request.pairId(), item.appliedSequence(), item.outcomeSequence()));
            }
            if (requestsById.isEmpty()) {
                connection.close();
            }
            request.onResponse().accept(checkpoints);
        }

        @Override
        public void onClose(Connection connection) {
            failRequests();
        }

        @Override
        public void onConnectFailed() {
            failRequests();
        }

        private void failRequests() {
            connectingBatchesByServer.remove(server, this);
            List<Request> requests = List.copyOf(requestsById.values());
            requestsById.clear();
            requests.forEach(request -> request.onResponse().accept(null));
        }
    }
}
