# The automatic pin, and shared credentials

## A default way to undo bad training

**Problem.** A version never decreases, and nothing was pinned unless an operator did it, so by default only the pretrained model was
left to return to.

| Option | Verdict |
|---|---|
| Pin the latest version at intervals | The next pin overwrites the good model with the bad one, and completions would use an old model. |
| Several restore points on some servers | Needs its own replication, listing, backup and export. A 1.4B back takes 4.8 GB for each. |
| A candidate that is pinned one interval later (chosen) | The pin is always one to two intervals old. Replication, handover, backup and `export --pinned` are unchanged. |

The member with the lowest id keeps the candidate. Its name holds the timeline and the checksum, so a restart keeps it and a rollback or a
flipped bit discards it. Only the average is saved. Completions ignore an automatic pin, and an operator's pin is never replaced.

Warnings about the model stop the pin from advancing, but not the first pin, whose candidate is from the job's first hour.
`outlying_device` does not stop it, because a large fleet always has one.

**Open.** Damage that raises no warning reaches the pin within two days. A warning that never ends, such as that of a held-out file with other
notes, keeps the pin old.

## Two processes with one credential

**Problem.** They share one list of acks, so each promise holds, but one front is trained on two devices' notes, and a stolen credential
looks the same. Nothing reported it.

Ending one of them was rejected: the pool cannot tell which is legitimate, and a replacement device is for a moment such a second process.
Source addresses are hidden by proxies, and change as a handheld roams. The pool instead counts requests for a sequence that another upload
has committed, once for each sequence. A restart or a replacement gives one. Eight, at most 5 minutes apart, raise `shared_credential`. This
needs no change to the protocol, so it covers older devices. The counts are in memory.
