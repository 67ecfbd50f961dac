package io.beacon.gateway;

import io.beacon.runtime.Environment;

/** What the sessions and pair channels of one shard share. */
record ShardResources(
        Environment environment,
        GatewaySettings settings,
        int gatewayId,
        RoundClock clock,
        SlotPool slotPool,
        SessionTable sessionTable,
        FeedLinks feedLinks,
        TrafficReporter traffic) {}
