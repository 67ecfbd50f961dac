package io.beacon.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.coordinator.catalog.CommandHistory.Command;
import io.beacon.coordinator.catalog.CommandHistory.CommandType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CatalogBudgetsTest {
    @Test
    void shouldRetainOnlyTheOldestAndTheNewestUncommittedVersion() {
        List<Long> publishedVersions = new ArrayList<>();
        List<Long> versionsAtCallbacks = new ArrayList<>();
        UncommittedVersions versions = new UncommittedVersions(catalog -> publishedVersions.add(catalog.version()));
        Runnable callback = () -> versionsAtCallbacks.add(publishedVersions.get(publishedVersions.size() - 1));

        LongStream.rangeClosed(1, 3)
                .forEach(version -> versions.addVersion(Catalog.EMPTY.withVersion(version), callback));
        versions.recordCommit(1);
        LongStream.rangeClosed(4, 6)
                .forEach(version -> versions.addVersion(Catalog.EMPTY.withVersion(version), callback));
        LongStream.rangeClosed(2, 6).forEach(versions::recordCommit);

        assertThat(publishedVersions).containsExactly(1L, 3L, 6L);
        assertThat(versionsAtCallbacks).containsExactly(1L, 3L, 3L, 6L, 6L, 6L);
    }

    @Test
    void shouldEvictTheOldestEnables() {
        CommandHistory history = CommandHistory.createEmpty();
        int lastAccountId = CommandHistory.MAX_RECORD_COUNT + 1;

        IntStream.rangeClosed(1, lastAccountId)
                .forEach(accountId ->
                        history.recordCommand(new Command(CommandType.ENABLE_ACCOUNT, accountId), accountId));

        assertThat(history.getLastVersion(CommandType.ENABLE_ACCOUNT, 1)).isZero();
        assertThat(history.getLastVersion(CommandType.ENABLE_ACCOUNT, lastAccountId))
                .isEqualTo(lastAccountId);
    }

    @Test
    void shouldAddNoRangeForKeysThatAreAlreadyRevoked() {
        List<Integer> sessionIds = IntStream.range(1, 5_000).boxed().toList();
        Catalog revoked = CatalogAdditions.revokeConsecutiveKeys(Catalog.EMPTY, sessionIds);

        assertThat(CatalogAdditions.revokeConsecutiveKeys(revoked, sessionIds.subList(1, 4_999)))
                .isEqualTo(revoked);
    }
}
