package io.beacon.cli;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.launcher.JvmOptions;
import io.beacon.node.LogRotation;
import io.beacon.node.Machine;
import io.beacon.node.MemberLookup;
import io.beacon.node.NodeContext;
import io.beacon.node.NodeHooks;
import io.beacon.node.NodeRole;
import io.beacon.node.warmup.CatalogWarmUp;
import io.beacon.node.warmup.ClassPreloader;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs one member until it is killed or fails. */
@Command(name = "node", description = "Run one member of a cluster in the foreground, logging to standard error.")
final class NodeCommand implements Callable<Integer> {
    @Parameters(paramLabel = "MEMBER", description = "The member's name, such as partition-3.")
    String memberName = "";

    @Mixin
    ClusterFileOption cluster = new ClusterFileOption();

    @Option(names = "--print-jvm-options", description = "Print the member's JVM options, one per line, and exit.")
    boolean printJvmOptions;

    @Override
    public Integer call() throws IOException {
        ClusterFile file = MemberLookup.resolveMember(cluster.readFile(), memberName);
        Member member = file.getMember(memberName);
        if (printJvmOptions) {
            JvmOptions.createOptions(file, member, Machine.detectMachine()).forEach(System.out::println);
            return ExitCode.OK;
        }
        throw runNode(file, member, NodeHooks.NONE);
    }

    /** Returns the failure that stopped the node. */
    static IllegalStateException runNode(ClusterFile file, Member member, NodeHooks hooks) throws IOException {
        LogConfigurator.enableNodeLogging();
        LogRotation.startIfConfigured();
        if (member.role().carriesOrders()) {
            ClassPreloader.startLoading(System.getProperty("java.class.path"));
            CatalogWarmUp.startWarmUp(member);
        }
        NodeRole role = NodeRole.createRole(file, member.role());
        NodeContext context = NodeContext.open(file, member, hooks);
        Runtime.getRuntime().addShutdownHook(new Thread(context::prepareForExit, "exit"));
        role.start(context);
        context.startStallReports();
        context.startMonitoring();
        return context.awaitFailure();
    }
}
