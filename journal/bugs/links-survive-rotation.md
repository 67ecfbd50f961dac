# Links that the old secret had opened survived its rotation

- **Found by:** independent reading of the documents' caveats, J10.
- **Symptom:** A holder of a leaked secret kept its open links after `secret commit`, until each node restarted.
- **Cause:** A link was authenticated only once.
- **Fix:** Each end repeats its proof, for the handshake's transcript, whenever its secrets change. It closes a link whose last proof has been invalid for 5 s.
- **Options:** Closing every link at the commit would make the leader take over every pair.
- **Cost:** One comparison for each frame between nodes, and a frame that only protocol version 7 reads. A peer that offers only version 6 is exempt until the finalization closes its link. A command that runs through the commit loses its links.
- **Test:** `TransportSecurityTest.shouldCloseOnlyTheLinkOfAPeerThatLacksTheRotatedSecret`, on real sockets. It replaces `RotatedLinkTest`, which expected the close from the handshake alone, and had no link that must stay open.
