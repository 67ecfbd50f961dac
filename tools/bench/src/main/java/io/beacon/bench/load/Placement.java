package io.beacon.bench.load;

import io.beacon.bench.scenario.Event;
import io.beacon.bench.scenario.LoadPlan;
import io.beacon.bench.scenario.SessionPlan;
import io.beacon.cluster.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.agrona.collections.Hashing;

/**
 * One process's part of a run.
 *
 * @param onGatewayMachines whether process i runs on the machine of gateway i, and so takes that gateway's sessions.
 *     The sessions of a gateway without a process are divided among all processes.
 */
public record Placement(int processIndex, int processCount, boolean onGatewayMachines) {
    public static final Placement SINGLE_PROCESS = new Placement(0, 1, false);

    /** With one write and one read per command, a thread is about half busy at this rate. */
    private static final double COMMANDS_PER_SECOND_PER_THREAD = 30_000;

    /** With many commands per write, this rate leaves a thread enough time for the retries of an overload. */
    private static final double BATCHED_COMMANDS_PER_SECOND_PER_THREAD = 125_000;

    /** Returns this process's sessions, divided among its load threads. */
    List<List<SessionPlan>> divideSessions(LoadPlan plan, LoadTarget target, int coreCount) {
        List<SessionPlan> sessions = plan.getSessions().stream()
                .filter(session -> findProcessIndex(session, target) == processIndex)
                .toList();
        int threadCount = plan.getScenario().generator.threadCount;
        if (threadCount == 0) {
            // Most cores are left to the nodes. The processes' rates differ, so only some reach this limit.
            double maxThreadCount = onGatewayMachines ? coreCount / 2.0 : coreCount / 4.0 / Math.sqrt(processCount);
            double peakPerSecond = plan.getPeakPerSecond(sessions);
            double batchedThreadCount = Math.min(
                    peakPerSecond / BATCHED_COMMANDS_PER_SECOND_PER_THREAD, coreCount * 3 / 8.0 / processCount);
            threadCount = (int) Math.min(
                    Math.max(maxThreadCount, batchedThreadCount),
                    Math.ceil(peakPerSecond / COMMANDS_PER_SECOND_PER_THREAD));
        }
        List<List<SessionPlan>> sessionsByThread = new ArrayList<>();
        for (List<SessionPlan> subset : sessions.stream()
                .collect(Collectors.partitioningBy(session -> needsSeparateThread(plan, session)))
                .values()) {
            sessionsByThread.addAll(plan.divideSessions(subset, Math.min(Math.max(1, threadCount), subset.size())));
        }
        return sessions.isEmpty() ? List.of(sessions) : sessionsByThread;
    }

    /** The system calls of many simultaneous reconnects would delay the measured sessions of the same thread. */
    private static boolean needsSeparateThread(LoadPlan plan, SessionPlan session) {
        return plan.getScenario().generator.threadCount == 0
                && !session.group().measured
                && plan.getScenario().events.stream()
                        .anyMatch(event -> event.action == Event.Action.RECONNECT && event.appliesTo(session));
    }

    private int findProcessIndex(SessionPlan session, LoadTarget target) {
        int gatewayIndex = target.listGatewayMembers(session).get(0).index();
        int gatewayCount = target.catalog().getMembers(Role.GATEWAY).size();
        // A modulus instead of the hash would give one process all the round-robin sessions of a hot pair.
        return onGatewayMachines && gatewayIndex < processCount && processCount <= gatewayCount
                ? gatewayIndex
                : Math.floorMod(Hashing.hash(session.index()), processCount);
    }
}
