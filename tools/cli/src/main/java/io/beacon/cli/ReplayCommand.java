package io.beacon.cli;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.PairDefinition;
import io.beacon.feed.ReplayCheck;
import io.beacon.feed.ReplayResult;
import io.beacon.runtime.ClientTls;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.NetworkSecurity;
import io.beacon.runtime.security.ListenerOwners;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a {@link ReplayCheck} against a running cluster. */
@Command(
        name = "replay",
        description = "Rebuild a pair from the first entry of its journal, and compare every outcome with the"
                + " published one. Exits with 1 if one differs or is unavailable.")
final class ReplayCommand implements Callable<Integer> {
    /** The command signs its own privileged key with the cluster secret. */
    static final ApiKeys.Identity REPLAY_IDENTITY = new ApiKeys.Identity(999_999_999, 999_999_999, true);

    @Parameters(paramLabel = "PAIR", description = "The pair's symbol or identifier.")
    String pairName = "";

    @Mixin
    ClusterFileOption cluster = new ClusterFileOption();

    @Option(
            names = "--timeout-seconds",
            paramLabel = "N",
            description = "Fail after this long without progress. Default: ${DEFAULT-VALUE}.")
    int timeoutSeconds = 30;

    @Mixin
    JsonOption json = new JsonOption();

    @Override
    public Integer call() throws IOException {
        if (timeoutSeconds < 1) {
            throw new IllegalArgumentException(
                    "--timeout-seconds must be at least 1: timeoutSeconds=" + timeoutSeconds);
        }
        ClusterFile file = cluster.readFile();
        Catalog catalog = PairLookup.readCatalog(file, List.of(pairName), timeoutSeconds);
        PairDefinition pair = PairLookup.getPair(catalog, pairName);
        String apiKey = ApiKeys.createForTool(file.readSecret(), catalog).createKey(REPLAY_IDENTITY);
        ReplayResult result = runCheck(file, catalog, pair, apiKey);
        json.printResult(result, value -> formatResult(pair, value));
        return result.failure() == null ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private ReplayResult runCheck(ClusterFile file, Catalog catalog, PairDefinition pair, String apiKey) {
        CompletableFuture<ReplayResult> result = new CompletableFuture<>();
        try (NettyEnvironment environment = NettyEnvironment.start("replay")) {
            NetworkSecurity security = file.createClientSecurity(catalog);
            ListenerOwners owners = file.getPlaintextOwners();
            environment.setSecurity(
                    owners == null
                            ? security
                            : new NetworkSecurity(security.linkKey(), null, ClientTls.createDefault(owners), false));
            environment.execute(() ->
                    new ReplayCheck(environment, catalog, pair, apiKey, timeoutSeconds, result::complete).start());
            // The environment terminates first only with an exception, which join throws.
            CompletableFuture.anyOf(result, environment.getTermination()).join();
            return result.join();
        }
    }

    private static String formatResult(PairDefinition pair, ReplayResult result) {
        double seconds = result.elapsedNanos() / 1e9;
        return String.format(
                Locale.ROOT,
                """
                pair            %s (pairId %d)
                entries         %,d
                equal outcomes  %,d
                trades          %,d
                epochs          %,d
                resting orders  %,d
                state hash      %016x
                time            %.2f s, %,.0f entries/s
                %s""",
                pair.symbol(),
                pair.pairId(),
                result.entryCount(),
                result.outcomeCount(),
                result.tradeCount(),
                result.epochCount(),
                result.restingOrderCount(),
                result.stateHash(),
                seconds,
                result.entryCount() / seconds,
                result.failure() == null ? "PASSED: every outcome is identical" : "FAILED: " + result.failure());
    }
}
