package io.beacon.api;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The assets that a symbol such as BTC-USD names. Both are null for a symbol of another form. */
record Assets(@Nullable String base, @Nullable String quote) {
    private static final Pattern SYMBOL = Pattern.compile("([^-/_]+)[-/_]([^-/_]+)");

    static Assets parseSymbol(String symbol) {
        Matcher matcher = SYMBOL.matcher(symbol);
        return matcher.matches() ? new Assets(matcher.group(1), matcher.group(2)) : new Assets(null, null);
    }
}
