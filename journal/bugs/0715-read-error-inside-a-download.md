# A read error wrote a second response into a download

**Found by.** An independent, model-labelled reading of the code.

**Symptom.** An `OSError` after the headers appended a refusal to the body. A file that ended early left the client waiting.

**Cause.** `stream_file` let the error reach the handler that builds error responses, and never closed the connection.

**Fix.** It aborts the connection.

**Test.** `test_failed_read_closes_the_connection_after_a_prefix`.

**Cost.** None.
