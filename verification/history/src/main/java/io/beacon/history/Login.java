package io.beacon.history;

import io.beacon.protocol.RequestSequences;
import java.util.BitSet;

/** An accepted login, and which commands were sent and refused in it. */
final class Login {
    final Client client;
    final int generation;
    final long firstRequestSequence;
    long nextRequestSequence;
    private final BitSet refusedCommands = new BitSet(0);

    Login(Client client, int generation, long firstRequestSequence) {
        this.client = client;
        this.generation = generation;
        this.firstRequestSequence = firstRequestSequence;
        nextRequestSequence = firstRequestSequence;
    }

    /** Returns "generation.counter". */
    static String formatRequestSequence(long requestSequence) {
        return RequestSequences.getGeneration(requestSequence) + "." + RequestSequences.getCounter(requestSequence);
    }

    boolean wasSent(long requestSequence) {
        return requestSequence >= firstRequestSequence && requestSequence < nextRequestSequence;
    }

    void markRefused(long requestSequence) {
        refusedCommands.set(Math.toIntExact(requestSequence - firstRequestSequence));
    }

    boolean wasRefused(long requestSequence) {
        return !refusedCommands.isEmpty()
                && refusedCommands.get(Math.toIntExact(requestSequence - firstRequestSequence));
    }
}
