package io.beacon.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/** Routes the requests of openapi.yaml. */
final class RestHandler extends Handler.Abstract {
    private static final Pattern BEARER = Pattern.compile("(?i)bearer +(\\S+)");

    private final AccessControl access;
    private final MarketEndpoints markets;
    private final TradeEndpoints trades;
    private final AccountEndpoints accounts;
    private final String specification;

    RestHandler(AccessControl access, MarketEndpoints markets, TradeEndpoints trades, AccountEndpoints accounts)
            throws IOException {
        this.access = access;
        this.markets = markets;
        this.trades = trades;
        this.accounts = accounts;
        try (InputStream input = Objects.requireNonNull(RestHandler.class.getResourceAsStream("openapi.yaml"))) {
            specification = new String(input.readAllBytes(), UTF_8);
        }
    }

    @Override
    public boolean handle(Request request, Response response, Callback callback) {
        addCommonHeaders(response);
        try {
            access.admitRequest(request);
            if (request.getMethod().equals("OPTIONS")) {
                response.getHeaders()
                        .put("Access-Control-Allow-Headers", "Authorization")
                        .put("Access-Control-Max-Age", "86400");
                response.setStatus(204);
                callback.succeeded();
            } else if (!request.getMethod().equals("GET")) {
                response.getHeaders().put(HttpHeader.ALLOW, "GET, OPTIONS");
                throw new ApiException(405, "method_not_allowed", "the API is read-only; use GET");
            } else if (Request.getPathInContext(request).equals("/v1/openapi.yaml")) {
                response.getHeaders().put(HttpHeader.CONTENT_TYPE, "application/yaml");
                Content.Sink.write(response, true, specification, callback);
            } else {
                sendJson(response, 200, routeRequest(request), callback);
            }
        } catch (ApiException e) {
            sendError(response, e, callback);
        }
        return true;
    }

    static void addCommonHeaders(Response response) {
        // Any page may call the API, because a key is never sent implicitly, as a cookie would be.
        response.getHeaders()
                .put("Access-Control-Allow-Origin", "*")
                .put("Cache-Control", "no-store")
                .put("X-Content-Type-Options", "nosniff");
    }

    static void sendError(Response response, ApiException error, Callback callback) {
        if (error.status == 401) {
            response.getHeaders().put(HttpHeader.WWW_AUTHENTICATE, "Bearer");
        } else if (error.status == 429) {
            response.getHeaders().put(HttpHeader.RETRY_AFTER, "1");
        }
        sendJson(response, error.status, error.createBody(), callback);
    }

    private ObjectNode routeRequest(Request request) {
        String[] pageNames = {"symbol", "since", "until", "limit", "cursor"};
        return switch (Request.getPathInContext(request)) {
            case "/v1/markets" -> {
                parseParameters(request);
                yield markets.listMarkets();
            }
            case "/v1/tickers" -> markets.listTickers(parseParameters(request, "symbol"));
            case "/v1/book" -> markets.getBook(parseParameters(request, "symbol", "limit"));
            case "/v1/trades" -> trades.listTrades(parseParameters(request, pageNames));
            case "/v1/candles" ->
                trades.listCandles(parseParameters(request, "symbol", "timeframe", "since", "until", "limit"));
            case "/v1/orders" ->
                accounts.listOpenOrders(authenticateRequest(request), parseParameters(request, pageNames));
            case "/v1/order" ->
                accounts.getOrder(
                        authenticateRequest(request), parseParameters(request, "symbol", "id", "clientOrderId"));
            case "/v1/fills" -> accounts.listFills(authenticateRequest(request), parseParameters(request, pageNames));
            case "/v1/allowances" ->
                accounts.listAllowances(authenticateRequest(request), parseParameters(request, "symbol"));
            default -> throw new ApiException(404, "unknown_path", "/v1/openapi.yaml lists the paths");
        };
    }

    private int authenticateRequest(Request request) {
        Matcher bearer =
                BEARER.matcher(Objects.requireNonNullElse(request.getHeaders().get(HttpHeader.AUTHORIZATION), ""));
        if (!bearer.matches()) {
            throw new ApiException(401, "authentication_failed", "send the header Authorization: Bearer API_KEY");
        }
        return access.authenticateKey(bearer.group(1));
    }

    private static Parameters parseParameters(Request request, String... allowedNames) {
        try {
            return new Parameters(Request.extractQueryParameters(request), List.of(allowedNames));
        } catch (RuntimeException e) {
            throw e instanceof HttpException || e instanceof IllegalArgumentException
                    ? ApiException.createInvalidField("the query must be percent-encoded UTF-8")
                    : e;
        }
    }

    private static void sendJson(Response response, int status, ObjectNode body, Callback callback) {
        response.setStatus(status);
        response.getHeaders().put(HttpHeader.CONTENT_TYPE, "application/json");
        Content.Sink.write(response, true, body.toString(), callback);
    }
}
