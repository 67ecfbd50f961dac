package io.beacon.cluster;

import static io.beacon.cluster.KeyState.LostRange.NO_RESTORE_ID;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.runtime.security.ClusterIdentity;
import io.beacon.runtime.security.ClusterSecrets;
import io.beacon.runtime.security.Hmac;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.crypto.Mac;
import org.jspecify.annotations.Nullable;

/**
 * Creates and checks API keys. A key is its claims and a signature under the cluster secret, so a gateway checks it
 * without the coordinator. An issued key also has a random nonce, so no secret suffices to reproduce it, and the
 * catalog's digest keeps it valid after the secret has changed. Thread safe.
 */
public final class ApiKeys {
    /**
     * What a key proves. One key is one session. A privileged key may read the complete outcome stream. A read-only key may
     * read its account's drop copy, and nothing else. A transfer key may move and read every account's funds, and cannot trade.
     */
    public record Identity(int sessionId, int accountId, boolean privileged, boolean readOnly, boolean transfer) {
        public static Identity createIssuer(int sessionId, int accountId) {
            return new Identity(sessionId, accountId, false, false, true);
        }

        public Identity(int sessionId, int accountId, boolean privileged, boolean readOnly) {
            this(sessionId, accountId, privileged, readOnly, false);
        }

        public Identity(int sessionId, int accountId, boolean privileged) {
            this(sessionId, accountId, privileged, false);
        }
    }

    private static final Pattern KEY =
            Pattern.compile("bk1\\.([1-9]\\d{0,8})\\.([1-9]\\d{0,8})\\.([tprf])\\.([\\w-]{43})");
    private static final int NONCE_LENGTH = 16;

    /** During a rotation, the nonce ends with this many bytes of a signature under the outgoing secret. It grants no access. */
    private static final int ROTATION_TAG_LENGTH = 2;

    /** The last bytes of an issued key, which also sign the restoreId of its generation if that has one. */
    private static final int RESTORE_TAG_LENGTH = 8;

    /** The Base64 characters that encode those bytes. */
    private static final int RESTORE_TAG_CHARACTER_COUNT = 11;

    /** Precedes the signed claims of an issued key. Release 0.2.0 signed them without a prefix. */
    private static final String SIGNATURE_PREFIX = "2:";

    private static final String LEGACY_SIGNATURE_PREFIX = "";

    private final ClusterSecrets secrets;

    private final Supplier<KeyState> stateSource;
    private final String clusterId;

    // Derived from loadedSecrets, and from loadedState.
    private List<byte[]> loadedSecrets = List.of();
    private List<Mac> macs = List.of();
    private List<String> fingerprints = List.of();
    private KeyState loadedState = KeyState.EMPTY;
    private List<Mac> rangeMacs = List.of();

    /** Creates an instance that accepts only the keys of clusterSecret. */
    public ApiKeys(byte[] clusterSecret) {
        this(new ClusterSecrets(clusterSecret), () -> KeyState.EMPTY);
    }

    /** stateSource returns the state in the live catalog, on any thread. */
    public ApiKeys(ClusterSecrets secrets, Supplier<KeyState> stateSource) {
        this(secrets, stateSource, ClusterIdentity.NONE);
    }

    /** Derives keys that only the cluster with clusterId accepts. With NONE, every cluster that has the secret does. */
    public ApiKeys(ClusterSecrets secrets, Supplier<KeyState> stateSource, String clusterId) {
        this.clusterId = clusterId;
        this.stateSource = stateSource;

        this.secrets = secrets;
        loadSecrets();
    }

    /** Returns an instance for a command that works on the cluster of catalog, and not on a copy with the same secret. */
    public static ApiKeys createForTool(byte[] clusterSecret, Catalog catalog) {
        return new ApiKeys(new ClusterSecrets(clusterSecret), () -> KeyState.EMPTY, catalog.clusterId());
    }

    /** Returns whether key claims to be read-only. It does not check the signature. */
    public static boolean isReadOnly(String key) {
        Matcher matcher = KEY.matcher(key);
        return matcher.matches() && matcher.group(3).equals("r");
    }

    /** Returns 16 hexadecimal digits that identify the newest cluster secret without revealing it. */
    public synchronized String computeClusterFingerprint() {
        loadSecrets();
        return fingerprints.get(0);
    }

    /** Returns whether state names an accepted secret. That of release 0.1.0 names none, and matches any. */
    public synchronized boolean matchesSecret(KeyState state) {
        loadSecrets();
        return state.secretFingerprint().isEmpty() || fingerprints.contains(state.secretFingerprint());
    }

    /** Returns why this node gives no final answer for a key that {@link #authenticateKey} has refused, or null if it does. */
    public synchronized @Nullable String findRetryReason(String key) {
        if (lacksSigningSecret(key)) {
            return "this node lacks the staged secret";
        }
        return followsUnknownRestore(key)
                ? "the key was created after a restore that this node's catalog lacks, possibly in a separate copy of the cluster"
                : null;
    }

