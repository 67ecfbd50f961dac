package io.beacon.coordinator.api;

import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminException.Kind;
import io.beacon.coordinator.view.ClusterView;
import io.beacon.coordinator.view.PairView;
import io.beacon.coordinator.view.PartitionView;
import org.jspecify.annotations.Nullable;

/** The refusals that several kinds of admin request share. */
final class RequestChecks {
    private RequestChecks() {}

    static PairView requirePair(ClusterView view, int pairId) {
        return requireFound(view.findPair(pairId), "pairId", pairId);
    }

    static PartitionView requirePartition(ClusterView view, int partitionId) {
        return requireFound(view.findPartition(partitionId), "partitionId", partitionId);
    }

    static <T> T requireFound(@Nullable T value, String name, long identifier) {
        if (value == null) {
            throw new AdminException(Kind.NOT_FOUND, "unknown " + name + "=" + identifier);
        }
        return value;
    }

    static AdminException createConflict(String message) {
        return new AdminException(Kind.CONFLICT, message);
    }
}
