package io.beacon.websocket;

import io.beacon.cluster.PairIndex;
import io.beacon.gateway.GatewayShard;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.runtime.Address;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import io.beacon.websocketprotocol.JsonInput;
import io.beacon.websocketprotocol.JsonOutput;

/**
 * Connects WebSocket clients (docs/websocket.md) to the sessions of one gateway shard, on that shard's thread. It adds
 * no poller or timer, so it costs nothing without clients.
 */
public final class WebSocketAdapter {
    /** A login's other fields, with a key of the maximum length. */
    private static final int LOGIN_BYTES = 672;

    /** Twice a symbol of 32 characters, a sequence of 16 digits, a timestamp of 19, and their punctuation. */
    private static final int CURSOR_BYTES = 116;

    final Environment environment;
    final GatewayShard shard;
    final WebSocketSettings settings;
    final JsonInput input = new JsonInput();
    final JsonOutput output = new JsonOutput();
    final OutcomeDecoder outcome = new OutcomeDecoder();
    final PairIndex pairs;
    final RequestDecoder decoder;
    final ReportEncoder encoder;

    public WebSocketAdapter(Environment environment, GatewayShard shard, WebSocketSettings settings) {
        this.environment = environment;
        this.shard = shard;
        this.settings = settings;
        pairs = shard.createPairIndex();
        decoder = new RequestDecoder(input, pairs);
        encoder = new ReportEncoder(output);
    }

    /** A resume needs a cursor for each pair that the session has used, so the limit always admits such a login. */
    int getMaxMessageBytes() {
        return Math.max(
                settings.maxMessageBytes(),
                LOGIN_BYTES + CURSOR_BYTES * pairs.listPairs().size());
    }

    /** The shards of a gateway share the address. */
    public void start(Address address) {
        environment.listen(address, ConnectionKind.CLIENT_STREAM, () -> new TraderConnection(this).getStream());
    }
}
