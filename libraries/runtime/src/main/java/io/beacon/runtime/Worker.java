package io.beacon.runtime;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A thread for blocking or long work. Tasks run one at a time, and complete, in submission order. */
public interface Worker {
    interface Task {
        /** Runs on the worker's thread. It must not use the environment, except for its disk. */
        void run() throws IOException;
    }

    interface Completion {
        /** Runs on the environment's thread, with the exception that the task threw, if any. */
        void onComplete(@Nullable IOException failure);
    }

    void submit(Task task, Completion completion);
}
