package io.beacon.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;

/**
 * The pairs that the application may name, and its calls on every pair. Such a call has a command queued for a new pair
 * before the application can name that pair, so it precedes later calls there too. Thread safe.
 */
final class KnownPairs {
    private final CommandQueue queue;
    private final Set<Integer> pairIds = new LinkedHashSet<>();
    /** The calls that wait for their pair list, oldest first. Each queues its command for a pairId. */
    private final List<IntConsumer> pendingCalls = new ArrayList<>();

    KnownPairs(CommandQueue queue) {
        this.queue = queue;
    }

    synchronized boolean containsPair(int pairId) {
        return pairIds.contains(pairId);
    }

    synchronized void addPairs(List<Pair> pairs) {
        for (Pair pair : pairs) {
            if (pairIds.add(pair.pairId())) {
                pendingCalls.forEach(call -> call.accept(pair.pairId()));
            }
        }
    }

    /** Queues a command for each known pair now, and for each further pair when a list has it, until currentPairs completes. */
    synchronized CompletableFuture<List<Report>> submitForEveryPair(
            ObjIntConsumer<ClientSession> sender, CompletableFuture<List<Pair>> currentPairs) {
        List<CompletableFuture<Report>> acks = new ArrayList<>();
        IntConsumer call = pairId -> acks.add(queue.addCommand(session -> sender.accept(session, pairId)));
        pairIds.forEach(call::accept);
        pendingCalls.add(call);
        CompletableFuture<List<Report>> allAcks = currentPairs.thenCompose(pairs -> {
            finishCall(call, pairs);
            return collectAcks(acks);
        });
        // Without a gateway the list does not arrive, but the known pairs' commands fail at their timeout.
        // A call that has failed queues nothing more.
        return collectAcks(List.copyOf(acks))
                .thenCompose(knownAcks -> allAcks)
                .whenComplete((reports, failure) -> finishCall(call, List.of()));
    }

    private synchronized void finishCall(IntConsumer call, List<Pair> pairs) {
        addPairs(pairs);
        pendingCalls.remove(call);
    }

    private static CompletableFuture<List<Report>> collectAcks(Collection<CompletableFuture<Report>> acks) {
        return CompletableFuture.allOf(acks.toArray(CompletableFuture<?>[]::new))
                .thenApply(unused -> acks.stream().map(CompletableFuture::join).toList());
    }
}
