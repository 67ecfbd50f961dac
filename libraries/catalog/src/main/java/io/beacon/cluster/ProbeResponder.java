package io.beacon.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CoordinatorAddressDecoder;
import io.beacon.protocol.codec.PingEncoder;
import io.beacon.protocol.codec.ProbeResponseEncoder;
import io.beacon.protocol.codec.StallReportEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Environment;
import org.agrona.DirectBuffer;

/**
 * Reports the stalls of a member's process to the coordinators, and answers their probes. It needs an environment that does
 * nothing else, so that neither a stall nor a response depends on the member's load. A stall is the lateness of a timer.
 */
public final class ProbeResponder implements ConnectionHandler {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(8);
    /** A tick hides the start of a stall, so ticks are short for {@link #SHORT_TICK_DURATION_NANOS} after a late one. */
    private static final long SHORT_TICK_NANOS = MILLISECONDS.toNanos(1);

    private static final long SHORT_TICK_DURATION_NANOS = MILLISECONDS.toNanos(50);
    private static final long MIN_LATE_NANOS = MILLISECONDS.toNanos(1);
    /** A shorter wait for a core is usual on a busy machine. */
    private static final long MIN_STALL_NANOS = MILLISECONDS.toNanos(3);

    private static final long REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
    /** A stall is reported at once if the short window's fraction then exceeds the reported one by this much. */
    private static final double REPORT_FRACTION_STEP = 0.04;

    private static final long MAX_QUEUED_BYTES = 1 << 10;

    private final Environment environment;
    private final MessageBuffer response = new MessageBuffer();
    private final MessageBuffer report = new MessageBuffer();
    private final StallReportEncoder reportEncoder = new StallReportEncoder();
    private final boolean probed;
    private final CoordinatorLinks links;
    private final StallMeter meter;
    private final Runnable tickTask = this::markTickDue;
    private boolean tickDue = true;
    private long tickNanos;
    private long deadlineNanos;
    private long shortTickEndNanos;
    private long nextSampleNanos;
    private double reportedFraction;

    /** incarnation identifies the process of a partition. The coordinators probe no other role. */
    public ProbeResponder(Environment environment, Member member, long incarnation) {
        this.environment = environment;
        probed = member.role() == Role.PARTITION;
        response.beginMessage(new ProbeResponseEncoder())
                .partitionId(member.index())
                .incarnation(incarnation);
        report.beginMessage(reportEncoder).role(member.role().getCode()).memberIndex(member.index());
        links = new CoordinatorLinks(environment, () -> this);
        meter = new StallMeter(environment.getMonotonicNanos());
    }

    public void start(Catalog catalog) {
        links.addCoordinators(catalog);
        var unused = environment.sampleStealFraction(); // Starts the first interval.
        deadlineNanos = environment.getMonotonicNanos();
        shortTickEndNanos = deadlineNanos;
        nextSampleNanos = deadlineNanos + REPORT_INTERVAL_NANOS;
        // A member's output leaves at the end of a round, so a tick is measured there.
        environment.addPoller(() -> {
            if (tickDue) {
                tickDue = false;
                runTick();
            }
            return false;
        });
    }

    private void markTickDue() {
        tickDue = true;
    }

    private void runTick() {
        long nowNanos = environment.getMonotonicNanos();
        long lateNanos = nowNanos - deadlineNanos;
        if (lateNanos >= MIN_LATE_NANOS) {
            shortTickEndNanos = nowNanos + SHORT_TICK_DURATION_NANOS;
        }
        if (lateNanos >= MIN_STALL_NANOS) {
            // On average, the stall began in the middle of the tick.
            meter.recordStall(nowNanos, lateNanos + tickNanos / 2);
        }
        if (nowNanos - nextSampleNanos >= 0) {
            nextSampleNanos = nowNanos + REPORT_INTERVAL_NANOS;
            meter.recordStealFraction(nowNanos, environment.sampleStealFraction());
            broadcastReport(nowNanos);
        } else if (meter.getShortFraction() >= reportedFraction + REPORT_FRACTION_STEP) {
            broadcastReport(nowNanos);
        }
        tickNanos = nowNanos - shortTickEndNanos < 0 ? SHORT_TICK_NANOS : TICK_NANOS;
        deadlineNanos = environment.getMonotonicNanos() + tickNanos;
        environment.schedule(tickNanos, tickTask);
    }

    private void broadcastReport(long nowNanos) {
        StallSummary summary = meter.takeSummary(nowNanos);
        reportedFraction = summary.shortWindow().fraction();
        summary.encodeReport(reportEncoder);
        links.broadcastFrame(report.getBuffer(), report.getLength(), MAX_QUEUED_BYTES);
    }

    @Override
    public void onOpen(Connection connection) {
        if (probed) {
            connection.send(response.getBuffer(), response.getLength());
        }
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
