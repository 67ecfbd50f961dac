package io.beacon.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * Checks a history against every promise. There is one {@link ClientChecker} task per writer, and one {@link
 * ReplayChecker} and one {@link StreamChecker} task per pair; only the last kind waits for the first. The result does not
 * depend on thread scheduling. See journal/history-checker.md.
 */
public final class HistoryVerifier {
    /** Each diagnosis reads part of the history again. Further failed segments are reported without field values. */
    private static final int MAX_DIAGNOSIS_COUNT = 32;

    private final boolean hasJournalCopy;
    private final Executor executor;
    private final Findings findings = new Findings();
    private final Map<String, List<StoredBlock>> clientBlocksByWriter = new TreeMap<>();
    private final Map<Integer, List<StoredBlock>> streamBlocksByPairId = new TreeMap<>();
    private final Map<Integer, PairDeliveries> deliveriesByPairId = new TreeMap<>();
    private final Map<Integer, RecordedSession> sessions = new HashMap<>();

    private HistoryVerifier(List<StoredBlock> blocks, boolean hasJournalCopy, Executor executor) {
        this.hasJournalCopy = hasJournalCopy;
        this.executor = executor;
        for (StoredBlock block : blocks) {
            if (block.header().isClientBlock()) {
                clientBlocksByWriter
                        .computeIfAbsent(block.getWriterName(), name -> new ArrayList<>())
                        .add(block);
            } else {
                streamBlocksByPairId
                        .computeIfAbsent(block.header().pairId(), pairId -> new ArrayList<>())
                        .add(block);
            }
        }
    }

    /** Verifies the history files in directory on all processors. A missing or damaged file is a violation. */
    public static VerificationResult verifyDirectory(Path directory) throws IOException {
        ExecutorService threads =
                Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors(), task -> {
                    Thread thread = new Thread(task, "history-verifier");
                    thread.setDaemon(true);
                    return thread;
                });
        try (HistoryDirectory history = HistoryDirectory.open(directory)) {
            HistoryVerifier verifier = new HistoryVerifier(history.getBlocks(), history.hasJournalCopy(), threads);
            history.getDamage().forEach(verifier.findings.violations::addDamage);
            return verifier.runChecks();
        } finally {
            threads.shutdownNow();
        }
    }

    /** Verifies everything recorded so far, on the calling thread. */
    public static VerificationResult verifyHistory(MemoryHistory history) {
        return new HistoryVerifier(history.getBlocks(), false, Runnable::run).runChecks();
    }

    private VerificationResult runChecks() {
        // The journal's writers have only JOURNAL_END records, which the replays need.
        clientBlocksByWriter.values().stream()
                .filter(blocks -> blocks.get(0).isFromJournal())
                .forEach(blocks -> addClients(new ClientChecker(blocks).checkRecords()));
        List<CompletableFuture<ClientChecker>> clientTasks = clientBlocksByWriter.values().stream()
                .filter(blocks -> !blocks.get(0).isFromJournal())
                .map(blocks -> startTask(() -> new ClientChecker(blocks).checkRecords()))
                .toList();
        Set<Integer> journalPairIds = Set.copyOf(deliveriesByPairId.keySet());
        // The longest replay determines the total time, so it starts first.
        List<CompletableFuture<Findings>> replayTasks = streamBlocksByPairId.entrySet().stream()
                .sorted(Comparator.comparingInt(pair -> -pair.getValue().size()))
                .map(pair -> startTask(() -> new ReplayChecker(
                                pair.getKey(),
                                pair.getValue(),
                                !hasJournalCopy || journalPairIds.contains(pair.getKey()))
                        .replayStream()))
                .toList();
        clientTasks.forEach(task -> addClients(task.join()));
        checkStreams();
        replayTasks.forEach(task -> findings.addAll(task.join()));
        findings.addCount(Counter.SESSIONS, sessions.size());
        if (findings.getCount(Counter.SENT_COMMANDS) == 0 || findings.getCount(Counter.OUTCOMES) == 0) {
            findings.violations.addViolation(
                    ViolationKind.INCOMPLETE_HISTORY,
                    "the history needs commands and outcomes: sentCommandCount=%s, outcomeCount=%s",
                    findings.getCount(Counter.SENT_COMMANDS),
                    findings.getCount(Counter.OUTCOMES));
        }
        findings.checkReplayCoverage();
        return findings.createResult();
    }

    private void addClients(ClientChecker checker) {
        findings.addAll(checker.findings);
        checker.deliveriesByPairId.forEachInt(
                (pairId, deliveries) -> getDeliveries(pairId).addAll(deliveries));
        for (Client client : checker.clients) {
            if (client.login != null) {
                sessions.computeIfAbsent(client.sessionId, sessionId -> new RecordedSession())
                        .addClient(client, findings.violations);
            }
        }
    }

    private void checkStreams() {
        streamBlocksByPairId.keySet().forEach(this::getDeliveries);
        List<CompletableFuture<StreamChecker>> tasks = new ArrayList<>();
        List<Integer> incompletePairIds = new ArrayList<>();
        boolean commandsResolved = findings.getCount(Counter.UNRESOLVED_COMMANDS) == 0;
        deliveriesByPairId.forEach((pairId, deliveries) -> {
            List<StoredBlock> blocks = streamBlocksByPairId.getOrDefault(pairId, List.of());
            StreamExtent extent = hasJournalCopy
                    ? StreamExtent.computeAfterTimeout(blocks, deliveries.lastOwedSequence, commandsResolved)
                    : StreamExtent.DRAINED;
            if (!extent.complete()) {
                incompletePairIds.add(pairId);
            }
            tasks.add(startTask(() -> new StreamChecker(pairId, blocks, deliveries, sessions, extent).checkStream()));
        });
        if (!incompletePairIds.isEmpty()) {
            findings.violations.addViolation(
                    ViolationKind.INCOMPLETE_HISTORY,
                    "the recording ended at a timeout, and the journal could not be read to its end: pairCount=%s, firstPairId=%s",
                    incompletePairIds.size(),
                    incompletePairIds.get(0));
        }
        Map<ChainSegment, StreamChecker> failedSegments = new LinkedHashMap<>();
        for (CompletableFuture<StreamChecker> task : tasks) {
            StreamChecker stream = task.join();
            findings.addAll(stream.findings);
            stream.failedSegments.forEach(segment -> failedSegments.put(segment, stream));
        }
        diagnoseSegments(failedSegments);
    }

    private void diagnoseSegments(Map<ChainSegment, StreamChecker> failedSegments) {
        List<CompletableFuture<Findings>> tasks = new ArrayList<>();
        ViolationLog undiagnosedViolations = new ViolationLog();
        failedSegments.forEach((segment, stream) -> {
            if (tasks.size() < MAX_DIAGNOSIS_COUNT) {
                tasks.add(startTask(() -> new SegmentDiagnosis(segment, stream).findDifferences()));
            } else {
                SegmentDiagnosis.reportSegment(segment, stream, undiagnosedViolations);
            }
        });
        tasks.forEach(task -> findings.addAll(task.join()));
        findings.violations.addAll(undiagnosedViolations);
    }

    private PairDeliveries getDeliveries(int pairId) {
        return deliveriesByPairId.computeIfAbsent(pairId, key -> new PairDeliveries());
    }

    private <T> CompletableFuture<T> startTask(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, executor);
    }
}
