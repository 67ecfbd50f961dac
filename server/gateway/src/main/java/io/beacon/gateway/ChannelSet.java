package io.beacon.gateway;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/** The channels that need one kind of periodic work, in the order of their addition. An iteration visits no other channel. */
final class ChannelSet {
    private final List<PairChannel> channels = new ArrayList<>();
    private final BitSet channelIndexes = new BitSet();

    /** Returns false if the set already contains channel. */
    boolean addChannel(PairChannel channel) {
        if (channelIndexes.get(channel.index)) {
            return false;
        }
        channelIndexes.set(channel.index);
        return channels.add(channel);
    }

    /** The list grows with each addition, also during an iteration. */
    List<PairChannel> getChannels() {
        return channels;
    }

    /** Removes the channels for which isRetained is false. isRetained may add channels, and is then called for those too. */
    List<PairChannel> retainChannels(Predicate<PairChannel> isRetained) {
        int retainedCount = 0;
        for (int index = 0; index < channels.size(); index++) {
            PairChannel channel = channels.get(index);
            if (isRetained.test(channel)) {
                channels.set(retainedCount++, channel);
            } else {
                channelIndexes.clear(channel.index);
            }
        }
        channels.subList(retainedCount, channels.size()).clear();
        return channels;
    }
}
