package io.beacon.runtime.security;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/**
 * Keeps an open link authenticated through a rotation of the secret. Each end repeats its proof whenever its secrets change, and closes
 * the link once the peer's last proof has been invalid for some seconds. Used on the link's thread.
 */
public final class LinkProofs {
    /** No message has this header. */
    private static final long FRAME_MARKER = -1;

    private static final int FRAME_LENGTH = Long.BYTES + Hmac.LENGTH;

    /** The peer's new proof can still be under way when this end drops the old secret. */
    private static final int MAX_INVALID_INTERVAL_COUNT = 10;

    private final LinkKey key;
    private final byte[] ownTranscript;
    private final byte[] peerTranscript;
    private final byte[] peerProof;
    private List<byte[]> provenSecrets;
    private boolean needsVerification;
    private int invalidIntervalCount;

    /** provenSecrets were accepted before the handshake began. */
    LinkProofs(LinkKey key, List<byte[]> provenSecrets, byte[] ownTranscript, byte[] peerTranscript, byte[] peerProof) {
        this.key = key;
        this.provenSecrets = provenSecrets;
        this.ownTranscript = ownTranscript;
        this.peerTranscript = peerTranscript;
        this.peerProof = peerProof;
    }

    /** Returns false for a frame that is not a proof. */
    public boolean tryReadFrame(DirectBuffer buffer, int offset, int length) {
        if (length != FRAME_LENGTH || buffer.getLong(offset) != FRAME_MARKER) {
            return false;
        }
        buffer.getBytes(offset + Long.BYTES, peerProof);
        needsVerification = true;
        return true;
    }

    /** Call it in each keepalive interval. Returns false if the link must close. */
    @SuppressWarnings("ReferenceEquality") // The list is replaced as a whole.
    public boolean renewProofs(Consumer<byte[]> frameOutput) {
        List<byte[]> secrets = key.listSecrets();
        if (secrets != provenSecrets) {
            provenSecrets = secrets;
            needsVerification = true;
            frameOutput.accept(ByteBuffer.allocate(FRAME_LENGTH)
                    .putLong(FRAME_MARKER)
                    .put(key.createProof(ownTranscript))
                    .array());
        }
        needsVerification = needsVerification && !key.verifyProof(peerTranscript, peerProof);
        invalidIntervalCount = needsVerification ? invalidIntervalCount + 1 : 0;
        return invalidIntervalCount <= MAX_INVALID_INTERVAL_COUNT;
    }
}
