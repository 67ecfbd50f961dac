package io.beacon.client;

import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.LoginAcceptedDecoder;
import io.beacon.protocol.codec.PairListDecoder;
import io.beacon.protocol.codec.RefusalDecoder;
import io.beacon.runtime.Address;
import io.beacon.runtime.NettyEnvironment;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The part of a {@link BeaconClient} that runs on its I/O thread: it feeds the session and completes the futures. */
final class SessionDriver implements SessionListener {
    private static final Logger LOG = LoggerFactory.getLogger(SessionDriver.class);
    private static final int MAX_COMMANDS_PER_POLL = 1024;
    private static final long EXPIRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    /** The time from a PairList to the next ListPairs. A gateway permits 100 per second. */
    private static final long PAIR_LIST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final NettyEnvironment environment;
    private final ClientContext context;
    private final CommandQueue queue;
    private final Consumer<Report> listener;
    private final ClientSession session;
    /** Results arrive in the order in which the commands were sent. */
    private final ArrayDeque<CommandQueue.Command> sentCommands = new ArrayDeque<>();

    private final ArrayDeque<CompletableFuture<List<Pair>>> pairRequests = new ArrayDeque<>();
    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private @Nullable String failure;

    /** The first pairRequests, which the outstanding ListPairs answers. Its list may be too old for later ones. */
    private int sentPairRequestCount;

    private boolean pairListIntervalRunning;

    SessionDriver(
            NettyEnvironment environment,
            List<Address> gateways,
            String apiKey,
            ClientOptions options,
            CommandQueue queue,
            Consumer<Report> listener) {
        this.environment = environment;
        this.queue = queue;
        this.listener = listener;
        context = new ClientContext(environment, options.settings());
        session = new ClientSession(
                context,
                gateways,
                apiKey,
                options.cancelOnDisconnect(),
                (int) options.cancelGracePeriod().toMillis(),
                this);
    }

    /** Returns a suffix for an error message, which is empty unless a TLS handshake failed. Callable from any thread. */
    String describeHandshakeFailure() {
        String failure = context.lastHandshakeFailure;
        return failure == null ? "" : ", lastHandshakeFailure=" + failure;
    }

    void start(long replaySinceNanos) {
        session.setReplaySinceNanos(replaySinceNanos);
        environment.addPoller(this::sendCommands);
        environment.scheduleRepeating(EXPIRY_INTERVAL_NANOS, queue::refuseExpiredCommands);
        session.start();
    }

    CompletableFuture<Void> getTermination() {
        return termination;
    }

    void requestPairs(CompletableFuture<List<Pair>> result) {
        pairRequests.add(result);
        sendPairRequests();
    }

    /** Runs once, after the I/O thread's last callback. */
    void failRemainingCommands(@Nullable Throwable threadFailure) {
        if (threadFailure != null) {
            failure = "the client's I/O thread failed: " + threadFailure;
        }
        String cause = failure == null ? "the client is closed" : failure;
        for (CommandQueue.Command command : sentCommands) {
            command.result().completeExceptionally(new ClientException("the command's status is unknown: " + cause));
        }
        queue.close(cause);
        pairRequests.forEach(request -> request.completeExceptionally(new ClientException(cause)));
        if (failure == null) {
            termination.complete(null);
        } else {
            termination.completeExceptionally(new ClientException(failure));
        }
    }

    @Override
    public void onLogin(LoginAcceptedDecoder login) {
        sentPairRequestCount = 0;
        sendPairRequests();
    }

    @Override
    public void onAck(long tag, ExecutionReportDecoder report) {
        Report ack = Report.copyMessage(report);
        try {
            deliverReport(ack);
        } finally {
            sentCommands.removeFirst().result().complete(ack);
        }
    }

    @Override
    public void onOrderReport(ExecutionReportDecoder report) {
        deliverReport(Report.copyMessage(report));
    }

    @Override
    public void onRefusal(long tag, RefusalDecoder refusal) {
        sentCommands
                .removeFirst()
                .refuse(refusal.reason(), refusal.retryable() == BooleanType.TRUE, "answer of the gateway");
    }

    @Override
    public void onPairList(PairListDecoder message) {
        List<Pair> pairs = Pair.decodePairs(message);
        pairListIntervalRunning = true;
        environment.schedule(PAIR_LIST_INTERVAL_NANOS, () -> {
            pairListIntervalRunning = false;
            sendPairRequests();
        });
        for (; sentPairRequestCount > 0; sentPairRequestCount--) {
            pairRequests.removeFirst().complete(pairs);
        }
    }

    @Override
    public void onConnectionLost(String cause) {
        LOG.info("resuming the session: unresolvedCount={}: {}", sentCommands.size(), cause);
    }

    @Override
    public void onProtocolViolation(String description) {
        LOG.error("the gateway violated the protocol: {}", description);
    }

    @Override
    public void onTerminated(DisconnectReason reason, String text) {
        failure = "the gateway ended the session: reason=" + reason + ": " + text;
        environment.close();
    }

    private boolean sendCommands() {
        queue.refuseExpiredCommands();
        for (int i = 0; i < MAX_COMMANDS_PER_POLL; i++) {
            CommandQueue.Command command = session.canSend() ? queue.pollCommand() : null;
            if (command == null) {
                return false;
            }
            sentCommands.add(command);
            command.sender().accept(session);
        }
        return true;
    }

    private void sendPairRequests() {
        if (session.isLoggedIn() && sentPairRequestCount == 0 && !pairListIntervalRunning && !pairRequests.isEmpty()) {
            sentPairRequestCount = pairRequests.size();
            session.requestPairList();
        }
    }

    private void deliverReport(Report report) {
        try {
            listener.accept(report);
        } catch (Exception e) {
            LOG.error("the report listener failed: pairId={}, sequence={}", report.pairId(), report.sequence(), e);
        }
    }
}
