package io.beacon.cli;

import io.beacon.coordinator.admin.AdminMessages.ZoneRequest;
import io.beacon.coordinator.admin.UpgradeClient;
import io.beacon.coordinator.admin.ZoneStatus;
import io.beacon.coordinator.catalog.Membership;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "zone", description = "Empty a zone for maintenance.")
final class ZoneCommand {
    private static final String ZONE_HELP = "The zone's name, as `beacon status` lists it.";

    @Command(
            name = "drain",
            description = "Move all pairs, standbys and sessions out of a zone until undrain, and then the leadership.")
    int drainZone(
            @Mixin AdminOptions options,
            @Parameters(paramLabel = "ZONE", description = ZONE_HELP) String zone,
            @Option(names = "--force", description = "Drain it even if the other zones could not do its work.")
                    boolean force,
            @Mixin WaitOptions wait) {
        return options.runRequest(
                client -> {
                    ZoneStatus started = client.setZoneDraining(new ZoneRequest(zone, force), true);
                    if (wait.noWait) {
                        return started;
                    }
                    ZoneStatus drained = client.waitUntilZoneDrained(started.name(), !force, wait.getTimeout());
                    return WaitOptions.completeOperation(() -> {
                        String leaderName = client.getStatus().coordinator();
                        if (drained.survivable() && drained.members().contains(leaderName)) {
                            client.setMemberDraining(leaderName, true);
                            new UpgradeClient(options.cluster.readFile(), client)
                                    .waitUntilDrained(
                                            Membership.requireMember(client.getCatalog(), leaderName),
                                            wait.getTimeout());
                        }
                        return drained;
                    });
                },
                status -> "zone " + status.name()
                        + (wait.noWait
                                ? " is draining"
                                : " is drained"
                                        + MemberCommand.describeRemainingConnections(status.connectionCount())));
    }

    @Command(name = "undrain", description = "Let a zone receive pairs and sessions again.")
    int undrainZone(
            @Mixin AdminOptions options, @Parameters(paramLabel = "ZONE", description = ZONE_HELP) String zone) {
        return options.runRequest(
                client -> client.setZoneDraining(new ZoneRequest(zone, false), false),
                status -> "zone " + status.name() + " accepts pairs and sessions");
    }
}
