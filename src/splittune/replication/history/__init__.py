"""The step history: the record of every acked step."""
