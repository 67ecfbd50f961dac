<?xml version="1.0" encoding="UTF-8"?>
<!-- Messages between journal replicas, writers and readers. Template identifiers 200 to 299. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="io.beacon.protocol.codec" id="3" version="1"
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
    <!-- A page of logs can be longer than groupSizeEncoding can count. -->
    <composite name="largeGroupSizeEncoding">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="numInGroup" primitiveType="uint32" maxValue="16777216"/>
    </composite>
    <composite name="varString">
      <type name="length" primitiveType="uint32" maxValue="16777216"/>
      <type name="varData" primitiveType="uint8" length="0" characterEncoding="UTF-8"/>
    </composite>
    <!-- For each replica of the group, the generation below which its disks hold a discarded history. -->
    <type name="GenerationArray" primitiveType="int64" length="3"/>
    <enum name="BooleanType" encodingType="uint8">
      <validValue name="FALSE">0</validValue>
      <validValue name="TRUE">1</validValue>
    </enum>
  </types>

  <!-- Writer to replica: promise epoch to ownerId, which identifies one writer of one partition incarnation in one
       epoch. The answer is JournalFenceGranted or JournalPromiseConflict; a learner does not answer. -->
  <sbe:message name="JournalFence" id="200">
    <field name="pairId" id="1" type="int32"/>
    <field name="partitionId" id="2" type="int32"/>
    <field name="epoch" id="3" type="int64"/>
    <field name="ownerId" id="4" type="int64"/>
    <!-- The grant has the last sequence of this log too. -->
    <field name="requiredLogId" id="5" type="int32"/>
  </sbe:message>

  <!-- Replica to writer, once the promise and the log are durable. incarnationVector holds 21 bits per replica. -->
  <sbe:message name="JournalFenceGranted" id="201">
    <field name="ownerId" id="1" type="int64"/>
    <field name="lastSequence" id="2" type="int64"/>
    <field name="lastEpoch" id="3" type="int64"/>
    <field name="incarnationVector" id="4" type="int64"/>
    <field name="maxDiskGeneration" id="5" type="int64"/>
    <field name="requiredLogSequence" id="6" type="int64"/>
    <!-- As in the JournalAppend that ended at the last entry other than an EPOCH_START, or null. -->
    <field name="minClockOffsetNanos" id="7" type="int64" sinceVersion="1"/>
    <field name="maxClockOffsetNanos" id="8" type="int64" sinceVersion="1"/>
  </sbe:message>

  <!-- Writer to replica; the payload is the compact entries after previousSequence. An append without entries is a probe: a
       replica that lacks the predecessor copies the log up to it from a peer, and then acknowledges. -->
  <sbe:message name="JournalAppend" id="202">
    <field name="pairId" id="1" type="int32"/>
    <field name="partitionId" id="2" type="int32"/>
    <field name="epoch" id="3" type="int64"/>
    <field name="ownerId" id="4" type="int64"/>
    <field name="previousSequence" id="5" type="int64"/>
    <field name="previousEpoch" id="6" type="int64"/>
    <field name="committedSequence" id="7" type="int64"/>
    <field name="streamId" id="8" type="int32"/>
    <!-- The bounds of the clock of the log's timestamps, as of the append's end, less the replica's monotonic clock, or null. -->
    <field name="minClockOffsetNanos" id="9" type="int64" sinceVersion="1"/>
    <field name="maxClockOffsetNanos" id="10" type="int64" sinceVersion="1"/>
  </sbe:message>

  <!-- Replica to client, at most once per sync. The payload is JournalAck records. -->
  <sbe:message name="JournalAcks" id="203">
    <field name="incarnationVector" id="1" type="int64"/>
    <field name="maxDiskGeneration" id="2" type="int64"/>
  </sbe:message>

  <!-- A record without a header: the replica durably holds the log of the writer ownerId up to matchSequence. -->
  <sbe:message name="JournalAck" id="207">
    <field name="ownerId" id="1" type="int64"/>
    <field name="matchSequence" id="2" type="int64"/>
    <field name="streamId" id="3" type="int32"/>
  </sbe:message>

  <!-- Replica to writer: the replica lacks the predecessor, is a learner, or has no capacity. -->
  <sbe:message name="JournalAppendRefused" id="204">
    <field name="ownerId" id="1" type="int64"/>
    <field name="streamId" id="2" type="int32"/>
  </sbe:message>

  <!-- Replica to writer: the promise excludes ownerId. promisedPartitionId is -1 if two owners share the epoch. -->
  <sbe:message name="JournalPromiseConflict" id="205">
    <field name="ownerId" id="1" type="int64"/>
    <field name="promisedEpoch" id="2" type="int64"/>
    <field name="promisedPartitionId" id="3" type="int32"/>
  </sbe:message>

  <!-- Migration target to replica: whether it would accept an append after the committed entry at sequence. -->
  <sbe:message name="JournalAppendProbe" id="208">
    <field name="pairId" id="1" type="int32"/>
    <field name="sequence" id="2" type="int64"/>
  </sbe:message>

  <sbe:message name="JournalAppendProbeResult" id="209">
    <field name="pairId" id="1" type="int32"/>
    <field name="accepting" id="2" type="BooleanType"/>
  </sbe:message>

  <!-- Partition to replica, which returns it once all its earlier writes are durable. A replica that would refuse an append
       ignores it. -->
  <sbe:message name="JournalCommitProbe" id="212">
    <!-- On the partition's monotonic clock. The replica returns it unchanged. -->
    <field name="requestNanos" id="1" type="int64" sinceVersion="1"/>
    <!-- Only in the response, on the replica's monotonic clock. -->
    <field name="receiptNanos" id="2" type="int64" sinceVersion="1"/>
    <field name="replyNanos" id="3" type="int64" sinceVersion="1"/>
    <!-- Only in the response: the duration of a write and sync on the replica's disk. -->
    <field name="syncNanos" id="4" type="int64" sinceVersion="1"/>
  </sbe:message>

  <!-- Writer to replica, when no append can carry it, or from a peer that repairs a file.
       It applies only if the replica holds (sequence, epoch). -->
  <sbe:message name="JournalCommitNotice" id="206">
    <field name="pairId" id="1" type="int32"/>
    <field name="sequence" id="2" type="int64"/>
    <field name="epoch" id="3" type="int64"/>
  </sbe:message>

  <!-- Reader or peer to replica. With targetSequence 0 it reads committed entries. If maxEntryCount is not 0 and the high half of
         requestId is the readerId of a JournalWatch, it waits for the first one, and replaces that reader's waiting read.
         Otherwise it reads the log that ends with (targetSequence, targetEpoch). -->
  <sbe:message name="JournalRead" id="210">
    <field name="requestId" id="1" type="int64"/>
    <field name="pairId" id="2" type="int32"/>
    <field name="maxEntryCount" id="3" type="int32"/>
    <field name="firstSequence" id="4" type="int64"/>
    <field name="targetSequence" id="5" type="int64"/>
    <field name="targetEpoch" id="6" type="int64"/>
  </sbe:message>

  <!-- Replica to reader or peer; the payload is compact entries. failed means that the target is absent or a file is
       unreadable. previousEpoch is the epoch of entry firstSequence - 1. Also in a failed result, the entries from
       firstSequence to epochCommittedSequence, if any, are committed and have firstEpoch. lastSequence is the end of
         the log, committed or not, or -1 from a learner. isolated means that no peer has recently confirmed
       diskGenerations. -->
  <sbe:message name="JournalReadResult" id="211">
    <field name="requestId" id="1" type="int64"/>
    <field name="firstSequence" id="2" type="int64"/>
    <field name="previousEpoch" id="3" type="int64"/>
    <field name="committedSequence" id="4" type="int64"/>
    <field name="failed" id="5" type="BooleanType"/>
    <field name="firstEpoch" id="6" type="int64"/>
    <field name="epochCommittedSequence" id="7" type="int64"/>
    <field name="lastSequence" id="8" type="int64"/>
    <field name="diskGenerations" id="20" type="GenerationArray"/>
    <field name="isolated" id="21" type="BooleanType"/>
  </sbe:message>

  <!-- Reader to replica: list the changes of a log in each JournalChanges, until JournalUnwatch or the end of the connection. -->
    <sbe:message name="JournalWatch" id="213">
        <field name="readerId" id="1" type="int32"/>
        <field name="pairId" id="2" type="int32"/>
    </sbe:message>

    <sbe:message name="JournalUnwatch" id="214">
        <field name="readerId" id="1" type="int32"/>
    </sbe:message>

    <!-- Client to replica, periodically, for all its readers. The answer is JournalChanges. -->
    <sbe:message name="JournalPoll" id="215">
        <field name="requestNanos" id="1" type="int64"/>
    </sbe:message>

    <!-- Replica to client: every watched log that has changed since the previous answer. requestNanos repeats the request, and
         the other fields are those of JournalReadResult. -->
    <sbe:message name="JournalChanges" id="216">
        <field name="requestNanos" id="1" type="int64"/>
        <field name="voting" id="2" type="BooleanType"/>
        <field name="diskGenerations" id="20" type="GenerationArray"/>
        <field name="isolated" id="21" type="BooleanType"/>
        <!-- The replica has recovered, but votes only for the catalog's log, because its group lacks a witnessed entry. -->
        <field name="stopped" id="30" type="BooleanType" sinceVersion="1"/>
        <group name="logs" id="3" dimensionType="largeGroupSizeEncoding">
            <field name="readerId" id="4" type="int32"/>
            <field name="committedSequence" id="5" type="int64"/>
            <field name="lastSequence" id="6" type="int64"/>
        </group>
    </sbe:message>

    <!-- Learner to peer: merge incarnationVector, sync, and answer with a page of logs from firstPairId on. A backup sends it with
         the vector and generations 0. -->
  <sbe:message name="JournalRecover" id="220">
    <field name="incarnationVector" id="1" type="int64"/>
    <field name="firstPairId" id="2" type="int32"/>
    <field name="configurationId" id="3" type="int64"/>
    <!-- Names the origin and the destination, so that a writer or the third replica can relay it; see PeerRelay. -->
    <field name="requestId" id="4" type="int64"/>
    <field name="relayed" id="5" type="BooleanType"/>
    <field name="diskGenerations" id="20" type="GenerationArray"/>
  </sbe:message>

  <!-- Peer to learner. requestId, requestVector and firstPairId repeat the request. The page has every log up to lastPairId.
       incomplete: the peer's disk was empty or damaged and has not caught up since. archiveIntact: its archive has no gap
       and no known damage.  -->
  <sbe:message name="JournalRecoveryState" id="221">
    <field name="requestId" id="16" type="int64"/>
    <field name="requestVector" id="1" type="int64"/>
    <field name="incarnationVector" id="2" type="int64"/>
    <field name="incomplete" id="10" type="BooleanType"/>
        <field name="archiveIntact" id="11" type="BooleanType"/>
    <field name="firstPairId" id="12" type="int32"/>
    <field name="lastPairId" id="13" type="int32"/>
        <field name="voting" id="17" type="BooleanType"/>
        <!-- The highest writeNumber in the learner's earlier JournalCompare messages. -->
        <field name="learnerWriteNumber" id="18" type="int64"/>
    <field name="diskGenerations" id="20" type="GenerationArray"/>
    <!-- The entry in the peer's witness that it has not found in the group's logs yet. Without one, witnessSequence is 0. -->
    <field name="witnessPairId" id="30" type="int32" sinceVersion="1"/>
    <field name="witnessSequence" id="31" type="int64" sinceVersion="1"/>
    <field name="witnessEpoch" id="32" type="int64" sinceVersion="1"/>
    <field name="witnessTimestampNanos" id="33" type="int64" sinceVersion="1"/>
    <field name="witnessDiskGeneration" id="34" type="int64" sinceVersion="1"/>
    <group name="pairs" id="3" dimensionType="largeGroupSizeEncoding">
      <field name="pairId" id="4" type="int32"/>
      <field name="partitionId" id="5" type="int32"/>
      <field name="promisedEpoch" id="6" type="int64"/>
      <field name="ownerId" id="7" type="int64"/>
      <field name="lastSequence" id="8" type="int64"/>
      <field name="lastEpoch" id="9" type="int64"/>
      <field name="archivedSequence" id="14" type="int64"/>
      <field name="archivedEpoch" id="15" type="int64"/>
    </group>
  </sbe:message>

  <!-- Replica to peer, on a new connection and after each change. -->
  <sbe:message name="JournalVectorUpdate" id="222">
    <field name="incarnationVector" id="1" type="int64"/>
  </sbe:message>

  <!-- Replica to peer, periodically. reachedByThirdReplica: the sender receives this message from its other peer.
       slowResponseMillis: the recipient's response time if it is much slower than that peer, or 0. -->
  <sbe:message name="JournalCompare" id="223">
    <field name="memberIndex" id="1" type="int32"/>
    <field name="maxLogCount" id="2" type="int32"/>
    <field name="reachedByThirdReplica" id="3" type="BooleanType"/>
    <field name="slowResponseMillis" id="4" type="int32"/>
        <!-- Increases with each incarnation and each synced batch of a voter, and is 0 from a learner. -->
        <field name="writeNumber" id="5" type="int64"/>
    <field name="diskGenerations" id="20" type="GenerationArray"/>
  </sbe:message>

  <!-- Peer to replica, after a sync: its connected writers, and the logs that changed since it last listed them on this connection.
       complete means that no such log is left. -->
  <sbe:message name="JournalComparison" id="224">
    <field name="complete" id="1" type="BooleanType"/>
    <field name="voting" id="21" type="BooleanType" sinceVersion="1"/>
    <group name="writers" id="2" dimensionType="groupSizeEncoding">
      <field name="partitionId" id="3" type="int32"/>
    </group>
    <group name="logs" id="4" dimensionType="groupSizeEncoding">
      <field name="pairId" id="5" type="int32"/>
      <field name="partitionId" id="6" type="int32"/>
      <field name="promisedEpoch" id="7" type="int64"/>
      <field name="ownerId" id="8" type="int64"/>
      <field name="committedSequence" id="9" type="int64"/>
      <field name="committedEpoch" id="10" type="int64"/>
      <!-- The last entry, if it is of promisedEpoch and the sender votes; otherwise 0. -->
      <field name="acceptedSequence" id="20" type="int64"/>
      <!-- The end of the log, committed or not. -->
      <field name="lastSequence" id="22" type="int64" sinceVersion="1"/>
      <field name="lastEpoch" id="23" type="int64" sinceVersion="1"/>
    </group>
  </sbe:message>

  <!-- Writer to replica, on each connection and after each change. partitionId is negative if the writer is no partition.
         voterMask has a bit for each replica of the group that is connected to the writer, and votes. -->
  <sbe:message name="JournalWriterHello" id="225">
        <field name="partitionId" id="1" type="int32"/>
        <field name="voterMask" id="2" type="int32"/>
  </sbe:message>

  <!-- Operator to learner: finish the current recovery without the journal member memberIndex. A learner whose own
       disk was empty or damaged refuses unless acceptDataLoss is set. -->
  <sbe:message name="JournalDeclareLost" id="230">
    <field name="memberIndex" id="1" type="int32"/>
    <field name="acceptDataLoss" id="2" type="BooleanType"/>
  </sbe:message>

  <!-- Replica to operator. -->
  <sbe:message name="JournalDeclareLostResult" id="231">
    <field name="accepted" id="1" type="BooleanType"/>
    <data name="detail" id="2" type="varString"/>
  </sbe:message>

  <!-- Operator to replica: archive every entry that is committed by now. -->
  <sbe:message name="JournalBackupStart" id="232"/>

  <!-- Replica to operator: the archive files up to lastFileId hold those entries, or it is 0 and refusal gives the cause. -->
  <sbe:message name="JournalBackupReady" id="233">
    <field name="lastFileId" id="1" type="int64"/>
    <data name="refusal" id="2" type="varString"/>
  </sbe:message>

  <!-- Operator to replica. A connection has one such request outstanding at most. -->
  <sbe:message name="JournalFileRead" id="234">
    <field name="fileId" id="1" type="int64"/>
    <field name="filePosition" id="2" type="int64"/>
  </sbe:message>

  <!-- Replica to operator. The payload is the next bytes of the archive file, and is empty at its end. -->
  <sbe:message name="JournalFileChunk" id="235">
    <field name="failed" id="1" type="BooleanType"/>
  </sbe:message>
</sbe:messageSchema>
