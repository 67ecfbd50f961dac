package io.beacon.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.beacon.cluster.Role;
import io.beacon.fixprotocol.InboundMessage;
import io.beacon.journal.client.JournalClient;
import io.beacon.runtime.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import quickfix.UnsupportedMessageType;
import quickfix.field.ClOrdID;
import quickfix.field.PossResend;
import quickfix.field.SenderCompID;

/**
 * Runs QuickFIX's FIX 4.4 acceptor transcripts against the session layer, with its log on three journal replicas and an
 * echo application. Fields must have the expected order and values, except for those that the data's README relaxes.
 */
class TranscriptTest {
    private static final Path DIRECTORY = Path.of("../../../shared/data/quickfix-fix44-acceptance");
    private static final Pattern LINE = Pattern.compile("([iIeE])(?:(\\d),)?(.*)");
    private static final FixSettings SETTINGS = new FixSettings(1, "ISLD", 4096, 10_000, 10, 1, 1, 16, 64 << 20);

    /** Where QuickFIX/J differs from QuickFIX: pairs of a transcript's text and its replacement. See docs/fix.md. */
    private static final Map<String, List<String>> DIFFERENCES = Map.of(
            "11c_NewSeqNoLess.def", List.of("|372=4|373=5|", "|371=36|372=4|373=5|"),
            "2f_PossDupOrigSendingTimeTooHigh.def", List.of("|372=D|373=10|", "|371=122|372=D|373=10|"),
            "2o_SendingTimeValueOutOfRange.def", List.of("|372=0|373=10|", "|371=52|372=0|373=10|"),
            "2q_MsgTypeNotValid.def", List.of("|372=*|", "|371=35|372=*|"),
            // The message lacks both tags.
            "14b_RequiredFieldMissing.def", List.of("|371=11|", "|371=55|"),
            // The echo omits the empty group.
            "21_RepeatingGroupSpecifierWithValueOfZero.def", List.of("|454=0|10=0|", "|10=0|"),
            // The transcript reuses MsgSeqNum 5 without PossDupFlag, which QuickFIX/J answers with a Logout.
            "8_OnlyAdminMessages.def",
                    List.of(
                            "|34=5|49=TW44|52=<TIME>|56=ISLD|7=1|16=0|", "|34=7|49=TW44|52=<TIME>|56=ISLD|7=1|16=0|",
                            "|35=5|34=6|49=TW44|", "|35=5|34=8|49=TW44|"));

    @TestFactory
    Stream<DynamicTest> shouldFollowTranscripts() throws IOException {
        assumeTrue(
                Files.isDirectory(DIRECTORY),
                "test data is absent: directory=" + DIRECTORY.toAbsolutePath().normalize());
        try (Stream<Path> files = Files.list(DIRECTORY)) {
            List<Path> transcripts = files.filter(file -> file.toString().endsWith(".def"))
                    .sorted()
                    .toList();
            assertThat(transcripts).hasSize(59);
            return transcripts.stream()
                    .map(file -> DynamicTest.dynamicTest(file.getFileName().toString(), () -> runTranscript(file)));
        }
    }

    private static void runTranscript(Path file) throws IOException {
        try (SimulatedVenue venue = new SimulatedVenue(1, SETTINGS)) {
            venue.catalog.getMembers(Role.JOURNAL).forEach(venue::startMember);
            Address address = venue.getGateway(0).getFixAddress();
            EchoLogons logons = new EchoLogons();
            venue.world.startProcess(address.host(), environment -> {
                logons.journal = new JournalClient(environment, venue.catalog, 0);
                new FixAcceptor(environment, SETTINGS, logons, 1, new HashSet<>()).listenAt(address);
            });
            venue.runForMillis(1000);
            Map<String, RawClient> clients = new HashMap<>();
            for (String text : readLines(file)) {
                Matcher line = LINE.matcher(text.strip());
                if (!line.matches()) {
                    continue;
                }
                String clientName = Objects.requireNonNullElse(line.group(2), "1");
                RawClient client = clients.get(clientName);
                String context = file.getFileName() + ": " + line.group();
                switch (line.group(1) + (line.group(3).endsWith("CONNECT") ? line.group(3) : "")) {
                    case "iCONNECT" -> {
                        // The transcripts assume an acceptor that resets its sequence numbers after each session.
                        logons.sessionId += clients.values().stream().allMatch(RawClient::isClosed) ? 1 : 0;
                        clients.put(clientName, new RawClient(venue, address));
                    }
                    case "iDISCONNECT" -> client.disconnect();
                    case "eDISCONNECT" ->
                        assertThat(client.readMessage()).as(context).isNull();
                    case "I" -> client.sendText(RawClient.completeMessage(line.group(3)));
                    case "E" ->
                        assertThat(normalizeMessage(client.readMessage()))
                                .as(context)
                                .isEqualTo(normalizeMessage(line.group(3)));
                    default -> throw new IllegalArgumentException("unknown directive: " + context);
                }
            }
        }
    }

    private static List<String> readLines(Path file) throws IOException {
        String text = Files.readString(file, ISO_8859_1).replace('\001', '|');
        List<String> replacements = DIFFERENCES.getOrDefault(file.getFileName().toString(), List.of());
        for (int index = 0; index < replacements.size(); index += 2) {
            assertThat(text).contains(replacements.get(index));
            text = text.replace(replacements.get(index), replacements.get(index + 1));
        }
        return text.lines().toList();
    }

    private static String normalizeMessage(String message) {
        return String.valueOf(message)
                .replaceAll("\\|(9|10|58)=[^|]*", "")
                .replaceAll("\\|(42|52|60|122)=(<TIME>|\\d{8}-\\d\\d:\\d\\d:\\d\\d(\\.\\d{3})?)", "|$1=TIME");
    }

    static final class EchoLogons implements LogonHandler {
        JournalClient journal;
        private int sessionId;

        @Override
        public int authenticateLogon(InboundMessage logon) throws LogonException {
            if (!logon.getHeaderValue(SenderCompID.FIELD).equals("TW44")) {
                throw new LogonException("unknown SenderCompID", false);
            }
            return sessionId;
        }

        @Override
        public JournalClient getJournal() {
            return journal;
        }

        @Override
        public FixApplication createApplication(FixSession session, InboundMessage logon) {
            return new EchoApplication(session, new HashSet<>());
        }
    }

    /** Echoes orders and security definitions, except a PossResend of a known order. It stores nothing. */
    private record EchoApplication(FixSession session, Set<String> clOrdIds) implements FixApplication {
        @Override
        public void onMessage(InboundMessage message) throws UnsupportedMessageType {
            if (!List.of("D", "d").contains(message.getType())) {
                throw new UnsupportedMessageType();
            }
            if (clOrdIds.add(message.getValue(ClOrdID.FIELD))
                    || !message.getHeaderValue(PossResend.FIELD).equals("Y")) {
                session.sendMessage(message);
            }
        }

        @Override
        public boolean canAcceptMessage(InboundMessage message) {
            return true;
        }

        @Override
        public boolean poll() {
            return false;
        }

        @Override
        public void start() {
            session.getLogonAnswer().releaseAnswer();
        }

        @Override
        public void onTick() {}

        @Override
        public void close() {}
    }
}
