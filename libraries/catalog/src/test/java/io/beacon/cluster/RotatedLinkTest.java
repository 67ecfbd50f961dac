package io.beacon.cluster;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.Address;
import io.beacon.runtime.security.ClusterIdentity;
import io.beacon.runtime.security.ClusterSecrets;
import io.beacon.runtime.security.LinkHandshake;
import io.beacon.runtime.security.LinkKey;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.security.GeneralSecurityException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The two ends of a link exchange their handshake in memory. The connector never gets the new secret. */
class RotatedLinkTest {
    private static final byte[] OLD_SECRET = "the secret before the rotation".getBytes(UTF_8);
    private static final byte[] NEW_SECRET = "the secret after the rotation".getBytes(UTF_8);

    @Test
    @ExpectedToFail(value = "a link is authenticated only once", withExceptions = BrokenPromiseException.class)
    void shouldCloseALinkOfTheOldSecretOnceTheRotationIsCommitted() throws GeneralSecurityException {
        Address address = new Address("127.0.0.1", 10_000);
        ClusterSecrets secrets = new ClusterSecrets(OLD_SECRET);
        Queue<byte[]> listenerInput = new ArrayDeque<>();
        Queue<byte[]> connectorInput = new ArrayDeque<>();
        AtomicBoolean closed = new AtomicBoolean();
        LinkHandshake listener = new LinkHandshake(
                new LinkKey(secrets, ClusterIdentity.createForTool(ClusterIdentity.NONE)),
                address,
                false,
                connectorInput::add,
                () -> closed.set(true));
        LinkHandshake connector =
                new LinkHandshake(new LinkKey(OLD_SECRET), address, true, listenerInput::add, () -> {});
        listener.sendHello();
        connector.sendHello();
        deliverInput(connectorInput, connector);
        deliverInput(listenerInput, listener);
        assertThat(listener.isComplete()).isTrue();

        secrets.replaceSecrets(List.of(NEW_SECRET, OLD_SECRET));
        secrets.replaceSecrets(List.of(NEW_SECRET));

        checkPromise(closed.get(), "the link of a peer that has only the old secret is still open");
    }

    private static void deliverInput(Queue<byte[]> input, LinkHandshake handshake) throws GeneralSecurityException {
        for (byte[] bytes : input) {
            assertThat(handshake.readBytes(new UnsafeBuffer(bytes), bytes.length))
                    .isEqualTo(bytes.length);
        }
    }
}
