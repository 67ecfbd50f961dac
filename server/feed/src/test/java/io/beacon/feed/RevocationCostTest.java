package io.beacon.feed;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;

import java.util.AbstractList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A feed checks a subscriber's key with one lookup at its login, and repeats that lookup for every subscriber at each
 * version of the catalog. The test counts the work at logins, because only the first catalog can have a counting list.
 */
class RevocationCostTest {
    private static final int REVOKED_KEY_COUNT = 1_000;
    private static final int SUBSCRIBER_COUNT = 5;

    private final FeedFixture fixture = new FeedFixture(1);
    private long readCount;

    @Test
    void shouldNotReadEveryRevokedKeyForEachSubscriber() {
        fixture.startFeed(FeedFixture.createCatalog(0, List.of(FeedFixture.PAIR), new CountingList()));
        fixture.assertServesFrom(1);
        readCount = 0;

        for (int index = 0; index < SUBSCRIBER_COUNT; index++) {
            fixture.assertServesFrom(1);
        }

        checkPromise(readCount < REVOKED_KEY_COUNT, "readCount=" + readCount + ", subscriberCount=" + SUBSCRIBER_COUNT);
    }

    private final class CountingList extends AbstractList<Integer> {
        @Override
        public Integer get(int index) {
            readCount++;
            return 10_000 + index;
        }

        @Override
        public int size() {
            return REVOKED_KEY_COUNT;
        }
    }
}
