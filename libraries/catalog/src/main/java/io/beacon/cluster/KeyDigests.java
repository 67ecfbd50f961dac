package io.beacon.cluster;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.beacon.runtime.security.Hmac;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An immutable set of digests of API keys, sorted in one array. A digest does not reveal its key. */
public final class KeyDigests {
    public static final int DIGEST_LENGTH = 12;
    public static final KeyDigests EMPTY = new KeyDigests(new byte[0]);

    @JsonValue
    private final byte[] bytes;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    private KeyDigests(byte[] bytes) {
        this.bytes = bytes;
    }

    public static byte[] computeDigest(String key) {
        return Arrays.copyOf(
                Hmac.deriveKey(key.getBytes(StandardCharsets.UTF_8), "beacon-key-digest-1"), DIGEST_LENGTH);
    }

    /** Returns the union of this set and digests. */
    public KeyDigests addDigests(Stream<byte[]> digests) {
        byte[][] sorted = Stream.concat(streamDigests(), digests.filter(digest -> !containsDigest(digest)))
                .sorted(Arrays::compare)
                .toArray(byte[][]::new);
        ByteBuffer union = ByteBuffer.allocate(sorted.length * DIGEST_LENGTH);
        Arrays.stream(sorted).forEach(union::put);
        return new KeyDigests(union.array());
    }

    public Stream<byte[]> streamDigests() {
        return IntStream.range(0, bytes.length / DIGEST_LENGTH)
                .mapToObj(index -> Arrays.copyOfRange(bytes, index * DIGEST_LENGTH, (index + 1) * DIGEST_LENGTH));
    }

    boolean containsDigest(byte[] digest) {
        int low = 0;
        int high = bytes.length / DIGEST_LENGTH;
        while (low < high) {
            int middle = (low + high) >>> 1;
            int offset = middle * DIGEST_LENGTH;
            int order = Arrays.compare(bytes, offset, offset + DIGEST_LENGTH, digest, 0, DIGEST_LENGTH);
            if (order == 0) {
                return true;
            } else if (order < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return false;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof KeyDigests digests && Arrays.equals(bytes, digests.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }
}
