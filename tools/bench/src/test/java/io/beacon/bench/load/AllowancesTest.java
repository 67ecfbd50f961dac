package io.beacon.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.bench.scenario.LoadPlan;
import io.beacon.bench.scenario.Scenario;
import io.beacon.client.CommandRefusedException;
import io.beacon.client.Transfer;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.YamlFiles;
import io.beacon.protocol.codec.RefusalReason;
import java.lang.reflect.Constructor;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AllowancesTest {
    private final Allowances allowances;

    AllowancesTest(@TempDir Path directory) {
        ClusterFile file = ClusterFile.createTemporary("pairs: [{count: 2, funds_check: true}]", directory);
        Scenario scenario = Scenario.parseTree(
                YamlFiles.parseTree("{allowance_lots: 5, sessions: [{count: 3, pairs_per_session: 2}]}", "test"),
                "test");
        allowances = new Allowances(new LoadPlan(scenario, file.getCatalog().getTradingPairs(), 7));
    }

    @Test
    void shouldResendAGrantAfterARetryableRefusalAndBeforeThePairsNextGrant() throws ReflectiveOperationException {
        CommandRefusedException refusal = createRefusal(true);
        Set<String> refusedSymbols = new HashSet<>();
        List<Transfer> appliedGrants = new ArrayList<>();

        allowances.sendGrants(100, (symbol, grant) -> {
            if (grant.number() == 2 && refusedSymbols.add(symbol)) {
                return CompletableFuture.failedFuture(refusal);
            }
            appliedGrants.add(grant);
            return CompletableFuture.completedFuture(true);
        });

        assertThat(appliedGrants).hasSize(allowances.getGrantCount());
        assertThat(appliedGrants.stream().distinct())
                .containsExactly(new Transfer(1, 100, 5, 0), new Transfer(2, 101, 5, 0), new Transfer(3, 102, 5, 0));
    }

    @Test
    void shouldFailAfterAPermanentRefusal() throws ReflectiveOperationException {
        CommandRefusedException refusal = createRefusal(false);

        assertThatThrownBy(() -> allowances.sendGrants(100, (symbol, grant) -> CompletableFuture.failedFuture(refusal)))
                .hasCause(refusal);
    }

    private static CommandRefusedException createRefusal(boolean retryable) throws ReflectiveOperationException {
        Constructor<CommandRefusedException> constructor =
                CommandRefusedException.class.getDeclaredConstructor(RefusalReason.class, boolean.class, String.class);
        constructor.setAccessible(true);
        return constructor.newInstance(RefusalReason.OVERLOADED, retryable, "test");
    }
}
