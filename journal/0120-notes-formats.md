# Reading notes files without misreading them

**Problem.** Four kinds of file gave wrong notes and no error: a table named `.txt`, a rotated name such as
`notes.jsonl.1`, a header repeated by concatenation, and a header without `text` above a data cell that held that
word. UTF-16, Windows-1252, JSON arrays and the ids that pandas writes as `17.0` were refused.

| Question | Chosen | Rejected |
|---|---|---|
| Format | The last known extension anywhere in the name, or `--notes-format` | Guessing from content: `text, then call` is a note and a header |
| A text file that starts like a table or JSON | An error that names `--notes-format` | Reading it as a table: a tab-separated file with no header has no known text column |
| Header | The first row with the text column, unless an earlier row is as wide | Always line 1: spreadsheets export title rows |
| A row's width | Up to its last nonempty field | The number of nonempty fields: pandas leaves the index column's name empty, so the header is narrower than its rows |
| A later row of the header's names | A new header, in its own column order | Skipping it: concatenated exports may order their columns differently |
| Encoding | `json.detect_encoding` for byte-order marks, else `--encoding` | Falling back to Windows-1252: it decodes almost any bytes, so damaged UTF-8 would become wrong text |
| JSON array | `JSONDecoder.raw_decode` on a sliding buffer, with a limit per element | One `decode` call: pandas writes the whole array on one line, and memory would be a multiple of the file |

**Check.** 244 generated variants of six small files (text, CSV, TSV, JSON Lines, a JSON array and a device list) were
read, with other delimiters, encodings, line endings, title rows and damage. Each gave its notes or an error with
the cause. No-break spaces and control characters inside a note are kept: normalizing them would change the keys
under which released devices stored their pass counts.

**Left.** A comma-separated file with no header and no `.csv` in its name cannot be told from notes with commas.