    /** Returns whether key is correctly signed, and names a later restore than the catalog, which may be outdated. */
    public synchronized boolean followsUnknownRestore(String key) {
        Matcher matcher = KEY.matcher(key);
        if (!matcher.matches()) {
            return false;
        }
        byte[] nonce = decodeNonce(matcher);
        loadSecrets();
        return getGeneration(nonce) > stateSource.get().getKeyGeneration(Integer.MAX_VALUE)
                && macs.stream()
                        .map(mac -> signKey(mac, SIGNATURE_PREFIX, decodeIdentity(matcher), nonce, NO_RESTORE_ID))
                        .anyMatch(expectedKey -> isEqualKey(removeRestoreTag(expectedKey), removeRestoreTag(key)));
    }

    private static String removeRestoreTag(String key) {
        return key.substring(0, key.length() - RESTORE_TAG_CHARACTER_COUNT);
    }

    /** Returns whether a refused key may be valid, because the catalog or the key shows a staged secret that this machine lacks. */
    private boolean lacksSigningSecret(String key) {
        if (!matchesSecret(stateSource.get())) {
            return true;
        }
        Matcher matcher = KEY.matcher(key);
        if (macs.size() > 1 || !matcher.matches()) {
            return false;
        }
        byte[] nonce = decodeNonce(matcher);
        return MessageDigest.isEqual(nonce, addRotationTag(macs.get(0), nonce));
    }

    /** Returns whether state results from {@link #applySecrets} with the secrets that are now accepted. */
    public synchronized boolean isStateCurrent(KeyState state) {
        return state.secretFingerprint().equals(computeClusterFingerprint())
                && (state.wrappedSecrets().isEmpty()
                        || state.wrappedSecrets().keySet().equals(new HashSet<>(fingerprints)));
    }

    /** Returns a state in which the existing keys stay valid once only the newest secret is accepted. */
    public KeyState applySecrets(KeyState state, Stream<byte[]> registeredDigests) {
        return SecretRotation.applySecrets(state, secrets.listAccepted(), registeredDigests);
    }

    /** Returns state with the earlier secrets that copy holds for its unregistered keys. state must be current. */
    public KeyState importRangeSecrets(KeyState state, KeyState copy) {
        return SecretRotation.importRangeSecrets(state, copy, secrets.listAccepted());
    }

    /** Derives a key from the secret alone, for a tool that holds it. Both identifiers range from 1 to 999,999,999. */
    public synchronized String createKey(Identity identity) {
        loadSecrets();
        return deriveKey(macs.get(0), identity, clusterId);
    }

    /**
     * Creates a key with a nonce, for the registry.
     *
     * @param keyGeneration from {@link KeyState#getKeyGeneration}; it is the nonce's first 4 bytes
     * @param restoreId from {@link KeyState#getRestoreId}
     */
    public synchronized String issueKey(
            Identity identity, long keyGeneration, long restoreId, RandomGenerator nonceSource) {
        byte[] nonce = new byte[NONCE_LENGTH];
        nonceSource.nextBytes(nonce);
        ByteBuffer.wrap(nonce).putInt((int) keyGeneration);
        loadSecrets();
        return signKey(
                macs.get(0),
                SIGNATURE_PREFIX,
                identity,
                macs.size() > 1 ? addRotationTag(macs.get(1), nonce) : nonce,
                restoreId);
    }

    /** Returns the key's identity, or null if this cluster did not create it. The caller checks revocation. */
    public synchronized @Nullable Identity authenticateKey(String key) {
        Matcher matcher = KEY.matcher(key);
        if (!matcher.matches()) {
            return null;
        }
        Identity identity = decodeIdentity(matcher);
        byte[] nonce = decodeNonce(matcher);
        KeyState state = stateSource.get();
        loadSecrets();
        boolean valid = macs.stream().anyMatch(mac -> isSignedBy(mac, state, identity, nonce, key))
                || state.earlierSecretDigests().containsDigest(KeyDigests.computeDigest(key))
                || isSignedByRangeSecret(state, identity, nonce, key);
        boolean denied =
                state.listDeniedRanges().stream().anyMatch(range -> range.containsSession(identity.sessionId()));
        return valid && !denied && !hasLostGeneration(state, identity, nonce, key) ? identity : null;
    }

    /** A derived key has no generation. */
    private boolean hasLostGeneration(KeyState state, Identity identity, byte[] nonce, String key) {
        long generation = getGeneration(nonce);
        boolean duplicate = state.duplicateRanges().stream()
                .anyMatch(range -> range.keyGeneration() == generation
                        && range.sessionIds().containsSession(identity.sessionId()));
        return (duplicate || generation < state.getKeyGeneration(identity.sessionId()))
                && macs.stream().noneMatch(mac -> isDerivedKey(mac, identity, key));
    }

