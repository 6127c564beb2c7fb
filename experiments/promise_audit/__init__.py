"""An independent check of the promises, which imports nothing from splittune. See `__main__.py`."""
