package io.beacon.bench.run;

import io.beacon.bench.fault.FaultControlFile;
import io.beacon.bench.fault.FaultControlFile.Suspension;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Runs actions while a migration's source is suspended at a point. Thread safe. */
final class Breakpoints {
    private static final long POLL_INTERVAL_NANOS = 50_000;

    private record Breakpoint(List<Integer> pairIds, int point, Consumer<Suspension> action) {}

    private final FaultControlFile control;
    private final List<Breakpoint> breakpoints = new ArrayList<>();
    /** Every pair that has had a breakpoint: a source may stop at one just after its removal. */
    private final List<Integer> watchedPairIds = new ArrayList<>();

    Breakpoints(FaultControlFile control) {
        this.control = control;
    }

    /** Runs action once, in the next migration of one of the pairs that reaches point. It must not throw. */
    synchronized void addBreakpoint(List<Integer> pairIds, int point, Consumer<Suspension> action) {
        breakpoints.add(new Breakpoint(pairIds, point, action));
        pairIds.stream().filter(pairId -> !watchedPairIds.contains(pairId)).forEach(watchedPairIds::add);
        publishBreakpoints();
    }

    /** Serves breakpoints until the thread is interrupted, and then removes them. */
    void watchBreakpoints() {
        while (!Thread.currentThread().isInterrupted()) {
            serveSuspensions();
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        }
        synchronized (this) {
            breakpoints.clear();
            publishBreakpoints();
            serveSuspensions();
        }
    }

    private synchronized void serveSuspensions() {
        for (int index = 0; index < watchedPairIds.size(); index++) {
            Suspension suspension = control.findSuspension(watchedPairIds.get(index));
            if (suspension != null) {
                List<Breakpoint> reached = breakpoints.stream()
                        .filter(breakpoint -> breakpoint.point == suspension.point()
                                && breakpoint.pairIds.contains(suspension.pairId()))
                        .toList();
                breakpoints.removeAll(reached);
                publishBreakpoints();
                reached.forEach(breakpoint -> breakpoint.action.accept(suspension));
                control.resumeSource(suspension.pairId());
            }
        }
    }

    private void publishBreakpoints() {
        for (int pairId : watchedPairIds) {
            int mask = 0;
            for (Breakpoint breakpoint : breakpoints) {
                mask |= breakpoint.pairIds.contains(pairId) ? 1 << breakpoint.point : 0;
            }
            control.setBreakpoints(pairId, mask);
        }
    }
}
