package io.beacon.node;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Role;
import io.beacon.journal.JournalNode;
import io.beacon.journal.JournalSettings;
import io.beacon.snapshot.CheckpointServer;
import io.beacon.snapshot.CheckpointSettings;

/** Runs a journal replica, and its checkpoint server on another event loop so that it never delays an append. */
final class JournalRole implements NodeRole {
    private final JournalSettings journalSettings;
    private final CheckpointSettings checkpointSettings;

    JournalRole(ClusterFile file) {
        journalSettings = file.getSettings(Role.JOURNAL.getLabel(), JournalSettings.createDefault());
        checkpointSettings = file.getSettings(ClusterFile.CHECKPOINT_SECTION, CheckpointSettings.createDefault());
    }

    @Override
    public void start(NodeContext context) {
        context.startEnvironment("journal", environment -> new JournalNode(
                        environment, context.getCatalog(), context.getMember(), journalSettings)
                .start());
        context.startEnvironment(
                "checkpoint",
                environment -> new CheckpointServer(environment, context.getMember(), checkpointSettings).start());
    }
}
