package io.beacon.gateway;

import java.util.ArrayList;
import java.util.List;

/** The sessions that use one pair on a shard, so that the pair's faults visit no others. */
final class PairSessions {
    private final List<SessionPair> sessionPairs = new ArrayList<>();

    void addSession(SessionPair sessionPair) {
        sessionPair.channelIndex = sessionPairs.size();
        sessionPairs.add(sessionPair);
    }

    void removeSession(SessionPair sessionPair) {
        SessionPair last = sessionPairs.remove(sessionPairs.size() - 1);
        if (last != sessionPair) {
            last.channelIndex = sessionPair.channelIndex;
            sessionPairs.set(last.channelIndex, last);
        }
    }

    boolean isEmpty() {
        return sessionPairs.isEmpty();
    }

    /** Returns a copy, so the caller may close sessions. */
    List<Session> copySessions() {
        return sessionPairs.stream().map(sessionPair -> sessionPair.session).toList();
    }
}
