# Which absent servers the status lists

**Problem.** The status listed the registry. A planned stop removes a registration, so the page showed "2 of 2" in
green. A crash never removes one, so a replaced server was warned about for ever. The rejected options were not built.

| Option | Assessment |
|---|---|
| Expire absent servers after a time | The pool turns green again with a copy missing. |
| A command that forgets one server | A new command, and every replacement needs it. |
| List as many servers as the pool has had members (chosen) | The pool record already holds that count, and `shrink` already lowers it. |

A replacement then removes its predecessor from the list by joining. One that joins before its predecessor leaves raises the
count, so that procedure ends with `shrink`. Guessing the intent from the timing would hide an accidental stop
soon after growing the pool.

Each server keeps a roster entry in the metadata store, with its address, release, refusal totals and the last epoch that it saw.
Of several absent servers, those with the latest epoch are listed. Time alone would be too coarse, because an idle server
writes its entry once a minute.

`state` still says whether the answering server's own figures are current, because clients fail over on it and
`check-removal` relies on it. The header, the text and the metrics show the new `pool_state`.
