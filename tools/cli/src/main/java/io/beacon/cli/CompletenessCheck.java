package io.beacon.cli;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.journal.client.JournalClient;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.StreamCheckDecoder;
import io.beacon.protocol.codec.StreamCheckEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Link;
import io.beacon.runtime.NettyEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Confirms that the journal has lost no entry of the exported pairs. A log does not show that its last entries are missing, so
 * this needs the nodes that would have seen them (journal/export-completeness.md).
 */
final class CompletenessCheck {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final ClusterFile file;
    private final Catalog catalog;
    private final int timeoutSeconds;

    CompletenessCheck(ClusterFile file, Catalog catalog, int timeoutSeconds) {
        this.file = file;
        this.catalog = catalog;
        this.timeoutSeconds = timeoutSeconds;
    }

    /** Throws IllegalStateException unless the log of each of pairs is confirmed to be complete. */
    void confirmPairs(List<PairDefinition> pairs) {
        Set<Integer> groups =
                pairs.stream().map(PairDefinition::journalGroup).collect(Collectors.toCollection(TreeSet::new));
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
        boolean hasLeader = removeConfirmedGroups(groups);
        String problem = groups.isEmpty() ? null : findProblemWithoutLeader(groups);
        while (problem != null && !groups.isEmpty()) {
            if (!hasLeader || System.nanoTime() - deadlineNanos >= 0) {
                throw createException(problem);
            }
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
            hasLeader = removeConfirmedGroups(groups);
        }
    }

    /**
     * Removes each group with an available pair, because the leader stops all pairs of a group that lacks a reported entry.
     * Returns whether the leader responded.
     */
    private boolean removeConfirmedGroups(Set<Integer> groups) {
        ClusterStatus status;
        try {
            status = new AdminClient(file).getStatus();
        } catch (AdminException e) {
            if (e.getKind() == AdminException.Kind.UNAVAILABLE) {
                return false;
            }
            throw e;
        }
        for (ClusterStatus.PairStatus pair : status.pairs()) {
            String reason = pair.unavailableReason();
            if (reason != null && ClusterCommand.isLossReport(reason) && groups.contains(pair.journalGroup())) {
                throw createException(reason);
            }
            if (status.leader() && pair.available()) {
                groups.remove(pair.journalGroup());
            }
        }
        return status.leader();
    }

    /** Returns null if none of groups has ever been restored, and no running feed holds an outcome that they lack. */
    private @Nullable String findProblemWithoutLeader(Set<Integer> groups) {
        try (NettyEnvironment environment = NettyEnvironment.start("export-check")) {
            environment.setSecurity(file.createClientSecurity(catalog));
            List<CompletableFuture<String>> problems = new ArrayList<>();
            for (int group : groups) {
                problems.add(checkReplicas(environment, group));
                catalog.getMembers(Role.FEED).forEach(feed -> problems.add(checkFeed(environment, feed, group)));
            }
            return problems.stream()
                    .map(CompletableFuture::join)
                    .filter(problem -> !problem.isEmpty())
                    .findFirst()
                    .orElse(null);
        }
    }

    private CompletableFuture<String> checkReplicas(NettyEnvironment environment, int group) {
        CompletableFuture<String> problem = new CompletableFuture<>();
        int pairId = catalog.pairs().stream()
                .filter(pair -> pair.journalGroup() == group)
                .findFirst()
                .orElseThrow()
                .pairId();
        environment.execute(() -> {
            JournalClient journal = new JournalClient(environment, catalog, group);
            // A learner serves entries before it has looked up the witnesses' entries, so two voters must answer first.
            journal.readHistoryGeneration(generation -> {
                if (journal.isGroupStopped()) {
                    problem.complete(describeStoppedGroup(group));
                } else if (generation > 0) {
                    problem.complete(describeUnconfirmedGroup(group, "has been restored or has lost entries"));
                } else {
                    journal.verifyEntry(
                            pairId,
                            EntryMark.ANY_FIRST,
                            found -> problem.complete(found ? "" : describeUnconfirmedGroup(group, "is empty")));
                }
            });
        });
        return applyTimeout(problem, "journal group " + group);
    }

    static String describeStoppedGroup(int group) {
        return "journal group " + group
                + " has lost committed entries that a witness has; see the runbook \"Lost entries\"";
    }

    private static String describeUnconfirmedGroup(int group, String state) {
        return "journal group " + group + " " + state
                + ", and no leader confirms its logs; repeat the command when `beacon status` shows its pairs as available";
    }

    private CompletableFuture<String> checkFeed(NettyEnvironment environment, Member feed, int group) {
        CompletableFuture<String> problem = new CompletableFuture<>();
        ConnectionHandler handler = new ConnectionHandler() {
            @Override
            public void onOpen(Connection connection) {
                MessageBuffer message = new MessageBuffer();
                message.beginMessage(new StreamCheckEncoder())
                        .journalGroup(group)
                        .problem("");
                connection.send(message.getBuffer(), message.getLength());
            }

            @Override
            public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
                String text = Messages.wrapMessage(new StreamCheckDecoder(), buffer, offset)
                        .problem();
                problem.complete(text.isEmpty() ? "" : feed.getName() + " reports: " + text);
            }

            @Override
            public void onConnectFailed() {
                problem.complete("");
            }
        };
        environment.execute(() -> new Link(environment, feed.getInternalAddress(), handler));
        return applyTimeout(problem, feed.getName());
    }

    private CompletableFuture<String> applyTimeout(CompletableFuture<String> problem, String peerName) {
        return problem.completeOnTimeout(
                peerName + " did not respond within timeoutSeconds=" + timeoutSeconds,
                timeoutSeconds,
                TimeUnit.SECONDS);
    }

    private static IllegalStateException createException(String problem) {
        return new IllegalStateException("the output may be incomplete: " + problem);
    }
}
