package io.beacon.coordinator;

import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminException.Kind;
import java.util.regex.Pattern;

/** Refuses an operation with a parameter that its route would ignore, such as a target partition in the query. */
final class UnusedParameters {
    private static final Pattern PATH_WITHOUT_BODY = Pattern.compile(".*/(abort|drain|undrain|revoke|disable|enable)");
    private static final Pattern EMPTY_BODY = Pattern.compile("(\\{\\s*})?");

    private UnusedParameters() {}

    static void checkRequest(String method, String uri, String body) {
        if (!method.equals("GET") && uri.contains("?")) {
            throw new AdminException(Kind.INVALID_REQUEST, "parameters belong in the JSON body, not in the query");
        }
        if (PATH_WITHOUT_BODY.matcher(uri).matches()
                && !EMPTY_BODY.matcher(body.strip()).matches()) {
            throw new AdminException(Kind.INVALID_REQUEST, "this route has no parameters, so the body must be empty");
        }
    }
}
