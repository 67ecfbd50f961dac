package io.beacon.fix;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Work in small steps, which run in the order in which they were added. */
final class StepQueue {
    /** Each runs its next step, or returns false. */
    private final ArrayDeque<BooleanSupplier> sources = new ArrayDeque<>();

    void addStep(Runnable step) {
        addSteps(List.of(step), Runnable::run);
    }

    /** Adds a step per element. The collection must not change until they have run. */
    <T> void addSteps(Iterable<T> elements, Consumer<T> step) {
        Iterator<T> iterator = elements.iterator();
        sources.addLast(() -> {
            boolean hasElement = iterator.hasNext();
            if (hasElement) {
                step.accept(iterator.next());
            }
            return hasElement;
        });
    }

    /** Returns false if no step remained. */
    boolean tryRunStep() {
        while (!sources.isEmpty() && !sources.getFirst().getAsBoolean()) {
            sources.removeFirst();
        }
        return !sources.isEmpty();
    }
}
