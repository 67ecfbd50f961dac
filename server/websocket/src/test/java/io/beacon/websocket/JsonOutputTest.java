package io.beacon.websocket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.websocketprotocol.Field;
import io.beacon.websocketprotocol.JsonInput;
import io.beacon.websocketprotocol.JsonOutput;
import io.beacon.websocketprotocol.MessageException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JsonOutputTest {
    private final JsonOutput output = new JsonOutput();

    @Test
    void shouldSeparateTheElementsOfNestedAndEmptyContainers() {
        output.beginMessage("abandoned").beginArray(Field.BIDS);
        output.beginMessage("test").beginArray(Field.BIDS).endArray();
        output.beginArray(Field.ASKS).writeLevel("1", "2").writeLevel("3", "4").endArray();
        output.beginArray(Field.PAIRS).beginObject().endObject();
        output.beginObject()
                .writeInteger(Field.DEPTH, Long.MIN_VALUE)
                .endObject()
                .endArray();
        output.beginObject(Field.CURSORS)
                .writeCursor("A", 1)
                .writeCursorTimestamp("B", 2)
                .endObject();
        output.writeBoolean(Field.LAST, false).writeIdentifier(Field.ORDER_ID, Long.MAX_VALUE);

        assertThat(new String(output.copyMessage(), UTF_8)).isEqualTo("""
                {"type":"test","bids":[],"asks":[["1","2"],["3","4"]],"pairs":[{},{"depth":-9223372036854775808}],\
                "cursors":{"A":1,"B":"2"},"last":false,"order_id":"9223372036854775807"}""");
    }

    @Test
    void shouldKeepEveryCharacterOfAStringAsText() throws MessageException {
        JsonInput input = new JsonInput();
        for (int codePoint : IntStream.concat(IntStream.range(0, 300), IntStream.of(0x2028, 0x1F600))
                .toArray()) {
            String text = "x".repeat(10 * codePoint % 4000) + Character.toString(codePoint) + "y";
            byte[] message =
                    output.beginMessage("test").writeString(Field.MESSAGE, text).copyMessage();

            input.parseMessage(message, 0, message.length);
            assertThat(input.getString(Field.MESSAGE)).isEqualTo(text);
        }
    }
}
