package io.beacon.runtime.security;

import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** The cluster that a process belongs to. It is fixed before the first link, and only a peer of the same cluster is admitted. Thread safe. */
public final class ClusterIdentity {
    /** The clusterId of data that names no cluster. No member runs with it. */
    public static final String NONE = "";

    /** Any other clusterId has this many hexadecimal digits. */
    public static final int ID_LENGTH = 16;

    /** A refused member connects again several times in this period, for as long as it runs. */
    private static final long REFUSAL_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final String TOOL_NAME = "command";

    private final String memberName;
    private final ProtocolVersions protocolVersions = new ProtocolVersions();

    private final String clusterId;
    private final Map<String, Long> refusalNanosByMessage = new TreeMap<>();
    private volatile long creationMillis;

    /** memberName identifies this process in the messages of its peers. */
    public ClusterIdentity(String memberName, String clusterId) {
        this.memberName = memberName;
        this.clusterId = clusterId;
    }

    /** Returns the identity of a process that is not a member. */
    public static ClusterIdentity createForTool(String clusterId) {
        return new ClusterIdentity(TOOL_NAME, clusterId);
    }

    public ProtocolVersions getProtocolVersions() {
        return protocolVersions;
    }

    /** Describes each peer that was refused recently. */
    public synchronized List<String> listRefusals() {
        removeExpiredRefusals();
        return List.copyOf(refusalNanosByMessage.keySet());
    }

    String getClusterId() {
        return clusterId;
    }

    String getMemberName() {
        return memberName;
    }

    /** Sets the creation time in this process's catalog. It only excludes a cluster that was created again with the same clusterId. */
    public void setCreationMillis(long epochMillis) {
        creationMillis = epochMillis;
    }

    long getCreationMillis() {
        return creationMillis;
    }

    synchronized void admitPeer(String peerName, String peerClusterId, long peerCreationMillis)
            throws GeneralSecurityException {
        String difference;
        if (!peerClusterId.equals(clusterId)) {
            difference = "clusterId=" + peerClusterId + ", expectedClusterId=" + clusterId;
        } else if (peerCreationMillis != creationMillis && peerCreationMillis != 0 && creationMillis != 0) {
            difference = "creationTime=" + Instant.ofEpochMilli(peerCreationMillis) + ", expectedCreationTime="
                    + Instant.ofEpochMilli(creationMillis);
        } else {
            return;
        }
        String message = peerName + ": its data belongs to another cluster than that of " + memberName + ": "
                + difference + "; see docs/cluster-identity.md";
        removeExpiredRefusals();
        if (!peerName.equals(TOOL_NAME)) {
            refusalNanosByMessage.put(message, System.nanoTime());
        }
        throw new GeneralSecurityException(message);
    }

    private void removeExpiredRefusals() {
        refusalNanosByMessage.values().removeIf(nanos -> System.nanoTime() - nanos > REFUSAL_RETENTION_NANOS);
    }
}
