package io.beacon.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.fixprotocol.FixFramer;
import io.beacon.fixprotocol.InboundMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MalformedInputTest extends VenueTest {
    private static final List<String> TEMPLATES = List.of(
            "D|11=ID|40=2|44=100.5|38=1|59=1|18=6|7928=M|" + BUY,
            "G|11=ID|41=0|40=2|44=100|38=2|" + BUY,
            "F|11=ID|41=1|" + BUY,
            "H|11=0|55=BTC-USD|54=1|790=ID",
            "q|11=ID|530=1|" + SELL,
            "2|7=1|16=3",
            "1|112=ID");

    @Test
    void shouldRefuseAnInvalidKeyWithoutQuotingIt() {
        String forgedKey = venue.createKey(1, 1).replace("bk1.1.1.", "bk1.1.2.");
        RawClient client = sendLogon(0, forgedKey, 1, "");
        assertThat(client.expectMessage("35=5|34=0|58=AUTHENTICATION_FAILED retryable=false..."))
                .doesNotContain(forgedKey);
        client.expectClose();
        logOn(1);
    }

    /** The key is valid if the gateway's catalog is outdated, and QuickFIX for C++ would count a Logout as a message of its session. */
    @Test
    void shouldCloseWithoutALogoutIfTheKeyNamesAnUnknownRestore() {
        String key = venue.apiKeys.issueKey(new ApiKeys.Identity(1, 1, false), 1, 1, new SplittableRandom(1));

        sendLogon(0, key, 1, "").expectClose();
        sendLogon(0, key.replace(".1.1.", ".1.2."), 1, "").expectMessage("35=5|34=0|58=AUTHENTICATION_FAILED...");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "108=0",
                "108=301",
                "108=x",
                "108=30|8013=1",
                "108=30|9010=1",
                "108=30|8013=Y|9010=60001",
                "108=30|8013=Y|9010=-1"
            })
    void shouldRefuseInvalidLogonValues(String fields) {
        RawClient client = connectClient(0);
        client.sendMessage("A", "98=0|554=" + venue.createKey(1, 1) + "|" + fields);
        client.expectMessage("35=5|34=0|58=PROTOCOL_ERROR...");
        client.expectClose();
    }

    @Test
    void shouldLimitConnectionCountAndLogonTime() {
        List<RawClient> clients = Stream.generate(() -> connectClient(0))
                .limit(SETTINGS.maxConnectionCount() + 1L)
                .toList();
        venue.runForMillis(SETTINGS.logonTimeoutMillis() / 2);
        assertThat(clients).filteredOn(RawClient::isClosed).hasSize(1);
        venue.runForMillis(SETTINGS.logonTimeoutMillis());
        assertThat(clients).allMatch(RawClient::isClosed);
        logOn(1);
    }

    @Test
    void shouldCloseOnAnOversizedMessageBeforeItsBody() {
        RawClient client = logOn(1);
        client.sendText("8=FIX.4.4\0019=1025\001");
        client.expectMessage("35=5|58=PROTOCOL_ERROR retryable=false: BodyLength is above maxMessageBytes=1024");
        client.expectClose();
    }

    @Test
    void shouldRecoverMoreMessagesAfterAGapThanItQueues() {
        RawClient client = logOn(1);
        int count = 2500;
        client.nextNumber = 3;
        for (int index = 3; index < count; index++) {
            client.sendMessage("H", "11=" + index + "|55=BTC-USD|54=1");
        }
        client.expectMessage("35=2|7=2|16=0");
        client.nextNumber = 2;
        for (int index = 2; index < count; index++) {
            client.sendMessage("H", "43=Y|122=<TIME>|11=" + index + "|55=BTC-USD|54=1");
        }
        for (int index = 2; index < count; index++) {
            client.expectMessage("150=I|11=" + index);
        }
        client.expectNoMessage();
    }

    /** The mutated bodies have a valid length and checksum, so that they reach the parsers. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void shouldKeepTheSessionRecoverableAndOthersUnaffectedAfterMutatedMessages(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        RawClient bystander = logOn(2);
        RawClient client = logOn(1);
        for (int index = 0; index < 3000; index++) {
            String template = TEMPLATES.get(random.nextInt(TEMPLATES.size()));
            String fields = template.substring(2).replace("=ID", "=" + index).replace("<TIME>", "20270106-08:00:00");
            client.sendMessage(template.substring(0, 1), mutateText(fields, random));
            client.sendMessage("4", "36=" + (client.nextNumber + 1)); // Closes the gap that a garbled message leaves.
            venue.runForMillis(1);
            if (client.isClosed() || index % 500 == 499) {
                client.disconnect();
                client = sendLogon(random.nextInt(2), venue.createKey(1, 1), 1, "|141=Y");
                client.expectMessage("35=A|34=1");
            }
        }
        placeOrder(bystander, "a", BUY + "|44=1|38=1");
        assertThat(venue.world.getFailures()).isEmpty();
    }

    @Test
    void shouldFrameTheSameMessagesAtAnyChunkBoundaries() throws FixFramer.FramingException {
        SplittableRandom random = new SplittableRandom(1);
        RawClient client = connectClient(0);
        for (int iteration = 0; iteration < 5000; iteration++) {
            String intact = client.formatMessage("1", "112=first");
            String stream = intact
                    + mutateText(client.formatMessage("1", "112=second"), random)
                    + client.formatMessage("0", "");
            List<String> expectedMessages = frameText(stream, stream.length());
            assertThat(expectedMessages)
                    .startsWith(intact)
                    .allMatch(message -> stream.contains(message) && message.endsWith("\001"));
            assertThat(frameText(stream, random.nextInt(1, 40))).isEqualTo(expectedMessages);
            expectedMessages.forEach(InboundMessage::parseText);
        }
    }

    private static List<String> frameText(String text, int chunkLength) throws FixFramer.FramingException {
        FixFramer framer = new FixFramer(1 << 20);
        UnsafeBuffer bytes = new UnsafeBuffer(text.getBytes(ISO_8859_1));
        List<String> messages = new ArrayList<>();
        for (int offset = 0; offset < text.length(); offset += chunkLength) {
            framer.appendBytes(bytes, offset, Math.min(chunkLength, text.length() - offset));
            for (String message = framer.readMessage(); message != null; message = framer.readMessage()) {
                messages.add(message);
            }
        }
        return messages;
    }

    private static String mutateText(String text, SplittableRandom random) {
        StringBuilder mutated = new StringBuilder(text);
        for (int count = random.nextInt(3); count > 0; count--) {
            int index = random.nextInt(mutated.length());
            char character =
                    random.nextBoolean() ? "0123456789=.-|".charAt(random.nextInt(14)) : (char) random.nextInt(256);
            switch (random.nextInt(3)) {
                case 0 -> mutated.deleteCharAt(index);
                case 1 -> mutated.insert(index, character);
                default -> mutated.setCharAt(index, character);
            }
        }
        return mutated.toString();
    }
}
