package io.beacon.cluster;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.AccessUpdateDecoder;
import io.beacon.protocol.codec.AccessUpdateEncoder;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.runtime.Connection;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The part of a catalog that denies access. Partitions pass it on, so that a gateway or feed that can serve a client
 * enforces it even if it reaches no coordinator.
 *
 * @param revision the catalog's {@link KeyState#accessRevision}
 */
public record AccessLists(
        long catalogVersion,
        long revision,
        List<Integer> revokedSessionIds,
        List<Integer> disabledAccountIds,
        List<KeyState.SessionIdRange> revokedRanges,
        boolean loginsSuspended) {
    /** The text of the retryable refusal of every login while loginsSuspended is true. */
    public static final String SUSPENSION_REASON =
            "logins are suspended until an operator confirms the keys after a restore";

    public AccessLists {
        revokedSessionIds = SortedIds.sortIds(revokedSessionIds);
        disabledAccountIds = SortedIds.sortIds(disabledAccountIds);
    }

    public static AccessLists copyFromCatalog(Catalog catalog) {
        return new AccessLists(
                catalog.version(),
                catalog.keys().accessRevision(),
                catalog.revokedSessionIds(),
                catalog.disabledAccountIds(),
                catalog.keys().listDeniedRanges(),
                catalog.keys().loginsSuspended());
    }

    public AccessLists withRevokedRanges(List<KeyState.SessionIdRange> ranges) {
        return new AccessLists(
                catalogVersion, revision, revokedSessionIds, disabledAccountIds, ranges, loginsSuspended);
    }

    public boolean hasSameContent(AccessLists other) {
        return revokedSessionIds.equals(other.revokedSessionIds)
                && disabledAccountIds.equals(other.disabledAccountIds)
                && revokedRanges.equals(other.revokedRanges)
                && loginsSuspended == other.loginsSuspended;
    }

    /** Allocates nothing, because it runs for each command. */
    public boolean isRevoked(int sessionId) {
        for (int index = 0; index < revokedRanges.size(); index++) {
            if (revokedRanges.get(index).containsSession(sessionId)) {
                return true;
            }
        }
        return ((SortedIds) revokedSessionIds).findIndex(sessionId) >= 0;
    }

    public boolean isDisabled(int accountId) {
        return ((SortedIds) disabledAccountIds).findIndex(accountId) >= 0;
    }

    public void sendUpdate(Connection connection, MessageBuffer message) {
        int valueCount = revokedSessionIds.size() + disabledAccountIds.size() + 2 * revokedRanges.size();
        ByteBuffer payload = ByteBuffer.allocate(valueCount * Integer.BYTES).order(LITTLE_ENDIAN);
        revokedSessionIds.forEach(payload::putInt);
        disabledAccountIds.forEach(payload::putInt);
        revokedRanges.forEach(range -> payload.putInt(range.first()).putInt(range.limit()));
        message.beginMessage(new AccessUpdateEncoder())
                .catalogVersion(catalogVersion)
                .accessRevision(revision)
                .loginsSuspended(loginsSuspended ? BooleanType.TRUE : BooleanType.FALSE)
                .revokedCount(revokedSessionIds.size())
                .disabledCount(disabledAccountIds.size());
        connection.send(
                message.getBuffer(), message.getLength(), new UnsafeBuffer(payload.array()), 0, payload.capacity());
    }

    /** Returns the lists of an AccessUpdate frame if they are newer than these, and otherwise these. */
    public AccessLists applyUpdate(DirectBuffer buffer, int offset, int length) {
        AccessUpdateDecoder update = Messages.wrapMessage(new AccessUpdateDecoder(), buffer, offset);
        if (update.catalogVersion() <= catalogVersion) {
            return this;
        }
        int payloadOffset = Messages.getPayloadOffset(buffer, offset);
        IntUnaryOperator readId = index -> buffer.getInt(payloadOffset + index * Integer.BYTES, LITTLE_ENDIAN);
        int firstRangeIndex = update.revokedCount() + update.disabledCount();
        return new AccessLists(
                update.catalogVersion(),
                update.accessRevision(),
                SortedIds.sortIds(IntStream.range(0, update.revokedCount()).map(readId)),
                SortedIds.sortIds(
                        IntStream.range(update.revokedCount(), firstRangeIndex).map(readId)),
                decodeRanges(buffer, offset, length),
                update.loginsSuspended() == BooleanType.TRUE);
    }

    /** Returns the revokedRanges of an AccessUpdate frame. */
    public static List<KeyState.SessionIdRange> decodeRanges(DirectBuffer buffer, int offset, int length) {
        AccessUpdateDecoder update = Messages.wrapMessage(new AccessUpdateDecoder(), buffer, offset);
        int firstOffset = Messages.getPayloadOffset(buffer, offset)
                + (update.revokedCount() + update.disabledCount()) * Integer.BYTES;
        return IntStream.iterate(firstOffset, next -> next < offset + length, next -> next + 2 * Integer.BYTES)
                .mapToObj(rangeOffset -> new KeyState.SessionIdRange(
                        buffer.getInt(rangeOffset, LITTLE_ENDIAN),
                        buffer.getInt(rangeOffset + Integer.BYTES, LITTLE_ENDIAN)))
                .toList();
    }
}
