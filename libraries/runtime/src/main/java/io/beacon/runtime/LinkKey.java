package io.beacon.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.SecureRandom;
import javax.crypto.Mac;

/** The key with which nodes prove to each other that they have the cluster secret. Thread safe. */
public final class LinkKey {
    private final SecureRandom random = new SecureRandom();
    private final Mac mac;

    public LinkKey(byte[] clusterSecret) {
        mac = Hmac.createMac(Hmac.deriveKey(clusterSecret, "beacon-link-1"));
    }

    byte[] createNonce(int length) {
        byte[] nonce = new byte[length];
        random.nextBytes(nonce);
        return nonce;
    }

    /**
     * The nonces prevent a replay, byConnector a reflection, and listenAddress a relay by a process that took the port
     * of a stopped node.
     */
    synchronized byte[] createProof(
            boolean byConnector, byte[] connectorNonce, byte[] listenerNonce, Address listenAddress) {
        mac.update((byte) (byConnector ? 'C' : 'L'));
        mac.update(connectorNonce);
        mac.update(listenerNonce);
        return mac.doFinal(listenAddress.toString().getBytes(UTF_8));
    }
}
