package io.beacon.coordinator.catalog;

import io.beacon.cluster.PairDefinition;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.view.PairView;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;

/** Delays the response to a committed addition of a pair until the session registry's owner, which gateways ask, has that pair. */
public final class PairAdditions {
    private record Addition(PairDefinition pair, CompletableFuture<PairDefinition> result) {}

    private final CoordinatorContext context;
    private final ArrayDeque<Addition> additions = new ArrayDeque<>();

    public PairAdditions(CoordinatorContext context) {
        this.context = context;
    }

    public void onCommitted(PairDefinition pair, CompletableFuture<PairDefinition> result) {
        additions.addLast(new Addition(pair, result));
    }

    public void completeAdditions() {
        while (!additions.isEmpty()
                && !mayBeRefusedAsUnknown(additions.getFirst().pair())) {
            Addition addition = additions.removeFirst();
            addition.result().complete(addition.pair());
        }
    }

    private boolean mayBeRefusedAsUnknown(PairDefinition definition) {
        PairView pair = context.view.findPair(definition.pairId());
        return pair != null
                && context.view.isUnknownToRegistry(pair)
                && context.view.partitions.stream().anyMatch(context.failures::isRunning);
    }
}
