"""Generates steps like those of an absent site, so that the back does not forget its text."""
