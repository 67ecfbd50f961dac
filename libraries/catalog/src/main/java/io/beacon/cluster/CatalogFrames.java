package io.beacon.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CatalogDeltaDecoder;
import io.beacon.protocol.codec.CatalogDeltaEncoder;
import io.beacon.protocol.codec.CatalogFragmentDecoder;
import io.beacon.protocol.codec.CatalogFragmentEncoder;
import io.beacon.protocol.codec.CatalogUpdateDecoder;
import io.beacon.protocol.codec.CatalogUpdateEncoder;
import io.beacon.runtime.Connection;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A catalog or a change of it, encoded as frames of a bounded length. */
public final class CatalogFrames {
    private static final int MAX_FRAGMENT_LENGTH = 256 << 10;

    private final List<MessageBuffer> frames = new ArrayList<>();

    public CatalogFrames(Catalog catalog) {
        String remainder = addFragments(new String(Json.encodeJson(catalog), UTF_8));
        addFrame().beginMessage(new CatalogUpdateEncoder()).json(remainder);
    }

    public CatalogFrames(CatalogChange change) {
        String remainder = addFragments(new String(Json.encodeJson(change), UTF_8));
        addFrame().beginMessage(new CatalogDeltaEncoder()).json(remainder);
    }

    static boolean isCatalogFrame(int templateId) {
        return templateId == CatalogFragmentDecoder.TEMPLATE_ID
                || templateId == CatalogUpdateDecoder.TEMPLATE_ID
                || templateId == CatalogDeltaDecoder.TEMPLATE_ID;
    }

    public void sendTo(Connection connection) {
        frames.forEach(frame -> connection.send(frame.getBuffer(), frame.getLength()));
    }

    /** Returns the end of json, which belongs in the last frame. */
    private String addFragments(String json) {
        int offset = 0;
        for (; json.length() - offset > MAX_FRAGMENT_LENGTH; offset += MAX_FRAGMENT_LENGTH) {
            addFrame()
                    .beginMessage(new CatalogFragmentEncoder())
                    .json(json.substring(offset, offset + MAX_FRAGMENT_LENGTH));
        }
        return json.substring(offset);
    }

    private MessageBuffer addFrame() {
        MessageBuffer frame = new MessageBuffer();
        frames.add(frame);
        return frame;
    }

    /** Decodes the catalog frames of one connection. */
    public static final class Receiver {
        private final List<String> fragments = new ArrayList<>();

        /** Discards the fragments of a connection that has closed. */
        public void clearFragments() {
            fragments.clear();
        }

        /** Returns the catalog that the frame completes, or null. A change applies to current. */
        public @Nullable Catalog decodeFrame(Connection connection, Catalog current, DirectBuffer buffer, int offset) {
            int templateId = Messages.getTemplateId(buffer, offset);
            if (templateId == CatalogFragmentDecoder.TEMPLATE_ID) {
                fragments.add(Messages.wrapMessage(new CatalogFragmentDecoder(), buffer, offset)
                        .json());
                return null;
            }
            if (templateId == CatalogUpdateDecoder.TEMPLATE_ID) {
                return parseDocument(
                        Messages.wrapMessage(new CatalogUpdateDecoder(), buffer, offset)
                                .json(),
                        Catalog.class);
            }
            CatalogChange change = parseDocument(
                    Messages.wrapMessage(new CatalogDeltaDecoder(), buffer, offset)
                            .json(),
                    CatalogChange.class);
            if (change.baseVersion() == current.version()) {
                return change.applyTo(current);
            }
            if (change.version() > current.version()) {
                // Another coordinator sent a version in between. The next connection starts with a whole catalog.
                connection.close();
            }
            return null;
        }

        private <T> T parseDocument(String lastFragment, Class<T> type) {
            fragments.add(lastFragment);
            String json = String.join("", fragments);
            fragments.clear();
            return Json.parseJson(json, type);
        }
    }
}
