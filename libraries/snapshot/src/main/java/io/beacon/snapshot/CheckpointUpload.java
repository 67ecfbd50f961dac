package io.beacon.snapshot;

import io.beacon.cluster.Member;
import io.beacon.matching.Snapshot;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CheckpointStoredDecoder;
import io.beacon.protocol.codec.StoreCheckpointEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Encodes a snapshot once and stores it on the two servers that answer first. */
final class CheckpointUpload implements Environment.Cancellable {
    interface Listener {
        /** stored is true if two copies are durable. failedServer answered the survey but did not store its copy. */
        void onDone(boolean stored, @Nullable Member failedServer);
    }

    private static final Logger LOG = LoggerFactory.getLogger(CheckpointUpload.class);
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long MAX_BYTES_PER_SECOND = 48 << 20;
    private static final long MIN_BYTES_PER_SECOND = 4 << 20;

    /** On a slow network the copies compete with a hot pair's orders, so a large state is spread over this time. */
    private static final long SLOW_PATH_SECONDS = 30;

    private final Environment environment;
    private final CheckpointId id;
    private final long sizeBytes;
    private final Listener listener;
    private final ChunkPrefetcher chunks;
    private final CheckpointSurvey survey;
    private final Environment.Cancellable poller;
    private final List<Copy> activeCopies = new ArrayList<>();
    private int storedCount;
    private @Nullable Member failedServer;

    CheckpointUpload(
            Environment environment,
            CheckpointLister lister,
            Worker encoder,
            List<Member> servers,
            Snapshot snapshot,
            Consumer<Snapshot> closer,
            Listener listener) {
        this.environment = environment;
        this.listener = listener;
        id = new CheckpointId(snapshot.getPairId(), snapshot.getAppliedSequence(), snapshot.getOutcomeSequence());
        sizeBytes = snapshot.getSizeBytes();
        chunks = new ChunkPrefetcher(encoder, ChunkSource.wrapSnapshot(snapshot, closer, true), failure -> {
            throw new UncheckedIOException(failure);
        });
        survey = new CheckpointSurvey(environment, lister, servers, id.pairId(), Long.MAX_VALUE, this::startCopies);
        poller = environment.addPoller(this::sendFragments);
    }

    @Override
    public void cancel() {
        survey.cancel();
        poller.cancel();
        chunks.close();
        activeCopies.forEach(copy -> copy.connection.close());
        activeCopies.clear();
    }

    private void startCopies() {
        for (CheckpointSurvey.Answer answer : survey.getAnswers()) {
            activeCopies.add(new Copy(answer.server()));
        }
        finishIfIdle();
    }

    private boolean sendFragments() {
        boolean hasMore = false;
        int firstNeededIndex = activeCopies.isEmpty() ? 0 : Integer.MAX_VALUE;
        for (int i = 0; i < activeCopies.size(); i++) {
            ChunkSender sender = activeCopies.get(i).sender;
            hasMore |= sender != null && sender.sendFragments();
            firstNeededIndex = Math.min(firstNeededIndex, sender == null ? 0 : sender.getNextChunkIndex());
        }
        chunks.releaseChunksBefore(firstNeededIndex);
        return hasMore;
    }

    private void finishIfIdle() {
        if (activeCopies.isEmpty()) {
            cancel();
            listener.onDone(storedCount >= CheckpointSurvey.COPY_COUNT, failedServer);
        }
    }

    private final class Copy implements TransferConnection.Listener {
        private final Member server;
        private final TransferConnection connection;
        private @Nullable ChunkSender sender;

        private Copy(Member server) {
            this.server = server;
            connection = new TransferConnection(environment, server, TIMEOUT_NANOS, this);
        }

        @Override
        public void onOpen(Connection opened) {
            MessageBuffer message = new MessageBuffer();
            message.beginMessage(new StoreCheckpointEncoder())
                    .pairId(id.pairId())
                    .appliedSequence(id.appliedSequence())
                    .outcomeSequence(id.outcomeSequence())
                    .chunkCount(chunks.getChunkCount())
                    .sizeBytes(sizeBytes);
            opened.send(message.getBuffer(), message.getLength());
            sender = new ChunkSender(environment, opened, chunks, MAX_BYTES_PER_SECOND);
            sender.setSlowPathLimit(
                    Math.max(MIN_BYTES_PER_SECOND, Math.min(sizeBytes / SLOW_PATH_SECONDS, MAX_BYTES_PER_SECOND)));
        }

        @Override
        public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
            if (Messages.getTemplateId(buffer, offset) == CheckpointStoredDecoder.TEMPLATE_ID) {
                storedCount++;
                finishCopy();
            } else if (sender != null) {
                sender.onFrame(buffer, offset);
            }
        }

        @Override
        public void onFailure(String cause) {
            LOG.warn("checkpoint copy failed: {}, server={}: {}", id, server.getName(), cause);
            failedServer = server;
            finishCopy();
        }

        private void finishCopy() {
            connection.close();
            activeCopies.remove(this);
            finishIfIdle();
        }
    }
}
