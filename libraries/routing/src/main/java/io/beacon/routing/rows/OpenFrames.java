package io.beacon.routing.rows;

import java.util.ArrayList;
import java.util.List;

/** The connections of one thread that have started a frame of rows in the current round. */
public final class OpenFrames {
    private final List<RowConnection> connections = new ArrayList<>();

    void addConnection(RowConnection connection) {
        connections.add(connection);
    }

    /** Call it at the end of each round. */
    public void sendFrames() {
        for (int index = 0; index < connections.size(); index++) {
            connections.get(index).sendOpenFrame();
        }
        connections.clear();
    }
}
