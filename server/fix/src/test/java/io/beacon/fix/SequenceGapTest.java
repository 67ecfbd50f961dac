package io.beacon.fix;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequenceGapTest extends VenueTest {
    private static final String BID = "|40=2|44=1|38=1|" + BUY;

    private final String apiKey = venue.createKey(1, 1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldDiscardEarlyMessagesAtAReset(boolean gapFilled) {
        RawClient client = sendLogon(0, apiKey, 3, "");
        client.expectMessage("35=A");
        client.expectMessage("35=2|7=1");
        client.sendMessage("D", "11=withdrawn" + BID);
        if (gapFilled) {
            fillGap(client, 1, 5);
        }
        client.nextNumber = 1;
        client.sendMessage("A", "98=0|108=30|141=Y|554=" + apiKey);
        client.expectMessage("35=A|34=1");
        IntStream.range(0, 5).forEach(index -> placeOrder(client, "order-" + index, BUY + "|44=1|38=1"));
        client.expectNoMessage();
    }

    @Test
    void shouldReleaseTheMemoryOfSkippedMessages() {
        RawClient client = logOn(1);
        for (int index = 0; index < 1000; index++) {
            int lostNumber = client.nextNumber++;
            client.sendMessage("AF", "584=skipped|585=7");
            client.expectMessage("35=2|7=" + lostNumber);
            fillGap(client, lostNumber, client.nextNumber);
            client.sendMessage("0", "");
        }
        placeOrder(client, "a", BUY + "|44=1|38=1");
    }

    @Test
    void shouldRequestAGapThatDirectlyFollowsAGapFill() {
        RawClient client = sendLogon(0, apiKey, 3, "");
        client.expectMessage("35=A");
        client.expectMessage("35=2|7=1");
        fillGap(client, 1, 4);
        client.nextNumber = 5;
        client.sendMessage("D", "11=a" + BID);
        client.expectMessage("35=2|7=4");
        fillGap(client, 4, 5);
        client.expectMessage("150=0|11=a");
    }

    @Test
    void shouldRepeatAResendRequestThatHasNoEffect() {
        RawClient client = logOn(1);
        client.nextNumber = 3;
        client.sendMessage("D", "11=a" + BID);
        client.expectMessage("35=2|7=2");
        for (int count = 0; count < 2; count++) {
            client.expectMessage("35=0");
            client.sendMessage("0", "");
        }
        client.expectMessage("35=2|7=2");
        fillGap(client, 2, 3);
        client.expectMessage("150=0|11=a");
    }

    @Test
    void shouldRequestAGapByNextExpectedMsgSeqNum() {
        RawClient client = sendLogon(0, apiKey, 3, "|789=1");
        client.expectMessage("35=A|789=1");
        client.sendMessage("D", "11=a" + BID);
        client.expectNoMessage();
        fillGap(client, 1, 3);
        client.expectMessage("150=0|11=a");
    }

    @Test
    void shouldAnswerEarlyRequestsInOrder() {
        RawClient client = logOn(1);
        IntStream.range(0, 300).forEach(index -> placeOrder(client, "" + index, BUY + "|44=1|38=1"));
        int lostNumber = client.nextNumber++;
        client.sendMessage("AF", "584=all|585=7");
        client.sendMessage("x", "320=pairs|559=4");
        client.sendMessage("F", "11=cancel|41=0|" + BUY);
        client.expectMessage("35=2");
        fillGap(client, lostNumber, lostNumber + 1);
        IntStream.range(0, 300).forEach(index -> client.expectMessage("150=I|11=" + index));
        client.expectMessage("35=y");
        client.expectMessage("150=4|11=cancel");
    }

    @ParameterizedTest
    @ValueSource(strings = {"789=x", "141=X", "141=Y", "5000=1", "96=data"})
    void shouldLeaveTheSessionUnchangedByAnInvalidLogon(String field) {
        RawClient client = logOn(1);
        sendLogon(1, apiKey, 4, "|" + field).expectMessage("35=5|34=0|58=PROTOCOL_ERROR retryable=false...");
        client.sendMessage("D", "11=a" + BID);
        client.expectMessage("34=2|150=0");
    }

    @Test
    void shouldNotCountAMissingMessageForAWrongBeginString() {
        RawClient client = logOn(1);
        client.sendText(RawClient.completeMessage("8=FIX.4.2|35=0|34=1|49=CLIENT|52=<TIME>|56=BEACON|"));
        client.expectMessage("35=5");
        client = sendLogon(1, apiKey, 4, "");
        client.expectMessage("35=A");
        client.expectMessage("35=2|7=2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"8013=Y", "9001=Y", "554=other"})
    void shouldRefuseAResetThatChangesTheLogin(String field) {
        RawClient client = logOn(1);
        client.nextNumber = 1;
        client.sendMessage("A", "98=0|108=30|141=Y|" + field);
        client.expectMessage("35=5|34=2|58=PROTOCOL_ERROR retryable=false: tag ...");
    }

    @ParameterizedTest
    @ValueSource(strings = {"355=note", "355=note|354=4", "354=900|355=note", "453=", "453=x", "x=1"})
    void shouldRejectAnUnparsableMessageAndContinue(String fields) {
        RawClient client = logOn(1);
        client.sendMessage("D", "11=a" + BID + "|" + fields);
        client.expectMessage("35=3|45=2|372=D");
        placeOrder(client, "a", BUY + "|44=1|38=1");
    }

    private static void fillGap(RawClient client, int firstNumber, int newNumber) {
        int nextNumber = client.nextNumber;
        client.nextNumber = firstNumber;
        client.sendMessage("4", "43=Y|122=<TIME>|123=Y|36=" + newNumber);
        client.nextNumber = nextNumber;
    }
}
