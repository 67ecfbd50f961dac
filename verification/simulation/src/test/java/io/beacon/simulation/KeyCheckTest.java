package io.beacon.simulation;

import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CheckKeyEncoder;
import io.beacon.protocol.codec.FeedLoginEncoder;
import io.beacon.protocol.codec.KeyStatusDecoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

/** The REST API checks the keys of all its clients on one connection to a feed. */
class KeyCheckTest implements ConnectionHandler {
    private static final ApiKeys.Identity IDENTITY = new ApiKeys.Identity(50, 7, false);

    private final ScriptedRun run = new ScriptedRun(1);
    private final List<Integer> accountIds = new ArrayList<>();

    @Test
    void shouldAnswerTheOtherChecksAfterAKeyOfARestoredCopy() {
        run.world.startProcess(
                "api",
                environment -> environment.connect(
                        run.cluster.catalog.getFeeds(PAIR_ID).get(0).getClientAddress(), ConnectionKind.CLIENT, this));
        run.world.runFor(SECOND);

        assertThat(accountIds).containsExactly(0, IDENTITY.accountId());
    }

    @Override
    public void onOpen(Connection connection) {
        MessageBuffer message = new MessageBuffer();
        message.beginMessage(new FeedLoginEncoder()).apiKey(run.simulation.workload.createPrivilegedKey());
        connection.send(message.getBuffer(), message.getLength());
        for (long keyGeneration : new long[] {5_000, 0}) {
            message.beginMessage(new CheckKeyEncoder())
                    .requestId(keyGeneration)
                    .apiKey(run.cluster.apiKeys.issueKey(IDENTITY, keyGeneration, 0, new Random(1)));
            connection.send(message.getBuffer(), message.getLength());
        }
    }

    @Override
    public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
        if (Messages.getTemplateId(buffer, offset) == KeyStatusDecoder.TEMPLATE_ID) {
            accountIds.add(
                    Messages.wrapMessage(new KeyStatusDecoder(), buffer, offset).accountId());
        }
    }
}
