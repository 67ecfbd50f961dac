<?xml version="1.0" encoding="UTF-8"?>
<!-- Messages between gateways, feeds, partitions and coordinators. Template identifiers 100 to 199. A payload is
     the bytes between the fixed block and the end of the frame. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="io.beacon.protocol.codec" id="2" version="1"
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
    <composite name="varString">
      <type name="length" primitiveType="uint32" maxValue="16777216"/>
      <type name="varData" primitiveType="uint8" length="0" characterEncoding="UTF-8"/>
    </composite>
    <enum name="BooleanType" encodingType="uint8">
      <validValue name="FALSE">0</validValue>
      <validValue name="TRUE">1</validValue>
    </enum>
    <!-- The commands that a gateway must refuse whatever its credits, because they add records that a pair never frees.
         GRANTS_AND_SESSIONS: grants, and a session's first command on the pair.
         ALL: those, and recalls that add a transfer record. -->
    <enum name="RefusedGrowth" encodingType="uint8">
      <validValue name="NONE">0</validValue>
      <validValue name="GRANTS">1</validValue>
      <validValue name="ALL">2</validValue>
      <validValue name="GRANTS_AND_SESSIONS">3</validValue>
    </enum>
    <!-- MISSING: no LEADING status has arrived for the ZooKeeper session timeout. ISOLATED: the same, and the
         sender cannot order takeovers, because it hears no partition or is in its grace period. -->
    <enum name="LeaderContact" encodingType="uint8">
      <validValue name="LEADING">0</validValue>
      <validValue name="HEARD">1</validValue>
      <validValue name="MISSING">2</validValue>
      <validValue name="ISOLATED">3</validValue>
    </enum>
    <!-- In ascending order of severity. LATE: its results take much longer than its peers'. SLOW: so do its
             responses to pings. UNRESPONSIVE: it is silent for longer than any recent stall. UNREACHABLE: it stays so. -->
        <enum name="PeerStatus" encodingType="uint8">
            <validValue name="RESPONSIVE">0</validValue>
            <validValue name="LATE">1</validValue>
            <validValue name="SLOW">2</validValue>
            <validValue name="UNRESPONSIVE">3</validValue>
            <validValue name="UNREACHABLE">4</validValue>
        </enum>
        <enum name="SubscriptionRejection" encodingType="uint8">
      <validValue name="WRONG_EPOCH">0</validValue>
      <validValue name="CURSOR_NOT_RETAINED">1</validValue>
      <validValue name="COMMAND_GAP">2</validValue>
      <validValue name="CURSOR_LOST">3</validValue>
    </enum>
    <!-- LOADING: reads a checkpoint and the journal to become a STANDBY. TAKING_OVER: loads or fences to become
         the OWNER. SEALED: has handed the pair over, and retains the book until the target confirms. -->
    <enum name="PairRole" encodingType="uint8">
      <validValue name="LOADING">0</validValue>
      <validValue name="STANDBY">1</validValue>
      <validValue name="TARGET">2</validValue>
      <validValue name="TAKING_OVER">3</validValue>
      <validValue name="OWNER">4</validValue>
      <validValue name="SEALED">5</validValue>
    </enum>
    <enum name="MigrationPhase" encodingType="uint8">
      <validValue name="NONE">0</validValue>
      <validValue name="PREPARE">1</validValue>
      <validValue name="SNAPSHOT">2</validValue>
      <validValue name="CATCH_UP">3</validValue>
      <validValue name="CUTOVER">4</validValue>
      <validValue name="COMPLETED">5</validValue>
      <validValue name="ABORTED">6</validValue>
    </enum>
    <enum name="AbortReason" encodingType="uint8">
      <validValue name="NONE">0</validValue>
      <validValue name="REQUESTED">1</validValue>
      <validValue name="TARGET_UNREACHABLE">2</validValue>
      <validValue name="TARGET_REFUSED">3</validValue>
      <validValue name="NO_PROGRESS">4</validValue>
      <validValue name="HASH_MISMATCH">5</validValue>
      <validValue name="SOURCE_FENCED">6</validValue>
      <validValue name="SOURCE_REFUSED">7</validValue>
      <validValue name="HANDOFF_UNCONFIRMED">8</validValue>
    </enum>
    <!-- Consecutive records of one subscription in CommandRows. It holds whole commands. -->
    <composite name="CommandRow">
      <type name="pairId" primitiveType="int32"/>
      <type name="subscriptionId" primitiveType="int32"/>
      <!-- The low 16 bits of the number of records that the subscription has sent before. -->
      <type name="firstRecordNumber" primitiveType="int16"/>
      <type name="recordCount" primitiveType="uint16"/>
      <!-- 1 if a CommandDemand follows. Otherwise orderCount and cancelCount are 0, and offeredCount is recordCount. -->
      <type name="hasDemand" primitiveType="int8"/>
    </composite>
    <composite name="CommandDemand">
      <!-- The shard's refusable and other commands without a result on this pair, queued ones included. -->
      <type name="orderCount" primitiveType="int32"/>
      <type name="cancelCount" primitiveType="int32"/>
      <!-- The commands that reached the shard since its last row, refused ones included. -->
      <type name="offeredCount" primitiveType="int32"/>
    </composite>
    <!-- The next selected outcomes of one subscription in OutcomeRows. The last one is the new cursor, and names its entry. -->
    <composite name="OutcomeRow">
      <type name="pairId" primitiveType="int32"/>
      <type name="subscriptionId" primitiveType="int32"/>
      <!-- The low 32 bits of the cursor of the subscription's previous row or OutcomeBatch. -->
      <type name="previousCursor" primitiveType="int32"/>
      <!-- 0 if an OutcomeStatus follows instead. -->
      <type name="outcomeCount" primitiveType="uint16"/>
    </composite>
    <!-- The fields of an empty OutcomeBatch that can change during a subscription. -->
    <composite name="OutcomeStatus">
      <type name="cursor" primitiveType="int64"/>
      <type name="entrySequence" primitiveType="int64"/>
      <type name="entryTimestampNanos" primitiveType="int64"/>
      <type name="firstAmbiguousSequence" primitiveType="int64"/>
      <type name="creditLimit" primitiveType="int32"/>
      <type name="cancelCreditLimit" primitiveType="int32"/>
      <type name="expectedDelayMicros" primitiveType="int32"/>
      <ref name="refusedGrowth" type="RefusedGrowth"/>
    </composite>
  </types>

  <!-- A shared link carries one stream per gateway shard, each of which is used like a connection. The same four messages
       run on the pipe between a shard and its gateway's relay, where the relay's LinkStreamOpen confirms the shard's. -->
  <sbe:message name="LinkStreamOpen" id="106">
    <field name="streamId" id="1" type="int64"/>
    <field name="port" id="2" type="int32"/>
    <data name="host" id="3" type="varString"/>
    <data name="memberName" id="4" type="varString"/>
  </sbe:message>

  <!-- The following frames belong to this stream. -->
  <sbe:message name="LinkStreamSelect" id="107">
    <field name="streamId" id="1" type="int64"/>
  </sbe:message>

  <sbe:message name="LinkStreamClose" id="108">
    <field name="streamId" id="1" type="int64"/>
  </sbe:message>

  <!-- Within a stream: its receiver has processed byteCount more bytes, which leave the sender's window. -->
  <sbe:message name="LinkStreamAck" id="112">
    <field name="byteCount" id="1" type="int64"/>
  </sbe:message>

  <!-- Gateway or feed to partition: the first message. The partition answers with a Route for each pair that it
       owns, and sends another whenever it activates or seals a pair. A feed's gatewayId is 0. -->
  <sbe:message name="ConsumerHello" id="100">
    <field name="gatewayId" id="1" type="int32"/>
    <!-- -1 unless the consumer stores outcome streams. Owners keep that feed's books small enough for it to replay. -->
    <field name="feedIndex" id="2" type="int32"/>
    <field name="directMemoryBytes" id="3" type="int64"/>
  </sbe:message>

  <!-- Partition to consumer. The highest epoch wins. -->
  <sbe:message name="Route" id="101">
    <field name="pairId" id="1" type="int32"/>
    <field name="partitionId" id="2" type="int32"/>
    <field name="epoch" id="3" type="int64"/>
    <field name="gatewayLossMillis" id="4" type="int32"/>
    <!-- The revision of the status if the sender owns the pair and that status is OPEN, or 0. An auction's end repeats the route. -->
    <field name="openRevision" id="5" type="int64" sinceVersion="1"/>
    <!-- That of the pair's journal group in the epoch. A higher one replaces a route whatever the epochs are, because a new
         history reuses those of lost entries. -->
    <field name="historyGeneration" id="6" type="int64" sinceVersion="1"/>
  </sbe:message>

  <!-- Partition to consumer, before the first Route and after each change. The payload is int32 values: revokedCount
         revoked session identifiers, disabledCount accounts, and then the first identifier and the limit of each revoked
         range. The highest catalogVersion wins. -->
    <sbe:message name="AccessUpdate" id="109">
        <field name="catalogVersion" id="1" type="int64"/>
        <field name="revokedCount" id="2" type="int32"/>
        <field name="disabledCount" id="3" type="int32"/>
        <field name="accessRevision" id="4" type="int64"/>
    <field name="loginsSuspended" id="5" type="BooleanType"/>
    </sbe:message>

    <!-- Consumer to partition: send the outcomes after cursor that name gatewayId, or all outcomes if it is 0.
       Cursor -1 means the newest outcome. It replaces the earlier subscription of this connection to the pair. The
       owner answers at once with an OutcomeBatch, which may be empty. -->
  <sbe:message name="Subscribe" id="102">
    <field name="pairId" id="1" type="int32"/>
    <field name="subscriptionId" id="2" type="int32"/>
    <field name="epoch" id="3" type="int64"/>
    <field name="cursor" id="4" type="int64"/>
    <!-- The newest entry that an OutcomeBatch has named, or zeros. The owner checks that its log holds it. -->
    <field name="entrySequence" id="70" type="int64"/>
    <field name="entryTimestampNanos" id="71" type="int64"/>
    <field name="gatewayId" id="5" type="int32"/>
  </sbe:message>

  <!-- Gateway to partition: one round's commands for all pairs. The payload is rowBytes of CommandRow, followed by the records of
       all rows (EntryCodec). Rows may follow Subscribe at once unless its cursor is -1. A row of a rejected or replaced
       subscription is discarded. -->
  <sbe:message name="CommandRows" id="150">
    <field name="rowBytes" id="1" type="int32"/>
  </sbe:message>
  <!-- Owner to gateway: one round's outcomes for all pairs. The payload is rowBytes of OutcomeRow, followed by the outcomes of all
       rows (OutcomeCodec). A subscription's first answer is an OutcomeBatch, which names the partition and the epoch of its rows. -->
  <sbe:message name="OutcomeRows" id="151">
    <field name="rowBytes" id="1" type="int32"/>
  </sbe:message>
  <!-- Never sent. SBE generates the codec of a composite only if a message has it. -->
  <sbe:message name="RowLayouts" id="152">
    <field name="commandRow" id="1" type="CommandRow"/>
    <field name="commandDemand" id="2" type="CommandDemand"/>
    <field name="outcomeRow" id="3" type="OutcomeRow"/>
    <field name="outcomeStatus" id="4" type="OutcomeStatus"/>
  </sbe:message>
  <!-- One CommandRow with its CommandDemand and its records, as it is sent below feature level 4. -->
  <sbe:message name="CommandBatch" id="103">
    <field name="pairId" id="1" type="int32"/>
    <field name="subscriptionId" id="2" type="int32"/>
    <field name="epoch" id="3" type="int64"/>
    <field name="firstCommandNumber" id="4" type="int64"/>
    <field name="orderCount" id="5" type="int32"/>
    <field name="cancelCount" id="6" type="int32"/>
    <field name="offeredCount" id="7" type="int32"/>
  </sbe:message>

  <!-- Partition or feed to consumer; the payload (OutcomeCodec) is the selected outcomes in (previousCursor, cursor]. creditLimit
       is the number of forwarded orders without a result that this shard may have on the pair; at 0 it refuses all.
       cancelCreditLimit is the same for the commands that cannot be refused. -->
  <sbe:message name="OutcomeBatch" id="104">
    <field name="pairId" id="1" type="int32"/>
    <field name="subscriptionId" id="2" type="int32"/>
    <field name="partitionId" id="3" type="int32"/>
    <field name="epoch" id="4" type="int64"/>
    <field name="previousCursor" id="5" type="int64"/>
    <field name="cursor" id="6" type="int64"/>
    <!-- The entry that caused outcome cursor, or a later committed one, or zeros. -->
    <field name="entrySequence" id="70" type="int64"/>
    <field name="entryTimestampNanos" id="71" type="int64"/>
    <field name="creditLimit" id="7" type="int32"/>
    <field name="cancelCreditLimit" id="21" type="int32"/>
    <!-- From forwarding a command to its result while the pair is saturated or rate limited; otherwise 0. -->
    <field name="expectedDelayMicros" id="20" type="int32"/>
    <!-- 1 if the entry may have outcomes after cursor. Only a feed reads it. -->
    <field name="entryIncomplete" id="72" type="int8"/>
    <!-- The first outcome sequence that a discarded history may have used too; see Cursors. -->
    <field name="firstAmbiguousSequence" id="73" type="int64"/>
    <!-- Like the credits, it is valid only in an owner's batch for a subscription. -->
    <field name="refusedGrowth" id="150" type="RefusedGrowth" sinceVersion="1"/>
  </sbe:message>

  <!-- Partition to consumer: the subscription has ended. partitionId and epoch are the newest route known to the
       partition, or -1 and 0. After CURSOR_NOT_RETAINED the consumer obtains the outcomes before
       firstRetainedSequence elsewhere and subscribes again. After CURSOR_LOST it discards what it derived from
       the pair, because an operator has accepted the loss of its cursor's entry. -->
  <sbe:message name="SubscriptionRejected" id="105">
    <field name="pairId" id="1" type="int32"/>
    <field name="subscriptionId" id="2" type="int32"/>
    <field name="reason" id="3" type="SubscriptionRejection"/>
    <field name="partitionId" id="4" type="int32"/>
    <field name="epoch" id="5" type="int64"/>
    <field name="firstRetainedSequence" id="6" type="int64"/>
    <!-- As in Route. -->
    <field name="historyGeneration" id="7" type="int64" sinceVersion="1"/>
  </sbe:message>

  <!-- Gateway to feed. The answer is one OutcomeBatch with subscriptionId = requestId, sent once the feed can
       advance the cursor. The gateway repeats the request until its cursor suffices.
       While no feed answers, it sends the request to the owner with requestId 0. The owner then sends batches
       until the gateway subscribes again. -->
  <sbe:message name="ReadGatewayOutcomes" id="110">
    <field name="pairId" id="1" type="int32"/>
    <field name="requestId" id="2" type="int32"/>
    <field name="gatewayId" id="3" type="int32"/>
    <field name="cursor" id="4" type="int64"/>
  </sbe:message>

  <!-- Gateway to feed: the outcomes of the session chain in (cursor, lastSequence], where lastSequence is in that
       chain. The answer is OutcomeBatch messages with subscriptionId = requestId, in ascending order; it ends after
       maxOutcomeCount outcomes, or with cursor = lastSequence. Unless minTimestampNanos is 0, one empty batch
       skips those before the first that is not older than it. That one follows all that are older than stopTimestampNanos.
       An empty batch that leaves the cursor unchanged reports that the feed's backward walk has advanced. -->
  <sbe:message name="ReadSessionOutcomes" id="111">
    <field name="pairId" id="1" type="int32"/>
    <field name="requestId" id="2" type="int32"/>
    <field name="sessionId" id="3" type="int32"/>
    <field name="cursor" id="4" type="int64"/>
    <field name="lastSequence" id="5" type="int64"/>
    <field name="maxOutcomeCount" id="6" type="int32"/>
    <field name="minTimestampNanos" id="7" type="int64"/>
    <field name="stopTimestampNanos" id="8" type="int64"/>
  </sbe:message>

  <!-- Gateway to gateway, while the sender has no subscription to some pair. The answer is ActivePairs, which is
       empty if the receiver has the same hash of its active subscriptions. -->
  <sbe:message name="ListActivePairs" id="113">
    <field name="activeEpochsHash" id="1" type="int64"/>
  </sbe:message>

  <!-- Gateway to gateway: the pairs whose owners have accepted the sender's current subscriptions. -->
  <sbe:message name="ActivePairs" id="114">
    <group name="pairs" id="1">
      <field name="pairId" id="2" type="int32"/>
      <field name="epoch" id="3" type="int64"/>
    </group>
  </sbe:message>

  <!-- Consumer to partition: it needs no further outcomes of this subscription. -->
  <sbe:message name="Unsubscribe" id="174">
    <field name="pairId" id="1" type="int32"/>
  </sbe:message>

  <!-- Feed to feed: the first message. From then on the receiver forwards the owners' OutcomeBatch messages of the
       pairs whose first feed it is, and that the sender also stores. It omits those that the sender does not read. -->
  <sbe:message name="RelayHello" id="175">
    <field name="feedIndex" id="1" type="int32"/>
  </sbe:message>

  <!-- Feed to each sender of RelayHello, periodically. For each pair with a forwarded batch and no later RelayStopped,
       the feed has heard the owner within 0.8 s and has forwarded every batch. -->
  <sbe:message name="RelayHeartbeat" id="176"/>

  <!-- Feed to a sender of RelayHello: the heartbeats do not cover the pair until its next forwarded batch. -->
  <sbe:message name="RelayStopped" id="161">
    <field name="pairId" id="1" type="int32"/>
  </sbe:message>

  <!-- Feed to feed. The answer is one OutcomeBatch with subscriptionId = requestId, with a prefix of
       (cursor, lastSequence]. A batch without outcomes names a range after cursor that the feed has not stored. -->
  <sbe:message name="ReadStoredOutcomes" id="162">
    <field name="pairId" id="1" type="int32"/>
    <field name="requestId" id="2" type="int32"/>
    <field name="cursor" id="3" type="int64"/>
    <field name="lastSequence" id="4" type="int64"/>
  </sbe:message>

  <!-- `beacon export` to feed, and the response. The response's problem says why a stream of the journal group is not
       known to agree with the journal, or is empty. -->
  <sbe:message name="StreamCheck" id="177">
    <field name="journalGroup" id="1" type="int32"/>
    <data name="problem" id="2" type="varString"/>
  </sbe:message>

  <!-- Gateway to each feed that it has sent the request to: it needs no further response. -->
  <sbe:message name="CancelRead" id="173">
    <field name="requestId" id="1" type="int32"/>
  </sbe:message>

  <!-- Any node to each coordinator. detail gives the reason while the node is not ready, or is ready but degraded. -->
  <sbe:message name="NodeHeartbeat" id="120">
    <field name="role" id="1" type="uint8"/>
    <field name="memberIndex" id="2" type="int32"/>
    <field name="incarnation" id="3" type="int64"/>
    <field name="catalogVersion" id="4" type="int64"/>
    <field name="ready" id="5" type="BooleanType"/>
    <field name="oldestFeatureLevel" id="20" type="uint16"/>
    <field name="newestFeatureLevel" id="21" type="uint16"/>
    <data name="detail" id="6" type="varString"/>
    <data name="address" id="7" type="varString"/>
    <data name="releaseVersion" id="22" type="varString"/>
  </sbe:message>

  <!-- A node to each coordinator, periodically and at each change: the peers that are not RESPONSIVE. A
         gateway observes each partition. A partition observes each journal group's quorum, whose index is the group's, and
         each gateway's pings. Index -1 is all gateways together. From 0.5.0 on, a coordinator reports each partition's
         heartbeats, and the journal groups without a possible owner. A journal replica reports under partition index -1 that no
         partition has appended since its start (UNREACHABLE), or that the last one to do so has disconnected (UNRESPONSIVE). -->
    <sbe:message name="PeerReport" id="192">
        <group name="peers" id="1">
            <field name="role" id="2" type="uint8"/>
            <field name="peerIndex" id="3" type="int32"/>
            <field name="status" id="4" type="PeerStatus"/>
        </group>
    </sbe:message>

  <!-- Gateway to each coordinator, before a PeerReport that changes a status and while the list grows: the pairs on
       which commands wait for a partition that is not RESPONSIVE. -->
  <sbe:message name="WaitingPairs" id="186">
    <group name="pairs" id="1">
      <field name="pairId" id="2" type="int32"/>
    </group>
  </sbe:message>

  <!-- Partition to each coordinator, every second: sessions that one of its pairs has revoked, and that its catalog permitted. -->
  <sbe:message name="UnlistedRevocations" id="178">
    <group name="sessions" id="1">
      <field name="sessionId" id="2" type="int32"/>
    </group>
  </sbe:message>

  <!-- A partition's probe thread to each coordinator, on a connection of its own: first, and after each Ping. -->
  <sbe:message name="ProbeResponse" id="187">
    <field name="partitionId" id="1" type="int32"/>
    <field name="incarnation" id="2" type="int64"/>
  </sbe:message>

  <!-- Member to coordinator: the time for which its process could not run. StallSummary defines the fields. -->
  <sbe:message name="StallReport" id="188">
    <field name="role" id="1" type="uint8"/>
    <field name="memberIndex" id="2" type="int32"/>
    <field name="shortFraction" id="3" type="float"/>
    <field name="shortPeakFraction" id="4" type="float"/>
    <field name="longFraction" id="5" type="float"/>
    <field name="longPeakFraction" id="6" type="float"/>
    <field name="burstFraction" id="7" type="float"/>
    <field name="longestStallNanos" id="8" type="int64"/>
  </sbe:message>

  <!-- Member to coordinator: its longest wait of about the last 100 ms, for each peer that it has waited for. -->
  <sbe:message name="DelayReport" id="189">
    <field name="peerRole" id="1" type="uint8"/>
    <group name="peers" id="2">
      <field name="peerIndex" id="3" type="int32"/>
      <field name="delayNanos" id="4" type="int64"/>
    </group>
  </sbe:message>

  <!-- Leader to each node, periodically, and from that node to each coordinator. -->
  <sbe:message name="RelayedLeaderHeartbeat" id="193">
    <!-- The cluster's current catalog. It is 0 from a node, and while the leader's may lack a restore's suspension of logins. -->
    <field name="catalogVersion" id="1" type="int64"/>
  </sbe:message>

  <!-- Coordinator to each connection: the address in the NodeHeartbeat of a connected coordinator. -->
  <sbe:message name="CoordinatorAddress" id="194">
    <field name="memberIndex" id="1" type="int32"/>
    <data name="address" id="2" type="varString"/>
  </sbe:message>

  <!-- Coordinator to each coordinator, after each NodeHeartbeat. -->
  <sbe:message name="LeaderStatus" id="127">
    <field name="contact" id="1" type="LeaderContact"/>
    <!-- How many of each role the sender hears. -->
    <field name="heardGatewayCount" id="2" type="int32"/>
    <field name="heardPartitionCount" id="3" type="int32"/>
    <!-- Identifies the sender's cluster file. -->
    <field name="fileDigest" id="4" type="int64" sinceVersion="1"/>
  </sbe:message>

  <!-- Coordinator or gateway to a partition, or gateway to a feed, which returns it at once. At most one is outstanding per connection. -->
  <sbe:message name="Ping" id="124"/>

  <!-- Gateway or feed to partition, which responds at once with CommitStatus. A feed only times the response. -->
  <sbe:message name="CommitStatusRequest" id="117">
    <!-- The median over all partitions of the shard's last round trip for this request, or 0. Absent before 0.4.0. -->
    <field name="roundTripNanos" id="1" type="int64"/>
  </sbe:message>

  <!-- For how long the partition has had no evidence that it can commit: on each journal group, in the order of their indexes,
       and on each pair that is stalled although its group responds. -->
  <sbe:message name="CommitStatus" id="118">
    <group name="journalGroups" id="1">
      <field name="stallNanos" id="2" type="int64"/>
    </group>
    <group name="pairs" id="3">
      <field name="pairId" id="4" type="int32"/>
      <field name="stallNanos" id="5" type="int64"/>
    </group>
  </sbe:message>

  <!-- Consumer to a pair's owner, which responds once a journal quorum has shown, after the request, that no later epoch has
       started. Any other partition ignores it, so the consumer repeats it after each Route. -->
  <sbe:message name="ConfirmOwner" id="115">
    <field name="pairId" id="1" type="int32"/>
    <field name="requestId" id="2" type="int64"/>
  </sbe:message>

  <!-- The owner's last outcome, its clock and its catalog, at the time of the response. -->
  <sbe:message name="OwnerConfirmed" id="116">
    <field name="pairId" id="1" type="int32"/>
    <field name="requestId" id="2" type="int64"/>
    <field name="lastSequence" id="3" type="int64"/>
    <field name="timestampNanos" id="4" type="int64"/>
    <field name="catalogVersion" id="5" type="int64"/>
    <field name="pairCount" id="6" type="int32"/>
    <!-- Of entries. lastSequence covers those up to appliedSequence, and no feed has one after committedSequence. -->
    <field name="appliedSequence" id="7" type="int64" sinceVersion="1"/>
    <field name="committedSequence" id="8" type="int64" sinceVersion="1"/>
  </sbe:message>

  <!-- Partition to consumer, before the first Route and for each new catalog: the partition's newest one. A partition
       responds to a CatalogUpdate with that catalog. -->
  <sbe:message name="CatalogVersion" id="198">
    <field name="version" id="1" type="int64"/>
    <field name="pairCount" id="2" type="int32"/>
  </sbe:message>

  <!-- The start of the JSON of the next CatalogUpdate or CatalogDelta, if that does not fit one frame. -->
  <sbe:message name="CatalogFragment" id="190">
    <data name="json" id="1" type="varString"/>
  </sbe:message>

  <!-- Coordinator to a node that has the preceding catalogVersion: a CatalogChange. -->
  <sbe:message name="CatalogDelta" id="191">
    <data name="json" id="1" type="varString"/>
  </sbe:message>

  <!-- Coordinator to any other node whose catalogVersion is old. A node responds to version 0 with its own catalog. -->
  <sbe:message name="CatalogUpdate" id="121">
    <data name="json" id="1" type="varString"/>
  </sbe:message>

  <!-- Partition to each coordinator, periodically and at each role change. busyNanos and commandCount are
       cumulative in this incarnation. queueDelayNanos is the largest wait of a command since the last report.
       commitStallNanos is how long the oldest uncommitted entry has waited for the journal. migrationId is 0
       outside a migration. -->
  <sbe:message name="PartitionLoad" id="122">
    <field name="partitionId" id="1" type="int32"/>
    <field name="incarnation" id="2" type="int64"/>
    <field name="monotonicNanos" id="3" type="int64"/>
    <field name="busyNanos" id="4" type="int64"/>
    <!-- The part of the memory budget that is not charged to a copy. -->
    <field name="availableBytes" id="31" type="int64"/>
    <!-- The same after dropping all standbys, which yield to an incoming owner. -->
    <field name="ownerAvailableBytes" id="90" type="int64"/>
    <!-- The highest generation of journal disks that it had read from when a leader last had no restore to record. -->
    <field name="confirmedDiskGeneration" id="120" type="int64"/>
    <!-- Whether pairs lists every copy, as in a connection's first report. Otherwise it lists the copies that have changed
         since the previous report on this connection, and a released copy has no role. -->
    <field name="complete" id="121" type="BooleanType"/>
    <!-- Always 0. StallReport includes the steal time. -->
    <field name="stealPercent" id="140" type="uint8"/>
    <group name="pairs" id="5">
      <field name="pairId" id="6" type="int32"/>
      <field name="role" id="7" type="PairRole"/>
      <field name="tradingStatus" id="8" type="uint8"/>
      <field name="rulesRevision" id="90" type="int32"/>
      <field name="statusRevision" id="110" type="int64"/>
      <field name="accessRevision" id="111" type="int64"/>
      <field name="epoch" id="9" type="int64"/>
      <field name="appliedSequence" id="10" type="int64"/>
      <field name="checkpointSequence" id="11" type="int64"/>
      <field name="commandCount" id="12" type="int64"/>
      <field name="busyNanos" id="13" type="int64"/>
      <field name="queueDelayNanos" id="14" type="int64"/>
      <field name="commitStallNanos" id="15" type="int64"/>
      <field name="restingOrderCount" id="16" type="int64"/>
      <field name="sizeBytes" id="17" type="int64"/>
      <field name="migrationId" id="18" type="int64"/>
      <!-- The last entry that the copy has started to apply. -->
      <field name="entrySequence" id="70" type="int64"/>
      <field name="entryTimestampNanos" id="71" type="int64"/>
      <!-- The availableBytes that another partition needs for a copy of this pair. -->
      <field name="requiredBytes" id="32" type="int64"/>
      <!-- 1 if the owner refuses new orders because the book has reached its share of memory. -->
      <field name="outOfMemory" id="91" type="uint8"/>
      <!-- Cumulative: the matching work that busyNanos was spent on. -->
      <field name="workUnitCount" id="33" type="int64"/>
      <!-- Cumulative: the commands that arrived at the gateways, including queued and refused ones. -->
      <field name="offeredCommandCount" id="34" type="int64"/>
            <!-- The work of applying the entries after checkpointSequence. -->
            <field name="replayWorkCount" id="60" type="int64"/>
      <!-- 1 if the pair neither trades nor transfers until `beacon funds reconcile`. -->
      <field name="unreconciled" id="141" type="uint8" sinceVersion="1"/>
      <!-- 0 unless the pair is in an auction with an end time. -->
      <field name="auctionEndNanos" id="142" type="int64" sinceVersion="1"/>
      <!-- Rises from 0 to 1 while the checkpoint of a pair without a state arrives, and again when its takeover adopts the log. -->
      <field name="loadedShare" id="143" type="float" sinceVersion="1"/>
    </group>
    <!-- For each journal group in turn: how long a probe has waited for its quorum. -->
    <group name="journalGroups" id="122">
      <field name="silenceNanos" id="123" type="int64"/>
    </group>
  </sbe:message>

  <!-- Coordinator to partition, after it has had to ignore rows: make the next PartitionLoad complete. -->
  <sbe:message name="CompleteLoadRequest" id="165">
  </sbe:message>

  <!-- Owner to each coordinator, after each PartitionLoad, while gateways with cancel-on-disconnect sessions are not connected.
       The payload is int32 values: each gatewayId, followed by its disconnectedMillis. -->
  <sbe:message name="DisconnectedGateways" id="136">
    <field name="pairId" id="1" type="int32"/>
  </sbe:message>

  <!-- Partition to each coordinator: loading or applying this pair threw an exception, so its copy was dropped. -->
  <sbe:message name="PairFailure" id="160">
    <field name="pairId" id="1" type="int32"/>
    <!-- TRUE if nothing was thrown: the partition refuses a takeover because it has no memory for another pair. -->
    <field name="refused" id="151" type="BooleanType" sinceVersion="1"/>
    <data name="cause" id="2" type="varString"/>
  </sbe:message>

  <!-- Source to each coordinator, at each phase change and periodically until a few seconds after the end. The
       times are the starts of the phases, or 0. epoch is the epoch of the source. throttlePerSecond is the current
       limit, or 0. -->
  <sbe:message name="MigrationStatus" id="123">
    <field name="migrationId" id="1" type="int64"/>
    <field name="pairId" id="2" type="int32"/>
    <field name="sourcePartitionId" id="3" type="int32"/>
    <field name="targetPartitionId" id="4" type="int32"/>
    <field name="phase" id="5" type="MigrationPhase"/>
    <field name="abortReason" id="6" type="AbortReason"/>
    <field name="epoch" id="7" type="int64"/>
    <field name="prepareEpochNanos" id="8" type="int64"/>
    <field name="snapshotEpochNanos" id="9" type="int64"/>
    <field name="catchUpEpochNanos" id="10" type="int64"/>
    <field name="cutoverEpochNanos" id="11" type="int64"/>
    <field name="endEpochNanos" id="12" type="int64"/>
    <field name="restingOrderCount" id="13" type="int64"/>
    <field name="intakePerSecond" id="14" type="int64"/>
    <field name="snapshotBytes" id="15" type="int64"/>
    <field name="snapshotMaxPauseNanos" id="16" type="int64"/>
    <field name="lagEntryCount" id="17" type="int64"/>
    <field name="replayPerSecond" id="18" type="int64"/>
    <field name="throttlePerSecond" id="19" type="int64"/>
    <field name="throttled" id="20" type="BooleanType"/>
    <field name="requestedByOperator" id="21" type="BooleanType"/>
  </sbe:message>

  <!-- Gateway shard to each coordinator, twice a second: the pairs that had traffic since the last report. Latency
       runs from a command's arrival until its ack is sent; LatencyBuckets defines bucketIndex. refusedCount counts
       OVERLOADED and PAIR_UNAVAILABLE. waitingNanos is the age of the oldest forwarded entry without an outcome. -->
  <sbe:message name="GatewayTraffic" id="125">
    <!-- Only a report to a coordinator sets the fields. busyThreadPercent is the sum over the shards' threads. -->
    <field name="gatewayIndex" id="20" type="int32"/>
    <field name="connectionCount" id="21" type="int32"/>
    <field name="maxConnectionCount" id="22" type="int32"/>
    <field name="busyThreadPercent" id="23" type="int32"/>
    <field name="threadCount" id="24" type="int32"/>
    <group name="pairs" id="1">
      <field name="pairId" id="2" type="int32"/>
      <field name="refusedCount" id="3" type="int32"/>
      <field name="waitingNanos" id="4" type="int64"/>
      <group name="buckets" id="5">
        <field name="bucketIndex" id="6" type="uint8"/>
        <field name="ackCount" id="7" type="int32"/>
      </group>
    </group>
  </sbe:message>

  <!-- Coordinator to partition: become the owner in a term above observedEpoch. Ignored while the partition is
       taking over, owns the pair, or knows of an epoch above observedEpoch that it reports. observedSequence is the
         highest entry that any partition has reported as applied; the takeover adopts no shorter log. The payload is that
         of the last owner's DisconnectedGateways. -->
  <sbe:message name="TakeOverPair" id="130">
    <field name="pairId" id="1" type="int32"/>
    <field name="observedEpoch" id="2" type="int64"/>
        <field name="observedSequence" id="3" type="int64"/>
    <field name="observedTimestampNanos" id="4" type="int64"/>
    <!-- On the clock of the partition's PartitionLoad. After it, the partition ignores the order, and abandons its
         takeover if it reaches no journal quorum. -->
    <field name="expiryMonotonicNanos" id="5" type="int64"/>
    <!-- The newest reported entry of any log of the pair's journal group. No takeover appends to disks that lack it. -->
    <field name="requiredLogId" id="6" type="int32"/>
    <field name="requiredSequence" id="7" type="int64"/>
    <field name="requiredTimestampNanos" id="8" type="int64"/>
    <!-- Whether an operator has ever accepted a loss of that group. Its replicas may not have been told yet. -->
    <field name="lossAccepted" id="20" type="BooleanType"/>
    <!-- No takeover appends to disks of a higher generation, whose restore a leader may not have recorded yet. -->
    <field name="maxDiskGeneration" id="21" type="int64"/>
    <!-- The generation of the last accepted loss, for the EPOCH_START. -->
    <field name="acceptanceGeneration" id="30" type="int64"/>
    <!-- The size that the last owner reported, or 0. The partition's other books leave room for it while it loads. -->
    <field name="expectedSizeBytes" id="31" type="int64"/>
  </sbe:message>

  <!-- Coordinator to partition: keep a standby. A migration's source keeps its book after the handoff.
       Otherwise ignored if the partition holds the pair. -->
  <sbe:message name="FollowPair" id="131">
    <field name="pairId" id="1" type="int32"/>
  </sbe:message>

  <!-- Coordinator to partition: drop a standby, an unfinished takeover, or an ownership in an epoch below
       observedEpoch. -->
  <sbe:message name="ReleasePair" id="132">
    <field name="pairId" id="1" type="int32"/>
    <field name="observedEpoch" id="2" type="int64"/>
  </sbe:message>

  <!-- Coordinator to a pair's owner and standby: for the next second, the standby stores the checkpoints.
       checkpointSequence is the newest that either has reported. -->
  <sbe:message name="DelegateCheckpoints" id="139">
    <field name="pairId" id="1" type="int32"/>
    <field name="checkpointSequence" id="2" type="int64"/>
  </sbe:message>

  <!-- Coordinator to spare: the size of the cluster's largest pair. An empty spare touches that much memory. -->
  <sbe:message name="ReserveMemory" id="138">
    <field name="sizeBytes" id="1" type="int64"/>
  </sbe:message>

  <!-- Coordinator to source. A repeat of the same migrationId is ignored. -->
  <sbe:message name="MigratePair" id="133">
    <field name="migrationId" id="1" type="int64"/>
    <field name="pairId" id="2" type="int32"/>
    <field name="epoch" id="3" type="int64"/>
    <field name="targetPartitionId" id="4" type="int32"/>
    <!-- The source repeats it in MigrationStatus, for a later leader that has no record of the migration. -->
    <field name="requestedByOperator" id="5" type="BooleanType"/>
  </sbe:message>

  <!-- Coordinator to source. It has no effect after the seal. -->
  <sbe:message name="AbortMigration" id="134">
    <field name="migrationId" id="1" type="int64"/>
    <field name="pairId" id="2" type="int32"/>
    <field name="reason" id="3" type="AbortReason"/>
  </sbe:message>

  <!-- Coordinator to owner; the payload is one TRADING_STATUS entry. PartitionLoad shows its revision once it is applied. -->
  <sbe:message name="SubmitEntry" id="135">
    <field name="pairId" id="1" type="int32"/>
  </sbe:message>

  <!-- Partition to feed, twice a second: every answered subscription of this connection has been sent its outcomes, and the
       partition still reaches the journal. This does not apply to the listed journal groups and pairs. -->
  <sbe:message name="OwnerHeartbeat" id="155">
    <group name="stalledGroups" id="1">
      <field name="journalGroup" id="2" type="int32"/>
    </group>
    <group name="stalledPairs" id="3">
      <field name="pairId" id="4" type="int32"/>
    </group>
  </sbe:message>

  <!-- Partition to feed, repeated: a takeover is making progress with the entries that preceded it. -->
  <sbe:message name="TakeoverReplay" id="148">
    <field name="pairId" id="1" type="int32"/>
  </sbe:message>

  <!-- Source to target: the first message on the connection of a migration. The target refuses by closing it. -->
  <sbe:message name="MigrationOffer" id="140">
    <field name="migrationId" id="1" type="int64"/>
    <field name="pairId" id="2" type="int32"/>
    <field name="epoch" id="3" type="int64"/>
    <field name="sizeBytes" id="4" type="int64"/>
    <field name="checkpointSequence" id="5" type="int64"/>
    <!-- The work of the entries after checkpointSequence, beyond one unit for each. -->
    <field name="extraWorkCount" id="6" type="int64"/>
  </sbe:message>

  <!-- Target to source, once its memory is ready. A standby needs no snapshot. -->
  <sbe:message name="MigrationAccepted" id="141">
    <field name="incarnation" id="1" type="int64"/>
    <field name="needsSnapshot" id="2" type="BooleanType"/>
  </sbe:message>

  <!-- Source to target: report the state hash after this entry. -->
  <sbe:message name="MigrationProbe" id="142">
    <field name="sequence" id="1" type="int64"/>
  </sbe:message>

  <!-- Target to source, periodically and on reaching a probe. stepCount grows while the target prepares memory, loads
       the snapshot or matches. appliedSequence is -1 until the state is loaded. probeSequence is the last probe
       reached, or -1. -->
  <sbe:message name="MigrationProgress" id="143">
    <field name="stepCount" id="1" type="int64"/>
    <field name="appliedSequence" id="2" type="int64"/>
    <field name="probeSequence" id="3" type="int64"/>
    <field name="probeHash" id="4" type="int64"/>
    <!-- The newest entry that the target knows to be committed. Later ones are in transit, not in its backlog. -->
    <field name="committedSequence" id="5" type="int64"/>
  </sbe:message>

  <!-- Source to target: the state hashes differ, so the copy must not be kept as a standby. -->
  <sbe:message name="MigrationDiscard" id="144">
  </sbe:message>

  <!-- Source to target; the payload, after the group, is the entries from firstSequence to the SEAL. The group has
       the gateways with cancel-on-disconnect sessions that are not connected, and for how long. -->
  <sbe:message name="Handoff" id="145">
    <field name="committedSequence" id="1" type="int64"/>
    <field name="firstSequence" id="2" type="int64"/>
    <group name="disconnectedGateways" id="3">
      <field name="gatewayId" id="4" type="int32"/>
      <field name="disconnectedMillis" id="5" type="int32"/>
    </group>
  </sbe:message>

  <!-- Target to source: the EPOCH_START of the new epoch has committed. -->
  <sbe:message name="HandoffConfirmed" id="146">
  </sbe:message>

  <!-- Target to source: it was ordered to take the pair over, so a sealed source must not take it back. -->
  <sbe:message name="TargetTakeover" id="147">
  </sbe:message>

  <!-- Any node to each coordinator, on a connection of its own: holder derives from a committed entry that the
       journal denies. The response is LossAccepted, once an operator has accepted the loss. -->
  <sbe:message name="LossEvidence" id="170">
    <field name="logId" id="1" type="int32"/>
    <field name="sequence" id="2" type="int64"/>
    <field name="timestampNanos" id="3" type="int64"/>
    <!-- The group of logId, or null if the sender does not know it. The leader's catalog may lack that log's pair. -->
    <field name="journalGroup" id="5" type="int32" sinceVersion="1"/>
    <data name="holder" id="4" type="varString"/>
  </sbe:message>

  <!-- Coordinator to a sender of LossEvidence: the loss of the entries of logId with a timestamp up to lastTimestampNanos
       is accepted. To each coordinator and to the group's replicas: the same for journalGroup, whose acceptances have
       increasing generations. -->
  <sbe:message name="LossAccepted" id="171">
    <field name="lastTimestampNanos" id="1" type="int64"/>
    <field name="logId" id="2" type="int32"/>
    <field name="journalGroup" id="3" type="int32"/>
    <field name="generation" id="4" type="int64"/>
  </sbe:message>

  <!-- Starting feed to each coordinator: the entry of its last stored outcome, which a takeover must find. The leader
       passes each journal group's newest one to the partitions and the replicas. -->
  <sbe:message name="CommittedEntry" id="172">
    <field name="pairId" id="1" type="int32"/>
    <field name="sequence" id="2" type="int64"/>
    <field name="timestampNanos" id="3" type="int64"/>
    <!-- Only to a partition: as in TakeOverPair. -->
    <field name="maxDiskGeneration" id="4" type="int64" sinceVersion="1"/>
  </sbe:message>
</sbe:messageSchema>
