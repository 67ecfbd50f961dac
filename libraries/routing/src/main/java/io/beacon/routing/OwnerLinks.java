package io.beacon.routing;

import io.beacon.protocol.codec.OutcomeRowsDecoder;
import io.beacon.protocol.codec.OutcomeRowDecoder;
import io.beacon.routing.rows.OutcomeRowReader;
import io.beacon.routing.rows.OpenFrames;
import io.beacon.routing.rows.LegacyCommandBatches;
import io.beacon.routing.rows.CommandRowWriter;
import io.beacon.routing.rows.CommandRow;
import io.beacon.cluster.Feature;
import io.beacon.cluster.AccessLists;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.CatalogAnnouncements;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.Member;
import io.beacon.cluster.OpenedAuctions;
import io.beacon.cluster.Role;
import io.beacon.protocol.EntryCodec;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.AccessUpdateDecoder;
import io.beacon.protocol.codec.CatalogVersionDecoder;
import io.beacon.protocol.codec.CommandBatchEncoder;
import io.beacon.protocol.codec.CommitStatusDecoder;
import io.beacon.protocol.codec.CommitStatusRequestEncoder;
import io.beacon.protocol.codec.ConfirmOwnerEncoder;
import io.beacon.protocol.codec.ConsumerHelloEncoder;
import io.beacon.protocol.codec.OutcomeBatchDecoder;
import io.beacon.protocol.codec.OwnerConfirmedDecoder;
import io.beacon.protocol.codec.OwnerHeartbeatDecoder;
import io.beacon.protocol.codec.PingEncoder;
import io.beacon.protocol.codec.ReadGatewayOutcomesEncoder;
import io.beacon.protocol.codec.RouteDecoder;
import io.beacon.protocol.codec.SubscribeEncoder;
import io.beacon.protocol.codec.SubscriptionRejectedDecoder;
import io.beacon.protocol.codec.TakeoverReplayDecoder;
import io.beacon.protocol.codec.UnsubscribeEncoder;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Connector;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

import java.util.Collection;
import java.util.function.LongSupplier;

/** Finds the link to the owner of a pair. Used on the environment's thread. */
final class OwnerLinks {
    final RouteTable routes = new RouteTable();
    final Int2ObjectHashMap<PartitionLink> linksByPartitionId = new Int2ObjectHashMap<>();

    /** Returns the link to the partition of the newest route, which need not be connected. */
    @Nullable
    PartitionLink findLink(int pairId) {
        RouteTable.Route route = routes.findRoute(pairId);
        return route == null ? null : linksByPartitionId.get(route.partitionId());
    }

    @Nullable
    CommandRowWriter findConnection(int pairId) {
        PartitionLink link = findLink(pairId);
        return link == null ? null : link.findUsableConnection();
    }
}
