package io.beacon.runtime.loop;

import io.beacon.runtime.Environment;
import java.util.ArrayList;
import java.util.List;

/** The pollers of one environment. A poller may be added or cancelled while they run. */
public final class PollerList {
    private final List<Registration> registrations = new ArrayList<>();
    private boolean hasCancelled;

    public Environment.Cancellable add(Environment.Poller poller) {
        Registration registration = new Registration(poller);
        registrations.add(registration);
        return registration;
    }

    /** Runs one round, and returns true if a poller asked for another. */
    public boolean runPollers() {
        if (hasCancelled) {
            hasCancelled = false;
            registrations.removeIf(registration -> registration.cancelled);
        }
        boolean hasMoreWork = false;
        for (int index = 0; index < registrations.size(); index++) {
            Registration registration = registrations.get(index);
            if (!registration.cancelled) {
                hasMoreWork |= registration.poller.poll();
            }
        }
        return hasMoreWork;
    }

    private final class Registration implements Environment.Cancellable {
        private final Environment.Poller poller;
        private boolean cancelled;

        Registration(Environment.Poller poller) {
            this.poller = poller;
        }

        @Override
        public void cancel() {
            cancelled = true;
            hasCancelled = true;
        }
    }
}
