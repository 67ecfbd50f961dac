package io.beacon.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.fixprotocol.FixFramer;
import io.beacon.fixprotocol.QuickFixSessions;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import java.util.ArrayDeque;
import java.util.Locale;
import java.util.regex.Pattern;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import quickfix.FieldNotFound;
import quickfix.IncorrectDataFormat;
import quickfix.IncorrectTagValue;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.MessageUtils;
import quickfix.SystemTime;
import quickfix.UtcTimestampPrecision;
import quickfix.field.converter.UtcTimestampConverter;

/** A connection without a session layer. Messages are written with | in place of SOH. */
final class RawClient implements ConnectionHandler {
    private static final Pattern TIME = Pattern.compile("<TIME([+-]\\d+)?>");

    /** The MsgSeqNum of the next {@link #sendMessage}. */
    int nextNumber = 1;

    boolean pauseAfterEachRead;

    private final SimulatedVenue venue;
    private final FixFramer framer = new FixFramer(1 << 16);
    private final ArrayDeque<String> messages = new ArrayDeque<>();
    private Connection connection;
    private boolean closed;

    RawClient(SimulatedVenue venue, Address address) {
        this.venue = venue;
        venue.clientProcess.execute(
                () -> venue.clientProcess.getEnvironment().connect(address, ConnectionKind.CLIENT_STREAM, this));
        venue.waitUntil(() -> connection != null);
    }

    /** Replaces the time placeholders, and adds BodyLength and CheckSum where they are absent. */
    static String completeMessage(String template) {
        String text = TIME.matcher(template)
                .replaceAll(time -> UtcTimestampConverter.convert(
                        SystemTime.getLocalDateTime()
                                .plusSeconds(time.group(1) == null ? 0 : Long.parseLong(time.group(1))),
                        UtcTimestampPrecision.SECONDS));
        if (!text.contains("|9=")) {
            int bodyStart = text.indexOf('|') + 1;
            int bodyEnd = text.contains("|10=") ? text.indexOf("|10=") + 1 : text.length();
            text = text.substring(0, bodyStart) + "9=" + (bodyEnd - bodyStart) + "|" + text.substring(bodyStart);
        }
        if (!text.contains("|10=")) {
            text += String.format(
                    Locale.ROOT, "10=%03d|", text.replace('|', '\001').chars().sum() % 256);
        }
        return text.replace('|', '\001');
    }

    /** Requires that message has the field. */
    static String getField(String message, int tag) {
        return requireNonNull(MessageUtils.getStringField(message.replace('|', '\001'), tag));
    }

    /** Returns a complete message with the next MsgSeqNum. fields starts with any further header fields. */
    String formatMessage(String type, String fields) {
        return completeMessage("8=FIX.4.4|35=" + type + "|34=" + nextNumber++ + "|49=CLIENT|52=<TIME>|56=BEACON|"
                + (fields.isEmpty() ? "" : fields + "|"));
    }

    void sendMessage(String type, String fields) {
        sendText(formatMessage(type, fields));
    }

    void sendText(String text) {
        venue.clientProcess.execute(() -> connection.send(new UnsafeBuffer(text.getBytes(ISO_8859_1)), text.length()));
    }

    /** Returns the next message, or null if the connection closes first. */
    String readMessage() {
        venue.waitUntil(() -> closed || !messages.isEmpty());
        return messages.pollFirst();
    }

    /** Requires the next message to be valid under the standard dictionary and to have each of expectedFields. */
    String expectMessage(String expectedFields) {
        String message = readMessage();
        assertThat(message).as("a message with " + expectedFields).isNotNull();
        for (String field : expectedFields.split("\\|", -1)) {
            assertThat(message)
                    .contains("|" + (field.endsWith("...") ? field.substring(0, field.length() - 3) : field + "|"));
        }
        try {
            QuickFixSessions.getDictionary()
                    .validate(new Message(message.replace('|', '\001'), QuickFixSessions.getDictionary()));
        } catch (InvalidMessage | IncorrectTagValue | FieldNotFound | IncorrectDataFormat e) {
            throw new AssertionError("invalid message: " + message, e);
        }
        return message;
    }

    boolean hasMessage(String field) {
        return messages.stream().anyMatch(message -> message.contains("|" + field + "|"));
    }

    void expectNoMessage() {
        venue.runForMillis(500);
        assertThat(messages).isEmpty();
    }

    void expectClose() {
        assertThat(readMessage()).isNull();
    }

    /** Requires a close without a message, and expectedReason in the last message that a gateway has logged. */
    void expectClose(String expectedReason) {
        expectClose();
        assertThat(venue.listLogMessages()).last().asString().contains(expectedReason);
    }

    boolean isClosed() {
        return closed;
    }

    void setReadPaused(boolean paused) {
        venue.clientProcess.execute(() -> connection.setReadPaused(paused));
    }

    void disconnect() {
        venue.clientProcess.execute(connection::close);
        venue.runForMillis(50);
    }

    @Override
    public void onOpen(Connection opened) {
        connection = opened;
    }

    @Override
    public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
        if (pauseAfterEachRead) {
            source.setReadPaused(true);
        }
        framer.appendBytes(buffer, offset, length);
        try {
            for (String message = framer.readMessage(); message != null; message = framer.readMessage()) {
                messages.addLast(message.replace('\001', '|'));
            }
        } catch (FixFramer.FramingException e) {
            throw new AssertionError(e);
        }
    }

    @Override
    public void onClose(Connection source) {
        closed = true;
    }
}
