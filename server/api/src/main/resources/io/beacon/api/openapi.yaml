openapi: 3.1.0
info:
  title: Beacon REST API
  version: "1"
  description: Read-only market and account data. Amounts and identifiers are strings, and times are milliseconds since 1970.
paths:
  /v1/markets:
    get:
      operationId: listMarkets
      summary: Every pair, with its limits and fees
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                properties:
                  data: {type: array, items: {$ref: '#/components/schemas/Market'}}
                  sequences: {$ref: '#/components/schemas/Sequences'}
        default: {$ref: '#/components/responses/Error'}
  /v1/tickers:
    get:
      operationId: listTickers
      summary: The last 24 hours of every pair, or of one pair with its best bid and ask
      parameters:
        - $ref: '#/components/parameters/optionalSymbol'
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                properties:
                  data: {type: array, items: {$ref: '#/components/schemas/Ticker'}}
                  sequences: {$ref: '#/components/schemas/Sequences'}
                  unavailable: {type: array, items: {type: string}, description: The pairs for which no feed has current statistics}
        default: {$ref: '#/components/responses/Error'}
  /v1/book:
    get:
      operationId: getBook
      summary: The best levels of a pair
      parameters:
        - $ref: '#/components/parameters/symbol'
        - $ref: '#/components/parameters/depth'
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                properties:
                  data: {$ref: '#/components/schemas/Book'}
                  sequences: {$ref: '#/components/schemas/Sequences'}
        default: {$ref: '#/components/responses/Error'}
  /v1/trades:
    get:
      operationId: listTrades
      summary: A page of a pair's trades
      parameters:
        - $ref: '#/components/parameters/symbol'
        - $ref: '#/components/parameters/since'
        - $ref: '#/components/parameters/until'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/cursor'
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                properties:
                  data: {type: array, items: {$ref: '#/components/schemas/Trade'}}
                  sequences: {$ref: '#/components/schemas/Sequences'}
                  lagMillis: {$ref: '#/components/schemas/LagMillis'}
                  cursor: {$ref: '#/components/schemas/Cursor'}
        default: {$ref: '#/components/responses/Error'}
  /v1/candles:
    get:
      operationId: listCandles
      summary: The first candles from since, or else the last ones, oldest first
      parameters:
        - $ref: '#/components/parameters/symbol'
        - $ref: '#/components/parameters/timeframe'
        - $ref: '#/components/parameters/since'
        - $ref: '#/components/parameters/until'
        - $ref: '#/components/parameters/limit'
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                properties:
                  data: {type: array, items: {$ref: '#/components/schemas/Candle'}}
                  sequences: {$ref: '#/components/schemas/Sequences'}
                  lagMillis: {$ref: '#/components/schemas/LagMillis'}
        default: {$ref: '#/components/responses/Error'}
  /v1/orders:
    get:
      operationId: listOpenOrders
      summary: A page of the account's open orders
      security: [{apiKey: []}]
      parameters:
        - $ref: '#/components/parameters/optionalSymbol'
        - $ref: '#/components/parameters/since'
        - $ref: '#/components/parameters/until'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/cursor'
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                properties:
                  data: {type: array, items: {$ref: '#/components/schemas/Order'}}
                  sequences: {$ref: '#/components/schemas/Sequences'}
                  lagMillis: {$ref: '#/components/schemas/LagMillis'}
                  cursor: {$ref: '#/components/schemas/Cursor'}
        default: {$ref: '#/components/responses/Error'}
  /v1/order:
    get:
      operationId: getOrder
      summary: One open or ended order, by id or clientOrderId
      security: [{apiKey: []}]
      parameters:
        - $ref: '#/components/parameters/symbol'
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/clientOrderId'
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                properties:
                  data: {$ref: '#/components/schemas/Order'}
                  sequences: {$ref: '#/components/schemas/Sequences'}
                  lagMillis: {$ref: '#/components/schemas/LagMillis'}
        default: {$ref: '#/components/responses/Error'}
  /v1/fills:
    get:
      operationId: listFills
      summary: A page of the account's fills
      security: [{apiKey: []}]
      parameters:
        - $ref: '#/components/parameters/optionalSymbol'
        - $ref: '#/components/parameters/since'
        - $ref: '#/components/parameters/until'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/cursor'
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                properties:
                  data: {type: array, items: {$ref: '#/components/schemas/Fill'}}
                  sequences: {$ref: '#/components/schemas/Sequences'}
                  lagMillis: {$ref: '#/components/schemas/LagMillis'}
                  cursor: {$ref: '#/components/schemas/Cursor'}
        default: {$ref: '#/components/responses/Error'}
  /v1/allowances:
    get:
      operationId: listAllowances
      summary: The account's funds on the pairs with a funds check that it has used
      security: [{apiKey: []}]
      parameters:
        - $ref: '#/components/parameters/optionalSymbol'
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                properties:
                  data: {type: array, items: {$ref: '#/components/schemas/Allowance'}}
                  sequences: {$ref: '#/components/schemas/Sequences'}
                  lagMillis: {$ref: '#/components/schemas/LagMillis'}
        default: {$ref: '#/components/responses/Error'}
