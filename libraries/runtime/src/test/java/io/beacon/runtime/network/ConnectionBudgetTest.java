package io.beacon.runtime.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionBudgetTest {
    private static final int MAX_CONNECTION_COUNT = 100;
    private static final long OUTPUT_BUDGET_BYTES = 64 << 20;

    private final ConnectionLimit limit = new ConnectionLimit(MAX_CONNECTION_COUNT);
    private final ConnectionBudget budget = new ConnectionBudget(limit);

    @Test
    void shouldCloseOldestAnonymousConnectionAtConnectionLimit() {
        Client admitted = createAdmittedClient();

        List<Client> clients =
                Stream.generate(() -> new Client(budget)).limit(1000).toList();

        assertThat(admitted.open).isTrue();
        assertThat(clients.stream().filter(Client::isOpen)).containsExactlyElementsOf(clients.subList(901, 1000));
        assertThat(new Client(new ConnectionBudget(limit)).account.tryAdmit(OUTPUT_BUDGET_BYTES))
                .isTrue();
    }

    @Test
    void shouldRefuseAdmissionUntilAdmittedConnectionCloses() {
        List<Client> clients = Stream.generate(this::createAdmittedClient)
                .limit(MAX_CONNECTION_COUNT)
                .toList();
        Client waiting = new Client(budget);

        assertThat(waiting.account.tryAdmit(OUTPUT_BUDGET_BYTES)).isFalse();
        clients.get(0).account.close();
        assertThat(waiting.account.tryAdmit(OUTPUT_BUDGET_BYTES)).isTrue();
    }

    @Test
    void shouldCloseLargestAnonymousConnectionBeforeLargerAdmittedOne() {
        Client admitted = createAdmittedClient();
        Client small = new Client(budget);
        Client large = new Client(budget);
        admitted.account.setInputBytes(20 << 20);
        small.account.setInputBytes(100);

        large.queueOutput(13 << 20);

        assertThat(List.of(admitted.open, small.open, large.open)).containsExactly(true, true, false);
        admitted.account.setInputBytes(ConnectionBudget.MAX_INPUT_BYTES + 1);
        budget.enforceByteLimits();
        assertThat(admitted.open).isFalse();
    }

    @Test
    void shouldBoundOutputWithoutClosingConnectionThatHasDrained() {
        Client drained = createAdmittedClient();
        drained.queueOutput(OUTPUT_BUDGET_BYTES);
        drained.queuedBytes = 0;
        List<Client> clients =
                Stream.generate(this::createAdmittedClient).limit(80).toList();

        clients.forEach(client -> client.queueOutput(OUTPUT_BUDGET_BYTES / 8));

        assertThat(drained.open).isTrue();
        assertThat(clients.stream().filter(Client::isOpen)).hasSizeBetween(7, 8);
    }

    private Client createAdmittedClient() {
        Client client = new Client(budget);
        assertThat(client.account.tryAdmit(OUTPUT_BUDGET_BYTES)).isTrue();
        return client;
    }

    private static final class Client {
        final ConnectionBudget budget;
        final ConnectionBudget.Account account;
        long queuedBytes;
        boolean open = true;

        Client(ConnectionBudget budget) {
            this.budget = budget;
            account = budget.openAccount(() -> queuedBytes, () -> open = false);
        }

        void queueOutput(long bytes) {
            queuedBytes += bytes;
            account.addOutputBytes(bytes);
            budget.enforceByteLimits();
        }

        boolean isOpen() {
            return open;
        }
    }
}
