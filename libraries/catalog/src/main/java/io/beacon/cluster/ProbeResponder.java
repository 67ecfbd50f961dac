package io.beacon.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CoordinatorAddressDecoder;
import io.beacon.protocol.codec.PingEncoder;
import io.beacon.protocol.codec.ProbeResponseEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Environment;
import org.agrona.DirectBuffer;

/**
 * Answers the coordinators' probes of a partition's process. It needs an environment that does nothing else, so that a
 * response shows that the process runs however long a round of the partition's event loop takes. After a pause of the process, it
 * responds without a request, so that the probes start before the gateways notice a delay.
 */
public final class ProbeResponder implements ConnectionHandler {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(8);
    /** A late tick runs just after a pause, so a whole tick would hide most of the next one. */
    private static final long SHORT_TICK_NANOS = MILLISECONDS.toNanos(2);

    private static final long MIN_LATE_NANOS = MILLISECONDS.toNanos(1);
    private static final long MIN_PAUSE_NANOS = MILLISECONDS.toNanos(4);

    private final Environment environment;
    private final MessageBuffer response = new MessageBuffer();
    private final CoordinatorLinks links;
    private final Runnable tickTask = this::onTick;
    private long deadlineNanos;
    private long lastLateNanos;

    public ProbeResponder(Environment environment, int partitionId, long incarnation) {
        this.environment = environment;
        response.beginMessage(new ProbeResponseEncoder())
                .partitionId(partitionId)
                .incarnation(incarnation);
        links = new CoordinatorLinks(environment, () -> this);
    }

    public void start(Catalog catalog) {
        links.addCoordinators(catalog);
        deadlineNanos = environment.getMonotonicNanos();
        lastLateNanos = deadlineNanos - TICK_NANOS;
        onTick();
    }

    private void onTick() {
        long nowNanos = environment.getMonotonicNanos();
        if (nowNanos - deadlineNanos >= MIN_PAUSE_NANOS) {
            links.broadcastFrame(response.getBuffer(), response.getLength(), response.getLength());
        }
        lastLateNanos = nowNanos - deadlineNanos >= MIN_LATE_NANOS ? nowNanos : lastLateNanos;
        long delayNanos = nowNanos - lastLateNanos < TICK_NANOS ? SHORT_TICK_NANOS : TICK_NANOS;
        deadlineNanos = nowNanos + delayNanos;
        environment.schedule(delayNanos, tickTask);
    }

    @Override
    public void onOpen(Connection connection) {
        connection.send(response.getBuffer(), response.getLength());
    }

    @Override
    public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case PingEncoder.TEMPLATE_ID -> connection.send(response.getBuffer(), response.getLength());
            case CoordinatorAddressDecoder.TEMPLATE_ID -> links.addAnnouncedAddress(buffer, offset);
            default -> {} // From a newer version.
        }
    }
}
