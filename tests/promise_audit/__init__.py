"""An independent check of the promises. See `__main__.py`."""
