package io.beacon.simulation;

import io.beacon.protocol.Messages;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.CancelAllAfterDecoder;
import io.beacon.protocol.codec.LoginAcceptedDecoder;
import io.beacon.protocol.codec.LoginDecoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.simulatedruntime.FrameObserver;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Reads the grace periods and timeouts that clients request from their own frames. */
final class ClientRequests implements FrameObserver, DeadlineCheck.Requests {
    private record LoginOptions(boolean cancelOnDisconnect, int graceMillis) {}

    private record LoginKey(int sessionId, int generation) {}

    private record CommandKey(int sessionId, long requestSequence) {}

    private final SimulatedWorld world;
    /** All logins of one process have the same options. */
    private final Map<SimulatedProcess, LoginOptions> optionsByClient = new HashMap<>();

    private final Map<SimulatedProcess, Integer> sessionIdsByClient = new HashMap<>();
    private final Map<LoginKey, DeadlineCheck.Login> acceptedLogins = new HashMap<>();
    private final Map<CommandKey, Integer> timeoutsMillis = new HashMap<>();

    ClientRequests(SimulatedWorld world) {
        this.world = world;
    }

    @Override
    public void onFrame(
            SimulatedProcess sender, SimulatedProcess receiver, DirectBuffer buffer, int offset, int length) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case LoginDecoder.TEMPLATE_ID -> {
                LoginDecoder login = Messages.wrapMessage(new LoginDecoder(), buffer, offset);
                optionsByClient.put(
                        sender,
                        new LoginOptions(login.cancelOnDisconnect() == BooleanType.TRUE, login.cancelGraceMillis()));
            }
            case LoginAcceptedDecoder.TEMPLATE_ID -> {
                LoginAcceptedDecoder login = Messages.wrapMessage(new LoginAcceptedDecoder(), buffer, offset);
                LoginOptions options = Objects.requireNonNull(optionsByClient.get(receiver));
                sessionIdsByClient.put(receiver, login.sessionId());
                acceptedLogins.put(
                        new LoginKey(login.sessionId(), login.generation()),
                        new DeadlineCheck.Login(
                                options.cancelOnDisconnect(), options.graceMillis(), world.getMonotonicNanos()));
            }
            case CancelAllAfterDecoder.TEMPLATE_ID -> {
                CancelAllAfterDecoder command = Messages.wrapMessage(new CancelAllAfterDecoder(), buffer, offset);
                int sessionId = Objects.requireNonNull(sessionIdsByClient.get(sender));
                timeoutsMillis.put(new CommandKey(sessionId, command.requestSequence()), command.timeoutMillis());
            }
            default -> {}
        }
    }

    @Override
    public DeadlineCheck.@Nullable Login findAcceptedLogin(OutcomeDecoder head) {
        return acceptedLogins.get(
                new LoginKey(head.sessionId(), RequestSequences.getGeneration(head.requestSequence())));
    }

    @Override
    public int getTimeoutMillis(OutcomeDecoder ack) {
        return Objects.requireNonNull(timeoutsMillis.get(new CommandKey(ack.sessionId(), ack.requestSequence())));
    }
}
