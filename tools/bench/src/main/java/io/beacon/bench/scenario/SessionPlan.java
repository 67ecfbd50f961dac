package io.beacon.bench.scenario;

import java.util.List;

/**
 * One session of a run.
 *
 * @param index counts from 0 over all groups
 * @param rank counts from 0 within the group, the most active session first
 * @param accountIndex the index of the first session of its account
 * @param weight its share of each of its pairs' commands, relative to the other sessions there
 * @param pairIndexes indexes into {@link LoadPlan#getPairs}
 */
public record SessionPlan(
        int index, SessionGroup group, int rank, int accountIndex, double weight, List<Integer> pairIndexes) {}
