package io.beacon.node;

import io.beacon.partition.MigrationObserver;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.disk.Disk;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * The points at which a test harness can instrument a node. beacon node always uses {@link #NONE}.
 *
 * @param environmentInitializer runs on each event loop before the role's logic starts
 * @param diskWrapper returns the disk of each event loop
 */
public record NodeHooks(
        Consumer<NettyEnvironment> environmentInitializer,
        UnaryOperator<Disk> diskWrapper,
        MigrationObserver migrationObserver) {
    public static final NodeHooks NONE = new NodeHooks(environment -> {}, disk -> disk, MigrationObserver.NONE);
}