    @SuppressWarnings("ReferenceEquality") // A state is immutable, and equals compares all its digests.
    private boolean isSignedByRangeSecret(KeyState state, Identity identity, byte[] nonce, String key) {
        if (state != loadedState) {
            loadedState = state;
            rangeMacs = SecretRotation.unwrapSecrets(state, loadedSecrets).stream()
                    .map(Hmac::createMac)
                    .toList();
        }
        return IntStream.range(0, rangeMacs.size())
                .filter(index -> state.unregisteredRanges().get(index).containsSession(identity.sessionId()))
                .anyMatch(index -> isSignedBy(rangeMacs.get(index), state, identity, nonce, key));
    }

    private void loadSecrets() {
        List<byte[]> accepted = secrets.listAccepted();
        if (!accepted.equals(loadedSecrets)) {
            loadedSecrets = accepted;
            macs = accepted.stream().map(Hmac::createMac).toList();
            fingerprints =
                    accepted.stream().map(SecretRotation::computeFingerprint).toList();
            loadedState = KeyState.EMPTY;
            rangeMacs = List.of();
        }
    }

    private boolean isSignedBy(Mac mac, KeyState state, Identity identity, byte[] nonce, String key) {
        boolean acceptsLegacySignature = !state.legacyKeysListed()
                || state.unregisteredRanges().stream().anyMatch(range -> range.containsSession(identity.sessionId()));
        long generation = getGeneration(nonce);
        // A restored copy has the same secret, and its keys name its own restore.
        return (isEqualKey(signKey(mac, SIGNATURE_PREFIX, identity, nonce, state.getRestoreId(generation)), key)
                        && state.includesKeyGeneration(generation))
                || isDerivedKey(mac, identity, key)
                || (acceptsLegacySignature
                        && isEqualKey(signKey(mac, LEGACY_SIGNATURE_PREFIX, identity, nonce, NO_RESTORE_ID), key));
    }

    private static Identity decodeIdentity(Matcher matcher) {
        return new Identity(
                Integer.parseInt(matcher.group(1)),
                Integer.parseInt(matcher.group(2)),
                matcher.group(3).equals("p"),
                matcher.group(3).equals("r"),
                matcher.group(3).equals("f"));
    }

    private static long getGeneration(byte[] nonce) {
        return Integer.toUnsignedLong(ByteBuffer.wrap(nonce).getInt());
    }

    private static byte[] decodeNonce(Matcher key) {
        return Arrays.copyOf(Base64.getUrlDecoder().decode(key.group(4)), NONCE_LENGTH);
    }

    private static byte[] addRotationTag(Mac outgoingMac, byte[] nonce) {
        int tagOffset = NONCE_LENGTH - ROTATION_TAG_LENGTH;
        outgoingMac.update("rotation:".getBytes(UTF_8));
        outgoingMac.update(nonce, 0, tagOffset);
        byte[] taggedNonce = nonce.clone();
        System.arraycopy(outgoingMac.doFinal(), 0, taggedNonce, tagOffset, ROTATION_TAG_LENGTH);
        return taggedNonce;
    }

    private static boolean isEqualKey(String expectedKey, String key) {
        return MessageDigest.isEqual(expectedKey.getBytes(UTF_8), key.getBytes(UTF_8));
    }

    private boolean isDerivedKey(Mac mac, Identity identity, String key) {
        return isEqualKey(deriveKey(mac, identity, ClusterIdentity.NONE), key)
                || isEqualKey(deriveKey(mac, identity, clusterId), key);
    }

    private static String deriveKey(Mac mac, Identity identity, String clusterId) {
        String claims = formatClaims(identity);
        return formatKey(
                claims,
                mac.doFinal((clusterId.equals(ClusterIdentity.NONE) ? claims : "cluster:" + clusterId + ":" + claims)
                        .getBytes(UTF_8)));
    }

    private static String signKey(Mac mac, String prefix, Identity identity, byte[] nonce, long restoreId) {
        String claims = formatClaims(identity);
        mac.update((prefix + claims).getBytes(UTF_8));
        byte[] signature = mac.doFinal(nonce);
        if (restoreId != NO_RESTORE_ID) {
            mac.update(("restore:" + restoreId + ":").getBytes(UTF_8));
            byte[] restoreTag = mac.doFinal(signature);
            System.arraycopy(restoreTag, 0, signature, signature.length - RESTORE_TAG_LENGTH, RESTORE_TAG_LENGTH);
        }
        System.arraycopy(nonce, 0, signature, 0, NONCE_LENGTH);
        return formatKey(claims, signature);
    }

    private static String formatClaims(Identity identity) {
        return "bk1." + identity.sessionId() + "." + identity.accountId()
                + (identity.transfer() ? ".f." : identity.readOnly() ? ".r." : identity.privileged() ? ".p." : ".t.");
    }

    private static String formatKey(String claims, byte[] signature) {
        return claims + Base64.getUrlEncoder().withoutPadding().encodeToString(signature);
    }
}
