# Leads on devices that changed nothing

These leads came from independent, model-labelled readings of the journal and the code. They were assessed by reading, and not run.

| Lead | Outcome |
|---|---|
| A comma-separated file with no header and no extension is trained as whole lines | That is the documented `text` format. Nothing tells such a line from a note with commas. |
| A restart forgets rejected notes, which may loop | The device skips them again. It exits only after eight rejected uploads for one step, with the pool's reason. Storing the exclusions would make a faulty server's rejections permanent. |
| Devices on a shared link collapsed into timeouts | The fix of [0471](../0471-recovering-on-a-shared-link.md) is still measured with only 180 devices. |
| Four failures that were seen once: [0090](../0090-independent-check.md), [0157](../0157-light-rounds.md), [0180](../0180-upgrading-from-the-release.md) and [0313](../0313-leaving-a-server-that-is-cut-off.md) | Not investigated further. |
| Nothing warns before a certificate expires | `doctor` warns 30 days ahead, which is all that the manual promises. |
