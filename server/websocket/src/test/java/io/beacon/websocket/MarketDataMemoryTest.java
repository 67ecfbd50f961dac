package io.beacon.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import org.junit.jupiter.api.Test;

class MarketDataMemoryTest {
    /** The owner limits a book to what its feed can replay. */
    private static final String FULL_BOOK_PROBLEM =
            "BTC-USD refuses new orders: its book has reached its share of direct_memory_mebibytes";

    /** A quarter of the direct memory is for these books, and this one takes over ten pages of 16 KiB. */
    @Test
    void shouldRefuseBookThatExceedsMemoryAndKeepRunning() {
        SimulatedVenue venue = new SimulatedVenue(1);
        new RandomTraders(venue, 1).addLevels(1500);
        Member feed = venue.getMember(Role.FEED, 1);
        venue.getProcess(Role.FEED, 1).kill();
        venue.world.getHost(feed.host()).setDirectMemoryLimitBytes(64 << 10);
        venue.startMember(feed);
        venue.runForMillis(500);
        JsonClient subscriber = venue.connectClient(Role.FEED, 1);

        subscriber.sendText("{'type':'subscribe','symbol':'BTC-USD','channel':'book'}");

        JsonNode refusal = subscriber.expectMessage("{'type':'refused','code':'unavailable'}");
        assertThat(refusal.required("message").asText()).contains("does not fit in the memory");
        assertThat(venue.getProcess(Role.FEED, 1).isAlive()).isTrue();
        venue.runForMillis(1000);
        assertThat(venue.callAdmin(admin -> admin.getStatus()).problems())
                .hasSize(2)
                .contains(FULL_BOOK_PROBLEM)
                .anySatisfy(problem -> assertThat(problem).contains("feed-1", "cannot replay a pair"));
        venue.runForMillis(60_000);
        assertThat(venue.callAdmin(admin -> admin.getStatus()).problems()).containsExactly(FULL_BOOK_PROBLEM);
    }
}
