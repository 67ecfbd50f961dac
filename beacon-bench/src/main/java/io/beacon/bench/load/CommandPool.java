package io.beacon.bench.load;

import java.util.ArrayList;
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

    private final List<Command> commands = new ArrayList<>();
    private final int maxCount;
    private int firstFreeIndex = Command.NO_INDEX;
    private int usedCount;

    CommandPool(int initialCount, int maxCount) {
        this.maxCount = maxCount;
        while (commands.size() < initialCount) {
            addFreeCommand();
        }
    }

    Queue createQueue() {
        return new Queue();
    }

    int getUsedCount() {
        return usedCount;
    }

    Command getCommand(int index) {
        return commands.get(index);
    }

    /** Returns null if maxCount commands are in use. */
    @Nullable
    Command acquireCommand(int traderIndex, long intendedNanos) {
        if (usedCount == maxCount) {
            return null;
        }
        if (firstFreeIndex == Command.NO_INDEX) {
            addFreeCommand();
        }
        Command command = commands.get(firstFreeIndex);
        firstFreeIndex = command.nextIndex;
        command.resetFields(traderIndex, intendedNanos);
        usedCount++;
        return command;
    }

    void releaseCommand(Command command) {
        command.traderIndex = Command.NO_INDEX;
        command.nextIndex = firstFreeIndex;
        firstFreeIndex = command.index;
        usedCount--;
    }

    List<Command> listUsedCommands() {
        return commands.stream()
                .filter(command -> command.traderIndex != Command.NO_INDEX)
                .toList();
    }

    private void addFreeCommand() {
        Command command = new Command(commands.size());
        command.nextIndex = firstFreeIndex;
        firstFreeIndex = command.index;
        commands.add(command);
    }
}
