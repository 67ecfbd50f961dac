package io.beacon.runtime.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** The secrets that a process accepts: one, or two during a rotation (docs/security.md). Thread safe. */
public final class ClusterSecrets {
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile List<byte[]> secrets;

    public ClusterSecrets(byte[] secret) {
        this(List.of(secret));
    }

    /** The newest secret is first. */
    public ClusterSecrets(List<byte[]> secrets) {
        this.secrets = secrets;
    }

    /** Returns the same instance until the secrets are replaced. The newest secret is first. */
    public List<byte[]> listAccepted() {
        return secrets;
    }

    public byte[] getNewest() {
        return secrets.get(0);
    }

    /**
     * Returns the bearer token for label, which does not reveal secret. Only the cluster with clusterId accepts it. With
     * {@link ClusterIdentity#NONE} every cluster that has the secret does, which suits only a tool that holds the secret.
     */
    public static String createBearerToken(byte[] secret, String label, String clusterId) {
        return HexFormat.of()
                .formatHex(Hmac.deriveKey(
                        secret, clusterId.equals(ClusterIdentity.NONE) ? label : label + ":" + clusterId));
    }

    /** Returns whether authorization is the HTTP header with a token for label that clusterId accepts. */
    public boolean acceptsBearerToken(String authorization, String label, String clusterId) {
        return secrets.stream()
                .flatMap(secret ->
                        Stream.of(clusterId, ClusterIdentity.NONE).map(id -> createBearerToken(secret, label, id)))
                .anyMatch(token ->
                        MessageDigest.isEqual(authorization.getBytes(UTF_8), ("Bearer " + token).getBytes(UTF_8)));
    }

    /** The listener runs in {@link #replaceSecrets}, if the newest secret has changed. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    public void replaceSecrets(List<byte[]> newSecrets) {
        byte[] previous = getNewest();
        secrets = newSecrets;
        if (!Arrays.equals(previous, getNewest())) {
            listeners.forEach(Runnable::run);
        }
    }
}
