package io.beacon.runtime;

import java.nio.file.Files;
import java.nio.file.Path;

/** Experiment only: values that change within one run. */
public final class Tune {
    private static volatile int[] values = new int[16];

    static {
        String path = System.getenv("TUNE");
        if (path != null) {
            Thread thread = new Thread(() -> {
                while (true) {
                    try {
                        Thread.sleep(100);
                        int[] next = new int[16];
                        int index = 0;
                        for (String word : Files.readString(Path.of(path)).strip().split(",")) {
                            next[index++] = Integer.parseInt(word);
                        }
                        values = next;
                    } catch (Exception e) {
                        continue;
                    }
                }
            });
            thread.setDaemon(true);
            thread.start();
        }
    }

    public static int get(int index) {
        return values[index];
    }
}
