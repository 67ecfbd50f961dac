# A budget for accepted connections

## Problem

4,000 connections, each with an incomplete frame of 256 KiB, ended a gateway or feed. A smaller frame limit before login would
have covered neither WebSocket nor logged-in clients, so the transport charges every accepted connection instead.

## What failed

- The first version still ran out of heap in `ConnectionFloodIT`. Netty reports a close in a later task, and the closed
  connections kept their buffers until then. An eviction now frees them at once.
- 40,000 TLS handshakes used up the file descriptors, because sockets were counted only once a thread had taken them over.
- The FIX port's own limit counted connections without a Logon, which could keep a valid one out.
- Disconnecting the largest session did not free its forwarded commands, so the next session was disconnected too.

## Evidence

With 40,000 connections to each of seven ports, at most 19,000 at a time, no node ended and a logged-in client kept its login.
