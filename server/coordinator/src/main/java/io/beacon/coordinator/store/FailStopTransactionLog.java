package io.beacon.coordinator.store;

import java.io.IOException;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * Writes nothing after a failed write, so that the files are as after a crash. ZooKeeper's own log would append behind the
 * partial record, where a start finds no transaction.
 */
final class FailStopTransactionLog extends FileTxnSnapLog {
    private interface LogWrite {
        boolean runWrite() throws IOException;
    }

    private volatile boolean failed;

    /** Opens the directories of template. */
    FailStopTransactionLog(FileTxnSnapLog template) throws IOException {
        super(template.getDataLogDir().getParentFile(), template.getSnapDir().getParentFile());
    }

    boolean hasFailed() {
        return failed;
    }

    @Override
    public boolean append(Request request) throws IOException {
        return runUnlessFailed(() -> super.append(request));
    }

    @Override
    public void commit() throws IOException {
        runUnlessFailed(() -> {
            super.commit();
            return true;
        });
    }

    @Override
    public void rollLog() throws IOException {
        runUnlessFailed(() -> {
            super.rollLog();
            return true;
        });
    }

    /** Closing flushes the buffer, so the garbage collector closes a failed log's file. */
    @Override
    public void close() throws IOException {
        if (!failed) {
            super.close();
        }
    }

    private boolean runUnlessFailed(LogWrite write) throws IOException {
        if (failed) {
            throw new IOException("an earlier write of the transaction log has failed: directory=" + getDataLogDir());
        }
        try {
            return write.runWrite();
        } catch (IOException e) {
            failed = true;
            throw e;
        }
    }
}
