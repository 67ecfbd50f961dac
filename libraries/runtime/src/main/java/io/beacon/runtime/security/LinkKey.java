package io.beacon.runtime.security;

import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;

/** The key with which nodes prove to each other that they have the cluster secret. Thread safe. */
public final class LinkKey {
    private static final int HALF_LENGTH = Hmac.LENGTH / 2;

    private final SecureRandom random = new SecureRandom();
    private final ClusterSecrets secrets;
    private final ClusterIdentity identity;

    public LinkKey(byte[] clusterSecret) {
        this(new ClusterSecrets(clusterSecret), ClusterIdentity.createForTool(ClusterIdentity.NONE));
    }

    public LinkKey(ClusterSecrets secrets, ClusterIdentity identity) {
        this.secrets = secrets;
        this.identity = identity;
    }

    ClusterIdentity getIdentity() {
        return identity;
    }

    List<byte[]> listSecrets() {
        return secrets.listAccepted();
    }

    byte[] createNonce(int length) {
        byte[] nonce = new byte[length];
        random.nextBytes(nonce);
        return nonce;
    }

    /** Returns the first half of the transcript's HMAC under the newest secret, and the second half under the oldest. */
    byte[] createProof(byte[] transcript) {
        List<byte[]> accepted = secrets.listAccepted();
        byte[] proof = computeHmac(accepted.get(accepted.size() - 1), transcript);
        System.arraycopy(computeHmac(accepted.get(0), transcript), 0, proof, 0, HALF_LENGTH);
        return proof;
    }

    /** Returns whether either half of proof is valid under an accepted secret. */
    boolean verifyProof(byte[] transcript, byte[] proof) {
        boolean valid = false;
        for (byte[] secret : secrets.listAccepted()) {
            byte[] expected = computeHmac(secret, transcript);
            for (int offset = 0; offset < Hmac.LENGTH; offset += HALF_LENGTH) {
                valid |= MessageDigest.isEqual(
                        Arrays.copyOfRange(expected, offset, offset + HALF_LENGTH),
                        Arrays.copyOfRange(proof, offset, offset + HALF_LENGTH));
            }
        }
        return valid;
    }

    private static byte[] computeHmac(byte[] secret, byte[] transcript) {
        return Hmac.createMac(Hmac.deriveKey(secret, "beacon-link-1")).doFinal(transcript);
    }
}
