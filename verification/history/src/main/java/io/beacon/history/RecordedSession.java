package io.beacon.history;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The recorded logins of one session, from all writers. */
final class RecordedSession {
    private final TreeMap<Integer, Login> loginsByGeneration = new TreeMap<>();
    private final List<Client> activeClients = new ArrayList<>(1);

    /** client must have at least one login. */
    void addClient(Client client, ViolationLog violations) {
        for (Login login : client.loginsByGeneration.values()) {
            Login otherLogin = loginsByGeneration.putIfAbsent(login.generation, login);
            if (otherLogin != null) {
                violations.addViolation(
                        ViolationKind.INVALID_LOGIN,
                        "two clients got the same generation: generation=%s; %s; %s",
                        login.generation,
                        otherLogin.client,
                        client);
            }
        }
        if (!client.hasEnded) {
            activeClients.add(client);
        }
    }

    @Nullable
    Login findLogin(int generation) {
        return loginsByGeneration.get(generation);
    }

    /** Returns the clients that had not ended when the recording did, and are therefore owed their whole chains. */
    List<Client> getActiveClients() {
        return activeClients;
    }

    /** Returns whether generation was before or after the period in which recorded clients used the session. */
    boolean isOutsideHistory(int generation) {
        return generation < loginsByGeneration.firstKey()
                || (generation > loginsByGeneration.lastKey() && activeClients.isEmpty());
    }
}
