package io.beacon.runtime.security;

import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The cluster that the data of a process belongs to, which decides whom the process links with. A process without a
 * clusterId, such as an emptied member, links only with the cluster of the first member that answers it and has one, so it
 * never combines the data of two clusters. Thread safe.
 */
public final class ClusterIdentity {
    /** The clusterId of an empty directory, and of the data of release 0.2.0 or earlier. */
    public static final String NONE = "";

    /** Any other clusterId has this many hexadecimal digits. */
    public static final int ID_LENGTH = 16;

    /** A refused member connects again several times in this period, for as long as it runs. */
    private static final long REFUSAL_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final String TOOL_NAME = "command";

    private final String memberName;
    private final ProtocolVersions protocolVersions = new ProtocolVersions();
    private final Map<Runnable, String> peerClusterIdsByCloseAction = new HashMap<>();
    private final Map<String, Long> refusalNanosByMessage = new TreeMap<>();
    private String clusterId = NONE;
    private String linkedClusterId = NONE;

    /** memberName identifies this process in the messages of its peers. */
    public ClusterIdentity(String memberName) {
        this.memberName = memberName;
    }

    /** Returns the identity of a process that is not a member. */
    public static ClusterIdentity createForTool(String clusterId) {
        ClusterIdentity identity = new ClusterIdentity(TOOL_NAME);
        identity.adoptClusterId(clusterId);
        return identity;
    }

    /** Ignores NONE. Throws IllegalStateException if this process has data of another cluster, or has linked with one. */
    public synchronized void adoptClusterId(String adoptedId) {
        if (isForeign(adoptedId)) {
            throw new IllegalStateException("the members have the data of two clusters: catalogClusterId=" + adoptedId
                    + ", linkedClusterId=" + linkedClusterId);
        }
        if (!adoptedId.equals(NONE)) {
            clusterId = adoptedId;
            restrictLinks(adoptedId);
        }
    }

    public ProtocolVersions getProtocolVersions() {
        return protocolVersions;
    }

    /** Describes each peer that was refused recently. */
    public synchronized List<String> listRefusals() {
        removeExpiredRefusals();
        return List.copyOf(refusalNanosByMessage.keySet());
    }

    synchronized String getClusterId() {
        return clusterId;
    }

    String getMemberName() {
        return memberName;
    }

    /** closeAction runs, on any thread, if the peer's cluster later turns out to be another one. */
    synchronized void admitPeer(String peerName, String peerClusterId, boolean outgoing, Runnable closeAction)
            throws GeneralSecurityException {
        if (isForeign(peerClusterId)) {
            String message = peerName + ": its data belongs to another cluster than that of " + memberName
                    + ": clusterId=" + peerClusterId + ", expectedClusterId=" + linkedClusterId;
            removeExpiredRefusals();
            if (!peerName.equals(TOOL_NAME)) {
                refusalNanosByMessage.put(message, System.nanoTime());
            }
            throw new GeneralSecurityException(message);
        }
        if (linkedClusterId.equals(NONE) && !peerClusterId.equals(NONE)) {
            if (outgoing) {
                restrictLinks(peerClusterId);
            } else {
                peerClusterIdsByCloseAction.put(closeAction, peerClusterId);
            }
        }
    }

    synchronized void removePeer(Runnable closeAction) {
        peerClusterIdsByCloseAction.remove(closeAction);
    }

    private boolean isForeign(String otherId) {
        return !otherId.equals(NONE) && !linkedClusterId.equals(NONE) && !otherId.equals(linkedClusterId);
    }

    private void restrictLinks(String allowedId) {
        linkedClusterId = allowedId;
        peerClusterIdsByCloseAction.forEach((closeAction, peerClusterId) -> {
            if (isForeign(peerClusterId)) {
                closeAction.run();
            }
        });
        peerClusterIdsByCloseAction.clear();
    }

    private void removeExpiredRefusals() {
        refusalNanosByMessage.values().removeIf(nanos -> System.nanoTime() - nanos > REFUSAL_RETENTION_NANOS);
    }
}
