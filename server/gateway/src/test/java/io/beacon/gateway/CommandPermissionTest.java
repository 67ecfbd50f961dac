package io.beacon.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.protocol.CommandType;
import io.beacon.protocol.codec.CancelAllAfterEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.FundsCommandEncoder;
import io.beacon.protocol.codec.MassCancelEncoder;
import io.beacon.protocol.codec.RefusedGrowth;
import io.beacon.protocol.codec.ReplaceOrderEncoder;
import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Sends every command type with every kind and state of key, and lists the types that reach the pair. */
class CommandPermissionTest {
    private static final int PAIR_ID = 1;
    private static final int ACCOUNT_ID = 1;

    private enum KeyKind {
        TRADING(new ApiKeys.Identity(1, ACCOUNT_ID, false)),
        PRIVILEGED(new ApiKeys.Identity(1, ACCOUNT_ID, true)),
        TRANSFER(ApiKeys.Identity.createIssuer(1, ACCOUNT_ID)),
        READ_ONLY(new ApiKeys.Identity(1, ACCOUNT_ID, false, true));

        @SuppressWarnings("ImmutableEnumChecker") // Identity is a record of primitives.
        final ApiKeys.Identity identity;

        KeyKind(ApiKeys.Identity identity) {
            this.identity = identity;
        }
    }

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final TestClient client = new TestClient(cluster, 1);
    private long transferNumber;

    @ParameterizedTest
    @CsvSource({
        "TRADING, false, NEW_ORDER CANCEL REPLACE MASS_CANCEL LIST_ORDERS CANCEL_ALL_AFTER QUERY_FUNDS",
        "PRIVILEGED, false, NEW_ORDER CANCEL REPLACE MASS_CANCEL LIST_ORDERS CANCEL_ALL_AFTER QUERY_FUNDS",
        "TRANSFER, false, GRANT_FUNDS RECALL_FUNDS QUERY_FUNDS RECONCILE_FUNDS",
        "TRADING, true, CANCEL MASS_CANCEL LIST_ORDERS CANCEL_ALL_AFTER QUERY_FUNDS",
        "PRIVILEGED, true, CANCEL MASS_CANCEL LIST_ORDERS CANCEL_ALL_AFTER QUERY_FUNDS",
        "TRANSFER, true, QUERY_FUNDS"
    })
    void shouldForwardOnlyThePermittedCommands(KeyKind kind, boolean disabled, String expectedTypes) {
        logIn(kind);
        if (disabled) {
            cluster.disabledAccountIds.add(ACCOUNT_ID);
            cluster.publishCatalog();
        }

        assertThat(String.join(" ", listForwardedTypes())).isEqualTo(expectedTypes);
    }

    @ParameterizedTest
    @EnumSource(names = {"TRADING", "PRIVILEGED", "TRANSFER"})
    void shouldForwardNoCommandOfARevokedKey(KeyKind kind) {
        logIn(kind);
        cluster.revokedSessionIds.add(kind.identity.sessionId());
        cluster.publishCatalog();

        assertThat(listForwardedTypes()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "TRADING, GRANTS, false, 0, NEW_ORDER CANCEL REPLACE MASS_CANCEL LIST_ORDERS CANCEL_ALL_AFTER QUERY_FUNDS",
        "TRADING, ALL, true, 0, NEW_ORDER CANCEL REPLACE MASS_CANCEL LIST_ORDERS CANCEL_ALL_AFTER QUERY_FUNDS",
        "TRADING, ALL, false, 0, ''",
        "TRADING, GRANTS_AND_SESSIONS, false, 0, ''",
        "TRANSFER, GRANTS_AND_SESSIONS, true, 4096, RECALL_FUNDS QUERY_FUNDS RECONCILE_FUNDS",
        "TRANSFER, GRANTS, false, 4096, RECALL_FUNDS QUERY_FUNDS RECONCILE_FUNDS",
        "TRANSFER, ALL, true, 4096, QUERY_FUNDS RECONCILE_FUNDS",
        "TRANSFER, ALL, true, 4097, RECALL_FUNDS QUERY_FUNDS RECONCILE_FUNDS"
    })
    void shouldForwardNoCommandForWhichTheOwnerLacksMemory(
            KeyKind kind, RefusedGrowth refused, boolean pairUsed, long number, String expectedTypes) {
        logIn(kind);
        if (pairUsed) {
            sendCommand(CommandType.QUERY_FUNDS);
            client.waitForResults();
        }
        cluster.getPair(PAIR_ID).refusedGrowth = refused;
        cluster.getPair(PAIR_ID).creditLimit--; // The owner sends a batch when the credits change.
        cluster.runForMillis(2);
        transferNumber = number;

        assertThat(String.join(" ", listForwardedTypes())).isEqualTo(expectedTypes);
    }

    @Test
    void shouldNotLogInAReadOnlyKey() {
        logIn(KeyKind.READ_ONLY);

        assertThat(client.takeEvents()).containsExactly("DISCONNECT AUTHENTICATION_FAILED");
    }

    private void logIn(KeyKind kind) {
        client.apiKey = cluster.apiKeys.createKey(kind.identity);
        client.logIn(0);
    }

    private List<String> listForwardedTypes() {
        List<String> forwardedTypes = new ArrayList<>();
        for (CommandType type : CommandType.values()) {
            sendCommand(type);
            client.waitForResults();
            if (cluster.getPair(PAIR_ID).countEntries(EntryType.valueOf(type.name())) > 0) {
                forwardedTypes.add(type.name());
            }
        }
        return forwardedTypes;
    }

    private void sendCommand(CommandType type) {
        switch (type) {
            case NEW_ORDER -> client.sendOrders(PAIR_ID, 1);
            case CANCEL -> client.sendCancel(PAIR_ID, 1);
            case LIST_ORDERS -> client.sendList(PAIR_ID);
            case REPLACE -> {
                client.message
                        .beginMessage(new ReplaceOrderEncoder())
                        .requestSequence(client.addCommand(PAIR_ID))
                        .pairId(PAIR_ID)
                        .clientOrderId(1)
                        .newClientOrderId(2)
                        .price(100)
                        .quantity(1);
                client.sendMessage();
            }
            case MASS_CANCEL -> {
                client.message
                        .beginMessage(new MassCancelEncoder())
                        .requestSequence(client.addCommand(PAIR_ID))
                        .pairId(PAIR_ID)
                        .side(Side.NONE);
                client.sendMessage();
            }
            case CANCEL_ALL_AFTER -> {
                client.message
                        .beginMessage(new CancelAllAfterEncoder())
                        .requestSequence(client.addCommand(PAIR_ID))
                        .pairId(PAIR_ID)
                        .timeoutMillis(0);
                client.sendMessage();
            }
            case GRANT_FUNDS, RECALL_FUNDS, QUERY_FUNDS, RECONCILE_FUNDS -> {
                client.message
                        .beginMessage(new FundsCommandEncoder())
                        .requestSequence(client.addCommand(PAIR_ID))
                        .pairId(PAIR_ID)
                        .entryType(EntryType.valueOf(type.name()))
                        .number(transferNumber)
                        .targetId(ACCOUNT_ID)
                        .baseAmount(0)
                        .quoteAmount(0);
                client.sendMessage();
            }
        }
    }
}
