package io.beacon.systemtests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.Address;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import quickfix.FieldNotFound;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.field.BeginString;
import quickfix.field.ClOrdID;
import quickfix.field.ExecType;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.SenderCompID;
import quickfix.field.SendingTime;
import quickfix.field.TargetCompID;
import quickfix.field.TotNumReports;

/** A blocking FIX connection without a session layer, whose caller chooses the first sequence number. */
final class FixConnection implements AutoCloseable {
    private static final int READ_TIMEOUT_MILLIS = 120_000;
    private static final int RECONNECT_INTERVAL_MILLIS = 100;
    private static final String CHECKSUM_PREFIX = "\u000110=";
    private static final int TRAILER_LENGTH = CHECKSUM_PREFIX.length() + 4;

    private final Socket socket;
    private final InputStream input;
    private int nextSequence;

    FixConnection(Address address, int firstSequence) throws IOException {
        socket = new Socket(address.host(), address.port());
        socket.setSoTimeout(READ_TIMEOUT_MILLIS);
        input = new BufferedInputStream(socket.getInputStream());
        nextSequence = firstSequence;
    }

    int getNextSequence() {
        return nextSequence;
    }

    /** Returns the gateway's answer. */
    Message sendLogon(String apiKey) throws IOException, InvalidMessage {
        sendMessage(MsgType.LOGON, "98=0|108=300|554=" + apiKey);
        return readMessage();
    }

    /** Connects again like an engine, because a gateway closes a session's second connection until it has released the first. */
    static FixConnection logOnWithReset(Address address, String apiKey) throws Exception {
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(READ_TIMEOUT_MILLIS);
        while (true) {
            FixConnection connection = new FixConnection(address, 1);
            try {
                connection.sendMessage(MsgType.LOGON, "98=0|108=300|141=Y|554=" + apiKey);
                assertThat(connection.readMessage().getHeader().getString(MsgType.FIELD))
                        .isEqualTo(MsgType.LOGON);
                return connection;
            } catch (EOFException e) {
                connection.close();
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw e;
                }
                Thread.sleep(RECONNECT_INTERVAL_MILLIS);
            }
        }
    }

    /** Requires that the next messages are a restatement, and returns its ClOrdIDs. */
    List<String> readRestatement() throws IOException, InvalidMessage, FieldNotFound {
        List<String> clOrdIds = new ArrayList<>();
        Message report = readMessage();
        for (; report.getChar(ExecType.FIELD) == ExecType.RESTATED; report = readMessage()) {
            clOrdIds.add(report.getString(ClOrdID.FIELD));
        }
        assertThat(report.getInt(TotNumReports.FIELD)).isEqualTo(clOrdIds.size());
        return clOrdIds;
    }

    /** fields is TAG=VALUE pairs separated by vertical bars, or empty. */
    void sendMessage(String messageType, String fields) throws IOException {
        Message message = new Message();
        Message.Header header = message.getHeader();
        header.setString(BeginString.FIELD, "FIX.4.4");
        header.setString(MsgType.FIELD, messageType);
        header.setString(SenderCompID.FIELD, "CLIENT");
        header.setString(TargetCompID.FIELD, "BEACON");
        header.setInt(MsgSeqNum.FIELD, nextSequence++);
        header.setUtcTimeStamp(SendingTime.FIELD, LocalDateTime.now(ZoneOffset.UTC));
        for (String field : fields.split("\\|", -1)) {
            int separator = field.indexOf('=');
            if (separator > 0) {
                message.setString(Integer.parseInt(field.substring(0, separator)), field.substring(separator + 1));
            }
        }
        socket.getOutputStream().write(message.toString().getBytes(ISO_8859_1));
    }

    Message readMessage() throws IOException, InvalidMessage {
        StringBuilder text = new StringBuilder();
        while (text.length() < TRAILER_LENGTH || text.indexOf(CHECKSUM_PREFIX) != text.length() - TRAILER_LENGTH) {
            int value = input.read();
            if (value < 0) {
                throw new EOFException("the gateway closed the connection: partialMessage=" + text);
            }
            text.append((char) value);
        }
        return new Message(text.toString());
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
