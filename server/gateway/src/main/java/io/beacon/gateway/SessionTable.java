package io.beacon.gateway;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The open connections of a shard, and among them the newest login of each sessionId. */
final class SessionTable {
    private final LinkedHashSet<Session> openSessions = new LinkedHashSet<>();
    private final Int2ObjectHashMap<Session> sessionsById = new Int2ObjectHashMap<>();

    void addSession(Session session) {
        openSessions.add(session);
    }

    /** Makes a session that has obtained its generation the recipient of its sessionId's reports. */
    void registerLogin(Session session) {
        Session previous = sessionsById.put(session.getSessionId(), session);
        if (previous != null) {
            previous.supersede(session.getGeneration());
        }
    }

    void removeSession(Session session) {
        openSessions.remove(session);
        if (sessionsById.get(session.getSessionId()) == session) {
            sessionsById.remove(session.getSessionId());
        }
    }

    @Nullable
    Session findSession(int sessionId) {
        return sessionsById.get(sessionId);
    }

    int getSessionCount() {
        return openSessions.size();
    }

    /** Returns a copy in connection order, so the caller may close sessions. */
    List<Session> copySessions() {
        return new ArrayList<>(openSessions);
    }
}
