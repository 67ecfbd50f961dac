package io.beacon.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.DropCopyPositionDecoder;
import io.beacon.protocol.codec.FeedLoginEncoder;
import io.beacon.protocol.codec.SubscribeDropCopyEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

class DropCopyStartTest {
    private final FeedFixture fixture = new FeedFixture(1);
    private final List<Long> reportedSequences = new ArrayList<>();

    @Test
    void shouldStartAtEndOfStreamThatIsBeingVerified() {
        fixture.startFeed();
        fixture.addEntries(100);
        fixture.runMillis(300);
        fixture.feedProcess.pause();
        fixture.runMillis(600);
        fixture.journals.forEach(SimulatedProcess::pause);
        fixture.feedProcess.resume();

        fixture.world.startProcess(
                "drop-copy",
                environment -> environment.connect(
                        FeedFixture.FEED.getClientAddress(), ConnectionKind.CLIENT, new Subscriber()));
        fixture.runMillis(300);
        fixture.journals.forEach(SimulatedProcess::resume);
        fixture.runMillis(500);

        assertThat(reportedSequences).containsExactly(fixture.partition.outcomes.size() + 1L);
    }

    private final class Subscriber implements ConnectionHandler {
        @Override
        public void onOpen(Connection connection) {
            MessageBuffer message = new MessageBuffer();
            message.beginMessage(new FeedLoginEncoder())
                    .apiKey(FeedFixture.API_KEYS.createKey(new ApiKeys.Identity(78, 1, false, true)));
            connection.send(message.getBuffer(), message.getLength());
            message.beginMessage(new SubscribeDropCopyEncoder())
                    .pairId(FeedFixture.PAIR.pairId())
                    .firstSequence(0);
            connection.send(message.getBuffer(), message.getLength());
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            if (Messages.getTemplateId(buffer, offset) == DropCopyPositionDecoder.TEMPLATE_ID) {
                reportedSequences.add(Messages.wrapMessage(new DropCopyPositionDecoder(), buffer, offset)
                        .nextSequence());
            }
        }
    }
}
