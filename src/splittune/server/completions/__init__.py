"""Completions: the cache of prompts, the admission and batching of requests, and the choice of weights."""
