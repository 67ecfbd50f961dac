package io.beacon.cli;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.Acknowledgement;
import io.beacon.coordinator.admin.AdminMessages.AddMembersRequest;
import io.beacon.coordinator.admin.AdminMessages.MemberList;
import io.beacon.coordinator.admin.UpgradeClient;
import io.beacon.coordinator.catalog.Membership;
import io.beacon.runtime.Address;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "member", description = "List, add, drain, remove and replace the members of a running cluster.")
final class MemberCommand {
    private static final String MEMBER_HELP = "The member's name, such as gateway-1.";

    @Command(name = "list", description = "List the members in the catalog.")
    int listMembers(@Mixin AdminOptions options) {
        return options.runRequest(
                client -> new MemberList(client.getCatalog().members()),
                list -> AdminText.formatTable(
                        "MEMBER ADDRESS SPARE",
                        list.members(),
                        member -> List.of(member.getName(), member.getInternalAddress(), member.spare() ? "yes" : "")));
    }

    @Command(name = "add", description = "Announce new members to the running nodes. Start them afterwards.")
    int addMembers(
            @Mixin AdminOptions options,
            @Parameters(
                            index = "0",
                            paramLabel = "ROLE",
                            description =
                                    "gateway, partition, feed, or journal with the three replicas of a new group.")
                    Role role,
            @Parameters(
                            index = "1..*",
                            arity = "1..*",
                            paramLabel = "HOST:PORT",
                            converter = AddressConverter.class,
                            description = "The first of each member's 8 ports.")
                    List<Address> addresses,
            @Option(names = "--spare", description = "Reserve the partitions for hot pairs.") boolean spare,
            @Option(
                            names = "--zone",
                            split = ",",
                            paramLabel = "ZONE",
                            description =
                                    "The zone of all new members, or one for each address. Default: as the cluster file's zones say.")
                    @Nullable
                    List<String> zones) {
        return options.runRequest(
                client -> client.addMembers(new AddMembersRequest(role, addresses, spare, zones)),
                added -> added.members().stream()
                        .map(MemberCommand::formatAddedMember)
                        .collect(Collectors.joining("\n")));
    }

    @Command(name = "replace", description = "Move a journal replica to a new address, which ends its old process.")
    int replaceMember(
            @Mixin AdminOptions options,
            @Parameters(index = "0", paramLabel = "MEMBER", description = "The replica, such as journal-1.")
                    String name,
            @Parameters(
                            index = "1",
                            paramLabel = "HOST:PORT",
                            converter = AddressConverter.class,
                            description = "The first of its 8 ports.")
                    Address address,
            @Option(
                            names = "--zone",
                            paramLabel = "ZONE",
                            description = "The zone of the new address. Default: as the cluster file's zones say.")
                    @Nullable
                    String zone) {
        return options.runRequest(
                client -> client.replaceMember(name, address, zone),
                added -> formatAddedMember(added.members().get(0)));
    }

    @Command(
            name = "remove",
            description =
                    "Remove a gateway or feed, which ends its process; a stopped partition; or the last journal group, if it is stopped and has no pair.")
    int removeMember(
            @Mixin AdminOptions options, @Parameters(paramLabel = "MEMBER", description = MEMBER_HELP) String name) {
        return options.runRequest(client -> client.removeMember(name));
    }

    @Command(
            name = "drain",
            description =
                    "Prepare a restart: move a partition's pairs, a gateway's sessions or a coordinator's leadership away.")
    int drainMember(
            @Mixin AdminOptions options,
            @Parameters(paramLabel = "MEMBER", description = MEMBER_HELP) String name,
            @Mixin WaitOptions wait) {
        return options.runRequest(client -> {
            Acknowledgement started = client.setMemberDraining(name, true);
            if (wait.noWait) {
                return started;
            }
            int connectionCount =
                    WaitOptions.completeOperation(() -> new UpgradeClient(options.cluster.readFile(), client)
                            .waitUntilDrained(Membership.requireMember(client.getCatalog(), name), wait.getTimeout()));
            return new Acknowledgement(name + " is drained" + describeRemainingConnections(connectionCount));
        });
    }

    @Command(name = "undrain", description = "Let a member receive pairs or sessions again.")
    int undrainMember(
            @Mixin AdminOptions options, @Parameters(paramLabel = "MEMBER", description = MEMBER_HELP) String name) {
        return options.runRequest(client -> client.setMemberDraining(name, false));
    }

    static String describeRemainingConnections(int connectionCount) {
        return connectionCount == 0
                ? ""
                : "; these connections did not move, and end when their gateway stops: connectionCount="
                        + connectionCount;
    }

    static String formatAddedMember(Member member) {
        return "added " + member.getName() + " at " + member.getInternalAddress() + "; on that host, run: beacon node "
                + member.getName();
    }
}
