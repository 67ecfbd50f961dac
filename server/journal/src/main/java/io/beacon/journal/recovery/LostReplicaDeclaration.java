package io.beacon.journal.recovery;

import io.beacon.cluster.Member;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.JournalDeclareLostEncoder;
import io.beacon.protocol.codec.JournalDeclareLostResultDecoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/**
 * Tells a learner to finish its current recovery without a peer. It refuses if the remaining replicas lack
 * an entry that is known to be committed.
 *
 * @param acceptDataLoss whether to proceed although the learner knows that its disk was empty or damaged
 */
public record LostReplicaDeclaration(Member lostMember, boolean acceptDataLoss) {
    public record Result(boolean accepted, String detail) {}

    /** Calls onResult once. An unreachable recipient counts as a refusal. */
    public void sendTo(Environment environment, Member recipient, Consumer<Result> onResult) {
        environment.connect(recipient.getInternalAddress(), ConnectionKind.INTERNAL, new ConnectionHandler() {
            private Result result = new Result(false, "no answer from " + recipient.getInternalAddress());

            @Override
            public void onOpen(Connection connection) {
                MessageBuffer message = new MessageBuffer();
                message.beginMessage(new JournalDeclareLostEncoder())
                        .memberIndex(lostMember.index())
                        .acceptDataLoss(acceptDataLoss ? BooleanType.TRUE : BooleanType.FALSE);
                connection.send(message.getBuffer(), message.getLength());
            }

            @Override
            public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
                var answer = Messages.wrapMessage(new JournalDeclareLostResultDecoder(), buffer, offset);
                result = new Result(answer.accepted() == BooleanType.TRUE, answer.detail());
                connection.close();
            }

            @Override
            public void onClose(Connection connection) {
                onResult.accept(result);
            }

            @Override
            public void onConnectFailed() {
                onResult.accept(result);
            }
        });
    }
}
