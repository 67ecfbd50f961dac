<?xml version="1.0" encoding="UTF-8"?>
<!-- The public binary protocol (docs/binary-protocol.md), and the entry and outcome records (docs/matching-
     rules.md). Template identifiers 1 to 99. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="io.beacon.protocol.codec" id="1" version="0"
                   byteOrder="littleEndian">
  <types>
    <composite name="messageHeader">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <composite name="groupSizeEncoding">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="numInGroup" primitiveType="uint16"/>
    </composite>
    <composite name="varBytes">
      <type name="length" primitiveType="uint32" maxValue="16777216"/>
      <type name="varData" primitiveType="uint8" length="0"/>
    </composite>
    <composite name="varString">
      <type name="length" primitiveType="uint32" maxValue="16777216"/>
      <type name="varData" primitiveType="uint8" length="0" characterEncoding="UTF-8"/>
    </composite>
    <enum name="BooleanType" encodingType="uint8">
      <validValue name="FALSE">0</validValue>
      <validValue name="TRUE">1</validValue>
    </enum>
    <!-- The first five, GRANT_FUNDS to RECONCILE_FUNDS, and CANCEL_ALL_AFTER are client commands. -->
    <enum name="EntryType" encodingType="uint8">
      <validValue name="NEW_ORDER">1</validValue>
      <validValue name="CANCEL">2</validValue>
      <validValue name="REPLACE">3</validValue>
      <validValue name="MASS_CANCEL">4</validValue>
      <validValue name="LIST_ORDERS">5</validValue>
      <validValue name="SESSION_LOGIN">6</validValue>
      <validValue name="SESSION_FENCE">7</validValue>
      <validValue name="SESSION_END">8</validValue>
      <validValue name="GATEWAY_LOST">9</validValue>
      <validValue name="EPOCH_START">10</validValue>
      <validValue name="SEAL">11</validValue>
      <validValue name="PAIR_CONFIGURATION">12</validValue>
      <validValue name="TRADING_STATUS">13</validValue>
      <validValue name="CANCEL_ACCOUNT">14</validValue>
      <validValue name="REVOKE_SESSION">15</validValue>
      <validValue name="CONTINUE_SCANS">16</validValue>
      <validValue name="TRADING_RULES">17</validValue>
      <validValue name="DISABLE_SESSION">18</validValue>
      <validValue name="ENABLE_SESSION">19</validValue>
      <validValue name="ACCESS_REVISION">20</validValue>
      <validValue name="SESSION_USE">21</validValue>
      <validValue name="GRANT_FUNDS">22</validValue>
      <validValue name="RECALL_FUNDS">23</validValue>
      <validValue name="QUERY_FUNDS">24</validValue>
      <validValue name="RECONCILE_FUNDS">25</validValue>
      <validValue name="FUNDS_RULES">26</validValue>
      <validValue name="SESSION_TIMEOUT">27</validValue>
      <validValue name="UNCROSS">28</validValue>
      <validValue name="CANCEL_ALL_AFTER">29</validValue>
      <validValue name="CONTINUATION">30</validValue>
    </enum>
    <!-- The optional field that a continuation record holds. -->
    <enum name="ContinuationType" encodingType="uint8">
      <validValue name="CLIENT_ORDER_TEXT">1</validValue>
      <validValue name="NEW_CLIENT_ORDER_TEXT">2</validValue>
    </enum>
    <enum name="Side" encodingType="uint8">
      <validValue name="NONE">0</validValue>
      <validValue name="BUY">1</validValue>
      <validValue name="SELL">2</validValue>
    </enum>
    <enum name="OrderType" encodingType="uint8">
      <validValue name="NONE">0</validValue>
      <validValue name="GOOD_TILL_CANCELLED">1</validValue>
      <validValue name="IMMEDIATE_OR_CANCEL">2</validValue>
      <validValue name="FILL_OR_KILL">3</validValue>
      <validValue name="POST_ONLY">4</validValue>
      <validValue name="MARKET">5</validValue>
      <validValue name="QUOTE_MARKET">7</validValue>
    </enum>
    <enum name="SelfTradePrevention" encodingType="uint8">
      <validValue name="CANCEL_TAKER">0</validValue>
      <validValue name="CANCEL_MAKER">1</validValue>
      <validValue name="CANCEL_BOTH">2</validValue>
    </enum>
    <enum name="TradingStatus" encodingType="uint8">
      <validValue name="OPEN">0</validValue>
      <validValue name="CANCEL_ONLY">1</validValue>
      <validValue name="HALTED">2</validValue>
      <validValue name="DELISTED">3</validValue>
      <validValue name="AUCTION">4</validValue>
    </enum>
    <enum name="OutcomeType" encodingType="uint8">
      <validValue name="ACCEPTED">1</validValue>
      <validValue name="REJECTED">2</validValue>
      <validValue name="CONTROL">3</validValue>
      <validValue name="SESSION_SUPERSEDED">4</validValue>
      <validValue name="FILL">5</validValue>
      <validValue name="CANCELLED">6</validValue>
      <validValue name="RESTED">7</validValue>
      <validValue name="REPLACED">8</validValue>
      <validValue name="OPEN_ORDER">9</validValue>
      <validValue name="USED_PAIRS">10</validValue>
    </enum>
    <!-- REQUESTED to OPERATOR and CANCEL_ALL_AFTER tell why an order was cancelled, and KEY_REVOKED to PRICE_BAND and INSUFFICIENT_FUNDS also
         why a command was rejected. AUCTION marks a fill of an uncross. The others are only for rejections. -->
    <enum name="OutcomeReason" encodingType="uint8">
      <validValue name="NONE">0</validValue>
      <validValue name="INVALID_ENTRY_TYPE">1</validValue>
      <validValue name="PAIR_NOT_CONFIGURED">2</validValue>
      <validValue name="PAIR_HALTED">3</validValue>
      <validValue name="PAIR_CANCEL_ONLY">4</validValue>
      <validValue name="INVALID_SIDE">5</validValue>
      <validValue name="INVALID_ORDER_TYPE">6</validValue>
      <validValue name="INVALID_SELF_TRADE_PREVENTION">7</validValue>
      <validValue name="INVALID_CLIENT_ORDER_ID">8</validValue>
      <validValue name="INVALID_PRICE">9</validValue>
      <validValue name="INVALID_QUANTITY">10</validValue>
      <validValue name="NOTIONAL_OVERFLOW">11</validValue>
      <validValue name="DUPLICATE_CLIENT_ORDER_ID">12</validValue>
      <validValue name="UNKNOWN_ORDER">13</validValue>
      <validValue name="QUANTITY_NOT_ABOVE_FILLED">14</validValue>
      <validValue name="ACCOUNT_ORDER_LIMIT">15</validValue>
      <validValue name="BOOK_FULL">16</validValue>
      <validValue name="POST_ONLY_WOULD_TRADE">17</validValue>
      <validValue name="ACCOUNT_MISMATCH">18</validValue>
      <validValue name="REQUESTED">19</validValue>
      <validValue name="UNFILLED">20</validValue>
      <validValue name="SELF_TRADE">21</validValue>
      <validValue name="MASS_CANCEL">22</validValue>
      <validValue name="DISCONNECTED">23</validValue>
      <validValue name="OPERATOR">24</validValue>
      <validValue name="KEY_REVOKED">25</validValue>
      <validValue name="PAIR_DELISTED">26</validValue>
      <validValue name="PRICE_BAND">27</validValue>
      <validValue name="PRICE_INCREMENT">28</validValue>
      <validValue name="QUANTITY_INCREMENT">29</validValue>
      <validValue name="REPORTS_PENDING">30</validValue>
      <validValue name="ACCOUNT_DISABLED">31</validValue>
      <validValue name="INSUFFICIENT_FUNDS">32</validValue>
      <validValue name="MIN_NOTIONAL">33</validValue>
      <validValue name="INVALID_AMOUNT">34</validValue>
      <validValue name="INVALID_ACCOUNT">35</validValue>
      <validValue name="FUNDS_CHECK_OFF">36</validValue>
      <validValue name="FUNDS_NOT_RECONCILED">37</validValue>
      <validValue name="FUNDS_OVERFLOW">38</validValue>
      <validValue name="INVALID_TRANSFER_NUMBER">39</validValue>
      <validValue name="TRANSFER_EXPIRED">40</validValue>
      <validValue name="TRANSFER_MISMATCH">41</validValue>
      <validValue name="HISTORY_MISMATCH">42</validValue>
      <validValue name="PAIR_OPEN">43</validValue>
      <validValue name="AUCTION">44</validValue>
      <validValue name="PAIR_AUCTION">45</validValue>
      <validValue name="PAIR_UNCROSSING">46</validValue>
      <validValue name="INVALID_TIMEOUT">47</validValue>
      <validValue name="CANCEL_ALL_AFTER">48</validValue>
      <validValue name="INVALID_CONTINUATION">49</validValue>
    </enum>
    <enum name="RefusalReason" encodingType="uint8">
      <validValue name="OVERLOADED">1</validValue>
      <validValue name="PAIR_UNAVAILABLE">2</validValue>
      <validValue name="NOT_SEQUENCED">3</validValue>
      <validValue name="RATE_LIMIT">4</validValue>
      <validValue name="UNKNOWN_PAIR">5</validValue>
      <validValue name="ACCOUNT_DISABLED">6</validValue>
      <validValue name="NOT_PERMITTED">7</validValue>
    </enum>
    <enum name="DisconnectReason" encodingType="uint8">
      <validValue name="AUTHENTICATION_FAILED">1</validValue>
      <validValue name="PROTOCOL_ERROR">2</validValue>
      <validValue name="LOGIN_TIMEOUT">3</validValue>
      <validValue name="SUPERSEDED">4</validValue>
      <validValue name="SLOW_CONSUMER">5</validValue>
      <validValue name="TOO_MANY_UNRESOLVED">6</validValue>
      <validValue name="UNAVAILABLE">7</validValue>
      <validValue name="KEY_REVOKED">8</validValue>
      <validValue name="UNKNOWN_PAIR">9</validValue>
      <validValue name="IDLE_TIMEOUT">10</validValue>
    </enum>
    <!-- RESTING: the order was in the book at this event, or this event put it there. -->
    <!-- Whether a pair's journal group may have discarded entries before an EPOCH_START. After RESTORE they followed the end
         that the log had at its first such entry. After ACCEPTED_LOSS they can have been anywhere. -->
    <enum name="HistoryBreak" encodingType="uint8">
      <validValue name="NONE">0</validValue>
      <validValue name="RESTORE">1</validValue>
      <validValue name="ACCEPTED_LOSS">2</validValue>
    </enum>
    <enum name="Placement" encodingType="uint8">
      <validValue name="NONE">0</validValue>
      <validValue name="RESTING">1</validValue>
    </enum>
    <!-- A journal entry, 68 bytes. Bytes 6 and 7 are zero. relatedId is the new client order identifier of a
         REPLACE. continuationCount is the number of CONTINUATION entries that directly precede a command. -->
    <composite name="Entry">
      <ref name="entryType" type="EntryType"/>
      <ref name="side" type="Side"/>
      <ref name="orderType" type="OrderType"/>
      <ref name="selfTradePrevention" type="SelfTradePrevention"/>
      <ref name="cancelOnDisconnect" type="BooleanType"/>
      <type name="continuationCount" primitiveType="uint8"/>
      <type name="gatewayId" primitiveType="int32" offset="8"/>
      <type name="sessionId" primitiveType="int32"/>
      <type name="accountId" primitiveType="int32"/>
      <type name="requestSequence" primitiveType="int64"/>
      <type name="clientOrderId" primitiveType="int64"/>
      <type name="price" primitiveType="int64"/>
      <type name="quantity" primitiveType="int64"/>
      <type name="relatedId" primitiveType="int64"/>
      <type name="timestampNanos" primitiveType="int64"/>
    </composite>
    <!-- View of a CONTINUATION entry, which has the identifiers of its command, or of a continuation outcome. -->
    <composite name="Continuation">
      <ref name="entryType" type="EntryType"/>
      <ref name="continuationType" type="ContinuationType"/>
      <type name="words" primitiveType="int64" length="4" offset="28"/>
      <type name="timestampNanos" primitiveType="int64"/>
    </composite>
    <!-- View of an EPOCH_START or SEAL entry, or of its outcome. A SEAL names the next epoch and its owner. -->
    <composite name="EpochEntry">
      <ref name="entryType" type="EntryType"/>
      <type name="epoch" primitiveType="int64" offset="20"/>
      <type name="incarnation" primitiveType="int64"/>
      <type name="partitionId" primitiveType="int32"/>
      <ref name="historyBreak" type="HistoryBreak"/>
      <type name="historyGeneration" primitiveType="int64" offset="44"/>
      <type name="timestampNanos" primitiveType="int64" offset="60"/>
    </composite>
    <!-- View of a PAIR_CONFIGURATION entry, or of its outcome. The tick size is tickUnscaledValue / 10^tickScale. -->
    <composite name="ConfigurationEntry">
      <ref name="entryType" type="EntryType"/>
      <type name="rulesVersion" primitiveType="uint8"/>
      <type name="tickScale" primitiveType="int8"/>
      <type name="lotScale" primitiveType="int8"/>
      <type name="maxPrice" primitiveType="int64" offset="20"/>
      <type name="minQuantity" primitiveType="int64"/>
      <type name="maxQuantity" primitiveType="int64"/>
      <type name="maxAccountOrderCount" primitiveType="int32"/>
      <type name="maxRestingOrderCount" primitiveType="int32"/>
      <type name="tickUnscaledValue" primitiveType="int32"/>
      <type name="lotUnscaledValue" primitiveType="int32"/>
      <type name="timestampNanos" primitiveType="int64"/>
    </composite>
    <!-- View of a TRADING_RULES entry, or of its outcome. The increments are in ticks and lots. -->
    <composite name="RulesEntry">
      <ref name="entryType" type="EntryType"/>
      <type name="priceIncrement" primitiveType="int64" offset="20"/>
      <type name="quantityIncrement" primitiveType="int64"/>
      <type name="priceBandBasisPoints" primitiveType="int32"/>
      <type name="revision" primitiveType="int32"/>
      <type name="referencePrice" primitiveType="int64"/>
      <type name="referenceRevision" primitiveType="int32"/>
      <type name="timestampNanos" primitiveType="int64" offset="60"/>
    </composite>
    <!-- View of a FUNDS_RULES entry, or of its outcome (docs/funds.md). -->
    <composite name="FundsRulesEntry">
      <ref name="entryType" type="EntryType"/>
      <ref name="fundsCheck" type="BooleanType"/>
      <type name="makerFeePpm" primitiveType="int32" offset="20"/>
      <type name="takerFeePpm" primitiveType="int32"/>
      <type name="minNotional" primitiveType="int64"/>
      <type name="enabledEpochNanos" primitiveType="int64"/>
      <type name="timestampNanos" primitiveType="int64" offset="60"/>
    </composite>
    <!-- View of a TRADING_STATUS entry, or of its outcome. -->
    <composite name="StatusEntry">
      <ref name="entryType" type="EntryType"/>
      <ref name="tradingStatus" type="TradingStatus"/>
      <type name="revision" primitiveType="int64" offset="20"/>
      <type name="auctionEndNanos" primitiveType="int64"/>
      <type name="timestampNanos" primitiveType="int64" offset="60"/>
    </composite>
    <!-- View of an ACCESS_REVISION entry, or of its outcome. -->
    <composite name="AccessEntry">
      <ref name="entryType" type="EntryType"/>
      <type name="revision" primitiveType="int64" offset="20"/>
      <type name="timestampNanos" primitiveType="int64" offset="60"/>
    </composite>
    <!-- An outcome, 116 bytes. Its first 68 bytes have the layout of Entry, except for bytes 5 to 7. The upper 7 bits of
         cancelOnDisconnect are 0, or the distance to the last continuation outcome of this one. -->
    <composite name="Outcome">
      <ref name="entryType" type="EntryType"/>
      <ref name="side" type="Side"/>
      <ref name="orderType" type="OrderType"/>
      <ref name="selfTradePrevention" type="SelfTradePrevention"/>
      <ref name="cancelOnDisconnect" type="BooleanType"/>
      <ref name="outcomeType" type="OutcomeType"/>
      <ref name="reason" type="OutcomeReason"/>
      <ref name="placement" type="Placement"/>
      <type name="gatewayId" primitiveType="int32"/>
      <type name="sessionId" primitiveType="int32"/>
      <type name="accountId" primitiveType="int32"/>
      <type name="requestSequence" primitiveType="int64"/>
      <type name="clientOrderId" primitiveType="int64"/>
      <type name="price" primitiveType="int64"/>
      <type name="quantity" primitiveType="int64"/>
      <type name="relatedId" primitiveType="int64"/>
      <type name="timestampNanos" primitiveType="int64"/>
      <type name="sequence" primitiveType="int64"/>
      <type name="entrySequence" primitiveType="int64"/>
      <type name="previousSessionSequence" primitiveType="int64"/>
      <type name="orderId" primitiveType="int64"/>
      <type name="remainingQuantity" primitiveType="int64"/>
      <type name="filledQuantity" primitiveType="int64"/>
    </composite>
  </types>

  <!-- Client to gateway. A client without state sends zeros and no cursors. A client that resumes names its last
       accepted login, its commands without a result, and each pair that it has used or was given a cursor for,
       with the last outcome sequence that it received there. -->
  <sbe:message name="Login" id="1">
    <field name="cancelOnDisconnect" id="1" type="BooleanType"/>
    <field name="previousGeneration" id="2" type="int32"/>
    <field name="firstUnresolvedRequestSequence" id="3" type="int64"/>
    <field name="unresolvedCount" id="4" type="int32"/>
    <!-- The block may end before these two. instanceId is random and positive, and the same in each login of one client, or 0.
         attemptNumber counts that client's logins from 1, or is 0 too. A login has no effect if the session's latest one has
         the same instanceId and no lower attemptNumber, or another instanceId and a generation above a positive previousGeneration. -->
    <field name="instanceId" id="9" type="int32"/>
    <field name="attemptNumber" id="10" type="int32"/>
    <!-- The block may also end before this one. It declares that cursors names the pair of every unresolved command. -->
    <field name="completeCursors" id="11" type="BooleanType"/>
    <field name="requestsGatewayInfo" id="20" type="BooleanType"/>
    <!-- How long cancelOnDisconnect waits for the session's next login, or 0. -->
    <field name="cancelGraceMillis" id="21" type="int32"/>
    <group name="cursors" id="5">
      <field name="pairId" id="6" type="int32"/>
      <field name="sequence" id="7" type="int64"/>
      <!-- The element may end before this one. The timestampNanos of the outcome at sequence, or 0. -->
      <field name="timestampNanos" id="20" type="int64"/>
    </group>
    <data name="apiKey" id="8" type="varString"/>
  </sbe:message>

  <!-- Gateway to client, after the results of all unresolved commands and all missed reports. The client sends no
       command before it. cursors lists the pairs with earlier outcomes for this session that Login did not name. -->
  <sbe:message name="LoginAccepted" id="2">
    <field name="sessionId" id="1" type="int32"/>
    <field name="accountId" id="2" type="int32"/>
    <field name="generation" id="3" type="int32"/>
    <field name="firstRequestSequence" id="4" type="int64"/>
    <field name="maxUnresolvedCount" id="5" type="int32"/>
    <group name="cursors" id="6">
      <field name="pairId" id="7" type="int32"/>
      <field name="sequence" id="8" type="int64"/>
    </group>
    <!-- In the order of cursors. The message ends before it unless the cursors of the Login had timestampNanos. -->
    <group name="cursorTimestamps" id="20">
      <field name="timestampNanos" id="21" type="int64"/>
    </group>
  </sbe:message>

  <!-- Gateway or feed to client: the last message of a connection. -->
  <sbe:message name="Disconnect" id="3">
    <field name="reason" id="1" type="DisconnectReason"/>
    <field name="retryable" id="2" type="BooleanType"/>
    <data name="text" id="3" type="varString"/>
  </sbe:message>

  <!-- Client to gateway or feed, at any time. The server answers at once with the same message. -->
  <sbe:message name="Heartbeat" id="4">
  </sbe:message>

  <!-- Client to gateway, at any time. A gateway that reaches every pair's owner, and on which a resume would not wait,
       responds with the same message, without the group. -->
  <sbe:message name="ReadinessCheck" id="9">
    <!-- The session's pairs. The frame may end before this group, and then asks about every pair. -->
    <group name="pairs" id="1">
      <field name="pairId" id="2" type="int32"/>
    </group>
  </sbe:message>

  <!-- Client to gateway, before Login: keeps the connection open for a later Login. The response is GatewayInfo. -->
  <sbe:message name="Standby" id="40">
    <data name="apiKey" id="1" type="varString"/>
    <!-- The frame may end before this one. The pairs of a resume, each an int32, whose owners must be able to commit. -->
    <data name="pairIds" id="2" type="varBytes"/>
  </sbe:message>

  <!-- Gateway to a client whose Login had requestsGatewayInfo: the gateway will be stopped, so move to another one. -->
  <sbe:message name="GatewayDraining" id="42">
  </sbe:message>

  <!-- Gateway to client: the response to Standby, and to a Login with requestsGatewayInfo. -->
  <sbe:message name="GatewayInfo" id="41">
    <!-- Empty in a cluster without zones. -->
    <data name="zone" id="1" type="varString"/>
  </sbe:message>

  <!-- Client to gateway or feed, after login. -->
  <sbe:message name="ListPairs" id="5">
  </sbe:message>

  <!-- Gateway to client: the answer to ListPairs. -->
  <sbe:message name="PairList" id="6">
    <group name="pairs" id="1">
      <field name="pairId" id="2" type="int32"/>
      <field name="tickUnscaledValue" id="3" type="int32"/>
      <field name="tickScale" id="4" type="int8"/>
      <field name="lotUnscaledValue" id="5" type="int32"/>
      <field name="lotScale" id="6" type="int8"/>
      <field name="maxPrice" id="7" type="int64"/>
      <field name="minQuantity" id="8" type="int64"/>
      <field name="maxQuantity" id="9" type="int64"/>
      <data name="symbol" id="10" type="varString"/>
    </group>
    <!-- One element for each element of pairs. -->
    <group name="rules" id="20">
      <field name="priceIncrement" id="21" type="int64"/>
      <field name="quantityIncrement" id="22" type="int64"/>
      <field name="priceBandBasisPoints" id="23" type="int32"/>
      <field name="tradingStatus" id="24" type="TradingStatus"/>
    </group>
    <!-- One element for each pair with funds settings (docs/funds.md). The message of release 0.3.0 ends before it. -->
    <group name="funds" id="30">
      <field name="pairId" id="31" type="int32"/>
      <field name="fundsCheck" id="32" type="BooleanType"/>
      <field name="makerFeePpm" id="33" type="int32"/>
      <field name="takerFeePpm" id="34" type="int32"/>
      <field name="minNotional" id="35" type="int64"/>
    </group>
  </sbe:message>

  <!-- Client to gateway, before a Login without state. The login then replays the session's acks and reports since
       this time, on the pairs for which it has no cursor. -->
  <sbe:message name="ReplaySince" id="7">
    <field name="timestampNanos" id="1" type="int64"/>
  </sbe:message>

  <!-- Each command has the next requestSequence, starting at LoginAccepted.firstRequestSequence.
       An identifier of -1 stands for its text. The frame of a command without one may end after its block. -->
  <sbe:message name="NewOrder" id="10">
    <field name="requestSequence" id="1" type="int64"/>
    <field name="pairId" id="2" type="int32"/>
    <field name="side" id="3" type="Side"/>
    <field name="orderType" id="4" type="OrderType"/>
    <field name="selfTradePrevention" id="5" type="SelfTradePrevention"/>
    <field name="clientOrderId" id="6" type="int64"/>
    <field name="price" id="7" type="int64"/>
    <field name="quantity" id="8" type="int64"/>
    <data name="clientOrderText" id="30" type="varString"/>
  </sbe:message>

  <!-- A NewOrder of the type QUOTE_MARKET: a market buy that spends at most quoteAmount, and buys at most quantity. -->
  <sbe:message name="QuoteMarketOrder" id="15">
    <field name="requestSequence" id="1" type="int64"/>
    <field name="pairId" id="2" type="int32"/>
    <field name="selfTradePrevention" id="3" type="SelfTradePrevention"/>
    <field name="clientOrderId" id="4" type="int64"/>
    <field name="quantity" id="5" type="int64"/>
    <field name="quoteAmount" id="6" type="int64"/>
    <data name="clientOrderText" id="30" type="varString"/>
  </sbe:message>

  <sbe:message name="CancelOrder" id="11">
    <field name="requestSequence" id="1" type="int64"/>
    <field name="pairId" id="2" type="int32"/>
    <field name="clientOrderId" id="3" type="int64"/>
    <data name="clientOrderText" id="30" type="varString"/>
  </sbe:message>

  <!-- quantity is the new total, including what has been filled. newClientOrderId 0 keeps the identifier. -->
  <sbe:message name="ReplaceOrder" id="12">
    <field name="requestSequence" id="1" type="int64"/>
    <field name="pairId" id="2" type="int32"/>
    <field name="clientOrderId" id="3" type="int64"/>
    <field name="newClientOrderId" id="4" type="int64"/>
    <field name="price" id="5" type="int64"/>
    <field name="quantity" id="6" type="int64"/>
    <data name="clientOrderText" id="30" type="varString"/>
    <data name="newClientOrderText" id="31" type="varString"/>
  </sbe:message>

  <!-- Side NONE cancels both sides. -->
  <sbe:message name="MassCancel" id="13">
    <field name="requestSequence" id="1" type="int64"/>
    <field name="pairId" id="2" type="int32"/>
    <field name="side" id="3" type="Side"/>
  </sbe:message>

  <!-- Cancels the account's orders on the pair unless it is repeated within timeoutMillis. 0 stops the timeout. -->
  <sbe:message name="CancelAllAfter" id="17">
    <field name="requestSequence" id="1" type="int64"/>
    <field name="pairId" id="2" type="int32"/>
    <field name="timeoutMillis" id="3" type="int32"/>
  </sbe:message>

  <!-- clientOrderId 0 lists all open orders of the account on the pair. -->
  <sbe:message name="ListOrders" id="14">
    <field name="requestSequence" id="1" type="int64"/>
    <field name="pairId" id="2" type="int32"/>
    <field name="clientOrderId" id="3" type="int64"/>
    <data name="clientOrderText" id="30" type="varString"/>
  </sbe:message>

  <!-- entryType is GRANT_FUNDS, RECALL_FUNDS, QUERY_FUNDS or RECONCILE_FUNDS. The last four fields become the entry's
       clientOrderId, relatedId, quantity and price (docs/funds.md). -->
  <sbe:message name="FundsCommand" id="16">
    <field name="requestSequence" id="1" type="int64"/>
    <field name="pairId" id="2" type="int32"/>
    <field name="entryType" id="3" type="EntryType"/>
    <field name="number" id="4" type="int64"/>
    <field name="targetId" id="5" type="int64"/>
    <field name="baseAmount" id="6" type="int64"/>
    <field name="quoteAmount" id="7" type="int64"/>
  </sbe:message>

  <!-- Gateway to client: an ack (outcomeType ACCEPTED or REJECTED) or a report about an order. -->
  <sbe:message name="ExecutionReport" id="20">
    <field name="pairId" id="1" type="int32"/>
    <field name="partitionId" id="2" type="int32"/>
    <field name="epoch" id="3" type="int64"/>
    <field name="outcome" id="4" type="Outcome"/>
    <!-- The frame ends before these two unless the upper 7 bits of the outcome's cancelOnDisconnect are above 0. -->
    <data name="clientOrderText" id="30" type="varString"/>
    <data name="newClientOrderText" id="31" type="varString"/>
  </sbe:message>

  <!-- Gateway to client, in the order of the acks. The command was not sequenced and never will be. -->
  <sbe:message name="Refusal" id="21">
    <field name="requestSequence" id="1" type="int64"/>
    <field name="reason" id="2" type="RefusalReason"/>
    <field name="retryable" id="3" type="BooleanType"/>
  </sbe:message>

  <!-- Subscriber to feed: the first message. The outcome stream needs a privileged key. -->
  <sbe:message name="FeedLogin" id="30">
    <data name="apiKey" id="1" type="varString"/>
  </sbe:message>

  <!-- Subscriber to feed. The first outcome of a pair has sequence 1. -->
  <sbe:message name="SubscribeOutcomes" id="31">
    <field name="pairId" id="1" type="int32"/>
    <field name="firstSequence" id="2" type="int64"/>
    <!-- Optional. The timestampNanos that the subscriber has for the outcome before firstSequence, or 0. -->
    <field name="previousTimestampNanos" id="3" type="int64"/>
    <!-- Optional. With 1, a StreamEnd precedes the feed's response to each Heartbeat. -->
    <field name="reportsEnd" id="4" type="uint8"/>
  </sbe:message>

  <!-- Feed to subscriber: consecutive outcomes, with the partition and epoch that emitted them. -->
  <sbe:message name="StreamOutcomes" id="32">
    <field name="pairId" id="1" type="int32"/>
    <field name="partitionId" id="2" type="int32"/>
    <field name="epoch" id="3" type="int64"/>
    <group name="outcomes" id="4">
      <field name="outcome" id="5" type="Outcome"/>
    </group>
  </sbe:message>

  <!-- Subscriber to feed, with a read-only key: the acks and order reports of its account. firstSequence 0 starts
       after the feed's last outcome. -->
  <sbe:message name="SubscribeDropCopy" id="33">
    <field name="pairId" id="1" type="int32"/>
    <field name="firstSequence" id="2" type="int64"/>
    <!-- Optional. With firstSequence 0: how long ago the subscriber first requested this drop copy from any feed. -->
    <field name="ageMillis" id="3" type="int32"/>
    <!-- Optional. As in SubscribeOutcomes. -->
    <field name="previousTimestampNanos" id="4" type="int64"/>
  </sbe:message>

  <!-- Feed to subscriber: StreamOutcomes has carried all of the account's outcomes before nextSequence. -->
  <sbe:message name="DropCopyPosition" id="34">
    <field name="pairId" id="1" type="int32"/>
    <field name="nextSequence" id="2" type="int64"/>
    <!-- The timestampNanos of the outcome before nextSequence, or 0. -->
    <field name="previousTimestampNanos" id="3" type="int64"/>
  </sbe:message>

  <!-- For a privileged key. -->
  <sbe:message name="CheckKey" id="35">
    <field name="requestId" id="1" type="int64"/>
    <data name="apiKey" id="2" type="varString"/>
  </sbe:message>

  <sbe:message name="KeyStatus" id="36">
    <field name="requestId" id="1" type="int64"/>
    <!-- 0 if the key is invalid or revoked. -->
    <field name="accountId" id="2" type="int32"/>
  </sbe:message>

  <!-- For a privileged key. The response is a DropCopyPosition. -->
  <sbe:message name="WatchPosition" id="37">
    <field name="pairId" id="1" type="int32"/>
    <field name="sequence" id="2" type="int64"/>
    <field name="timestampNanos" id="3" type="int64"/>
  </sbe:message>

  <!-- Feed to subscriber: the pair had no outcome after lastSequence ageMillis before the feed read the Heartbeat whose
       response follows. A feed that cannot tell omits it. -->
  <sbe:message name="StreamEnd" id="38">
    <field name="pairId" id="1" type="int32"/>
    <field name="lastSequence" id="2" type="int64"/>
    <field name="ageMillis" id="3" type="int32"/>
  </sbe:message>

  <!-- Never sent. SBE generates codecs only for the types that a message uses. -->
  <sbe:message name="RecordViews" id="99">
    <field name="entry" id="1" type="Entry"/>
    <field name="epochEntry" id="2" type="EpochEntry"/>
    <field name="configurationEntry" id="3" type="ConfigurationEntry"/>
    <field name="statusEntry" id="4" type="StatusEntry"/>
    <field name="rulesEntry" id="5" type="RulesEntry"/>
    <field name="accessEntry" id="6" type="AccessEntry"/>
    <field name="fundsRulesEntry" id="10" type="FundsRulesEntry"/>
    <field name="continuation" id="11" type="Continuation"/>
  </sbe:message>
</sbe:messageSchema>
