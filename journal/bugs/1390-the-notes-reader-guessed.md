# The notes reader guessed, and misread database exports

**Symptom.** `NULL` and `\N` were trained as notes, backslash escapes stayed in the text, and a row that was too short was accepted, so an unquoted
line break moved a note into another column. Heuristics for prose commas, moved headers and mixed encodings had 24 cases that no rule could decide.

**Cause.** The reader tried to infer the writer's intent from bytes that were valid in the named format.

**Fix.** Valid RFC 4180, and valid text in the named encoding, have their standard reading. A row has the header's width. `NULL`, `\N` and `#N/A` are empty.
`--csv-dialect` selects quoting and backslash escapes. Without it, a value that a database's escapes could have produced is an error that names the option.

We exported 11 values (quotes, line breaks, backslashes, tabs, NULL) in 9 ways from PostgreSQL 15, MySQL 9.6 and SQLite 3.40.
SQL Server was not available, so its cases are written from the form of `sqlcmd`'s output.

| Reader | Right | Refused | Misread |
|---|---|---|---|
| 0.3.1 | 55 | 10 | 34 |
| Now, without the option | 64 | 30 | 5 |
| Now, with the writer's dialect | 92 | 6 | 1 |

The five are a note wholly in quotes in an unquoted export, which loses them: a quoting writer produces the same bytes for the bare note.
The one is MySQL's CR LF inside a quoted value, which becomes two line breaks. The six have a raw line break in an unquoted value.

**Rejected.**

- Refusing every ambiguous input: a prototype also refused 100 valid test cases.
- Treating `\n` as an escape in comma-separated files: a picker's `y\n` would make a device's whole file invalid, and MySQL writes no such sequence there.
- `csv`'s `escapechar` alone: it reads `\n` as `n`, and `\N` as `N`.
- Accepting extra empty fields at the end of a row: an unquoted comma in a note gives the same bytes when the last column is empty.

**Test.** `tests/notes/test_tables.py`.

**Cost.** A file whose rows omit or add trailing empty fields is refused. A note that is exactly `NULL` needs JSON. A stray quote that forms valid
comma-separated CSV joins rows, and 8-bit text appended to a UTF-16 file is read as UTF-16, both without an error.
