package io.beacon.snapshot;

import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Identifies the state of a pair after entry appliedSequence, whose last outcome is outcomeSequence. */
public record CheckpointId(int pairId, long appliedSequence, long outcomeSequence) {
    /** Orders the checkpoints of one pair. */
    public static final Comparator<CheckpointId> ASCENDING_ORDER =
            Comparator.comparingLong(CheckpointId::appliedSequence).thenComparingLong(CheckpointId::outcomeSequence);

    private static final Pattern FILE_NAME = Pattern.compile("pair-(\\d{1,9})-(\\d{1,18})-(\\d{1,18})\\.checkpoint");

    /** Returns null if fileName is not that of a checkpoint. */
    static @Nullable CheckpointId parseFileName(String fileName) {
        Matcher matcher = FILE_NAME.matcher(fileName);
        if (!matcher.matches()) {
            return null;
        }
        return new CheckpointId(
                Integer.parseInt(matcher.group(1)), Long.parseLong(matcher.group(2)), Long.parseLong(matcher.group(3)));
    }

    String getFileName() {
        return "pair-" + pairId + "-" + appliedSequence + "-" + outcomeSequence + ".checkpoint";
    }
}
