package io.beacon.websocket;

import io.beacon.cluster.DecimalPair;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A state that is sampled periodically and encoded once for all of its subscribers. It keeps no history, so a slow subscriber gets the latest state. */
abstract class Topic {
    /** A part of the state that fits in one message. Each message is encoded when the first subscriber needs it. */
    static final class Page {
        private long version;
        private Supplier<byte[]> stateEncoder = () -> new byte[0];
        private Supplier<byte[]> changeEncoder = stateEncoder;
        private byte @Nullable [] state;
        private byte @Nullable [] change;

        void publishState(Supplier<byte[]> encoder) {
            publishChange(encoder, this::getState);
        }

        /** A subscriber that has the previous version gets the result of newChangeEncoder. The encoders must capture immutable values. */
        void publishChange(Supplier<byte[]> newStateEncoder, Supplier<byte[]> newChangeEncoder) {
            version++;
            stateEncoder = newStateEncoder;
            changeEncoder = newChangeEncoder;
            state = null;
            change = null;
        }

        /** Returns 0 before the first state. */
        long getVersion() {
            return version;
        }

        byte[] getMessage(long sentVersion) {
            if (sentVersion == 0 || sentVersion < version - 1) {
                return getState();
            }
            if (change == null) {
                change = changeEncoder.get();
            }
            return change;
        }

        private byte[] getState() {
            if (state == null) {
                state = stateEncoder.get();
            }
            return state;
        }
    }

    /** pairId is that of the session registry for all pairs. interval is null and depth is 0 unless the channel has them. */
    record Key(String channel, int pairId, @Nullable String interval, int depth) {
        /** A connection has at most one subscription with this result. */
        Key withoutDepth() {
            return new Key(channel, pairId, interval, 0);
        }
    }

    /** How many samples make one second. */
    static final int SAMPLES_PER_SECOND = 10;

    final Key key;
    final @Nullable DecimalPair pair;
    final List<Page> pages = new ArrayList<>(List.of(new Page()));
    final Set<TopicSubscriptions.Position> subscribers = new LinkedHashSet<>();

    /** Whether the last sample succeeded. */
    boolean current;

    /** When the subscriptions end unless a sample succeeds. */
    long deadlineNanos;

    private long unchangedSampleCount;

    Topic(Key key, @Nullable DecimalPair pair) {
        this.key = key;
        this.pair = pair;
    }

    /** Publishes the pages that have changed. Returns false if the state is not known to be current. */
    abstract boolean sampleState();

    /** Call it once for each sample. A state in which only a sequence has advanced is due once a second. */
    final boolean pollPublicationDue(boolean contentChanged, boolean sequenceChanged) {
        boolean due = contentChanged || (++unchangedSampleCount >= SAMPLES_PER_SECOND && sequenceChanged);
        if (due) {
            unchangedSampleCount = 0;
        }
        return due;
    }

    /** Returns the book that the topic reads, or null. */
    @Nullable
    PublishedBook getBook() {
        return null;
    }
}
