package io.beacon.runtime.security;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.runtime.Address;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/**
 * One end of the mutual authentication of an internal connection. Each end sends MAGIC, its highest and lowest protocol
 * version, a nonce, the listening member's name, its own name, its clusterId and a proof. A version is one byte, counted from the
 * digit 0. The listener sends its proof only after it has verified the connector's, and zeros if that was invalid.
 */
public final class LinkHandshake {
    private static final byte[] MAGIC = "BEACON-".getBytes(US_ASCII);
    private static final int MAX_VERSION_OFFSET = MAGIC.length;
    private static final int MIN_VERSION_OFFSET = MAX_VERSION_OFFSET + 1;
    private static final int NONCE_OFFSET = MIN_VERSION_OFFSET + 1;
    private static final int NONCE_LENGTH = 32;
    private static final int NAME_OFFSET = NONCE_OFFSET + NONCE_LENGTH;
    private static final int NAME_LENGTH = 24;
    private static final int SENDER_NAME_OFFSET = NAME_OFFSET + NAME_LENGTH;
    private static final int CLUSTER_ID_OFFSET = SENDER_NAME_OFFSET + NAME_LENGTH;
    private static final int CREATION_TIME_OFFSET = CLUSTER_ID_OFFSET + ClusterIdentity.ID_LENGTH;
    private static final int HELLO_LENGTH = CREATION_TIME_OFFSET + Long.BYTES;

    private final LinkKey key;
    private final ProtocolVersions versions;
    private final Address listenAddress;
    private final boolean connector;
    private final Consumer<byte[]> output;
    private final Runnable closeAction;
    private final List<byte[]> firstSecrets;
    private final byte[] ownHello;
    private final byte[] received = new byte[HELLO_LENGTH + Hmac.LENGTH];
    private int receivedLength;
    private boolean complete;

    public LinkHandshake(
            LinkKey key, Address listenAddress, boolean connector, Consumer<byte[]> output, Runnable closeAction) {
        this.closeAction = closeAction;
        this.key = key;
        firstSecrets = key.listSecrets();
        versions = key.getIdentity().getProtocolVersions();
        this.listenAddress = listenAddress;
        this.connector = connector;
        this.output = output;
        ownHello = ByteBuffer.allocate(HELLO_LENGTH)
                .put(MAGIC)
                .put((byte) ('0' + versions.getMaxVersion()))
                .put((byte) ('0' + versions.getMinVersion()))
                .put(key.createNonce(NONCE_LENGTH))
                .put(listenAddress.memberName().getBytes(US_ASCII))
                .put(SENDER_NAME_OFFSET, key.getIdentity().getMemberName().getBytes(US_ASCII))
                .put(CLUSTER_ID_OFFSET, key.getIdentity().getClusterId().getBytes(US_ASCII))
                .putLong(CREATION_TIME_OFFSET, key.getIdentity().getCreationMillis())
                .array();
    }

    public void sendHello() {
        output.accept(ownHello.clone());
    }

    public void onClosed() {

        versions.removePeer(closeAction);
    }

    public boolean isComplete() {
        return complete;
    }

    /** Requires a complete handshake. */
    public LinkProofs createProofs() {
        return new LinkProofs(
                key, firstSecrets, createTranscript(connector), createTranscript(!connector), readPeerProof());
    }

    /** Returns how many of the first length bytes of input belong to the handshake. */
    public int readBytes(DirectBuffer input, int length) throws GeneralSecurityException {
        int previousLength = receivedLength;
        int usedLength = Math.min(length, received.length - receivedLength);
        input.getBytes(0, received, receivedLength, usedLength);
        receivedLength += usedLength;
        int magicLength = Math.min(receivedLength, MAGIC.length);
        if (!Arrays.equals(received, 0, magicLength, MAGIC, 0, magicLength)) {
            throw new GeneralSecurityException(
                    TlsProtocol.isAlertOrHandshake(received[0])
                            ? "the peer uses TLS and this node does not; check tls.between_nodes"
                            : "the peer did not start link authentication; this port is for nodes, not for clients");
        }
        if (receivedLength >= NONCE_OFFSET) {
            versions.verifyOverlap(readPeerMinVersion(), readPeerMaxVersion());
        }
        if (connector && previousLength < HELLO_LENGTH && receivedLength >= HELLO_LENGTH) {
            output.accept(key.createProof(createTranscript(true)));
        }
        if (receivedLength == received.length) {
            verifyProof();
        }
        return usedLength;
    }

    private int readPeerMaxVersion() {
        return Byte.toUnsignedInt(received[MAX_VERSION_OFFSET]) - '0';
    }

    /** Release 0.2.0 and earlier send one version, and then its nonce. */
    private int readPeerMinVersion() {
        return readPeerMaxVersion() < ProtocolVersions.FIRST_VERSION_WITH_RANGE
                ? readPeerMaxVersion()
                : Byte.toUnsignedInt(received[MIN_VERSION_OFFSET]) - '0';
    }

    private byte[] readPeerProof() {
        return Arrays.copyOfRange(received, HELLO_LENGTH, received.length);
    }

    private void verifyProof() throws GeneralSecurityException {
        complete = key.verifyProof(createTranscript(!connector), readPeerProof());
        if (!connector) {
            output.accept(complete ? key.createProof(createTranscript(false)) : new byte[Hmac.LENGTH]);
        }
        if (!complete) {
            throw new GeneralSecurityException("link authentication failed: the peer has a different cluster secret,"
                    + " or its cluster file has a different address for " + listenAddress);
        }
        verifyMemberName();
        versions.admitPeer(readPeerMinVersion(), readPeerMaxVersion(), closeAction);
        key.getIdentity()
                .admitPeer(
                        readText(SENDER_NAME_OFFSET, NAME_LENGTH),
                        readText(CLUSTER_ID_OFFSET, ClusterIdentity.ID_LENGTH),
                        ByteBuffer.wrap(received).getLong(CREATION_TIME_OFFSET));
    }

    private String readText(int offset, int paddedLength) {
        return new String(received, offset, paddedLength, US_ASCII).trim();
    }

    private void verifyMemberName() throws GeneralSecurityException {
        String ownName = listenAddress.memberName();
        String peerName = readText(NAME_OFFSET, NAME_LENGTH);
        if (!peerName.equals(ownName)) {
            throw new GeneralSecurityException("another member listens at " + listenAddress + ": expectedMember="
                    + (connector ? ownName : peerName) + ", actualMember=" + (connector ? peerName : ownName));
        }
    }

    /**
     * The nonces prevent a replay, byConnector a reflection, and listenAddress a relay by a process that took the port
     * of a stopped node.
     */
    private byte[] createTranscript(boolean byConnector) {
        byte[] peerHello = Arrays.copyOf(received, HELLO_LENGTH);
        byte[] address = listenAddress.toString().getBytes(UTF_8);
        return ByteBuffer.allocate(1 + 2 * HELLO_LENGTH + address.length)
                .put((byte) (byConnector ? 'C' : 'L'))
                .put(connector ? ownHello : peerHello)
                .put(connector ? peerHello : ownHello)
                .put(address)
                .array();
    }
}
