package io.beacon.coordinator.catalog;

import static io.beacon.cluster.KeyDigests.DIGEST_LENGTH;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.KeyDigests;
import io.beacon.cluster.KeyState.SessionIdRange;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.Base64;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/** The identity, the creation time and the digest of each issued key, in the order of the session identifiers: 28 bytes per key. */
public final class KeyRegistry {
    /** Lower identifiers are for tools that derive their keys from the secret. */
    public static final int FIRST_SESSION_ID = 500_000_000;

    /** The highest identifier of a session or an account. */
    public static final int MAX_ID = 999_999_999;

    public static final int MAX_KEY_COUNT = 1_000_000;

    static final int ENCODED_KEY_LENGTH = 2 * Integer.BYTES + 3 + DIGEST_LENGTH + Long.BYTES;

    private static final long SESSION_ID_ORIGIN_SECONDS =
            Instant.parse("2026-01-01T00:00:00Z").getEpochSecond();
    private static final long SECONDS_PER_SESSION_ID = 2;

    /** What the log stores of a key. digest is in Base64. createdEpochMillis is 0 for a key of release 0.2.0. */
    public record IssuedKey(
            int sessionId,
            int accountId,
            boolean privileged,
            boolean readOnly,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean transfer,
            String digest,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long createdEpochMillis) {
        public static IssuedKey describeKey(ApiKeys.Identity identity, String key, long createdEpochMillis) {
            String digest = Base64.getEncoder().encodeToString(KeyDigests.computeDigest(key));
            return new IssuedKey(
                    identity.sessionId(),
                    identity.accountId(),
                    identity.privileged(),
                    identity.readOnly(),
                    identity.transfer(),
                    digest,
                    createdEpochMillis);
        }
    }

    private final IntArrayList sessionIds = new IntArrayList();
    private final IntArrayList accountIds = new IntArrayList();
    private final LongArrayList createdEpochMillis = new LongArrayList();
    private final BitSet privilegedIndexes = new BitSet();
    private final BitSet readOnlyIndexes = new BitSet();
    private final BitSet transferIndexes = new BitSet();
    private final ExpandableArrayBuffer digests = new ExpandableArrayBuffer();

    /**
     * Returns a lower bound of new session identifiers that follows the wall clock. It keeps them unique after every disk
     * was restored from an old copy, unless the identifiers had run ahead of it.
     */
    public static int computeClockSessionId(long epochNanos) {
        long sessionId =
                FIRST_SESSION_ID + (epochNanos / 1_000_000_000 - SESSION_ID_ORIGIN_SECONDS) / SECONDS_PER_SESSION_ID;
        return sessionId > MAX_ID ? FIRST_SESSION_ID : (int) sessionId;
    }

    public int getKeyCount() {
        return sessionIds.size();
    }

    /** Returns an identifier above that of every registered key. */
    public int getSessionIdLimit() {
        return sessionIds.isEmpty() ? FIRST_SESSION_ID : sessionIds.getInt(sessionIds.size() - 1) + 1;
    }

    /** Returns the range of the newest keys from minSessionId on that were all created after epochMillis. It may be empty. */
    SessionIdRange findRangeCreatedAfter(long epochMillis, int minSessionId) {
        int firstSessionId = getSessionIdLimit();
        for (int index = sessionIds.size() - 1;
                index >= 0 && createdEpochMillis.getLong(index) > epochMillis;
                index--) {
            firstSessionId = sessionIds.getInt(index);
        }
        return new SessionIdRange(Math.max(firstSessionId, minSessionId), getSessionIdLimit());
    }

    public boolean containsSession(int sessionId) {
        return Collections.binarySearch(sessionIds, sessionId) >= 0;
    }

    public List<Integer> listSessionsAfter(int sessionId) {
        return streamKeysAfter(sessionId)
                .map(ApiKeys.Identity::sessionId)
                .collect(Collectors.toCollection(IntArrayList::new));
    }

    public Stream<ApiKeys.Identity> streamKeysAfter(int sessionId) {
        int firstIndex = Math.abs(Collections.binarySearch(sessionIds, sessionId) + 1);
        return IntStream.range(firstIndex, sessionIds.size())
                .mapToObj(index -> new ApiKeys.Identity(
                        sessionIds.getInt(index),
                        accountIds.getInt(index),
                        privilegedIndexes.get(index),
                        readOnlyIndexes.get(index),
                        transferIndexes.get(index)));
    }

    public Stream<byte[]> streamDigests() {
        return IntStream.range(0, sessionIds.size()).mapToObj(index -> {
            byte[] digest = new byte[DIGEST_LENGTH];
            digests.getBytes(index * DIGEST_LENGTH, digest);
            return digest;
        });
    }

    /** Returns at most maxCount keys from firstIndex on, in the layout of a checkpoint (docs/formats/catalog.md). */
    byte[] encodeKeys(int firstIndex, int maxCount) {
        int count = Math.min(maxCount, getKeyCount() - firstIndex);
        ByteBuffer rows = ByteBuffer.allocate(count * ENCODED_KEY_LENGTH).order(ByteOrder.LITTLE_ENDIAN);
        for (int index = firstIndex; index < firstIndex + count; index++) {
            rows.putInt(sessionIds.getInt(index))
                    .putInt(accountIds.getInt(index))
                    .put((byte) (privilegedIndexes.get(index) ? 1 : 0))
                    .put((byte) (readOnlyIndexes.get(index) ? 1 : 0))
                    .put((byte) (transferIndexes.get(index) ? 1 : 0))
                    .put(digests.byteArray(), index * DIGEST_LENGTH, DIGEST_LENGTH)
                    .putLong(createdEpochMillis.getLong(index));
        }
        return rows.array();
    }

    void addEncodedKeys(byte[] encodedKeys) {
        ByteBuffer rows = ByteBuffer.wrap(encodedKeys).order(ByteOrder.LITTLE_ENDIAN);
        while (rows.hasRemaining()) {
            addKey(new IssuedKey(
                    rows.getInt(),
                    rows.getInt(),
                    rows.get() != 0,
                    rows.get() != 0,
                    rows.get() != 0,
                    readDigest(rows),
                    rows.getLong()));
        }
    }

    private static String readDigest(ByteBuffer rows) {
        byte[] digest = new byte[DIGEST_LENGTH];
        rows.get(digest);
        return Base64.getEncoder().encodeToString(digest);
    }

    void addKey(IssuedKey key) {
        if (key.sessionId() < getSessionIdLimit()) {
            throw new IllegalStateException("session identifiers must increase: sessionId=" + key.sessionId()
                    + ", minSessionId=" + getSessionIdLimit());
        }
        digests.putBytes(sessionIds.size() * DIGEST_LENGTH, Base64.getDecoder().decode(key.digest()));
        privilegedIndexes.set(sessionIds.size(), key.privileged());
        readOnlyIndexes.set(sessionIds.size(), key.readOnly());
        transferIndexes.set(sessionIds.size(), key.transfer());
        createdEpochMillis.addLong(key.createdEpochMillis());
        accountIds.addInt(key.accountId());
        sessionIds.addInt(key.sessionId());
    }
}
