package io.beacon.runtime.disk;

/** A few bytes in a machine's memory. They outlive a process, but not a reboot, and no copy of a disk includes them. */
public interface BootRecord {
    /** Stores nothing. */
    BootRecord NONE = new BootRecord() {
        @Override
        public byte[] readContent() {
            return new byte[0];
        }

        @Override
        public void writeContent(byte[] content) {}
    };

    /** Returns the last content that was written, or no bytes. It never returns an earlier content. */
    byte[] readContent();

    /** Waits for no device, so an event loop may call it. */
    void writeContent(byte[] content);
}
