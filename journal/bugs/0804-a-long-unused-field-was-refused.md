# A long unused field was refused

**Found by.** An independent, model-labelled test of clients.

**Symptom.** A CSV row with an unused value of 140,000 characters was an error, although a row may have 1,048,576.

**Cause.** Python's `csv` module limits a field to 131,072 characters by default.

**Fix.** The parser raises that limit to the row's.

**Test.** `test_unused_column_may_fill_the_limit_of_a_row` in `tests/device/notes/test_tables.py`.

**Cost.** The module has one limit for the whole process, so it also rises for a program that embeds a device.
