package io.beacon.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.runtime.security.ClusterIdentity;
import io.beacon.runtime.security.Hmac;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Creates and validates cluster identifiers. See docs/cluster-identity.md. */
public final class ClusterIds {
    private static final Pattern ID = Pattern.compile("[0-9a-f]{" + ClusterIdentity.ID_LENGTH + "}");

    private static final String ORIGIN_SEPARATOR = ".origin-";
    private static final Pattern ROTATED_SECRET =
            Pattern.compile(".+" + Pattern.quote(ORIGIN_SEPARATOR) + "(" + ID + ")");

    private ClusterIds() {}

    public static boolean isValid(String clusterId) {
        return ID.matcher(clusterId).matches();
    }

    public static String createRandomId() {
        return HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    }

    /** Returns the same value on every machine with these coordinators, and with secret or a secret that was staged from it. */
    static String deriveId(byte[] secret, List<Member> coordinators) {
        String addresses = coordinators.stream()
                .map(member -> member.getInternalAddress().toString())
                .collect(Collectors.joining(","));
        byte[] hash = Hmac.deriveKey(getOriginFingerprint(secret).getBytes(UTF_8), "beacon-cluster-id-1 " + addresses);
        return HexFormat.of().formatHex(hash, 0, Long.BYTES);
    }

    /** Returns the text that the successor of secret must end with, so that a rotation does not change {@link #deriveId}. */
    static String formatSuccessorSuffix(byte[] secret) {
        return ORIGIN_SEPARATOR + getOriginFingerprint(secret);
    }

    private static String getOriginFingerprint(byte[] secret) {
        Matcher rotated = ROTATED_SECRET.matcher(new String(secret, UTF_8));
        return rotated.matches() ? rotated.group(1) : SecretRotation.computeFingerprint(secret);
    }
}
