package io.beacon.snapshot;

import io.beacon.cluster.Member;
import io.beacon.matching.SnapshotException;
import io.beacon.runtime.Connection;
import io.beacon.runtime.Environment;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether another server sends a checkpoint much faster than a running download receives it. A probe reads that copy and
 * discards it, so the download continues meanwhile, and no second book needs memory.
 */
final class FasterCopyProbe {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MIN_SPEEDUP_FACTOR = 4;

    private final Environment environment;
    private final CheckpointId id;
    private final Supplier<@Nullable Member> otherServerSource;
    private final Consumer<Member> onOvertaken;
    private final Environment.Cancellable timer;
    private @Nullable Transfer transfer;
    private long downloadBytes;
    private long downloadIntervalBytes;

    /** What the last probe received in its last complete interval. */
    private long probeIntervalBytes = Long.MAX_VALUE;

    /** onOvertaken receives the server of a probe that has received more than the download, although it started later. */
    FasterCopyProbe(
            Environment environment,
            CheckpointId id,
            Supplier<@Nullable Member> otherServerSource,
            Consumer<Member> onOvertaken) {
        this.environment = environment;
        this.id = id;
        this.otherServerSource = otherServerSource;
        this.onOvertaken = onOvertaken;
        timer = environment.scheduleRepeating(INTERVAL_NANOS, this::compareRates);
    }

    void recordDownloadFrame(int length) {
        downloadBytes += length;
        downloadIntervalBytes += length;
    }

    void close() {
        timer.cancel();
        closeTransfer();
    }

    private void compareRates() {
        if (transfer != null) {
            probeIntervalBytes = transfer.intervalBytes;
            transfer.intervalBytes = 0;
        }
        if (probeIntervalBytes <= MIN_SPEEDUP_FACTOR * downloadIntervalBytes) {
            closeTransfer();
        } else if (transfer == null) {
            Member server = otherServerSource.get();
            transfer = server == null ? null : new Transfer(server);
        }
        downloadIntervalBytes = 0;
    }

    private void closeTransfer() {
        if (transfer != null) {
            transfer.connection.close();
            transfer = null;
        }
    }

    private final class Transfer implements TransferConnection.Listener {
        private final Member server;
        private final TransferConnection connection;
        private final ChunkAssembler assembler = new ChunkAssembler((buffer, offset, length) -> {});
        private long receivedBytes;
        private long intervalBytes;

        private Transfer(Member server) {
            this.server = server;
            connection = new TransferConnection(environment, server, INTERVAL_NANOS, this);
        }

        @Override
        public void onOpen(Connection opened) {
            CheckpointDownload.sendLoadRequest(opened, id);
        }

        @Override
        public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
            try {
                assembler.addFragment(buffer, offset, length);
            } catch (SnapshotException e) {
                closeTransfer();
                return;
            }
            assembler.sendAck(source);
            receivedBytes += length;
            intervalBytes += length;
            if (receivedBytes > downloadBytes) {
                onOvertaken.accept(server);
            }
        }

        @Override
        public void onFailure(String cause) {
            closeTransfer();
        }
    }
}
