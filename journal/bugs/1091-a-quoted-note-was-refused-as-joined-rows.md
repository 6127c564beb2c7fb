# A quoted note was refused as joined rows

**Found by.** A model-labelled review of the fix in [0803](0803-a-moved-column-or-a-stray-quote-was-trained.md). Its example, `carton wet, reweighed⏎2,5 kg missing`,
was read correctly. A comparison with 0.3.0 on 56,784 tables from `csv.writer` found 416 similar notes that only the new code refused.

**Symptom.** Under the header `id,text`, the row `1,"carton wet, reweighed⏎A1,A2 empty"` was an error.

**Cause.** Each line had the header's number of fields, and that counted as a whole row even if it put `A1` below the id `1`.

**Fix.** If the value has a delimiter of prose, its lines are rows only if they agree on which of the other columns are numbers.

**Test.** `test_quoted_prose_whose_lines_do_not_fit_the_columns_is_one_note` in `tests/device/notes/test_tables.py`.

**Cost.** A stray quote is missed, as in 0.3.0, if its rows have such a delimiter and a column that mixes numbers and words. 148 of the 416 stay errors,
because they also read as rows with a stray quote: under `id,text,site`, one is `1,"bolts,nuts missing⏎2,5 kg missing",north`.
