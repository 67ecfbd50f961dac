<?xml version="1.0" encoding="UTF-8"?>
<!-- Snapshot transfer and checkpoint storage. Template identifiers 300 to 399. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="io.beacon.protocol.codec" id="4" version="0"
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
  </types>

  <!-- Sender to receiver; the payload is the next bytes of a snapshot chunk. Chunks and fragments are in order. -->
  <sbe:message name="ChunkFragment" id="300">
    <field name="chunkLength" id="1" type="int32"/>
    <field name="fragmentOffset" id="2" type="int32"/>
  </sbe:message>

  <!-- Receiver to sender: the total payload length of the fragments received so far. -->
  <sbe:message name="ChunkAck" id="301">
    <field name="receivedBytes" id="1" type="int64"/>
  </sbe:message>

  <!-- Client to checkpoint server. A connection carries ListCheckpoints requests, then at most one StoreCheckpoint or
       LoadCheckpoint. The server reports a failure by closing it. -->
  <!-- A connection can carry many requests. The responses may come in another order. -->
  <sbe:message name="ListCheckpoints" id="350">
    <field name="requestId" id="20" type="int32"/>
    <field name="pairId" id="1" type="int32"/>
    <!-- The list includes the newest archived checkpoint up to this outcome, unless it is the highest int64. -->
    <field name="maxOutcomeSequence" id="2" type="int64"/>
  </sbe:message>

  <!-- Server to client: the answer to ListCheckpoints. -->
  <sbe:message name="CheckpointList" id="351">
    <field name="requestId" id="20" type="int32"/>
    <group name="checkpoints" id="1">
      <field name="appliedSequence" id="2" type="int64"/>
      <field name="outcomeSequence" id="3" type="int64"/>
    </group>
  </sbe:message>

  <!-- Client to server, followed by the fragments of chunkCount chunks. -->
  <sbe:message name="StoreCheckpoint" id="352">
    <field name="pairId" id="1" type="int32"/>
    <field name="appliedSequence" id="2" type="int64"/>
    <field name="outcomeSequence" id="3" type="int64"/>
    <field name="chunkCount" id="4" type="int32"/>
    <field name="sizeBytes" id="5" type="int64"/>
  </sbe:message>

  <!-- Server to client: the checkpoint is durable and listed. -->
  <sbe:message name="CheckpointStored" id="353">
  </sbe:message>

  <!-- Client to server. The answer is the fragments of the checkpoint's chunks. -->
  <sbe:message name="LoadCheckpoint" id="354">
    <field name="pairId" id="1" type="int32"/>
    <field name="appliedSequence" id="2" type="int64"/>
    <field name="outcomeSequence" id="3" type="int64"/>
  </sbe:message>

  <!-- From feature level 4 on. Client to server. The answer is a StoreCheckpoint, with the file's size, and its fragments. -->
  <sbe:message name="CopyCheckpoint" id="355">
    <field name="pairId" id="1" type="int32"/>
    <field name="appliedSequence" id="2" type="int64"/>
    <field name="outcomeSequence" id="3" type="int64"/>
  </sbe:message>

  <!-- From feature level 4 on. Client to server. The answer is a CheckpointInventory for each pair, InventoryComplete, and then a
       CheckpointInventory for each pair that changes. -->
  <sbe:message name="WatchCheckpoints" id="356">
    <field name="maxCountPerPair" id="1" type="int32"/>
  </sbe:message>

  <!-- The pair's newest checkpoints in ascending order, without archived ones and those that the server knows to be unusable. -->
  <sbe:message name="CheckpointInventory" id="357">
    <field name="pairId" id="1" type="int32"/>
    <group name="checkpoints" id="2">
      <field name="appliedSequence" id="3" type="int64"/>
      <field name="outcomeSequence" id="4" type="int64"/>
    </group>
  </sbe:message>

  <sbe:message name="InventoryComplete" id="358">
  </sbe:message>

  <!-- Client to server, without a response: the checkpoint after appliedSequence derives from lost entries. -->
  <sbe:message name="DeleteCheckpoint" id="390">
    <field name="pairId" id="1" type="int32"/>
    <field name="appliedSequence" id="2" type="int64"/>
  </sbe:message>
</sbe:messageSchema>
