package io.beacon.partition.lifecycle;

import io.beacon.journal.client.LogWriter;
import io.beacon.partition.ingress.Ingress;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.partition.publisher.Publisher;
import io.beacon.partition.sequencer.Sequencer;

/** The parts of an owned pair that last for one epoch. */
record EpochStages(
        long epoch, PairReplica replica, Ingress ingress, Sequencer sequencer, LogWriter writer, Publisher publisher) {}
