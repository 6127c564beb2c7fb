# Reading one version while rounds continue

**Problem.** A checkpoint held only the average. After 100,000 tokens, 40 acked steps with new labels had a live loss of 0.002, and
their version's checkpoint scored 10.26. Every checkpoint, backup, prediction and held-out score also began with a copy of the back
in memory. With Pythia-1.4b that is 4.8 GB for one kind of weights, and 10.6 GB for a backup; one server grew past 47 GiB.

## What a checkpoint holds

| Option | Verdict |
|---|---|
| `?weights=live` as an option, with the average as the default | The default read would still lag its version, and two requests can return two versions. |
| Both kinds by default, the live weights under `live.` (chosen) | Twice the size. The average keeps its names, so only a program that iterates over all tensors notices. `?weights=KIND` halves the download, and `export` uses it. |

A pin holds both kinds, and records which one completions use. That field is omitted for the average, because the ledger's digest covers
the encoding of older pins. `verify` now compares the live weights too; an injected bug that serves the previous version's live weights with
the right average is found in deep mode.

## How the version stays the same

The disk of the test machine wrote 180 MB/s, so a backup takes a minute, which is three or four rounds. Only the last option was built.

| Option | Cost | Verdict |
|---|---|---|
| Block commits until the file is written | The next round needs the digest, so the pool stalls for that minute | Rejected |
| Copy tiles on write | Every commit changes every tile, so the first one copies all that is unread | Rejected |
| Rebuild from a snapshot and the log | One of 24 servers logs a sixth of the tiles | Rejected |
| Write tiles at any version, then roll the file forward | No stall, but three passes over the file, and the average's file needs the live weights too | Rejected |
| Defer the commits' updates (chosen) | 0.8 to 1.1 GB for each deferred round, and one more pass over the weights per commit | |

While a version is held, a commit applies its updates to a copy of one tile at a time, only to compute the hashes. Repacking already adds
staged updates to a copy, so rounds needed only a longer ring of staged versions. After three deferred versions a commit waits. A client
never holds a version: the server writes a temporary file first, and checks the free space, because a full disk would stop the log.

Predictions read the held arrays in place, the held-out score and a pin map a file, and `restore` streams: it peaked at 145 MB for a state of
1.4 GB. Rehearsal still copies the average for its teacher, and does not start without three times that memory.

## Sending the file

Sending chunks of 1 MiB from the event loop had not finished 4.8 GB after 150 s, on a machine with a load average of 80: each 200 kB waited
for the GIL behind eight optimizer threads. A thread now calls `sendfile`. The bundle's fixed ranges of 1 MiB cost a round trip each, so
they now double up to 16 MiB.
