package io.beacon.gateway;

import io.beacon.routing.OwnerConfirmations;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps superseded logins from a pair that their successors could not fence, because it did not exist. A channel forwards nothing
 * until the shard has applied the registry's outcomes up to a time at which the registry's owner knew the pair. Those outcomes end
 * the logins that were superseded earlier, and every later login knows the pair.
 */
final class AddedPairGate {
    private static final long NO_REQUEST_ID = 0;

    private final OwnerConfirmations registry;
    private final PairChannel registryChannel;
    private final List<PairChannel> blockedChannels = new ArrayList<>();

    /** The blocked channels that had an owner before the request. */
    private List<PairChannel> requestedChannels = List.of();

    private long requestId = NO_REQUEST_ID;
    private OwnerConfirmations.@Nullable Response response;

    AddedPairGate(OwnerConfirmations registry, PairChannel registryChannel) {
        this.registry = registry;
        this.registryChannel = registryChannel;
    }

    void addChannel(PairChannel channel) {
        channel.setBlocked(true);
        blockedChannels.add(channel);
    }

    /** Runs when a channel finds an owner, and at each tick. The registry's owner knows each pair that has one. */
    void requestConfirmation() {
        if (requestId == NO_REQUEST_ID
                && !blockedChannels.isEmpty()
                && blockedChannels.stream().anyMatch(PairChannel::hasOwner)) {
            requestedChannels =
                    blockedChannels.stream().filter(PairChannel::hasOwner).toList();
            requestId = registry.requestConfirmation();
        }
    }

    /** Runs in each round. */
    void unblockChannels() {
        if (requestId == NO_REQUEST_ID) {
            return;
        }
        if (response == null) {
            response = registry.findResponse(requestId);
        }
        if (response != null && registryChannel.getCursor() >= response.lastSequence()) {
            requestedChannels.forEach(channel -> channel.setBlocked(false));
            blockedChannels.removeIf(channel -> !channel.isBlocked());
            discardResponse();
            requestConfirmation();
        }
    }

    void discardResponse() {
        requestId = NO_REQUEST_ID;
        response = null;
    }
}
