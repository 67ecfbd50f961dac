package io.beacon.simulation;

import io.beacon.protocol.Continuations;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import java.util.HashMap;
import java.util.Map;

/** Reads one pair's outcomes in order, and checks that no command of a login takes effect after the login was lost. */
final class LostLoginCheck {
    private record Login(int generation, int gatewayId, boolean cancelOnDisconnect) {}

    private final Map<Integer, Login> loginsBySessionId = new HashMap<>();
    private final Map<Integer, Integer> lostGenerationsBySessionId = new HashMap<>();

    void checkOutcome(int pairId, OutcomeDecoder outcome) {
        if (outcome.outcomeType() == OutcomeType.CONTROL && outcome.entryType() == EntryType.GATEWAY_LOST) {
            loginsBySessionId.forEach((sessionId, login) -> {
                if (login.cancelOnDisconnect() && login.gatewayId() == outcome.gatewayId()) {
                    lostGenerationsBySessionId.put(sessionId, login.generation());
                }
            });
        } else if (outcome.outcomeType() == OutcomeType.ACCEPTED || outcome.outcomeType() == OutcomeType.REJECTED) {
            int generation = RequestSequences.getGeneration(outcome.requestSequence());
            if (generation <= lostGenerationsBySessionId.getOrDefault(outcome.sessionId(), 0)) {
                throw new Violation("a command of a lost login was applied: pairId=" + pairId + ", " + outcome);
            }
            loginsBySessionId.put(
                    outcome.sessionId(),
                    new Login(generation, outcome.gatewayId(), Continuations.hasCancelOnDisconnect(outcome)));
        }
    }
}
