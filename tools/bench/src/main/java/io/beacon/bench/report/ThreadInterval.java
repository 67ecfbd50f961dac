package io.beacon.bench.report;

import java.util.List;

/** The threads that ran between two scenario times. */
public record ThreadInterval(double startSeconds, double endSeconds, List<ThreadTime> threads) {
    /** name has no numbers, so that like threads share it. runSeconds includes kernelSeconds. */
    public record ThreadTime(
            String role, String name, long threadId, double runSeconds, double runQueueSeconds, double kernelSeconds) {}
}
