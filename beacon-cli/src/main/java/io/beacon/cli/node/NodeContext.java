package io.beacon.cli.node;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.ProcessSettings;
import io.beacon.launcher.PidFile;
import io.beacon.partition.MigrationObserver;
import io.beacon.runtime.FileDisk;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.NetworkSecurity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node process gives its role: its identity, its locked data directory and supervised threads. */
public final class NodeContext {
    private static final Logger LOG = LoggerFactory.getLogger(NodeContext.class);

    private final ClusterFile file;
    private final Member member;
    private final FileDisk disk;
    private final NodeHooks hooks;
    private final NetworkSecurity security;
    private final Catalog catalog;
    private final CompletableFuture<String> failureMessage = new CompletableFuture<>();

    private NodeContext(ClusterFile file, Member member, FileDisk disk, NodeHooks hooks) throws IOException {
        this.file = file;
        this.member = member;
        this.disk = disk;
        this.hooks = hooks;
        security = file.createNodeSecurity(member);
        catalog = StoredCatalog.readCatalog(getDataDirectory(), file.getCatalog());
    }

    /** Locks the member's data directory for the life of this process. */
    public static NodeContext open(ClusterFile file, Member member, NodeHooks hooks) throws IOException {
        Path directory = file.getDataDirectory(member);
        FileDisk disk = FileDisk.open(directory);
        PidFile.writeFile(directory);
        DataLayout.verifyAndRecord(directory, disk, file.getCatalog(), member);
        LOG.info(
                "starting: member={}, address={}, pid={}, dataDirectory={}, javaVersion={}",
                member.getName(),
                member.getInternalAddress(),
                ProcessHandle.current().pid(),
                directory,
                Runtime.version());
        return new NodeContext(file, member, disk, hooks);
    }

    /** Blocks until a supervised thread has stopped. A node never continues with some of its threads. */
    public IllegalStateException awaitFailure() {
        return new IllegalStateException(failureMessage.join());
    }

    /** Returns the cluster file's catalog, combined with the one that the member has stored, if any. */
    Catalog getCatalog() {
        return catalog;
    }

    NetworkSecurity getSecurity() {
        return security;
    }

    Member getMember() {
        return member;
    }

    Path getDataDirectory() {
        return file.getDataDirectory(member);
    }

    byte[] readSecret() {
        return file.readSecret();
    }

    MigrationObserver getMigrationObserver() {
        return hooks.migrationObserver();
    }

    ApiKeys createApiKeys() {
        return new ApiKeys(readSecret());
    }

    /** Starts a supervised event loop on the member's disk, and runs main on it. */
    void startEnvironment(String threadName, Consumer<NettyEnvironment> main) {
        NettyEnvironment environment = NettyEnvironment.start(threadName, disk);
        environment.setSecurity(security);
        ProcessSettings settings = file.getProcessSettings(member.role());
        environment.setSpinNanos(TimeUnit.MICROSECONDS.toNanos(settings.spinMicros()));
        environment.setBatchNanos(TimeUnit.MICROSECONDS.toNanos(settings.batchMicros()));
        supervise(threadName, environment.getTermination());
        environment.execute(() -> {
            hooks.environmentInitializer().accept(environment);
            main.accept(environment);
        });
    }

    /** Ends the process when termination completes. */
    @SuppressWarnings("FutureReturnValueIgnored") // The action cannot fail.
    void supervise(String threadName, CompletableFuture<?> termination) {
        termination.whenComplete((ignored, failure) -> {
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            failureMessage.complete(member.getName() + " stopped: thread=" + threadName + ", cause=" + cause);
        });
    }
}
