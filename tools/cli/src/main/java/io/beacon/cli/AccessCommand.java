package io.beacon.cli;

import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.AdminMessages.AccessSummary;
import io.beacon.coordinator.admin.AdminMessages.ConfirmAccessRequest;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "access", description = "Review and confirm the keys and disabled accounts after a restore.")
final class AccessCommand {
    @Command(
            name = "show",
            description =
                    "Print whether logins are suspended, the key counts, the disabled accounts and the funded pairs.")
    int printAccess(@Mixin AdminOptions options) {
        return options.runRequest(AdminClient::getAccessSummary, AccessCommand::formatSummary);
    }

    @Command(name = "confirm", description = "Accept logins again, with the current keys and disabled accounts.")
    int confirmAccess(
            @Option(
                            names = "--unfunded-pairs",
                            paramLabel = "COUNT",
                            description =
                                    "The number of pairs that you expect to have no funds check. A cluster that uses funds requires it.")
                    @Nullable
                    Integer unfundedPairCount,
            @Mixin AdminOptions options) {
        return options.runRequest(admin -> admin.confirmAccess(new ConfirmAccessRequest(unfundedPairCount)));
    }

    private static String formatSummary(AccessSummary summary) {
        List<String> ranges = summary.unregisteredRanges().stream()
                .map(range -> "sessions " + range.first() + " to " + (range.limit() - 1))
                .toList();
        return String.join(
                "\n",
                "Logins:            "
                        + (summary.loginsSuspended() ? "suspended until `beacon access confirm`" : "accepted"),
                "Registered keys:   " + summary.validKeyCount() + " valid, " + summary.revokedKeyCount()
                        + " revoked (`beacon key list`)",
                "Unregistered keys: " + formatList(ranges),
                "Disabled accounts: " + formatList(summary.disabledAccountIds()),
                "Funded pairs:      " + formatList(Objects.requireNonNullElse(summary.fundedSymbols(), List.of())),
                "Copies not seen:   " + formatList(summary.outdatedMembers()));
    }

    private static String formatList(List<?> values) {
        return values.isEmpty() ? "none" : values.stream().map(String::valueOf).collect(Collectors.joining(", "));
    }
}
