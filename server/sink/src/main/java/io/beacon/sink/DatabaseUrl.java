package io.beacon.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.Driver;

/**
 * A libpq URI or a JDBC URL, split into a JDBC URL that only names the database, and the other parameters. The driver prefers a URL's
 * parameter to a property, and prints its URL, so it must have neither a setting nor a password.
 */
record DatabaseUrl(String jdbcUrl, Map<String, String> parameters) {
    private static final String HOST = "(?:\\[[^]/?@]+]|[^]\\[/?@:,]*)(?::\\d+)?";
    private static final Pattern URL =
            Pattern.compile("(?:(?:jdbc:)?postgres(?:ql)?://(?:(?<user>[^/?@:]*)(?::(?<password>[^/?@]*))?@)?"
                    + "(?<hosts>" + HOST + "(?:," + HOST
                    + ")*)(?:/(?<database>[^/?@]*))?|jdbc:postgresql:(?<localDatabase>[^/?@]*|/))"
                    + "(?:\\?(?<query>.*))?");
    private static final Pattern PARAMETER = Pattern.compile("(\\w+)(?:=(.*))?");
    private static final Set<String> LOCATION_PARAMETERS =
            Set.of("host", "port", "dbname", "PGHOST", "PGPORT", "PGDBNAME");

    /** Throws IllegalArgumentException, with a message that has no part of url. */
    static DatabaseUrl parseUrl(String url) {
        Matcher parts = URL.matcher(url.strip());
        if (!parts.matches()) {
            throw createError("its user, host, port or database is invalid");
        }
        Map<String, String> parameters = new HashMap<>();
        for (String name : new String[] {"user", "password"}) {
            if (parts.group(name) != null) {
                parameters.put(name, decodeValue(parts.group(name).replace("+", "%2B")));
            }
        }
        StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
        for (String text : parts.group("query") == null
                ? new String[0]
                : parts.group("query").split("&", -1)) {
            if (text.isEmpty()) {
                continue;
            }
            Matcher parameter = PARAMETER.matcher(text);
            if (!parameter.matches()) {
                throw createError("a parameter is not NAME=VALUE");
            }
            String name = parameter.group(1);
            String value = parameter.group(2) == null ? "" : decodeValue(parameter.group(2));
            if (LOCATION_PARAMETERS.contains(name)) {
                query.add(text);
            } else {
                parameters.put(name.equals("channel_binding") ? "channelBinding" : name, value);
            }
        }
        String database = parts.group("database") == null ? "" : parts.group("database");
        String location = parts.group("hosts") == null
                ? parts.group("localDatabase")
                : "//" + parts.group("hosts") + "/" + database;
        String jdbcUrl = "jdbc:postgresql:" + location + query;
        if (Driver.parseURL(jdbcUrl, null) == null) {
            throw createError("its port or database is invalid");
        }
        return new DatabaseUrl(jdbcUrl, Map.copyOf(parameters));
    }

    private static String decodeValue(String value) {
        try {
            return URLDecoder.decode(value, UTF_8);
        } catch (IllegalArgumentException containsPassword) {
            throw createError("a % is not followed by two hexadecimal digits");
        }
    }

    private static IllegalArgumentException createError(String cause) {
        return new IllegalArgumentException(
                "the database URL must have the form postgresql://USER:PASSWORD@HOST:PORT/DATABASE, with"
                        + " special characters percent-encoded, or be a JDBC URL: " + cause);
    }
}
