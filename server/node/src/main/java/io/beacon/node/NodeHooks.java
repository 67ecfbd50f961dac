package io.beacon.node;

import io.beacon.partition.MigrationObserver;
import io.beacon.runtime.NettyEnvironment;
import java.util.function.Consumer;

/**
 * The points at which a test harness can instrument a node. beacon node always uses {@link #NONE}.
 *
 * @param environmentInitializer runs on each event loop before the role's logic starts
 */
public record NodeHooks(Consumer<NettyEnvironment> environmentInitializer, MigrationObserver migrationObserver) {
    public static final NodeHooks NONE = new NodeHooks(environment -> {}, MigrationObserver.NONE);
}
