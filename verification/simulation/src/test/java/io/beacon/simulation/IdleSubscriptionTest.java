package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Role;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.OutcomeBatchDecoder;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What an owner sends to two gateways, of which at most one has commands on the pair. */
class IdleSubscriptionTest {
    private final ScriptedRun run = new ScriptedRun(1);
    private final Map<String, Integer> emptyBatchCountsByHost = new HashMap<>();
    private final Map<String, Long> cursorsByHost = new HashMap<>();

    @BeforeEach
    void observeBatches() {
        run.world.runFor(500 * MILLISECOND);
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            String host = receiver.getHost().getName();
            if (Messages.getTemplateId(buffer, offset) == OutcomeBatchDecoder.TEMPLATE_ID
                    && host.startsWith(Role.GATEWAY.getLabel())) {
                cursorsByHost.put(
                        host,
                        Messages.wrapMessage(new OutcomeBatchDecoder(), buffer, offset)
                                .cursor());
                if (Messages.getPayloadOffset(buffer, offset) == offset + length) {
                    emptyBatchCountsByHost.merge(host, 1, Integer::sum);
                }
            }
        });
    }

    @Test
    void shouldSendGatewaysNothingForAnIdlePair() {
        run.world.runFor(3000 * MILLISECOND);
        assertThat(cursorsByHost).isEmpty();
    }

    @Test
    void shouldSendEmptyBatchesOnlyToKeepACursorWithin100Millis() {
        for (int period = 0; period < 10; period++) {
            long newestSequence = cursorsByHost.values().stream().reduce(0L, Math::max);
            for (int count = 0; count < 10; count++) {
                run.sendOrders(1);
                run.world.runFor(11 * MILLISECOND);
            }
            assertThat(cursorsByHost.values()).hasSize(2).allMatch(cursor -> cursor >= newestSequence);
        }
        assertThat(emptyBatchCountsByHost.values()).singleElement().satisfies(count -> assertThat(count)
                .isBetween(10, 15));
    }
}
