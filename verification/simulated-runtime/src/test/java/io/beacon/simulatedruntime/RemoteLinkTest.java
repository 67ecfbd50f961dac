package io.beacon.simulatedruntime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.Environment;
import io.beacon.runtime.NettyEnvironment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Repeats the tests with links that compress and pace their writes, as links between machines do. */
class RemoteLinkTest extends NettyEnvironmentTest {
    @Override
    Environment startEnvironment(String processName) {
        NettyEnvironment environment = (NettyEnvironment) super.startEnvironment(processName);
        environment.treatLoopbackAsRemote(MILLISECONDS.toNanos(15));
        return environment;
    }

    @Override
    void assertOnlyKeepalives(byte[] received) {
        ByteBuffer blocks = ByteBuffer.wrap(received).order(ByteOrder.LITTLE_ENDIAN);
        assertThat(received).isNotEmpty();
        for (int offset = 0; offset < received.length; offset += 20) {
            assertThat(blocks.getLong(offset))
                    .as("the prefix and content length of an empty block")
                    .isEqualTo(1 << 30 | 16);
        }
    }
}
