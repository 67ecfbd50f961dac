package io.beacon.cluster;

import java.util.Locale;

/** The job of a node process. */
public enum Role {
    ZOOKEEPER(0),
    COORDINATOR(1),
    JOURNAL(2),
    FEED(3),
    PARTITION(4),
    GATEWAY(5);

    private final short code;

    Role(int code) {
        this.code = (short) code;
    }

    /** Returns the number that identifies this role in messages. */
    public short getCode() {
        return code;
    }

    public boolean carriesOrders() {
        return this != ZOOKEEPER && this != COORDINATOR;
    }

    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns whether a member has work that it can hand over before a restart: pairs, sessions or the leadership. */
    public boolean isDrainable() {
        return this == PARTITION || this == GATEWAY || this == COORDINATOR;
    }
}
