package io.beacon.feed;

import io.beacon.runtime.Environment;
import io.beacon.runtime.RunClock;
import java.util.function.IntConsumer;

/**
 * What the streams of one feed share.
 *
 * @param lossListener receives a pairId when outcomes that may have been served turn out to be lost
 */
record StreamServices(
        Environment environment,
        RunClock clock,
        OutcomeStore store,
        FeedResources resources,
        Regenerator regenerator,
        ChainRegenerator chainRegenerator,
        PeerCopier copier,
        Backfiller backfiller,
        StreamMonitor monitor,
        RelaySender relay,
        IntConsumer lossListener) {}
