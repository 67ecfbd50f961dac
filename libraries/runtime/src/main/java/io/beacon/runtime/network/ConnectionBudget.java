package io.beacon.runtime.network;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds what the accepted connections of one thread hold, except authenticated links between nodes. A connection is
 * anonymous until {@link Connection#tryAdmit} succeeds, and anonymous connections are closed first.
 */
final class ConnectionBudget {
    /** For the incomplete input of all connections, and the unsent output of anonymous ones. */
    static final long MAX_INPUT_BYTES = Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 14);

    private static final Logger LOG = LoggerFactory.getLogger(ConnectionBudget.class);
    private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Lets clients and nodes authenticate on this thread while another thread's connections fill the process. */
    private static final int MIN_ANONYMOUS_COUNT = 64;

    /** A full socket retains two partly used buffers, and each may have eight times the length of its content. */
    private static final int MAX_BUFFER_OVERHEAD_FACTOR = 16;

    /** Fits in the smallest buffer, with a message header. */
    private static final int MIN_SEND_LIMIT_BYTES = 512;

    private final ConnectionLimit limit;

    /** In the order of their acceptance. */
    private final Set<Account> anonymousAccounts = new LinkedHashSet<>();

    private final Set<Account> admittedAccounts = new LinkedHashSet<>();
    private long totalInputBytes;
    private long totalOutputBytes;
    private long maxOutputBytes;
    private int sendingAccountCount;
    private long nextLogNanos = System.nanoTime();

    ConnectionBudget(ConnectionLimit limit) {
        this.limit = limit;
    }

    /** evictConnection closes the connection and frees its memory at once. */
    Account openAccount(LongSupplier getQueuedBytes, Runnable evictConnection) {
        Account account = new Account(getQueuedBytes, evictConnection);
        anonymousAccounts.add(account);
        limit.addConnection();
        enforceConnectionLimit();
        return account;
    }

    void closeAccounts() {
        List.copyOf(anonymousAccounts).forEach(Account::close);
        List.copyOf(admittedAccounts).forEach(Account::close);
    }

    void enforceConnectionLimit() {
        while (limit.isExceeded() && anonymousAccounts.size() > MIN_ANONYMOUS_COUNT) {
            logExcess("maxConnectionCount", limit.getMaxCount());
            anonymousAccounts.iterator().next().closeConnection();
        }
    }

    void enforceByteLimits() {
        if (totalInputBytes > MAX_INPUT_BYTES) {
            logExcess("maxInputBytes", MAX_INPUT_BYTES);
            closeLargest(anonymousAccounts, Account::getInputCharge, () -> totalInputBytes, MAX_INPUT_BYTES);
            closeLargest(admittedAccounts, Account::getInputCharge, () -> totalInputBytes, MAX_INPUT_BYTES);
        }
        if (totalOutputBytes > maxOutputBytes) {
            logExcess("maxOutputBytes", maxOutputBytes);
            closeLargest(admittedAccounts, account -> account.outputBytes, () -> totalOutputBytes, maxOutputBytes);
        }
    }

    /** Frees an eighth of maxBytes, so that one sort serves many further reads. */
    private static void closeLargest(
            Set<Account> accounts, ToLongFunction<Account> getCharge, LongSupplier getTotalBytes, long maxBytes) {
        List<Account> candidates = new ArrayList<>(accounts);
        candidates.forEach(account -> account.setOutputBytes(account.getQueuedBytes.getAsLong()));
        candidates.removeIf(account -> getCharge.applyAsLong(account) == 0);
        candidates.sort(Comparator.comparingLong(getCharge).reversed());
        for (int index = 0; index < candidates.size() && getTotalBytes.getAsLong() > maxBytes - maxBytes / 8; index++) {
            candidates.get(index).closeConnection();
        }
    }

    private void logExcess(String limitName, long limitValue) {
        if (System.nanoTime() - nextLogNanos >= 0) {
            nextLogNanos = System.nanoTime() + LOG_INTERVAL_NANOS;
            LOG.warn("closing connections above a limit: {}={}", limitName, limitValue);
        }
    }

    /** The charges of one connection. No method has an effect after {@link #close}. */
    final class Account {
        private final LongSupplier getQueuedBytes;
        private final Runnable evictConnection;
        private long inputBytes;
        private long outputBytes;
        private boolean admitted;
        private boolean closed;

        private Account(LongSupplier getQueuedBytes, Runnable evictConnection) {
            this.getQueuedBytes = getQueuedBytes;
            this.evictConnection = evictConnection;
        }

        boolean tryAdmit(long outputBudgetBytes) {
            if (!closed && !admitted && limit.tryAdmitConnection()) {
                admitted = true;
                anonymousAccounts.remove(this);
                admittedAccounts.add(this);
                totalInputBytes -= outputBytes;
                totalOutputBytes += outputBytes;
                maxOutputBytes = Math.max(maxOutputBytes, outputBudgetBytes);
            }
            return admitted;
        }

        void revokeAdmission() {
            if (!closed && admitted) {
                setOutputBytes(0);
                admitted = false;
                admittedAccounts.remove(this);
                anonymousAccounts.add(this);
                limit.removeConnection(true);
                limit.addConnection();
            }
        }

        void setInputBytes(long bytes) {
            if (!closed) {
                totalInputBytes += bytes - inputBytes;
                inputBytes = bytes;
            }
        }

        void setOutputBytes(long bytes) {
            addOutputBytes(bytes - outputBytes);
        }

        void addOutputBytes(long bytes) {
            if (closed) {
                return;
            }
            sendingAccountCount += Long.signum(outputBytes + bytes) - Long.signum(outputBytes);
            outputBytes += bytes;
            if (admitted) {
                totalOutputBytes += bytes;
            } else {
                totalInputBytes += bytes;
            }
        }

        /** Returns whether the output is well above its budget before the end of a round, and this account has over an equal share. */
        boolean isAboveOutputShare() {
            return totalOutputBytes - maxOutputBytes > maxOutputBytes / 4
                    && admitted
                    && outputBytes * admittedAccounts.size() > maxOutputBytes;
        }

        /** The accounts with unsent output and one more share what is free, so idle connections do not lower the limit. */
        long getSendLimitBytes() {
            long shareBytes = (maxOutputBytes - totalOutputBytes) / (sendingAccountCount + 1);
            return Math.max(MIN_SEND_LIMIT_BYTES, shareBytes / MAX_BUFFER_OVERHEAD_FACTOR);
        }

        void logOutputExcess() {
            logExcess("maxOutputBytes", maxOutputBytes);
        }

        void close() {
            if (!closed) {
                setInputBytes(0);
                setOutputBytes(0);
                closed = true;
                (admitted ? admittedAccounts : anonymousAccounts).remove(this);
                limit.removeConnection(admitted);
            }
        }

        private long getInputCharge() {
            return admitted ? inputBytes : inputBytes + outputBytes;
        }

        private void closeConnection() {
            close();
            evictConnection.run();
        }
    }
}
