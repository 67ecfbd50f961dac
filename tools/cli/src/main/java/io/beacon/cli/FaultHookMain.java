package io.beacon.cli;

import io.beacon.bench.fault.FaultControlFile;
import io.beacon.bench.fault.NodeFaultHooks;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.node.NodeHooks;
import io.beacon.partition.MigrationObserver;
import io.beacon.protocol.codec.MigrationPhase;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/**
 * The entry point of a node with fault hooks, which beacon bench uses for its own temporary cluster. It is a separate
 * main class so that no option, setting, variable or message can enable the hooks in a node that {@link Main} runs.
 */
@Command
public final class FaultHookMain {
    private FaultHookMain() {}

    public static void main(String[] arguments) {
        Main.executeAndExit(Main.createCommandLine(new FaultHookMain()), arguments);
    }

    @Command(name = "node")
    void runNode(@Parameters String memberName, @Mixin ClusterFileOption cluster) throws IOException {
        ClusterFile file = cluster.readFile();
        Member member = file.getMember(memberName);
        FaultControlFile control = FaultControlFile.openFile(file);
        NodeFaultHooks faults = new NodeFaultHooks(control, member);
        NodeHooks hooks =
                new NodeHooks(faults::initializeEnvironment, faults::wrapDisk, new BreakpointObserver(control));
        throw NodeCommand.runNode(file, member, hooks);
    }

    private record BreakpointObserver(FaultControlFile control) implements MigrationObserver {
        @Override
        public void onPhase(int pairId, MigrationPhase phase, int sourcePartitionId, int targetPartitionId) {
            control.reachPoint(pairId, phase.value(), sourcePartitionId, targetPartitionId);
        }

        @Override
        public void onSeal(int pairId, int sourcePartitionId, int targetPartitionId) {
            control.reachPoint(pairId, FaultControlFile.AFTER_SEAL_POINT, sourcePartitionId, targetPartitionId);
        }
    }
}
