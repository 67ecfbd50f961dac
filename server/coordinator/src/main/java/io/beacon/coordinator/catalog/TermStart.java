package io.beacon.coordinator.catalog;

/**
 * The end of the catalog's log when this leader's term began. No other history of the cluster has run since, so whatever the log has
 * after this position is later than every change of a copy, whatever the clocks show.
 *
 * @param version the catalog's version
 * @param sessionIdLimit exceeds the session identifier of each key that was registered
 */
record TermStart(long version, int sessionIdLimit) {}
