"""Split fine-tuning of a language model across handhelds and a server pool."""