components:
  securitySchemes:
    apiKey: {type: http, scheme: bearer, description: Any key of the account}
  parameters:
    symbol: {name: symbol, in: query, required: true, schema: {type: string}, example: BTC-USD}
    optionalSymbol: {name: symbol, in: query, schema: {type: string}, description: Every pair if absent}
    since: {name: since, in: query, schema: {type: integer, format: int64}, description: The first time to include. A page is oldest first with it and newest first without it}
    until: {name: until, in: query, schema: {type: integer, format: int64}, description: The first time to exclude}
    limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
    depth: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100, default: 100}, description: Levels per side}
    cursor: {name: cursor, in: query, schema: {type: string}, description: That of the previous page. Repeat the other parameters}
    timeframe: {name: timeframe, in: query, schema: {type: string, enum: [1m, 5m, 15m, 30m, 1h, 4h, 1d], default: 1m}}
    id: {name: id, in: query, schema: {type: string}}
    clientOrderId: {name: clientOrderId, in: query, schema: {type: string}, description: A reused one finds its last order}
  responses:
    Error:
      description: Status 400, 401, 404, 405, 429 or 503
      content:
        application/json:
          schema:
            type: object
            properties:
              code:
                type: string
                enum: [missing_field, invalid_field, unknown_field, authentication_failed, unknown_pair, unknown_order, unknown_path,
                  method_not_allowed, rate_limit, unavailable]
              retryable: {type: boolean}
              message: {type: string}
  schemas:
    Sequences:
      description: For each symbol, the outcome sequence up to which the response is current
      type: object
      additionalProperties: {type: integer, format: int64}
    LagMillis:
      description: The response includes every command that was older than this. Null until a sink has caught up for the first time
      type: [integer, 'null']
      format: int64
    Cursor: {type: [string, 'null'], description: Null on the last page}
    Level: {type: array, items: {type: string}, minItems: 2, maxItems: 2, description: Price and amount}
    Candle:
      description: Start time, open, high, low, close and base volume
      type: array
      prefixItems: [{type: integer, format: int64}]
      items: {type: string}
      minItems: 6
      maxItems: 6
    Market:
      type: object
      properties:
        id: {type: string}
        symbol: {type: string}
        base: {type: [string, 'null']}
        quote: {type: [string, 'null']}
        type: {type: string, enum: [spot]}
        active: {type: boolean}
        status: {type: string, enum: [open, auction, cancel_only, halted, delisted]}
        fundsCheck: {type: boolean}
        maker: {type: string}
        taker: {type: string}
        precision: {$ref: '#/components/schemas/Increments'}
        limits: {$ref: '#/components/schemas/Limits'}
    Increments:
      type: object
      properties:
        price: {type: string}
        amount: {type: string}
    Limits:
      type: object
      properties:
        amount: {$ref: '#/components/schemas/Range'}
        price: {$ref: '#/components/schemas/Range'}
        cost: {$ref: '#/components/schemas/Minimum'}
    Range:
      type: object
      properties:
        min: {type: string}
        max: {type: string}
    Minimum:
      type: object
      properties:
        min: {type: string}
    Ticker:
      type: object
      properties:
        symbol: {type: string}
        timestamp: {type: [integer, 'null'], format: int64}
        bid: {type: [string, 'null']}
        bidVolume: {type: [string, 'null']}
        ask: {type: [string, 'null']}
        askVolume: {type: [string, 'null']}
        last: {type: [string, 'null']}
        close: {type: [string, 'null']}
        open: {type: [string, 'null']}
        high: {type: [string, 'null']}
        low: {type: [string, 'null']}
        baseVolume: {type: string}
        quoteVolume: {type: string}
    Book:
      type: object
      properties:
        symbol: {type: string}
        timestamp: {type: [integer, 'null'], format: int64}
        nonce: {type: integer, format: int64}
        bids: {type: array, items: {$ref: '#/components/schemas/Level'}}
        asks: {type: array, items: {$ref: '#/components/schemas/Level'}}
    Trade:
      type: object
      properties:
        id: {type: string}
        symbol: {type: string}
        timestamp: {type: integer, format: int64}
        side: {type: string, enum: [buy, sell]}
        price: {type: string}
        amount: {type: string}
        cost: {type: string}
    Fill:
      type: object
      properties:
        id: {type: string}
        symbol: {type: string}
        timestamp: {type: integer, format: int64}
        side: {type: string, enum: [buy, sell]}
        price: {type: string}
        amount: {type: string}
        cost: {type: string}
        order: {type: string}
        clientOrderId: {type: string}
        sequence: {type: integer, format: int64, description: That of the fill's report in the account stream}
        takerOrMaker: {type: string, enum: [taker, maker]}
        fee: {$ref: '#/components/schemas/Fee'}
    Fee:
      type: object
      properties:
        cost: {type: string}
        currency: {type: [string, 'null']}
    Order:
      type: object
      properties:
        id: {type: string}
        clientOrderId: {type: string}
        symbol: {type: string}
        timestamp: {type: integer, format: int64}
        lastUpdateTimestamp: {type: integer, format: int64}
        status: {type: string, enum: [open, closed, canceled]}
        cancelReason: {type: [string, 'null']}
        type: {type: string, enum: [limit, market]}
        timeInForce: {type: string, enum: [GTC, PO, IOC, FOK]}
        postOnly: {type: boolean}
        side: {type: string, enum: [buy, sell]}
        price: {type: [string, 'null']}
        amount: {type: string}
        filled: {type: string}
        remaining: {type: string}
    Allowance:
      type: object
      properties:
        symbol: {type: string}
        base: {$ref: '#/components/schemas/Balance'}
        quote: {$ref: '#/components/schemas/Balance'}
    Balance:
      type: object
      properties:
        currency: {type: [string, 'null']}
        free: {type: string}
        used: {type: string}
        total: {type: string}
