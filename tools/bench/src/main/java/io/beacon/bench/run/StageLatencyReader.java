package io.beacon.bench.run;

import io.beacon.bench.report.Report;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.monitoring.LatencySummary;
import io.beacon.monitoring.ReadAccess;
import io.beacon.runtime.ClientTls;
import io.beacon.runtime.network.HttpUris;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Reads the nodes' /latencies once, after the load, so that no request disturbs the measurement. */
final class StageLatencyReader {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private record Key(int second, String role, String stage) {}

    private StageLatencyReader() {}

    /** Returns one row for each second, role and stage. A node that does not respond is left out. */
    static List<Report.StageLatency> readLatencies(ClusterFile file, long originEpochNanos, double durationSeconds) {
        HttpClient client = ClientTls.createHttpClient(file.getTls().createClientTls(), TIMEOUT);
        Map<Member, CompletableFuture<List<LatencySummary>>> responses = new LinkedHashMap<>();
        for (Member member : file.getCatalog().members()) {
            if (member.role().carriesOrders()) {
                responses.put(member, requestSummaries(client, file, member));
            }
        }
        Map<Key, Report.StageLatency> rows = new LinkedHashMap<>();
        responses.forEach((member, response) -> {
            for (LatencySummary summary : response.join()) {
                // The second that contains the middle of the node's interval.
                int second = (int) Math.floor((summary.epochMillis() - originEpochNanos / 1e6) / 1e3 - 0.5);
                if (second >= 0 && second < durationSeconds) {
                    Key key = new Key(second, member.role().getLabel(), summary.stage());
                    rows.merge(key, createRow(key, member, summary), Report.StageLatency::mergeThreads);
                }
            }
        });
        return rows.values().stream()
                .sorted(Comparator.comparingInt(Report.StageLatency::second))
                .toList();
    }

    private static CompletableFuture<List<LatencySummary>> requestSummaries(
            HttpClient client, ClusterFile file, Member member) {
        String origin = member.formatHttpOrigin(file.getTls().isUsedBy(member.role()));
        URI uri;
        try {
            uri = HttpUris.createUri(origin + "/latencies");
        } catch (IOException unresolved) {
            return CompletableFuture.completedFuture(List.of());
        }
        HttpRequest request = HttpRequest.newBuilder(uri)
                .header("Authorization", "Bearer " + ReadAccess.createToken(file.readSecret()))
                .build();
        return client.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .handle((response, failure) -> failure == null && response.statusCode() == 200
                        ? response.body()
                                .lines()
                                .skip(1)
                                .map(LatencySummary::parseRow)
                                .toList()
                        : List.of());
    }

    private static Report.StageLatency createRow(Key key, Member member, LatencySummary summary) {
        return new Report.StageLatency(
                key.second(),
                key.role(),
                key.stage(),
                summary.count(),
                summary.p50Micros() / 1e3,
                summary.p99Micros() / 1e3,
                summary.maxMicros() / 1e3,
                member.getName() + "/" + summary.threadName());
    }
}
