package io.beacon.runtime.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.Address;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HostResolverTest {
    @Test
    void shouldResolveOtherNamesWhileOneLookupBlocks() {
        Address slow = new Address("slow", 1);
        CompletableFuture<Void> release = new CompletableFuture<>();
        HostResolver resolver = new HostResolver(address -> {
            if (address.equals(slow)) {
                release.join();
            }
            return List.of();
        });
        CompletableFuture<List<InetAddress>> blocked = resolver.resolveAddress(slow);

        assertThat(resolver.resolveAddress(new Address("fast", 1))).succeedsWithin(Duration.ofSeconds(30));
        assertThat(resolver.resolveAddress(slow)).isSameAs(blocked).isNotDone();

        release.complete(null);
        blocked.join();
        assertThat(resolver.resolveAddress(slow)).isNotSameAs(blocked);
    }
}
