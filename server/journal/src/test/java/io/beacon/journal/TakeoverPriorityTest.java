package io.beacon.journal;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.Epochs;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The session registry orders FIX logons by the terms of their writers. */
class TakeoverPriorityTest {
    private final SimulatedGroup group = new SimulatedGroup(1, JournalSettings.createSmall());

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6})
    void shouldStartOnlyOneWriterInATerm(int secondPriority) {
        SimulatedClient.Writer first = new SimulatedClient(group, 0).startTakeover(1, 5);
        group.waitUntil("the first takeover starts", () -> first.started);

        SimulatedClient.Writer second = new SimulatedClient(group, 1).startTakeover(1, secondPriority);
        group.waitUntil("the second takeover starts", () -> second.started);

        assertThat(first.log.getEpoch()).isEqualTo(Epochs.createEpoch(1, 5));
        assertThat(second.log.getEpoch()).isEqualTo(Epochs.createEpoch(2, secondPriority));
    }
}
