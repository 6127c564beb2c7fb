# Users' files: what to read, and what to refuse

**Problem.** A dozen files, as Excel, PowerShell, pandas and TextEdit write them, became wrong notes or ids or were refused with the wrong
hint. `revoke --csv` reported success for `17.0` and `123` while devices `17` and `00123` kept training.

The rule is to read a form that has one meaning, and to refuse an ambiguous one with its line and the remedy.

| Form | Decision | Rejected alternative |
|---|---|---|
| `="00123"`, `sep=;`, `#TYPE`, a Markdown fence, `NaN` | Read | Skipping directives anywhere would drop a note that starts with `#TYPE`. They are skipped only if they preceded the header. |
| `17.0` in `enroll` | Refused, unless another id has a real fraction | Converting to `17` cannot restore leading zeros, and `3.0` may be a name. |
| `17.0` in `revoke` | Revoked as written, then an error that suggests the enrolled id | Refusing the file would delay the valid revocations, and 0.2.0 may have enrolled `17.0`. |
| A quote that joins rows | Refused if every joined line is a whole row, and no delimiter looks like prose | Without the second condition, valid two-column CSV such as `x,"wet⏎box, torn"` would be refused. |
| Excel's quotes in a `.txt` | Refused for a doubled quote; in UTF-16 also for a quoted comma or line break | Refusing `"a, b"` in UTF-8 would stop a running device's file at an ordinary typed note. |
| 8-bit lines appended to UTF-16 | Refused at the code units that CRLF or LF then produce | A test for bytes that are all ASCII also matches real Chinese: 上 is 0x4E0A. |
| No-break spaces in notes | Kept | A note's pass count is keyed by its text, so normalizing would reset stored counts. |

JSON Lines now uses the standard library's parser, because msgspec refuses `NaN`. A start with 1,000,000 notes takes 10.0 s, the same as
for CSV (`benchmarks/device/notes_cost.py`).

A tool that rewrites samples as people save them made 329 variants of notes, device lists, settings and credentials. It found two
further faults: a Markdown fence became a note, and printing a name crashed where stdout cannot encode it.

`complete` returns the longest decoding of a prefix of its tokens that has no U+FFFD. Stripping U+FFFD from the end is not enough,
because a byte-fallback decoder turns a whole run of byte tokens into U+FFFD if the last character is incomplete.
