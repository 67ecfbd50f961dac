package io.beacon.runtime.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;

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

    /** Returns whether authorization is the HTTP header with the token that createToken derives from an accepted secret. */
    public boolean acceptsBearerToken(String authorization, Function<byte[], String> createToken) {
        return secrets.stream()
                .anyMatch(secret -> MessageDigest.isEqual(
                        authorization.getBytes(UTF_8), ("Bearer " + createToken.apply(secret)).getBytes(UTF_8)));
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
