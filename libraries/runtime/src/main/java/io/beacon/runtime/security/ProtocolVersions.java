package io.beacon.runtime.security;

import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.Map;

/**
 * The range of link protocol versions that a process offers. A link opens only if the ranges of its two ends overlap. The
 * minimum follows the committed feature level, so a build that cannot read that level's messages has no link. Thread safe.
 */
public final class ProtocolVersions {
    /** An earlier version has no range in its handshake. */
    static final int FIRST_VERSION_WITH_RANGE = 6;

    /** That of the previous release, the only one that may run beside this one. */
    private static final int OLDEST_VERSION = 7;

    /**
     * Increment it with the first change of the messages between nodes that the previous release would misread, and send
     * those messages only at a feature level that requires the new version.
     */
    public static final int NEWEST_VERSION = 8;

    private final int maxVersion;

    /** The open links whose peer has a lower maximum than this process. */
    private final Map<Runnable, Integer> peerMaxVersionsByCloseAction = new HashMap<>();

    private int minVersion;

    public ProtocolVersions() {
        this(OLDEST_VERSION, NEWEST_VERSION);
    }

    ProtocolVersions(int minVersion, int maxVersion) {
        this.minVersion = minVersion;
        this.maxVersion = maxVersion;
    }

    /** Closes the links of the peers that lack requiredVersion, and refuses such peers from now on. */
    public synchronized void raiseMinVersion(int requiredVersion) {
        minVersion = Math.max(minVersion, requiredVersion);
        Map.copyOf(peerMaxVersionsByCloseAction).forEach((closeAction, peerMaxVersion) -> {
            if (peerMaxVersion < minVersion) {
                removePeer(closeAction);
                closeAction.run();
            }
        });
    }

    synchronized int getMinVersion() {
        return minVersion;
    }

    int getMaxVersion() {
        return maxVersion;
    }

    synchronized void verifyOverlap(int peerMinVersion, int peerMaxVersion) throws GeneralSecurityException {
        if (Math.max(minVersion, peerMinVersion) > Math.min(maxVersion, peerMaxVersion)) {
            throw new GeneralSecurityException("the peer runs an incompatible release: protocolVersion="
                    + formatRange(minVersion, maxVersion) + ", peerProtocolVersion="
                    + formatRange(peerMinVersion, peerMaxVersion)
                    + (peerMaxVersion < OLDEST_VERSION
                            ? "; stop all nodes and start them from one release"
                            : "; install the newer release on both"));
        }
    }

    /** closeAction runs, on any thread, if the minimum later exceeds peerMaxVersion. */
    synchronized void admitPeer(int peerMinVersion, int peerMaxVersion, Runnable closeAction)
            throws GeneralSecurityException {
        verifyOverlap(peerMinVersion, peerMaxVersion);
        if (peerMaxVersion < maxVersion) {
            peerMaxVersionsByCloseAction.put(closeAction, peerMaxVersion);
        }
    }

    synchronized void removePeer(Runnable closeAction) {
        peerMaxVersionsByCloseAction.remove(closeAction);
    }

    private static String formatRange(int firstVersion, int lastVersion) {
        return firstVersion == lastVersion ? Integer.toString(firstVersion) : firstVersion + ".." + lastVersion;
    }
}
