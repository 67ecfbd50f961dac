package io.beacon.bench.scenario;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** An enum whose constants appear in lower case in scenario files and reports. */
public interface Labeled {
    String name();

    @JsonValue
    default String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
