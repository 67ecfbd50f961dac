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
import org.postgresql.PGProperty;

/**
 * A libpq URI or a JDBC URL, split into a JDBC URL and its credentials. The driver and the connection pool print their URL, so it
 * has no password.
 */
record DatabaseUrl(String jdbcUrl, Map<String, String> credentials) {
    private static final String HOST = "(?:\\[[^]/?@]+]|[^]\\[/?@:,]*)(?::\\d+)?";
    private static final Pattern URL =
            Pattern.compile("(?:(?:jdbc:)?postgres(?:ql)?://(?:(?<user>[^/?@:]*)(?::(?<password>[^/?@]*))?@)?"
                    + "(?<hosts>" + HOST + "(?:," + HOST
                    + ")*)(?:/(?<database>[^/?@]*))?|jdbc:postgresql:(?<localDatabase>[^/?@]*|/))"
                    + "(?:\\?(?<query>.*))?");
    private static final Pattern PARAMETER = Pattern.compile("(\\w+)(?:=(.*))?");
    private static final Set<String> SECRET_PARAMETERS = Set.of("password", "sslpassword");

    /** Matches the names of libpq's parameters that protect a connection. */
    private static final Pattern PROTECTION = Pattern.compile("(?:ssl|require|gssenc).*");

    /** Throws IllegalArgumentException, with a message that has no part of url. */
    static DatabaseUrl parseUrl(String url) {
        Matcher parts = URL.matcher(url.strip());
        if (!parts.matches()) {
            throw createError("its user, host, port or database is invalid");
        }
        Map<String, String> credentials = new HashMap<>();
        for (String name : new String[] {"user", "password"}) {
            if (parts.group(name) != null) {
                credentials.put(name, decodeValue(parts.group(name).replace("+", "%2B")));
            }
        }
        StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
        for (String text : parts.group("query") == null
                ? new String[0]
                : parts.group("query").split("&", -1)) {
            Matcher parameter = PARAMETER.matcher(text);
            if (!parameter.matches() && !text.isEmpty()) {
                throw createError("a parameter is not NAME=VALUE");
            }
            String value = text.isEmpty() || parameter.group(2) == null ? "" : decodeValue(parameter.group(2));
            if (!text.isEmpty() && !value.equals("disable") && isIgnoredProtection(parameter.group(1))) {
                throw new IllegalArgumentException(
                        "the database URL has a protection that the JDBC driver does not implement: parameter="
                                + parameter.group(1));
            }
            if (!text.isEmpty() && SECRET_PARAMETERS.contains(parameter.group(1))) {
                credentials.put(parameter.group(1), value);
            } else {
                query.add(text.replaceFirst("^channel_binding=", "channelBinding="));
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
        return new DatabaseUrl(jdbcUrl, Map.copyOf(credentials));
    }

    private static boolean isIgnoredProtection(String name) {
        return PROTECTION.matcher(name).matches() && PGProperty.forName(name) == null;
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
