package io.beacon.partition.ingress;

import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.partition.publisher.Publisher;
import io.beacon.partition.publisher.RouteAnnouncer;
import io.beacon.partition.sequencer.Sequencer;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.runtime.PeerLiveness;
import io.beacon.runtime.RunClock;
import io.beacon.runtime.network.TransportTimeouts;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Journals GATEWAY_LOST for a gateway that has cancel-on-disconnect sessions on a pair, and for gatewayLossMillis has
 * had no connection to the pair's owner. That time continues in the next epoch. A connected gateway without a
 * subscription first gets the transport's silence timeout, so a stall costs it no more across a cutover than at any other
 * time.
 */
final class GatewayLossDetector {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayLossDetector.class);

    private final class GatewayContact {
        final PeerLiveness connection = new PeerLiveness(clock);
        final PeerLiveness subscription = new PeerLiveness(clock);
        long lastLossSequence;
    }

    private final RunClock clock;
    private final PairReplica replica;
    private final RecordQueue entries;
    private final RouteAnnouncer routes;
    private final Publisher publisher;
    private final Sequencer sequencer;
    private final long timeoutNanos;
    private final IntConsumer connectionCheck = this::checkConnection;
    private final IntConsumer gatewayCheck = this::checkGateway;
    /** Only the gateways that have such sessions and no subscription. */
    private Int2ObjectHashMap<GatewayContact> contactsByGatewayId = new Int2ObjectHashMap<>();

    private Int2ObjectHashMap<GatewayContact> previousContacts = new Int2ObjectHashMap<>();

    GatewayLossDetector(
            PartitionContext context,
            PairReplica replica,
            RouteAnnouncer routes,
            Publisher publisher,
            Sequencer sequencer,
            Int2IntHashMap disconnectedMillis) {
        this.replica = replica;
        this.routes = routes;
        entries = replica.getEntries();
        this.publisher = publisher;
        this.sequencer = sequencer;
        clock = context.getRunClock();
        disconnectedMillis.forEachInt((gatewayId, millis) -> {
            GatewayContact contact = new GatewayContact();
            contact.connection.continueWait(TimeUnit.MILLISECONDS.toNanos(millis));
            contactsByGatewayId.put(gatewayId, contact);
        });
        timeoutNanos = TimeUnit.MILLISECONDS.toNanos(context.getSettings().gatewayLossMillis());
    }

    /** Also runs before the epoch is active and after its seal. Forgets the gateways without such sessions. */
    void updateContacts() {
        Int2ObjectHashMap<GatewayContact> emptyContacts = previousContacts;
        previousContacts = contactsByGatewayId;
        contactsByGatewayId = emptyContacts;
        replica.forEachCancelOnDisconnectGateway(connectionCheck);
        previousContacts.clear();
    }

    /** Returns whether the last {@link #updateContacts} found a gateway whose timeout runs. */
    boolean hasAbsentGateways() {
        return !contactsByGatewayId.isEmpty();
    }

    void checkGateways() {
        if (hasAbsentGateways()) {
            replica.forEachCancelOnDisconnectGateway(gatewayCheck);
        }
    }

    Int2IntHashMap getDisconnectedMillis() {
        Int2IntHashMap millisByGatewayId = new Int2IntHashMap(-1);
        contactsByGatewayId.forEachInt((gatewayId, contact) -> {
            if (contact.connection.isWaiting()) {
                millisByGatewayId.put(gatewayId, (int)
                        TimeUnit.NANOSECONDS.toMillis(Math.min(contact.connection.getWaitNanos(), timeoutNanos)));
            }
        });
        return millisByGatewayId;
    }

    /**
     * A shard that subscribes without a cursor has no login that has used the pair: it has abandoned them with its cursor, or it has
     * restarted and drawn its predecessor's identifier. No SESSION_END will arrive for them, so GATEWAY_LOST is queued at once. The
     * shard is admitted once that has been applied.
     */
    boolean admitSubscription(int gatewayId, long cursor) {
        if (gatewayId == Records.NO_GATEWAY_ID || cursor != Records.NEWEST_CURSOR) {
            return true;
        }
        publisher.rejectGatewaySubscription(gatewayId);
        IntHashSet pendingGatewayIds = new IntHashSet();
        replica.forEachCancelOnDisconnectGateway(pendingGatewayIds::add);
        EntryType lastType = findLastUnappliedType(gatewayId);
        if (lastType == null && !pendingGatewayIds.contains(gatewayId)) {
            return true;
        }
        if (lastType != EntryType.GATEWAY_LOST && replica.getDefinition().isTradingPair()) {
            LOG.warn(
                    "a gateway has subscribed without a cursor, so cancel-on-disconnect applies: pairId={}, gatewayId={}",
                    replica.getPairId(),
                    gatewayId);
            enqueueGatewayLost(gatewayId, false);
        }
        return false;
    }

    /** For the start of a history: the discarded entries may have ended any login, and its grace period too. */
    void declareAllGatewaysLost() {
        replica.forEachCancelOnDisconnectGateway(gatewayId -> enqueueGatewayLost(gatewayId, true));
    }

    private void enqueueGatewayLost(int gatewayId, boolean skipsGracePeriods) {
        sequencer.enqueueEntries(sequencer.getControlEntries().encodeGatewayLost(gatewayId, skipsGracePeriods), 0, 1);
    }

    private @Nullable EntryType findLastUnappliedType(int gatewayId) {
        EntryDecoder entry = new EntryDecoder();
        for (long sequence = entries.getNextSequence() - 1; sequence > replica.getAppliedSequence(); sequence--) {
            entry.wrap(entries.getBuffer(sequence), entries.getOffset(sequence));
            if (entry.gatewayId() == gatewayId) {
                return entry.entryType();
            }
        }
        return null;
    }

    private void checkConnection(int gatewayId) {
        if (publisher.isSubscribed(gatewayId)) {
            return;
        }
        GatewayContact contact = Objects.requireNonNullElseGet(previousContacts.get(gatewayId), GatewayContact::new);
        contactsByGatewayId.put(gatewayId, contact);
        if (routes.isGatewayConnected(gatewayId)) {
            contact.connection.cancelRequest();
        } else {
            contact.connection.recordRequest();
        }
    }

    private void checkGateway(int gatewayId) {
        GatewayContact contact = contactsByGatewayId.get(gatewayId);
        if (contact == null || replica.getAppliedSequence() < contact.lastLossSequence) {
            return;
        }
        contact.subscription.recordRequest();
        long absentNanos = Math.max(
                contact.subscription.getWaitNanos() - TransportTimeouts.SILENCE_TIMEOUT_NANOS,
                contact.connection.getWaitNanos());
        if (absentNanos >= timeoutNanos) {
            LOG.warn(
                    "gateway lost, so cancel-on-disconnect applies: pairId={}, gatewayId={}, disconnectedMillis={}, unsubscribedMillis={}",
                    replica.getPairId(),
                    gatewayId,
                    TimeUnit.NANOSECONDS.toMillis(contact.connection.getWaitNanos()),
                    TimeUnit.NANOSECONDS.toMillis(contact.subscription.getWaitNanos()));
            // The connection's wait continues until the entry is applied, because a seal drops unsequenced entries.
            contact.lastLossSequence = entries.getNextSequence();
            enqueueGatewayLost(gatewayId, false);
            contact.subscription.cancelRequest();
        }
    }
}
