package io.beacon.matching;

import io.beacon.protocol.Records;
import io.beacon.protocol.codec.ConfigurationEntryEncoder;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import org.agrona.concurrent.UnsafeBuffer;

/** Creates journal entries, each in its own buffer. */
final class Entries {
    private Entries() {}

    static EntryEncoder createEntry(EntryType type) {
        return new EntryEncoder()
                .wrap(new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]), 0)
                .entryType(type);
    }

    static EntryEncoder createConfiguration(
            long maxValue, long minQuantity, int maxAccountOrderCount, int maxRestingOrderCount) {
        EntryEncoder entry = createEntry(EntryType.PAIR_CONFIGURATION);
        new ConfigurationEntryEncoder()
                .wrap(entry.buffer(), 0)
                .rulesVersion(Records.RULES_VERSION)
                .maxPrice(maxValue)
                .minQuantity(minQuantity)
                .maxQuantity(maxValue)
                .maxAccountOrderCount(maxAccountOrderCount)
                .maxRestingOrderCount(maxRestingOrderCount);
        return entry;
    }

    static EntryEncoder createUnlimitedConfiguration(int rulesVersion) {
        EntryEncoder entry = createUnlimitedConfiguration();
        new ConfigurationEntryEncoder().wrap(entry.buffer(), 0).rulesVersion((short) rulesVersion);
        return entry;
    }

    static EntryEncoder createUnlimitedConfiguration() {
        return createConfiguration(Long.MAX_VALUE, 1, Integer.MAX_VALUE, Integer.MAX_VALUE);
    }
}
