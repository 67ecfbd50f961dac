package io.beacon.cli;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.spi.FilterReply;
import io.beacon.node.warmup.PartitionWarmUp;
import org.slf4j.LoggerFactory;

/**
 * Logs to standard error from a background thread. When its queue is full, events are discarded instead of blocking the
 * caller, those below WARN first. BEACON_LOG_LEVEL sets the level of Beacon's own loggers.
 */
public final class LogConfigurator extends ContextAwareBase implements Configurator {
    private static final String PATTERN = "%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} %-5level [%thread] %logger{0}: %msg%n";
    private static final String BEACON_LOGGER_NAME = "io.beacon";
    private static final int QUEUE_CAPACITY = 16_384;

    @Override
    public ExecutionStatus configure(LoggerContext loggers) {
        PatternLayoutEncoder encoder = new PatternLayoutEncoder();
        encoder.setContext(loggers);
        encoder.setPattern(PATTERN);
        encoder.start();

        ConsoleAppender<ILoggingEvent> console = new ConsoleAppender<>();
        console.setContext(loggers);
        console.setTarget("System.err");
        console.setEncoder(encoder);
        console.addFilter(new WarmUpFilter());
        console.start();

        AsyncAppender queue = new AsyncAppender();
        queue.setContext(loggers);
        queue.setName("log");
        queue.setQueueSize(QUEUE_CAPACITY);
        queue.setNeverBlock(true);
        queue.addAppender(console);
        queue.start();

        Logger root = loggers.getLogger(Logger.ROOT_LOGGER_NAME);
        root.setLevel(Level.WARN);
        root.addAppender(queue);
        loggers.getLogger(BEACON_LOGGER_NAME).setLevel(getConfiguredLevel(Level.WARN));
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    /** A node logs at INFO by default; other commands log only warnings. */
    static void enableNodeLogging() {
        getLoggers().getLogger(BEACON_LOGGER_NAME).setLevel(getConfiguredLevel(Level.INFO));
    }

    /** Writes the queued events, for at most a second, and stops logging. */
    static void flushLogs() {
        getLoggers().stop();
    }

    private static LoggerContext getLoggers() {
        return (LoggerContext) LoggerFactory.getILoggerFactory();
    }

    private static Level getConfiguredLevel(Level defaultLevel) {
        return Level.toLevel(System.getenv("BEACON_LOG_LEVEL"), defaultLevel);
    }

    private static final class WarmUpFilter extends Filter<ILoggingEvent> {
        @Override
        public FilterReply decide(ILoggingEvent event) {
            return event.getThreadName().startsWith(PartitionWarmUp.THREAD_NAME_PREFIX)
                    ? FilterReply.DENY
                    : FilterReply.NEUTRAL;
        }
    }
}
