package io.beacon.client;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.LoginAcceptedDecoder;
import io.beacon.protocol.codec.LoginAcceptedEncoder;
import io.beacon.protocol.codec.RefusalDecoder;
import io.beacon.runtime.Address;
import io.beacon.runtime.NettyEnvironment;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Uses a real socket, because the simulated network delivers whole frames. */
@Timeout(120)
class SlowFrameTest {
    private static final long FRAME_DURATION_MILLIS = 2500;

    private final CompletableFuture<String> firstEvent = new CompletableFuture<>();

    @Test
    void shouldKeepAConnectionOnWhichAFrameTakesLongerThanTheHeartbeatTimeout() throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                NettyEnvironment environment = NettyEnvironment.start("client")) {
            Address address = new Address(server.getInetAddress().getHostAddress(), server.getLocalPort());
            environment.execute(() -> new ClientSession(
                            new ClientContext(environment, ClientSettings.createDefault()),
                            List.of(address),
                            "key",
                            false,
                            new Recorder())
                    .start());
            try (Socket socket = server.accept()) {
                socket.setTcpNoDelay(true);
                OutputStream output = socket.getOutputStream();
                byte[] frame = encodeLoginAccepted();
                for (int index = 0; index < frame.length && !firstEvent.isDone(); index++) {
                    Thread.sleep(FRAME_DURATION_MILLIS / frame.length);
                    output.write(frame[index]);
                }

                assertThat(firstEvent.get(60, SECONDS)).isEqualTo("login");
            }
        }
    }

    private static byte[] encodeLoginAccepted() {
        MessageBuffer message = new MessageBuffer();
        message.beginMessage(new LoginAcceptedEncoder())
                .generation(1)
                .firstRequestSequence(RequestSequences.createRequestSequence(1, 1))
                .maxUnresolvedCount(1)
                .cursorsCount(0);
        byte[] frame = new byte[Integer.BYTES + message.getLength()];
        ByteBuffer.wrap(frame).order(LITTLE_ENDIAN).putInt(message.getLength());
        message.getBuffer().getBytes(0, frame, Integer.BYTES, message.getLength());
        return frame;
    }

    private final class Recorder implements SessionListener {
        @Override
        public void onLogin(LoginAcceptedDecoder login) {
            firstEvent.complete("login");
        }

        @Override
        public void onConnectionLost(String cause) {
            firstEvent.complete(cause);
        }

        @Override
        public void onAck(long tag, ExecutionReportDecoder report) {}

        @Override
        public void onRefusal(long tag, RefusalDecoder refusal) {}
    }
}
