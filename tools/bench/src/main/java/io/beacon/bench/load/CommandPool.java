package io.beacon.bench.load;

import io.beacon.runtime.ObjectPool;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The commands of one shard that have no result yet, and intrusive queues of them. It grows only under a backlog. */
final class CommandPool {
    /** A first-in, first-out queue. A command is in at most one. */
    final class Queue {
        private int firstIndex = Command.NO_INDEX;
        private int lastIndex = Command.NO_INDEX;

        boolean isEmpty() {
            return firstIndex == Command.NO_INDEX;
        }

        Command getFirst() {
            return getCommand(firstIndex);
        }

        void addLast(Command command) {
            command.nextIndex = Command.NO_INDEX;
            if (isEmpty()) {
                firstIndex = command.index;
            } else {
                getCommand(lastIndex).nextIndex = command.index;
            }
            lastIndex = command.index;
        }

        Command removeFirst() {
            Command command = getFirst();
            firstIndex = command.nextIndex;
            return command;
        }
    }

    private final ObjectPool<Command> commands;
    private final int maxCount;

    CommandPool(int initialCount, int maxCount) {
        this.maxCount = maxCount;
        commands = new ObjectPool<>(initialCount, Command::new);
    }

    Queue createQueue() {
        return new Queue();
    }

    int getUsedCount() {
        return commands.getUsedCount();
    }

    Command getCommand(int index) {
        return commands.getObject(index);
    }

    /** Returns null if maxCount commands are in use. */
    @Nullable
    Command acquireCommand(int traderIndex, long intendedNanos) {
        if (commands.getUsedCount() == maxCount) {
            return null;
        }
        Command command = commands.acquireObject();
        command.resetFields(traderIndex, intendedNanos);
        return command;
    }

    void releaseCommand(Command command) {
        commands.releaseObject(command.index);
    }

    List<Command> listUsedCommands() {
        return commands.listUsedObjects();
    }
}
