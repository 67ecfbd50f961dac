package io.beacon.fixprotocol;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import quickfix.Application;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DataDictionary;
import quickfix.DefaultSessionFactory;
import quickfix.FixVersions;
import quickfix.Group;
import quickfix.Log;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.MessageFactory;
import quickfix.MessageStoreFactory;
import quickfix.Session;
import quickfix.SessionFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.field.MsgType;

/** Creates QuickFIX/J sessions that have no socket, thread or log of their own. */
public final class QuickFixSessions {
    /** SendingTime must differ from the local clock by less than this. */
    public static final int MAX_CLOCK_OFFSET_SECONDS = 120;

    private static final AtomicLong SESSION_COUNT = new AtomicLong();

    private static final MessageFactory MESSAGE_FACTORY = new MessageFactory() {
        @Override
        public Message create(String beginString, String messageType) {
            return createMessage(messageType);
        }

        @Override
        public Group create(String beginString, String messageType, int countTag) {
            throw new UnsupportedOperationException("no outgoing message has a group: countTag=" + countTag);
        }
    };

    /** QuickFIX/J's events quote whole messages, including the API key. */
    private static final Log DISCARDING_LOG = new Log() {
        @Override
        public void clear() {}

        @Override
        public void onIncoming(String message) {}

        @Override
        public void onOutgoing(String message) {}

        @Override
        public void onEvent(String text) {}

        @Override
        public void onErrorEvent(String text) {}
    };

    private static final DataDictionary DICTIONARY = loadDictionary();

    private QuickFixSessions() {}

    public static DataDictionary getDictionary() {
        return DICTIONARY;
    }

    public static Message createMessage(String messageType) {
        Message message = new Message();
        message.getHeader().setString(MsgType.FIELD, messageType);
        return message;
    }

    /** The caller closes the session, which removes it from QuickFIX/J's static registry. */
    public static Session createSession(
            String senderCompId,
            String targetCompId,
            Map<String, String> values,
            Application application,
            MessageStoreFactory stores) {
        // The qualifier is not sent. It keeps sessions with equal CompIDs apart in the registry.
        SessionID id = new SessionID(
                FixVersions.BEGINSTRING_FIX44,
                senderCompId,
                targetCompId,
                Long.toString(SESSION_COUNT.incrementAndGet()));
        SessionSettings settings = new SessionSettings();
        settings.setString(id, SessionFactory.SETTING_CONNECTION_TYPE, SessionFactory.ACCEPTOR_CONNECTION_TYPE);
        settings.setBool(id, Session.SETTING_NON_STOP_SESSION, true);
        // QuickFIX/J truncates the offset to seconds before it compares.
        settings.setLong(id, Session.SETTING_MAX_LATENCY, MAX_CLOCK_OFFSET_SECONDS - 1);
        values.forEach((key, value) -> settings.setString(id, key, value));
        try {
            return new DefaultSessionFactory(application, stores, unusedId -> DISCARDING_LOG, MESSAGE_FACTORY)
                    .create(id, settings);
        } catch (ConfigError e) {
            throw new IllegalStateException("invalid QuickFIX/J settings: sessionId=" + id, e);
        }
    }

    /** Takes the instance from the session factory's cache, so that the dictionary is parsed once. */
    private static DataDictionary loadDictionary() {
        try (Session session = createSession("A", "B", Map.of(), new ApplicationAdapter(), new MemoryStoreFactory())) {
            return session.getDataDictionary();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
