package io.beacon.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Looks for faults that no check covers, by changing a valid history at random. */
class RandomMutationTest {
    private final SplittableRandom random = new SplittableRandom(1);
    /** Without state losses, which legitimately leave some outcomes with only one delivery. */
    private final List<HistoryEvent> events = generateHistoryWithoutStateLoss();

    @Test
    void shouldDetectAnyChangedBitInDeliveryOfChainOutcome() {
        List<HistoryEvent> deliveries = events.stream()
                .filter(event ->
                        event.bytes.length == Records.OUTCOME_LENGTH && OutcomeTraits.isInChain(event.getOutcome()))
                .toList();
        for (int bitIndex = 0; bitIndex < Records.OUTCOME_LENGTH * Byte.SIZE; bitIndex++) {
            HistoryEvent event = deliveries.get(random.nextInt(deliveries.size()));
            flipBit(event, bitIndex);
            assertThat(RandomWorkload.verifyEvents(events).violationCount())
                    .as("bitIndex=%d, type=%s", bitIndex, event.type)
                    .isPositive();
            flipBit(event, bitIndex);
        }
    }

    @Test
    void shouldDetectAnyRemovedCommandResultOrOutcome() {
        for (int index = 0; index < events.size(); index++) {
            RecordType type = events.get(index).type;
            if (type != RecordType.LOGIN && type != RecordType.DISCONNECT && type != RecordType.LOGIN_ACCEPTED) {
                List<HistoryEvent> mutatedEvents = new ArrayList<>(events);
                mutatedEvents.remove(index);
                assertThat(RandomWorkload.verifyEvents(mutatedEvents).isPassed())
                        .as("index=%d, type=%s", index, type)
                        .isFalse();
            }
        }
    }

    @Test
    void shouldDetectAnyRepeatedCommandOrResult() {
        for (int index = 0; index < events.size(); index++) {
            RecordType type = events.get(index).type;
            if (type == RecordType.COMMAND || type == RecordType.REPORT || type == RecordType.REFUSAL) {
                List<HistoryEvent> mutatedEvents = new ArrayList<>(events);
                mutatedEvents.add(random.nextInt(index, events.size()), events.get(index));
                assertThat(RandomWorkload.verifyEvents(mutatedEvents).violationCount())
                        .as("index=%d, type=%s", index, type)
                        .isPositive();
            }
        }
    }

    @Test
    void shouldCountAllViolationsAndKeepFewMessages() {
        List<HistoryEvent> longHistory = RandomWorkload.generateEvents(2, 40, 3_000);
        longHistory.stream().filter(event -> event.type == RecordType.REPORT).forEach(event -> event.editOutcome()
                .timestampNanos(1));

        VerificationResult result = RandomWorkload.verifyEvents(longHistory);

        assertThat(result.violationCount()).isGreaterThan(100);
        assertThat(result.promises())
                .flatMap(VerificationResult.PromiseResult::violations)
                .hasSize(ViolationLog.MAX_MESSAGES_PER_KIND)
                .allMatch(violation -> violation.message().contains("timestampNanos"));
        assertThat(result.formatText()).contains("more", "FAILED");
    }

    private static void flipBit(HistoryEvent event, int bitIndex) {
        event.bytes[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
    }

    private static List<HistoryEvent> generateHistoryWithoutStateLoss() {
        for (long seed = 0; ; seed++) {
            List<HistoryEvent> history = RandomWorkload.generateEvents(seed, 5, 400);
            if (history.stream().noneMatch(event -> event.type == RecordType.STATE_LOSS)) {
                assertThat(RandomWorkload.verifyEvents(history).isPassed()).isTrue();
                return history;
            }
        }
    }
}
