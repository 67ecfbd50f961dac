package io.beacon.bench.load;

import io.beacon.bench.report.Sample;
import io.beacon.bench.scenario.LoadPlan;
import io.beacon.bench.websocket.JsonConnector;
import io.beacon.client.ClientContext;
import io.beacon.client.ClientSettings;
import io.beacon.cluster.Catalog;
import io.beacon.history.HistoryWriter;
import io.beacon.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the classes of one load thread share. */
final class ShardContext {
    final Environment environment;
    final ClientContext clientContext;
    final LoadPlan plan;
    final HistoryWriter history;
    final Consumer<Sample> sampleSink;
    final LoadCounters counters = new LoadCounters();
    final ReportRecorder reports;
    final List<LoadSession> sessions = new ArrayList<>();
    final List<Trader> traders = new ArrayList<>();

    /** Added to the monotonic clock, gives the wall clock without reading it, which would allocate. */
    final long epochOffsetNanos;

    /** The end of the warm-up on the monotonic clock; far in the future until the load starts. */
    long originNanos;

    private @Nullable ClientContext webSocketContext;

    ShardContext(Environment environment, LoadPlan plan, HistoryWriter history, Consumer<Sample> sampleSink) {
        this.environment = environment;
        this.clientContext = new ClientContext(environment, ClientSettings.createDefault());
        this.plan = plan;
        this.history = history;
        this.sampleSink = sampleSink;
        reports = new ReportRecorder(history, counters);
        epochOffsetNanos = environment.getEpochNanos() - environment.getMonotonicNanos();
        originNanos = environment.getMonotonicNanos() + Long.MAX_VALUE / 4;
    }

    /** Returns the context of the sessions whose frames are converted to and from WebSocket JSON. */
    ClientContext getWebSocketContext(Catalog catalog) {
        if (webSocketContext == null) {
            webSocketContext = new ClientContext(
                    environment, ClientSettings.createDefault(), new JsonConnector(environment, catalog));
        }
        return webSocketContext;
    }

    long getEpochNanos() {
        return environment.getMonotonicNanos() + epochOffsetNanos;
    }
}
