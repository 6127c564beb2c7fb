# Rows with omitted fields were refused, and three exports were misread

**Symptom.** After [1390](1390-the-notes-reader-guessed.md), a row that omits or adds trailing empty fields was an error, although the manual of 0.3.1 allows
both. MySQL's CR LF in a quoted value became two line breaks. A text file ignored `--csv-dialect`. A note wholly in quotes lost them in an unquoted export.

**Cause.** The width rule did not ask whether the row had a second reading. MySQL escapes only the LF, and the lines are split at the CR first.

**Fix.** A short row is an error only if it lacks the text, has one field, completes the previous short row, or is in a file with an unquoted delimiter before
a space. Added empty fields are an error only if the text may continue in the next field. In a tab- or `|`-separated file, needless quotes beside an
unquoted note of several words are an error, because no quoting writer produces both. A text file takes the escapes of `unquoted-backslash`.

We generated files of five rows, with 2 to 5 columns and four delimiters: 1,342 that omit an empty last field, and 10,021 unquoted exports
of notes with commas, quotes and line breaks.

| Reader | Omitted fields: right | Exports: misread | Exports: only quotes lost |
|---|---|---|---|
| 0.3.1 | 1,342 | 3,595 | 378 |
| 1390 | 3 | 25 | 378 |
| Without the rule of the delimiter before a space | 871 | 139 | 160 |
| Now | 871 | 25 | 160 |

The other 471 are refused with the cause: `1,first` and `2,second` under `id,text,comment` are also one row with a line break.

**Test.** `tests/notes/test_tables.py`.

**Cost.** An export that is valid RFC 4180, or a text file, still has that reading without the option. So does a tab-separated one whose other notes are single words.
