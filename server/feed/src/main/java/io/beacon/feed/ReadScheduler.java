package io.beacon.feed;

import io.beacon.runtime.Environment;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs recovery reads round robin. Only an active read holds outcomes. One that waits for its stream, its gateway or a
 * regeneration of its chain gives up its slot, so it delays no other.
 */
final class ReadScheduler {
    static final int MAX_READ_COUNT = 8192;

    /** Leaves room for reads of stored outcomes. */
    static final int MAX_REGENERATING_COUNT = MAX_READ_COUNT / 2;

    private static final int MAX_ADMISSION_CHECKS_PER_POLL = 1024;
    private static final int MAX_STEPS_PER_POLL = 64;

    private final PairStreams streams;
    private final int maxActiveCount;
    private final Set<RecoveryRead> waitingReads = new LinkedHashSet<>();
    private final Set<RecoveryRead> activeReads = new LinkedHashSet<>();
    private final Map<RecoveryRead, Environment.Cancellable> regenerationsByRead = new LinkedHashMap<>();

    ReadScheduler(PairStreams streams, int maxActiveCount) {
        this.streams = streams;
        this.maxActiveCount = maxActiveCount;
    }

    int getReadCount() {
        return waitingReads.size() + activeReads.size() + regenerationsByRead.size();
    }

    boolean tryAddRead(RecoveryRead read) {
        return getReadCount() < MAX_READ_COUNT && waitingReads.add(read);
    }

    void removeRead(RecoveryRead read) {
        waitingReads.remove(read);
        activeReads.remove(read);
        Environment.Cancellable regeneration = regenerationsByRead.remove(read);
        if (regeneration != null) {
            regeneration.cancel();
        }
    }

    /** Returns true if a read made progress. */
    boolean poll() {
        activateReads();
        int stepCount = 0;
        for (int remaining = activeReads.size(); remaining > 0 && stepCount < MAX_STEPS_PER_POLL; remaining--) {
            stepCount += runStep(removeFirst(activeReads)) ? 1 : 0;
        }
        return stepCount > 0;
    }

    private boolean runStep(RecoveryRead read) {
        PairStream stream = findReadyStream(read);
        if (stream == null) {
            read.releaseOutcomes();
            waitingReads.add(read);
            return true;
        }
        RecoveryRead.Progress progress = read.runStep(stream);
        switch (progress) {
            case WAITING, RUNNING -> activeReads.add(read);
            case MISSING -> requestRegeneration((SessionChainRead) read, stream);
            case FINISHED -> read.gateway.removeRead(read.requestId);
        }
        return progress != RecoveryRead.Progress.WAITING;
    }

    private void requestRegeneration(SessionChainRead read, PairStream stream) {
        if (regenerationsByRead.size() >= MAX_REGENERATING_COUNT) {
            read.gateway.removeRead(read.requestId);
            return;
        }
        read.releaseOutcomes();
        regenerationsByRead.put(read, stream.regenerateChain(read.getMissingRange(), () -> {
            regenerationsByRead.remove(read);
            waitingReads.add(read);
        }));
    }

    /** A check that the limit postpones happens in a later poll; the feed's timers cause several per second. */
    private void activateReads() {
        int remaining = Math.min(waitingReads.size(), MAX_ADMISSION_CHECKS_PER_POLL);
        for (; remaining > 0 && activeReads.size() < maxActiveCount; remaining--) {
            RecoveryRead read = removeFirst(waitingReads);
            (findReadyStream(read) == null ? waitingReads : activeReads).add(read);
        }
    }

    private @Nullable PairStream findReadyStream(RecoveryRead read) {
        PairStream stream = streams.findStream(read.pairId);
        if (stream != null) {
            stream.getVerifier().raisePriority(VerificationQueue.Priority.RECOVERY_READ);
        }
        return stream != null
                        && stream.isServable()
                        && read.getRequiredSequence() <= stream.getLastSequence()
                        && read.gateway.canSend()
                ? stream
                : null;
    }

    private static RecoveryRead removeFirst(Set<RecoveryRead> reads) {
        RecoveryRead read = reads.iterator().next();
        reads.remove(read);
        return read;
    }
}
