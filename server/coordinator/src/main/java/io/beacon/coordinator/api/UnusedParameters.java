package io.beacon.coordinator.api;

import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminException.Kind;
import java.util.regex.Pattern;

/** Refuses a request with a parameter that its route would ignore, such as a target partition in the query. */
final class UnusedParameters {
    private static final Pattern ROUTE_WITH_BODY =
            Pattern.compile("(POST|PUT) /v1/(policy|partitions|keys|access/confirm|cluster-file/apply|zones/(un)?drain"
                    + "|pairs(/\\d+/(migrate|settings|trading-status))?|members(/remove|/replace|/(un)?drain)?)");
    private static final Pattern EMPTY_BODY = Pattern.compile("(\\{\\s*})?");

    private UnusedParameters() {}

    static void checkRequest(String method, String uri, String body) {
        if (uri.contains("?")) {
            throw new AdminException(Kind.INVALID_REQUEST, "no route has query parameters");
        }
        if (!ROUTE_WITH_BODY.matcher(method + " " + uri).matches()
                && !EMPTY_BODY.matcher(body.strip()).matches()) {
            throw new AdminException(Kind.INVALID_REQUEST, "this route has no parameters, so the body must be empty");
        }
    }
}
